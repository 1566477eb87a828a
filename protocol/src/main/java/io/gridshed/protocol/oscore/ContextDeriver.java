package io.gridshed.protocol.oscore;

import static io.gridshed.protocol.crypto.AesBlockCipher.getLong;

import io.gridshed.protocol.crypto.HmacSha256;
import io.gridshed.protocol.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Derives security contexts (RFC 8613, section 3.2). Every output fits one HKDF block, so a context costs four HMACs.
 * Not thread-safe.
 */
public final class ContextDeriver {
    private static final byte[] KEY_TYPE = Cbor.encodeText("Key");
    private static final byte[] IV_TYPE = Cbor.encodeText("IV");
    private static final int KEY_LENGTH = 16;
    private static final int IV_LENGTH = 13;
    private static final int FIRST_BLOCK_COUNTER = 1;

    private final HmacSha256 hmac = new HmacSha256();
    private final ByteWriter info = new ByteWriter(320);

    public OscoreContext deriveContext(
            byte[] masterSecret, byte[] masterSalt, byte @Nullable [] idContext, long senderId, long recipientId) {
        hmac.setKey(hmac.setKey(masterSalt).computeTag(masterSecret, masterSecret.length));
        byte[] senderKey = expandBlock(senderId, idContext, KEY_TYPE, KEY_LENGTH);
        byte[] recipientKey = expandBlock(recipientId, idContext, KEY_TYPE, KEY_LENGTH);
        byte[] commonIv = expandBlock(OscoreId.packId(0, 0), idContext, IV_TYPE, IV_LENGTH);
        return new OscoreContext(
                senderId,
                getLong(senderKey, 0),
                getLong(senderKey, Long.BYTES),
                recipientId,
                getLong(recipientKey, 0),
                getLong(recipientKey, Long.BYTES),
                getLong(commonIv, 0),
                getLong(commonIv, Long.BYTES) >>> 24);
    }

    private byte[] expandBlock(long id, byte @Nullable [] idContext, byte[] type, int outputLength) {
        info.clearBytes().writeByte(Cbor.ARRAY | 5);
        Cbor.writeByteString(info, id, OscoreId.getLength(id));
        if (idContext == null) {
            info.writeByte(Cbor.NULL);
        } else {
            Cbor.writeByteStringHead(info, idContext.length).writeBytes(idContext);
        }
        info.writeByte(Cbor.AEAD_ALGORITHM)
                .writeBytes(type)
                .writeByte(outputLength)
                .writeByte(FIRST_BLOCK_COUNTER);
        return hmac.computeTag(info.getArray(), info.getLength());
    }
}
