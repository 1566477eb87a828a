package io.gridshed.protocol.session;

import io.gridshed.protocol.coap.Coap;
import io.gridshed.protocol.coap.CoapMessage;
import io.gridshed.protocol.crypto.AesCcm;
import io.gridshed.protocol.message.Confirmation;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.ReleaseToken;
import io.gridshed.protocol.message.SyncRequest;
import io.gridshed.protocol.oscore.ContextDeriver;
import io.gridshed.protocol.oscore.ContextView;
import io.gridshed.protocol.oscore.OscoreCipher;
import io.gridshed.protocol.oscore.OscoreId;
import io.gridshed.protocol.oscore.OscoreOption;
import io.gridshed.protocol.payload.PayloadReader;
import io.gridshed.protocol.payload.PayloadWriter;
import io.gridshed.protocol.wire.ByteReader;
import io.gridshed.protocol.wire.ByteWriter;
import io.gridshed.protocol.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * The device's side of the CoAP binding. It holds no state of any device, so that all devices on one thread share an
 * instance. Each {@code write} method replaces the content of {@code output} with one datagram. Not thread-safe.
 *
 * <p>A device names each session by a 4-byte connection ID and a 1-byte session number. The name is the node's Sender ID
 * and the start of every token, so each datagram from a node carries it in the clear, and devices can share a socket.
 */
public final class DeviceEndpoint {
    /** Finds a device's session by its number. */
    @FunctionalInterface
    public interface SessionLookup {
        @Nullable
        DeviceSession findSession(int sessionNumber);

        /** Returns the key that verifies release tokens, or null to ignore them. */
        default byte @Nullable [] getDeviceKey() {
            return null;
        }
    }

    /** The result of {@link #readConnectionId} for a datagram that has none. */
    public static final long NO_CONNECTION_ID = -1;

    public static final int MAX_HELLO_NUMBER = DeviceSession.MAX_REQUEST_NUMBER;

    private static final int KIND_SHIFT = SessionFormat.TOKEN_COUNTER_BITS - 2;
    private static final int KIND_SYNC = 0;
    private static final int KIND_UPLOAD = 1;
    private static final int KIND_BACKLOG = 2;
    private static final int KIND_HELLO = 3;

    private final CoapMessage message = new CoapMessage();
    private final OscoreOption option = new OscoreOption();
    private final OscoreCipher cipher = new OscoreCipher();
    private final ContextDeriver deriver = new ContextDeriver();
    private final ReleaseTokenCipher tokenCipher = new ReleaseTokenCipher();

    /**
     * @param helloNumber at most {@link #MAX_HELLO_NUMBER}; it comes back in the answer
     * @param isUrgent whether the device may be missing a command, so that an overloaded node answers it first
     * @param requestsToken whether the answer is to include a release token
     */
    public static void writeHello(
            String deviceId,
            int connectionId,
            int sessionNumber,
            int helloNumber,
            boolean isUrgent,
            boolean requestsToken,
            ByteWriter output) {
        writeRequestHeader(packSessionName(connectionId, sessionNumber), KIND_HELLO, helloNumber, helloNumber, output);
        Coap.writePathAndMarker(output, SessionFormat.HELLO_PATH);
        int paddedLength = output.getLength()
                + (requestsToken
                        ? SessionFormat.MIN_TOKEN_HELLO_PAYLOAD_LENGTH
                        : SessionFormat.MIN_HELLO_PAYLOAD_LENGTH);
        output.writeByte(SessionFormat.PROTOCOL_VERSION).writeString(deviceId);
        output.writeByte((isUrgent ? SessionFormat.URGENT_HELLO_FLAG : 0)
                | (requestsToken ? SessionFormat.TOKEN_HELLO_FLAG : 0));
        while (output.getLength() < paddedLength) {
            output.writeByte(0);
        }
    }

    /** Derives a session. {@code deviceNonce} must be random: it alone protects against a replayed challenge. */
    public DeviceSession openSession(
            byte[] deviceKey, Challenge challenge, int connectionId, int sessionNumber, long deviceNonce) {
        long nodeSenderId = SessionFormat.packNodeSenderId(packSessionName(connectionId, sessionNumber));
        var idContext = new IdContext(challenge.serverNonce(), challenge.tag(), nodeSenderId, deviceNonce);
        long deviceSenderId = SessionFormat.packDeviceSenderId(challenge.deviceIndex());
        return new DeviceSession(
                deriver.deriveContext(
                        deviceKey, SessionFormat.SESSION_SALT, idContext.encodeBytes(), deviceSenderId, nodeSenderId),
                idContext);
    }

