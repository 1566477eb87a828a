package io.gridshed.protocol.session;

import io.gridshed.protocol.coap.Coap;
import io.gridshed.protocol.coap.CoapMessage;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.UploadReply;
import io.gridshed.protocol.oscore.OscoreContext;
import io.gridshed.protocol.payload.PayloadWriter;
import io.gridshed.protocol.session.FromDevice.BacklogUpload;
import io.gridshed.protocol.session.FromDevice.Rejection;
import io.gridshed.protocol.wire.ByteWriter;
import io.gridshed.protocol.wire.MalformedMessageException;

/**
 * The node's side of the backlog port. It keeps no state per device, so backlog threads share nothing with the device
 * port: each request carries its session's ID Context, from which a second security context is derived under another
 * salt. Not thread-safe; create one per thread.
 */
public final class BacklogEndpoint {
    private final ProcessSecret secret;
    private final NodeCodec codec;

    public BacklogEndpoint(ProcessSecret secret, DeviceKeySource keys) {
        this.secret = secret;
        this.codec = new NodeCodec(secret, keys);
    }

    /**
     * Returns a {@link BacklogUpload} or a {@link Rejection}. Answer {@link Rejection#NO_SESSION} with {@link
     * NodeEndpoint#writeRejection}.
     */
    public FromDevice verifyDatagram(DatagramHeader header) {
        try {
            return header.getKind() == DatagramHeader.Kind.REQUEST ? verifyRequest(header) : Rejection.MALFORMED;
        } catch (MalformedMessageException e) {
            return Rejection.MALFORMED;
        }
    }

    private FromDevice verifyRequest(DatagramHeader header) {
        byte[] kidContext = header.option.copyKidContext();
        if (kidContext == null) {
            return Rejection.NO_SESSION;
        }
        IdContext idContext = IdContext.parseBytes(kidContext);
        OscoreContext context = codec.deriveContext(header.getDeviceIndex(), idContext, SessionFormat.BACKLOG_SALT);
        if (context == null) {
            return Rejection.NO_SESSION;
        }
        CoapMessage inner = codec.cipher.verifyRequest(context, header.option.getPartialIv(), header.message);
        if (inner == null) {
            return Rejection.NO_SESSION;
        }
        return inner.matchesRequest(Coap.CODE_POST, SessionFormat.READINGS_PATH)
                ? new BacklogUpload(
                        new RequestHandle().setRequest(header, idContext.serverNonce()),
                        ReadingChunk.parseChunk(inner.openPayload()),
                        context)
                : Rejection.MALFORMED;
    }

    /** Replaces the content of {@code output} with the reply. Any endpoint of this process can answer any upload. */
    public void writeUploadReply(BacklogUpload upload, UploadReply reply, ByteWriter output) {
        long partialIv = secret.takeBacklogPartialIv();
        int plaintextOffset = NodeCodec.beginReply(output, upload.handle(), upload.context(), partialIv);
        PayloadWriter.writeUploadReply(output, reply);
        codec.cipher.protectResponse(upload.context(), upload.handle().partialIv, partialIv, output, plaintextOffset);
    }
}
