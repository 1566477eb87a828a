package io.gridshed.protocol.oscore;

import io.gridshed.protocol.coap.Coap;
import io.gridshed.protocol.coap.CoapMessage;
import io.gridshed.protocol.crypto.AesCcm;
import io.gridshed.protocol.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Protects and verifies the plaintext of OSCORE messages (RFC 8613, sections 5 and 8). The caller guarantees that it
 * uses each Partial IV once per context, and answers a request without a Partial IV of its own at most once. Not
 * thread-safe.
 */
public final class OscoreCipher {
    private static final byte[] ENCRYPT0 = Cbor.encodeText("Encrypt0");
    private static final int OSCORE_VERSION = 1;

    /** The bytes of the aad_array other than the kid and the Partial IV. */
    private static final int AAD_ARRAY_OVERHEAD = 7;

    private final AesCcm ccm = new AesCcm();
    private final ByteWriter associatedData = new ByteWriter(AesCcm.MAX_ASSOCIATED_DATA_LENGTH);
    private final byte[] plaintext = new byte[Coap.MAX_DATAGRAM_LENGTH];
    private final CoapMessage innerMessage = new CoapMessage();

    /** Encrypts {@code output} from {@code plaintextOffset} to its end, and appends the tag. */
    public void protectRequest(ContextView context, long partialIv, ByteWriter output, int plaintextOffset) {
        prepareExchange(context, context.senderId(), partialIv, context.recipientId(), OscoreOption.NO_PARTIAL_IV);
        encryptPlaintext(context, output, plaintextOffset);
    }

    /** Like {@link #protectRequest}. {@code partialIv} may be {@link OscoreOption#NO_PARTIAL_IV}. */
    public void protectResponse(
            ContextView context, long requestPartialIv, long partialIv, ByteWriter output, int plaintextOffset) {
        prepareExchange(context, context.recipientId(), requestPartialIv, context.senderId(), partialIv);
        encryptPlaintext(context, output, plaintextOffset);
    }

    /**
     * Returns the inner message, valid until the next call, or null if authentication fails. The received array stays
     * unchanged.
     */
    public @Nullable CoapMessage verifyRequest(ContextView context, long partialIv, CoapMessage message) {
        prepareExchange(context, context.recipientId(), partialIv, context.senderId(), OscoreOption.NO_PARTIAL_IV);
        return decryptPayload(context, message);
    }

    /** Like {@link #verifyRequest}. It fails for a response to any other request. */
    public @Nullable CoapMessage verifyResponse(
            ContextView context, long requestPartialIv, long partialIv, CoapMessage message) {
        prepareExchange(context, context.senderId(), requestPartialIv, context.recipientId(), partialIv);
        return decryptPayload(context, message);
    }

    private void prepareExchange(
            ContextView context, long requesterId, long requestPartialIv, long responderId, long responsePartialIv) {
        if (responsePartialIv == OscoreOption.NO_PARTIAL_IV) {
            ccm.setNonce(context.commonIvHigh() ^ requesterId, context.commonIvLow() ^ requestPartialIv);
        } else {
            ccm.setNonce(context.commonIvHigh() ^ responderId, context.commonIvLow() ^ responsePartialIv);
        }
        int kidLength = OscoreId.getLength(requesterId);
        int partialIvLength = OscoreOption.getPartialIvLength(requestPartialIv);
        associatedData
                .clearBytes()
                .writeByte(Cbor.ARRAY | 3)
                .writeBytes(ENCRYPT0)
                .writeByte(Cbor.BYTE_STRING);
        Cbor.writeByteStringHead(associatedData, AAD_ARRAY_OVERHEAD + kidLength + partialIvLength)
                .writeByte(Cbor.ARRAY | 5)
                .writeByte(OSCORE_VERSION)
                .writeByte(Cbor.ARRAY | 1)
                .writeByte(Cbor.AEAD_ALGORITHM);
        Cbor.writeByteString(associatedData, requesterId, kidLength);
        Cbor.writeByteString(associatedData, requestPartialIv, partialIvLength);
        associatedData.writeByte(Cbor.BYTE_STRING);
        ccm.setAssociatedData(associatedData.getArray(), associatedData.getLength());
    }

    private void encryptPlaintext(ContextView context, ByteWriter output, int plaintextOffset) {
        ccm.setKey(context.senderKeyHigh(), context.senderKeyLow());
        ccm.encryptInPlace(output.getArray(), plaintextOffset, output.getLength() - plaintextOffset);
        output.setLength(output.getLength() + AesCcm.TAG_LENGTH);
    }

    private @Nullable CoapMessage decryptPayload(ContextView context, CoapMessage message) {
        int length = message.getPayloadLength() - AesCcm.TAG_LENGTH;
        if (length < 1) {
            return null;
        }
        System.arraycopy(message.getArray(), message.getPayloadOffset(), plaintext, 0, message.getPayloadLength());
        ccm.setKey(context.recipientKeyHigh(), context.recipientKeyLow());
        if (!ccm.decryptInPlace(plaintext, 0, length)) {
            return null;
        }
        innerMessage.parsePlaintext(plaintext, 0, length);
        return innerMessage;
    }
}