    /** Returns the request number, which increases within a session. */
    public int writeSync(DeviceSession session, SyncRequest request, ByteWriter output) {
        int requestNumber = session.takeRequestNumber();
        int plaintextOffset = beginRequest(session, KIND_SYNC, SessionFormat.SYNC_PATH, requestNumber, output);
        PayloadWriter.writeSyncRequest(output, request);
        while (output.getLength() + AesCcm.TAG_LENGTH < ReleaseTokenIssuer.FULL_REJECTION_LENGTH) {
            output.writeByte(0);
        }
        cipher.protectRequest(session, requestNumber, output, plaintextOffset);
        return requestNumber;
    }

    /** Returns the request number. The answer is a {@link FromNode.SyncResponse} with that number. */
    public int writeProbe(DeviceSession session, int delayMillis, ByteWriter output) {
        int requestNumber = session.takeRequestNumber();
        int plaintextOffset = beginRequest(session, KIND_SYNC, SessionFormat.PROBE_PATH, requestNumber, output);
        cipher.protectRequest(session, requestNumber, output.writeVarint(delayMillis), plaintextOffset);
        return requestNumber;
    }

    /** Writes an upload for the device port, and returns the request number. */
    public int writeUpload(DeviceSession session, ReadingChunk chunk, ByteWriter output) {
        return writeReadings(session, session, KIND_UPLOAD, chunk, output);
    }

    /** Writes an upload for the backlog port, and returns the request number. */
    public int writeBacklogUpload(DeviceSession session, byte[] deviceKey, ReadingChunk chunk, ByteWriter output) {
        if (session.backlogContext == null) {
            session.backlogContext = deriver.deriveContext(
                    deviceKey,
                    SessionFormat.BACKLOG_SALT,
                    session.encodeIdContext(),
                    session.senderId(),
                    session.recipientId());
        }
        return writeReadings(session, session.backlogContext, KIND_BACKLOG, chunk, output);
    }

    /** Answers a push for which {@link DeviceSession#acceptPush} has just returned true. */
    public void writeConfirmation(FromNode.Push push, Confirmation confirmation, ByteWriter output) {
        ContextView context = push.session();
        Coap.writeHeader(
                output.clearBytes(),
                Coap.TYPE_NON_CONFIRMABLE,
                Coap.CODE_CHANGED,
                (int) (context.commonIvHigh() - push.partialIv()),
                push.token(),
                SessionFormat.PUSH_TOKEN_LENGTH);
        OscoreOption.writeOption(output, 0, OscoreOption.NO_PARTIAL_IV, OscoreId.NONE, null);
        int plaintextOffset = output.getLength();
        output.writeByte(Coap.CODE_CHANGED).writeByte(Coap.PAYLOAD_MARKER);
        PayloadWriter.writeDeviceStatus(output, confirmation.status());
        cipher.protectResponse(context, push.partialIv(), OscoreOption.NO_PARTIAL_IV, output, plaintextOffset);
    }

    /** Returns the unauthenticated connection ID of a node's datagram, unsigned, or {@link #NO_CONNECTION_ID}. */
    public long readConnectionId(byte[] array, int offset, int length) {
        try {
            return parseSessionName(array, offset, length) >>> Byte.SIZE;
        } catch (MalformedMessageException e) {
            return NO_CONNECTION_ID;
        }
    }

    /** Verifies and decodes a datagram, or returns null. It changes no session. */
    public @Nullable FromNode decodeDatagram(byte[] array, int offset, int length, SessionLookup sessions) {
        try {
            int sessionNumber = (int) parseSessionName(array, offset, length) & 0xFF;
            if (!message.hasOscoreOption()) {
                return decodeUnprotected(sessionNumber, sessions);
            }
            DeviceSession session = sessions.findSession(sessionNumber);
            if (session == null) {
                return null;
            }
            return message.isRequest() ? decodePush(sessionNumber, session) : decodeResponse(sessionNumber, session);
        } catch (MalformedMessageException e) {
            return null;
        }
    }

    private long parseSessionName(byte[] array, int offset, int length) {
        message.parseDatagram(array, offset, length);
        if (message.hasOscoreOption()) {
            option.parseOption(message);
        }
        if (message.isResponse() && message.getTokenLength() == SessionFormat.DEVICE_TOKEN_LENGTH) {
            return message.getToken() >>> SessionFormat.TOKEN_COUNTER_BITS;
        }
        if (message.isRequest()
                && message.hasOscoreOption()
                && message.getTokenLength() == SessionFormat.PUSH_TOKEN_LENGTH
                && option.getPartialIv() != OscoreOption.NO_PARTIAL_IV
                && OscoreId.getLength(option.getKid()) == SessionFormat.NODE_SENDER_ID_LENGTH) {
            return OscoreId.getValue(option.getKid());
        }
        throw new MalformedMessageException("datagram with code=" + message.getCode() + " names no session");
    }

