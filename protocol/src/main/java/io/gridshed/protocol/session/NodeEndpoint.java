package io.gridshed.protocol.session;

import io.gridshed.protocol.coap.Coap;
import io.gridshed.protocol.coap.CoapMessage;
import io.gridshed.protocol.message.Command;
import io.gridshed.protocol.message.DesiredStateView;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.message.UploadReply;
import io.gridshed.protocol.oscore.ContextView;
import io.gridshed.protocol.oscore.OscoreOption;
import io.gridshed.protocol.oscore.ReplayWindow;
import io.gridshed.protocol.payload.PayloadReader;
import io.gridshed.protocol.payload.PayloadWriter;
import io.gridshed.protocol.session.FromDevice.Rejection;
import io.gridshed.protocol.wire.ByteWriter;
import io.gridshed.protocol.wire.MalformedMessageException;
import java.nio.charset.StandardCharsets;
import java.util.function.BiConsumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The node's side of the device port, for the devices of one {@link SessionTable} and on that table's thread. Each
 * {@code write} method replaces the content of {@code output}, whose capacity is at least {@link
 * Coap#MAX_DATAGRAM_LENGTH}, with one datagram.
 */
public final class NodeEndpoint {
    /** At most {@link SessionFormat#MIN_HELLO_PAYLOAD_LENGTH} bytes, so that the answer is not longer than the hello. */
    private static final byte[] UNKNOWN_DEVICE_DIAGNOSTIC = "unknown device".getBytes(StandardCharsets.US_ASCII);

    /** The result of {@link #writePush} for a device without a session. */
    public static final int NO_SESSION = -1;

    private final SessionTable sessions;
    private final NodeCodec codec;
    private final IntUnaryOperator slotAssigner;

    /** Creates an endpoint that gives a device without a slot its index as one. */
    public NodeEndpoint(ProcessSecret secret, SessionTable sessions, DeviceKeySource keys) {
        this(secret, sessions, keys, IntUnaryOperator.identity());
    }

    /** @param slotAssigner returns a new slot for the index of a device that has authenticated its first session */
    public NodeEndpoint(
            ProcessSecret secret, SessionTable sessions, DeviceKeySource keys, IntUnaryOperator slotAssigner) {
        this.slotAssigner = slotAssigner;
        this.sessions = sessions;
        this.codec = new NodeCodec(secret, keys);
    }

    /**
     * Answers the hello of a known device. It changes no state, and the answer is not longer than the hello.
     *
     * @return false if the answer is a rejection, because the device's server nonces are exhausted
     */
    public boolean writeChallenge(DatagramHeader hello, int deviceIndex, int slot, ByteWriter output) {
        Challenge challenge = createChallenge(deviceIndex, slot);
        if (challenge == null) {
            writeRejection(hello, output);
            return false;
        }
        NodeCodec.writeUnprotectedReply(output, hello.message, Coap.CODE_CHANGED);
        challenge.writeChallenge(output.writeByte(Coap.PAYLOAD_MARKER));
        return true;
    }

    /** Returns null if the device's server nonces are exhausted. */
    @Nullable
    Challenge createChallenge(int deviceIndex, int slot) {
        int serverNonce = sessions.getServerNonce(slot) + 1;
        return serverNonce > Challenge.MAX_SERVER_NONCE
                ? null
                : new Challenge(deviceIndex, serverNonce, codec.computeTag(deviceIndex, serverNonce));
    }

    /**
     * Answers a hello that can get no challenge with 4.04, or a request without a usable session with 4.01, on either
     * port. The answer is shorter than the request.
     */
    public static void writeRejection(DatagramHeader header, ByteWriter output) {
        int code = header.getKind() == DatagramHeader.Kind.HELLO ? Coap.CODE_NOT_FOUND : Coap.CODE_UNAUTHORIZED;
        NodeCodec.writeUnprotectedReply(output, header.message, code);
    }

    /**
     * Answers the hello of an unknown device with 5.03 and a diagnostic payload. The refusal cannot be final, because another
     * region may have redirected the device before this one has learned of its move.
     */
    public static void writeUnknownDevice(DatagramHeader hello, ByteWriter output) {
        writeUnavailable(hello, output);
        output.writeByte(Coap.PAYLOAD_MARKER).writeBytes(UNKNOWN_DEVICE_DIAGNOSTIC);
    }

    /** Answers with 5.03 instead of a rejection that the node cannot prove to be current. */
    public static void writeUnavailable(DatagramHeader header, ByteWriter output) {
        NodeCodec.writeUnprotectedReply(output, header.message, Coap.CODE_SERVICE_UNAVAILABLE);
    }

    /** Answers a message for which {@link DatagramHeader#needsReset()} holds. */
    public static void writeReset(DatagramHeader header, ByteWriter output) {
        Coap.writeHeader(output.clearBytes(), Coap.TYPE_RESET, Coap.CODE_EMPTY, header.resetMessageId, 0, 0);
    }

    /**
     * Verifies a request or response, and installs the session that a request opens. The table changes only for an
     * authentic datagram that is not a replay.
     *
     * @param slot the slot of the device at {@link DatagramHeader#getDeviceIndex()}, or negative if it has none
     */
    public FromDevice verifyDatagram(DatagramHeader header, int slot) {
        var message = new DeviceMessage();
        Rejection rejection = verifyDatagram(header, slot, message);
        return rejection == null ? message.toRecord() : rejection;
    }

    /** The same without allocation in an established session. It returns null once it has filled {@code target}. */
    public @Nullable Rejection verifyDatagram(DatagramHeader header, int slot, DeviceMessage target) {
        target.isReplayedSync = false;
        try {
            return switch (header.getKind()) {
                case REQUEST -> verifyRequest(header, slot, target);
                case RESPONSE -> verifyResponse(header, slot, target);
                case HELLO, INVALID -> Rejection.MALFORMED;
            };
        } catch (MalformedMessageException e) {
            return Rejection.MALFORMED;
        }
    }

    private @Nullable Rejection verifyRequest(DatagramHeader header, int slot, DeviceMessage target) {
        long partialIv = header.option.getPartialIv();
        byte[] kidContext = header.option.copyKidContext();
        IdContext idContext = kidContext == null ? null : IdContext.parseBytes(kidContext);
        int lastServerNonce = sessions.getServerNonce(slot);
        int serverNonce = idContext == null ? lastServerNonce : idContext.serverNonce();
        ContextView context = null;
        if (idContext != null && serverNonce > lastServerNonce) {
            context = codec.deriveContext(header.getDeviceIndex(), idContext, SessionFormat.SESSION_SALT);
        } else if (serverNonce == lastServerNonce && sessions.hasSession(slot)) {
            context = sessions.loadContext(slot, header.getDeviceIndex());
        }
        if (context == null || partialIv > ReplayWindow.MAX_PARTIAL_IV) {
            return Rejection.NO_SESSION;
        }
        // Verification precedes the replay check, so that a device with other keys is told to repeat the handshake.
        CoapMessage inner = codec.cipher.verifyRequest(context, partialIv, header.message);
        if (inner == null) {
            return Rejection.NO_SESSION;
        }
        int sessionSlot = slot < 0 ? slotAssigner.applyAsInt(header.getDeviceIndex()) : slot;
        if (serverNonce > lastServerNonce) {
            sessions.installSession(sessionSlot, serverNonce, context);
        }
        target.handle.setRequest(header, serverNonce);
        return acceptRequest(inner, partialIv, sessionSlot, target);
    }

    private @Nullable Rejection acceptRequest(CoapMessage inner, long partialIv, int slot, DeviceMessage target) {
        long window = sessions.getRequestWindow(slot);
        if (!ReplayWindow.isFresh(window, partialIv)) {
            if (!ReplayWindow.isBeforeWindow(window, partialIv)
                    && inner.matchesRequest(Coap.CODE_POST, SessionFormat.SYNC_PATH)) {
                target.request.readRequest(inner.openPayload());
                target.isReplayedSync = true;
            }
            return Rejection.REPLAY;
        }
        sessions.setRequestWindow(slot, ReplayWindow.markReceived(window, partialIv));
        target.isNewest = ReplayWindow.isHighest(window, partialIv);
        if (inner.matchesRequest(Coap.CODE_POST, SessionFormat.SYNC_PATH)) {
            target.kind = DeviceMessage.Kind.SYNC;
            target.request.readRequest(inner.openPayload());
            return null;
        }
        if (inner.matchesRequest(Coap.CODE_POST, SessionFormat.READINGS_PATH)) {
            target.kind = DeviceMessage.Kind.UPLOAD;
            target.chunk
                    .openChunk(inner.getArray(), inner.getPayloadOffset(), inner.getPayloadLength())
                    .validateRemaining();
            return null;
        }
        if (inner.matchesRequest(Coap.CODE_POST, SessionFormat.PROBE_PATH)) {
            target.kind = DeviceMessage.Kind.PROBE;
            target.probeDelayMillis = PayloadReader.readProbeDelay(inner.openPayload());
            return null;
        }
        return Rejection.MALFORMED;
    }

    private @Nullable Rejection verifyResponse(DatagramHeader header, int slot, DeviceMessage target) {
        if (!sessions.hasSession(slot)) {
            return Rejection.UNAUTHENTIC;
        }
        int pushNumber = (int) header.message.getToken() & SessionFormat.TOKEN_COUNTER_MASK;
        long window = sessions.getConfirmationWindow(slot);
        if (!ReplayWindow.isFresh(window, pushNumber)) {
            return Rejection.REPLAY;
        }
        ContextView context = sessions.loadContext(slot, header.getDeviceIndex());
        CoapMessage inner =
                codec.cipher.verifyResponse(context, pushNumber, header.option.getPartialIv(), header.message);
        if (inner == null) {
            return Rejection.UNAUTHENTIC;
        }
        sessions.setConfirmationWindow(slot, ReplayWindow.markReceived(window, pushNumber));
        if (inner.getCode() != Coap.CODE_CHANGED) {
            return Rejection.MALFORMED;
        }
        target.kind = DeviceMessage.Kind.CONFIRMATION;
        target.request.status().readStatus(inner.openPayload());
        target.pushNumber = pushNumber;
        return null;
    }

    /** Writes a push and returns its number, which increases within a session, or {@link #NO_SESSION}. */
    public int writePush(int deviceIndex, int slot, Command command, ByteWriter output) {
        return writePush(deviceIndex, slot, command.state(), command.deliverByMillis(), output);
    }

    /** The same from a command's fields. */
    public int writePush(int deviceIndex, int slot, DesiredStateView state, long deliverByMillis, ByteWriter output) {
        if (!sessions.hasSession(slot)) {
            return NO_SESSION;
        }
        ContextView context = sessions.loadContext(slot, deviceIndex);
        int partialIv = sessions.takePartialIv(slot);
        Coap.writeHeader(
                output.clearBytes(),
                Coap.TYPE_NON_CONFIRMABLE,
                Coap.CODE_POST,
                NodeCodec.selectMessageId(context, partialIv),
                (long) deviceIndex << SessionFormat.TOKEN_COUNTER_BITS | partialIv,
                SessionFormat.PUSH_TOKEN_LENGTH);
        OscoreOption.writeOption(output, 0, partialIv, context.senderId(), null);
        int plaintextOffset = output.getLength();
        Coap.writePathAndMarker(output.writeByte(Coap.CODE_PUT), SessionFormat.DESIRED_PATH);
        PayloadWriter.writeCommand(output, state, deliverByMillis);
        codec.cipher.protectRequest(context, partialIv, output, plaintextOffset);
        return partialIv;
    }

    /** Writes the reply, or returns false if the request's session has ended. */
    public boolean writeSyncReply(RequestHandle handle, int slot, SyncReply reply, ByteWriter output) {
        return writeReply(handle, slot, reply, PayloadWriter::writeSyncReply, output);
    }

    /** Writes the reply, or returns false if the request's session has ended. */
    public boolean writeUploadReply(RequestHandle handle, int slot, UploadReply reply, ByteWriter output) {
        return writeReply(handle, slot, reply, PayloadWriter::writeUploadReply, output);
    }

    /** Writes a reply that {@link PayloadWriter} has encoded, or returns false if the request's session has ended. */
    public boolean writeEncodedReply(RequestHandle handle, int slot, ByteWriter payload, ByteWriter output) {
        return writeReply(
                handle,
                slot,
                payload,
                (target, source) -> target.writeBytes(source.getArray(), 0, source.getLength()),
                output);
    }

    private <T> boolean writeReply(
            RequestHandle handle, int slot, T reply, BiConsumer<ByteWriter, T> payloadWriter, ByteWriter output) {
        if (!sessions.hasSession(slot) || sessions.getServerNonce(slot) != handle.serverNonce) {
            return false;
        }
        ContextView context = sessions.loadContext(slot, handle.deviceIndex);
        int partialIv = sessions.takePartialIv(slot);
        int plaintextOffset = NodeCodec.beginReply(output, handle, context, partialIv);
        payloadWriter.accept(output, reply);
        codec.cipher.protectResponse(context, handle.partialIv, partialIv, output, plaintextOffset);
        return true;
    }
}
