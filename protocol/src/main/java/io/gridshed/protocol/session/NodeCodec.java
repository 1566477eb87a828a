package io.gridshed.protocol.session;

import io.gridshed.protocol.coap.Coap;
import io.gridshed.protocol.coap.CoapMessage;
import io.gridshed.protocol.crypto.AesBlockCipher;
import io.gridshed.protocol.oscore.ContextDeriver;
import io.gridshed.protocol.oscore.ContextView;
import io.gridshed.protocol.oscore.OscoreCipher;
import io.gridshed.protocol.oscore.OscoreContext;
import io.gridshed.protocol.oscore.OscoreId;
import io.gridshed.protocol.oscore.OscoreOption;
import io.gridshed.protocol.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/** The steps that a node's device port and backlog port have in common. Not thread-safe. */
final class NodeCodec {
    final OscoreCipher cipher = new OscoreCipher();
    private final ContextDeriver deriver = new ContextDeriver();
    private final AesBlockCipher tagCipher;
    private final DeviceKeySource keys;

    NodeCodec(ProcessSecret secret, DeviceKeySource keys) {
        this.tagCipher = secret.createTagCipher();
        this.keys = keys;
    }

    /** The input is one block, so AES by itself is a pseudorandom function of it. */
    long computeTag(int deviceIndex, int serverNonce) {
        tagCipher.encryptBlock(deviceIndex, serverNonce);
        return tagCipher.getOutputHigh();
    }

    /** Returns null if this process did not issue the server nonce to this device, or the device has no key. */
    @Nullable
    OscoreContext deriveContext(int deviceIndex, IdContext idContext, byte[] salt) {
        if (idContext.tag() != computeTag(deviceIndex, idContext.serverNonce())) {
            return null;
        }
        byte[] key = keys.findKey(deviceIndex);
        return key == null
                ? null
                : deriver.deriveContext(
                        key,
                        salt,
                        idContext.encodeBytes(),
                        idContext.nodeSenderId(),
                        SessionFormat.packDeviceSenderId(deviceIndex));
    }

    /** Starts a protected reply, up to its payload. Returns the offset of the plaintext. */
    static int beginReply(ByteWriter output, RequestHandle handle, ContextView context, long partialIv) {
        Coap.writeHeader(
                output.clearBytes(),
                selectReplyType(handle.isConfirmable),
                Coap.CODE_CHANGED,
                handle.isConfirmable ? handle.messageId : selectMessageId(context, partialIv),
                handle.token,
                handle.tokenLength);
        OscoreOption.writeOption(output, 0, partialIv, OscoreId.NONE, null);
        int plaintextOffset = output.getLength();
        output.writeByte(Coap.CODE_CHANGED).writeByte(Coap.PAYLOAD_MARKER);
        return plaintextOffset;
    }

    /** Writes an unprotected reply without a payload, which is never longer than the request. */
    static void writeUnprotectedReply(ByteWriter output, CoapMessage request, int code) {
        int type = selectReplyType(request.getType() == Coap.TYPE_CONFIRMABLE);
        Coap.writeHeader(
                output.clearBytes(), type, code, request.getMessageId(), request.getToken(), request.getTokenLength());
    }

    /**
     * CoAP stacks drop a message whose ID they have recently seen from the same address, so each session counts from its
     * own pseudorandom start. The Common IV need not be secret.
     */
    static int selectMessageId(ContextView context, long partialIv) {
        return (int) (context.commonIvLow() + partialIv);
    }

    private static int selectReplyType(boolean isConfirmable) {
        return isConfirmable ? Coap.TYPE_ACKNOWLEDGEMENT : Coap.TYPE_NON_CONFIRMABLE;
    }
}
