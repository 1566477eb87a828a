package io.gridshed.protocol.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.protocol.RandomMessages;
import io.gridshed.protocol.coap.Coap;
import io.gridshed.protocol.message.Command;
import io.gridshed.protocol.message.Confirmation;
import io.gridshed.protocol.message.DeviceStatus;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.message.SyncRequest;
import io.gridshed.protocol.wire.ByteWriter;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.SplittableRandom;

/** One node process and the device side, exchanging datagrams in memory. The slot of a device is its index. */
final class SessionFixture {
    static final String DEVICE_ID = "meter-17";
    static final int DEVICE_INDEX = 70_001;
    static final int CONNECTION_ID = 0xC0FFEE01;
    static final int SESSION_NUMBER = 7;
    static final byte[] DEVICE_KEY = HexFormat.of().parseHex("000102030405060708090a0b0c0d0e0f");

    /** A device that verifies release tokens. */
    record Device(DeviceSession session, byte[] key) implements DeviceEndpoint.SessionLookup {
        @Override
        public DeviceSession findSession(int sessionNumber) {
            return session;
        }

        @Override
        public byte[] getDeviceKey() {
            return key;
        }
    }

    final Map<Integer, byte[]> keys = new HashMap<>(Map.of(DEVICE_INDEX, DEVICE_KEY));
    final SessionTable sessions = new SessionTable();
    final DeviceEndpoint device = new DeviceEndpoint();
    final DatagramHeader header = new DatagramHeader();
    final ByteWriter output = new ByteWriter(Coap.MAX_DATAGRAM_LENGTH);
    final NodeEndpoint node;
    final BacklogEndpoint backlog;

    SessionFixture(long processSeed) {
        var secret = new ProcessSecret(new SplittableRandom(processSeed));
        node = new NodeEndpoint(secret, sessions, keys::get);
        backlog = new BacklogEndpoint(secret, keys::get);
    }

    byte[] writeHello(String deviceId) {
        DeviceEndpoint.writeHello(
                deviceId, CONNECTION_ID, SESSION_NUMBER, 1, /* isUrgent= */ false, /* requestsToken= */ false, output);
        return output.toByteArray();
    }

    byte[] answerHello(byte[] hello) {
        assertThat(header.parseDatagram(hello, 0, hello.length)).isEqualTo(DatagramHeader.Kind.HELLO);
        node.writeChallenge(header, DEVICE_INDEX, DEVICE_INDEX, output);
        return output.toByteArray();
    }

    Challenge requestChallenge() {
        return ((FromNode.HelloReply) decodeAtDevice(answerHello(writeHello(DEVICE_ID)), null)).challenge();
    }

    DeviceSession openSession(Challenge challenge, long deviceNonce) {
        return device.openSession(DEVICE_KEY, challenge, CONNECTION_ID, SESSION_NUMBER, deviceNonce);
    }

    DeviceSession establishSession() {
        DeviceSession session = openSession(requestChallenge(), 1);
        assertThat(verifyAtNode(writeSync(session, new RandomMessages(0).drawSyncRequest())))
                .isInstanceOf(FromDevice.Sync.class);
        session.markEstablished();
        return session;
    }

    byte[] writeSync(DeviceSession session, SyncRequest request) {
        device.writeSync(session, request, output);
        return output.toByteArray();
    }

    byte[] writePush(Command command) {
        assertThat(node.writePush(DEVICE_INDEX, DEVICE_INDEX, command, output)).isPositive();
        return output.toByteArray();
    }

    byte[] writeSyncReply(FromDevice.Sync sync, SyncReply reply) {
        assertThat(node.writeSyncReply(sync.handle(), DEVICE_INDEX, reply, output))
                .isTrue();
        return output.toByteArray();
    }

    byte[] writeConfirmation(FromNode.Push push, DeviceStatus status) {
        device.writeConfirmation(push, new Confirmation(status), output);
        return output.toByteArray();
    }

    byte[] writeBacklogUpload(DeviceSession session, ReadingChunk chunk) {
        device.writeBacklogUpload(session, DEVICE_KEY, chunk, output);
        return output.toByteArray();
    }

    FromDevice verifyAtNode(byte[] datagram) {
        header.parseDatagram(datagram, 0, datagram.length);
        return node.verifyDatagram(header, header.getDeviceIndex());
    }

    FromDevice verifyAtBacklogPort(byte[] datagram) {
        header.parseDatagram(datagram, 0, datagram.length);
        return backlog.verifyDatagram(header);
    }

    FromNode decodeAtDevice(byte[] datagram, DeviceSession session) {
        return device.decodeDatagram(datagram, 0, datagram.length, _ -> session);
    }
}
