package io.gridshed.protocol.session;

import io.gridshed.protocol.RandomMessages;
import io.gridshed.protocol.coap.Coap;
import io.gridshed.protocol.coap.CoapMessage;
import io.gridshed.protocol.message.Command;
import io.gridshed.protocol.message.Confirmation;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.ReleaseToken;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.message.SyncRequest;
import io.gridshed.protocol.oscore.ContextView;
import io.gridshed.protocol.oscore.OscoreCipher;
import io.gridshed.protocol.oscore.OscoreOption;
import io.gridshed.protocol.payload.PayloadWriter;
import io.gridshed.protocol.wire.ByteWriter;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** A node and a device with a new, established session. Every instance has the same keys, so seeds stay authentic. */
final class FuzzSession {
    private static final int DEVICE_INDEX = 0;
    private static final int KIND_COUNT = 3;
    private static final SyncRequest SYNC = new RandomMessages(0).drawSyncRequest();
    private static final Command COMMAND = new RandomMessages(0).drawCommand();
    private static final ReadingChunk CHUNK = ReadingChunk.encodeAll(
                    300, List.of(new Reading(0, 1, 0, SequenceNumber.ZERO)))
            .getFirst();

    private static final ReleaseToken TOKEN = new ReleaseToken(new SequenceNumber(1, 12), 1_800_000_060_000L);

    private final SessionTable sessions = new SessionTable();
    private final DeviceEndpoint device = new DeviceEndpoint();
    private final DatagramHeader header = new DatagramHeader();
    private final ByteWriter output = new ByteWriter(Coap.MAX_DATAGRAM_LENGTH);
    private final OscoreCipher cipher = new OscoreCipher();
    private final NodeEndpoint node;
    private final BacklogEndpoint backlog;
    private final ReleaseTokenIssuer issuer;
    private final DeviceSession session;
    private final byte[] hello;
    private final byte[] challenge;
    private final FromDevice.Sync sync;
    private final FromNode.Push push;

    FuzzSession() {
        var secret = new ProcessSecret(new SplittableRandom(1));
        node = new NodeEndpoint(secret, sessions, _ -> SessionFixture.DEVICE_KEY);
        backlog = new BacklogEndpoint(secret, _ -> SessionFixture.DEVICE_KEY);
        issuer = new ReleaseTokenIssuer(
                node, _ -> SessionFixture.DEVICE_KEY, _ -> TOKEN.toState(), new SplittableRandom(1));
        hello = writeDatagram(() -> DeviceEndpoint.writeHello("d", 1, 1, 1, false, true, output));
        header.parseDatagram(hello, 0, hello.length);
        challenge = writeDatagram(() -> issuer.writeChallenge(header, DEVICE_INDEX, DEVICE_INDEX, output));
        var reply = (FromNode.HelloReply) device.decodeDatagram(challenge, 0, challenge.length, _ -> null);
        session = device.openSession(SessionFixture.DEVICE_KEY, reply.challenge(), 1, 1, 1);
        sync = (FromDevice.Sync) verifyAtNode(writeDatagram(() -> device.writeSync(session, SYNC, output)));
        push = (FromNode.Push) receiveAtDevice(writePush(COMMAND));
    }

    /** Handles a datagram as both ports do, and checks that no answer to an unauthenticated one is longer than it. */
    void receiveAtNode(byte[] datagram) {
        output.clearBytes();
        if (header.parseDatagram(datagram, 0, datagram.length) == DatagramHeader.Kind.HELLO) {
            issuer.writeChallenge(header, DEVICE_INDEX, DEVICE_INDEX, output);
        } else if (List.of(node.verifyDatagram(header, DEVICE_INDEX), backlog.verifyDatagram(header))
                .contains(FromDevice.Rejection.NO_SESSION)) {
            issuer.writeRejection(header, DEVICE_INDEX, output);
        }
        if (output.getLength() > datagram.length) {
            throw new AssertionError(
                    "A datagram of length=" + datagram.length + " got an answer of length=" + output.getLength());
        }
    }

    /** Decodes a datagram, and checks that it yields no other release token than the one that the node issues. */
    FromNode receiveAtDevice(byte[] datagram) {
        device.readConnectionId(datagram, 0, datagram.length);
        FromNode message = device.decodeDatagram(
                datagram, 0, datagram.length, new SessionFixture.Device(session, SessionFixture.DEVICE_KEY));
        if (message != null
                && message.releaseToken() != null
                && !message.releaseToken().equals(TOKEN)) {
            throw new AssertionError("The device accepted token=" + message.releaseToken() + ", which was not issued");
        }
        return message;
    }

    /** Sends {@code plaintext} as a request to the device port or the backlog port, or as the response to a push. */
    FromDevice receivePlaintextAtNode(int selector, byte[] plaintext) {
        return switch (Math.floorMod(selector, KIND_COUNT)) {
            case 0 -> {
                int requestNumber = device.writeSync(session, SYNC, output);
                cipher.protectRequest(session, requestNumber, output, replacePlaintext(plaintext));
                yield verifyAtNode(output.toByteArray());
            }
            case 1 -> {
                int requestNumber = device.writeBacklogUpload(session, SessionFixture.DEVICE_KEY, CHUNK, output);
                cipher.protectRequest(session.backlogContext, requestNumber, output, replacePlaintext(plaintext));
                header.parseDatagram(output.toByteArray(), 0, output.getLength());
                yield backlog.verifyDatagram(header);
            }
            default -> {
                device.writeConfirmation(push, new Confirmation(SYNC.status()), output);
                cipher.protectResponse(
                        session, push.partialIv(), OscoreOption.NO_PARTIAL_IV, output, replacePlaintext(plaintext));
                yield verifyAtNode(output.toByteArray());
            }
        };
    }