    private @Nullable FromNode decodeUnprotected(int sessionNumber, SessionLookup sessions) {
        int number = getRequestNumber();
        ByteReader payload = message.openPayload();
        if (getRequestKind() != KIND_HELLO) {
            if (message.getCode() != Coap.CODE_UNAUTHORIZED) {
                return null;
            }
            ReleaseToken token = readReleaseToken(payload, sessions);
            boolean hasChallenge = token != null && payload.getRemaining() >= SessionFormat.CHALLENGE_LENGTH;
            return new FromNode.NoSession(
                    sessionNumber, number, token, hasChallenge ? Challenge.readChallenge(payload) : null);
        }
        return switch (message.getCode()) {
            case Coap.CODE_CHANGED ->
                new FromNode.HelloReply(
                        sessionNumber, number, Challenge.readChallenge(payload), readReleaseToken(payload, sessions));
            case Coap.CODE_NOT_FOUND -> new FromNode.UnknownDevice(sessionNumber, number);
            default -> null;
        };
    }

    private @Nullable ReleaseToken readReleaseToken(ByteReader payload, SessionLookup sessions) {
        byte[] deviceKey = sessions.getDeviceKey();
        return deviceKey == null ? null : tokenCipher.readToken(deviceKey, payload);
    }

    private @Nullable FromNode decodePush(int sessionNumber, DeviceSession session) {
        CoapMessage inner = cipher.verifyRequest(session, option.getPartialIv(), message);
        if (inner == null || !inner.matchesRequest(Coap.CODE_PUT, SessionFormat.DESIRED_PATH)) {
            return null;
        }
        return new FromNode.Push(
                sessionNumber,
                session,
                option.getPartialIv(),
                message.getToken(),
                PayloadReader.readCommand(inner.openPayload()));
    }

    /** A false kind in the unauthenticated token selects the wrong context or payload type, and both are refused. */
    private @Nullable FromNode decodeResponse(int sessionNumber, DeviceSession session) {
        int kind = getRequestKind();
        int requestNumber = getRequestNumber();
        ContextView context = kind == KIND_BACKLOG ? session.backlogContext : session;
        CoapMessage inner =
                context == null ? null : cipher.verifyResponse(context, requestNumber, option.getPartialIv(), message);
        if (inner == null || inner.getCode() != Coap.CODE_CHANGED) {
            return null;
        }
        return kind == KIND_SYNC
                ? new FromNode.SyncResponse(
                        sessionNumber, session, requestNumber, PayloadReader.readSyncReply(inner.openPayload()))
                : new FromNode.UploadResponse(
                        sessionNumber, session, requestNumber, PayloadReader.readUploadReply(inner.openPayload()));
    }

    private int getRequestKind() {
        return ((int) message.getToken() & SessionFormat.TOKEN_COUNTER_MASK) >>> KIND_SHIFT;
    }

    private int getRequestNumber() {
        return (int) message.getToken() & DeviceSession.MAX_REQUEST_NUMBER;
    }

    private int writeReadings(
            DeviceSession session, ContextView context, int kind, ReadingChunk chunk, ByteWriter output) {
        int requestNumber = session.takeRequestNumber();
        int plaintextOffset = beginRequest(session, kind, SessionFormat.READINGS_PATH, requestNumber, output);
        cipher.protectRequest(context, requestNumber, output.writeBytes(chunk.getEncoded()), plaintextOffset);
        return requestNumber;
    }

    /** Writes a request up to its payload, and returns the offset of the plaintext. */
    private static int beginRequest(
            DeviceSession session, int kind, byte[] path, int requestNumber, ByteWriter output) {
        ContextView context = session;
        int messageId = (int) context.commonIvHigh() + requestNumber;
        writeRequestHeader(OscoreId.getValue(context.recipientId()), kind, requestNumber, messageId, output);
        boolean needsIdContext = kind == KIND_BACKLOG || !session.isEstablished();
        OscoreOption.writeOption(
                output, 0, requestNumber, context.senderId(), needsIdContext ? session.encodeIdContext() : null);
        int plaintextOffset = output.getLength();
        Coap.writePathAndMarker(output.writeByte(Coap.CODE_POST), path);
        return plaintextOffset;
    }

    private static void writeRequestHeader(long sessionName, int kind, int number, int messageId, ByteWriter output) {
        long token = sessionName << SessionFormat.TOKEN_COUNTER_BITS | (long) kind << KIND_SHIFT | number;
        Coap.writeHeader(
                output.clearBytes(),
                Coap.TYPE_NON_CONFIRMABLE,
                Coap.CODE_POST,
                messageId,
                token,
                SessionFormat.DEVICE_TOKEN_LENGTH);
    }

    private static long packSessionName(int connectionId, int sessionNumber) {
        return Integer.toUnsignedLong(connectionId) << Byte.SIZE | (sessionNumber & 0xFF);
    }
}