    /** Sends {@code plaintext} as a push, or as the response to a sync or an upload. */
    FromNode receivePlaintextAtDevice(int selector, byte[] plaintext) {
        ContextView context = sessions.loadContext(DEVICE_INDEX, DEVICE_INDEX);
        int kind = Math.floorMod(selector, KIND_COUNT);
        if (kind == 0) {
            int partialIv = node.writePush(DEVICE_INDEX, DEVICE_INDEX, COMMAND, output);
            cipher.protectRequest(context, partialIv, output, replacePlaintext(plaintext));
        } else {
            RequestHandle handle = kind == 1 ? sync.handle() : sendUpload().handle();
            int partialIv = sessions.takePartialIv(DEVICE_INDEX);
            int plaintextOffset = NodeCodec.beginReply(output, handle, context, partialIv);
            output.setLength(plaintextOffset);
            cipher.protectResponse(context, handle.partialIv, partialIv, output.writeBytes(plaintext), plaintextOffset);
        }
        return receiveAtDevice(output.toByteArray());
    }

    List<byte[]> createDeviceDatagrams(RandomMessages random) {
        return List.of(
                hello,
                writeDatagram(() -> device.writeSync(session, random.drawSyncRequest(), output)),
                writeDatagram(() -> device.writeProbe(session, 115_000, output)),
                writeDatagram(() -> device.writeUpload(session, CHUNK, output)),
                writeDatagram(() ->
                        device.writeBacklogUpload(session, SessionFixture.DEVICE_KEY, random.drawChunk(), output)),
                writeDatagram(() -> device.writeConfirmation(push, new Confirmation(random.drawStatus()), output)));
    }

    List<byte[]> createNodeDatagrams(RandomMessages random) {
        RequestHandle upload = sendUpload().handle();
        return List.of(
                challenge,
                writeDatagram(() -> NodeEndpoint.writeRejection(header, output)),
                writeDatagram(() -> issuer.writeRejection(header, DEVICE_INDEX, output)),
                writePush(random.drawCommand()),
                writeDatagram(() -> node.writeSyncReply(sync.handle(), DEVICE_INDEX, random.drawSyncReply(), output)),
                writeDatagram(() -> node.writeUploadReply(upload, DEVICE_INDEX, random.drawUploadReply(), output)));
    }

    static List<byte[]> createDevicePlaintexts(RandomMessages random) {
        byte[] chunk = random.drawChunk().getEncoded();
        return List.of(
                createRequestInput(
                        0,
                        Coap.CODE_POST,
                        SessionFormat.SYNC_PATH,
                        writer -> PayloadWriter.writeSyncRequest(writer, random.drawSyncRequest())),
                createRequestInput(0, Coap.CODE_POST, SessionFormat.READINGS_PATH, writer -> writer.writeBytes(chunk)),
                createRequestInput(0, Coap.CODE_POST, SessionFormat.PROBE_PATH, writer -> writer.writeVarint(115_000)),
                createRequestInput(1, Coap.CODE_POST, SessionFormat.READINGS_PATH, writer -> writer.writeBytes(chunk)),
                createResponseInput(2, writer -> PayloadWriter.writeDeviceStatus(writer, random.drawStatus())));
    }

    static List<byte[]> createNodePlaintexts(RandomMessages random) {
        return List.of(
                createRequestInput(
                        0,
                        Coap.CODE_PUT,
                        SessionFormat.DESIRED_PATH,
                        writer -> PayloadWriter.writeCommand(writer, random.drawCommand())),
                createResponseInput(1, writer -> PayloadWriter.writeSyncReply(writer, random.drawSyncReply())),
                createResponseInput(1, writer -> PayloadWriter.writeSyncReply(writer, random.drawAcknowledgingReply())),
                createResponseInput(2, writer -> PayloadWriter.writeUploadReply(writer, random.drawUploadReply())));
    }

    private static byte[] createRequestInput(int selector, int code, byte[] path, Consumer<ByteWriter> writePayload) {
        var writer = new ByteWriter(Coap.MAX_DATAGRAM_LENGTH);
        Coap.writePathAndMarker(writer.writeByte(code), path);
        writePayload.accept(writer);
        return FuzzTarget.addSelector(selector, writer.toByteArray());
    }

    private static byte[] createResponseInput(int selector, Consumer<ByteWriter> writePayload) {
        var writer = new ByteWriter(Coap.MAX_DATAGRAM_LENGTH);
        writePayload.accept(writer.writeByte(Coap.CODE_CHANGED).writeByte(Coap.PAYLOAD_MARKER));
        return FuzzTarget.addSelector(selector, writer.toByteArray());
    }

    /** Replaces the ciphertext of the datagram in {@code output}, and returns its offset. */
    private int replacePlaintext(byte[] plaintext) {
        var message = new CoapMessage();
        message.parseDatagram(output.getArray(), 0, output.getLength());
        output.setLength(message.getPayloadOffset());
        output.writeBytes(plaintext);
        return message.getPayloadOffset();
    }

    private FromDevice.Upload sendUpload() {
        return (FromDevice.Upload) verifyAtNode(writeDatagram(() -> device.writeUpload(session, CHUNK, output)));
    }

    private byte[] writePush(Command command) {
        return writeDatagram(() -> node.writePush(DEVICE_INDEX, DEVICE_INDEX, command, output));
    }

    private byte[] writeDatagram(Runnable writer) {
        writer.run();
        return output.toByteArray();
    }

    private FromDevice verifyAtNode(byte[] datagram) {
        header.parseDatagram(datagram, 0, datagram.length);
        return node.verifyDatagram(header, DEVICE_INDEX);
    }
}
