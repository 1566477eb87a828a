package io.gridshed.protocol.session;

import static io.gridshed.protocol.session.SessionFixture.CONNECTION_ID;
import static io.gridshed.protocol.session.SessionFixture.DEVICE_INDEX;
import static io.gridshed.protocol.session.SessionFixture.DEVICE_KEY;
import static io.gridshed.protocol.session.SessionFixture.SESSION_NUMBER;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.protocol.RandomMessages;
import io.gridshed.protocol.crypto.AesBlockCipher;
import io.gridshed.protocol.crypto.AesCcm;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.protocol.message.Command;
import io.gridshed.protocol.message.Confirmation;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.DeviceStatus;
import io.gridshed.protocol.message.Limits;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.message.SyncRequest;
import io.gridshed.protocol.message.UploadCredit;
import io.gridshed.protocol.message.UploadReply;
import io.gridshed.protocol.session.FromDevice.Rejection;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class SessionTest {
    private final SessionFixture fixture = new SessionFixture(1);
    private final RandomMessages random = new RandomMessages(1);
    private final SyncRequest request = random.drawSyncRequest();

    @Property(seed = "1", tries = 100)
    void carriesEveryMessageOnceAndNoCorruptedOne(@ForAll long seed) {
        var messages = new RandomMessages(seed);
        DeviceSession session =
                seed % 2 == 0 ? fixture.establishSession() : fixture.openSession(fixture.requestChallenge(), seed);

        SyncRequest syncRequest = messages.drawSyncRequest();
        var sync = (FromDevice.Sync) deliverToNode(messages, fixture.writeSync(session, syncRequest));
        assertThat(sync.request()).isEqualTo(syncRequest);
        SyncReply reply = messages.drawSyncReply();
        var response = (FromNode.SyncResponse) deliverToDevice(messages, session, fixture.writeSyncReply(sync, reply));
        assertThat(response.reply()).isEqualTo(reply);

        Command command = messages.drawCommand();
        var push = (FromNode.Push) deliverToDevice(messages, session, fixture.writePush(command));
        assertThat(push.command()).isEqualTo(command);
        assertThat(session.acceptPush(push)).isTrue();
        assertThat(session.acceptPush(push)).isFalse();
        DeviceStatus status = messages.drawStatus();
        assertThat(deliverToNode(messages, fixture.writeConfirmation(push, status)))
                .isEqualTo(new FromDevice.PushResponse((int) push.partialIv(), new Confirmation(status)));

        ReadingChunk chunk = messages.drawChunk();
        fixture.device.writeUpload(session, chunk, fixture.output);
        var upload = (FromDevice.Upload) deliverToNode(messages, fixture.output.toByteArray());
        assertThat(upload.chunk()).isEqualTo(chunk);
        UploadReply uploadReply = messages.drawUploadReply();
        fixture.node.writeUploadReply(upload.handle(), DEVICE_INDEX, uploadReply, fixture.output);
        assertThat(((FromNode.UploadResponse) deliverToDevice(messages, session, fixture.output.toByteArray())).reply())
                .isEqualTo(uploadReply);

        byte[] backlogDatagram = fixture.writeBacklogUpload(session, chunk);
        for (int attempt = 0; attempt < 30; attempt++) {
            if (fixture.verifyAtBacklogPort(messages.corruptBytes(backlogDatagram))
                    instanceof FromDevice.BacklogUpload accepted) {
                assertThat(accepted.chunk()).isEqualTo(chunk);
            }
        }
        var backlog = (FromDevice.BacklogUpload) fixture.verifyAtBacklogPort(backlogDatagram);
        fixture.backlog.writeUploadReply(backlog, uploadReply, fixture.output);
        assertThat(((FromNode.UploadResponse) deliverToDevice(messages, session, fixture.output.toByteArray())).reply())
                .isEqualTo(uploadReply);
    }

    @Property(seed = "2", tries = 200)
    void answersUnauthenticatedDatagramWithNoMoreBytesAndNoState(@ForAll long seed) {
        var messages = new RandomMessages(seed);
        byte[] hello = fixture.writeHello("d".repeat(messages.drawInt(64)));
        assertThat(fixture.answerHello(hello)).hasSizeLessThanOrEqualTo(hello.length);
        for (int attempt = 0; attempt < 30; attempt++) {
            byte[] datagram = messages.corruptBytes(hello);
            if (fixture.header.parseDatagram(datagram, 0, datagram.length) == DatagramHeader.Kind.HELLO) {
                byte[] challenge = fixture.answerHello(datagram);
                assertThat(challenge).hasSizeLessThanOrEqualTo(datagram.length);
                assertThat(
                                fixture.decodeAtDevice(messages.corruptBytes(challenge), null)
                                        instanceof FromNode.SyncResponse)
                        .isFalse();
            }
        }
        assertThat(fixture.sessions.getServerNonce(DEVICE_INDEX)).isZero();
    }

    @Test
    void readsTheOptionalUrgencyFlagOfAHello() {
        DeviceEndpoint.writeHello("d".repeat(20), 1, 1, 1, /* isUrgent= */ true, false, fixture.output);
        byte[] hello = fixture.output.toByteArray();

        fixture.header.parseDatagram(hello, 0, hello.length);
        assertThat(fixture.header.isUrgentHandshake()).isTrue();
        assertThat(fixture.header.parseDatagram(hello, 0, hello.length - 1)).isEqualTo(DatagramHeader.Kind.HELLO);
        assertThat(fixture.header.isUrgentHandshake()).isFalse();
    }

    @Test
    void ignoresHelloWithoutPadding() {
        byte[] hello = fixture.writeHello("d");
        assertThat(fixture.header.parseDatagram(hello, 0, hello.length - 1)).isEqualTo(DatagramHeader.Kind.INVALID);
    }

    @Test
    void refusesReplayedOpeningOfEarlierSession() {
        byte[] opening = fixture.writeSync(fixture.openSession(fixture.requestChallenge(), 5), request);
        fixture.verifyAtNode(opening);
        DeviceSession current = fixture.establishSession();

        assertThat(fixture.verifyAtNode(opening)).isEqualTo(Rejection.NO_SESSION);
        assertThat(fixture.verifyAtNode(fixture.writeSync(current, request))).isInstanceOf(FromDevice.Sync.class);
        assertThat(fixture.sessions.getSessionCount()).isEqualTo(1);
    }

    @Test
    void refusesReplayedOpeningOfClosedSession() {
        byte[] opening = fixture.writeSync(fixture.openSession(fixture.requestChallenge(), 5), request);
        var sync = (FromDevice.Sync) fixture.verifyAtNode(opening);
        fixture.sessions.closeSession(DEVICE_INDEX);

        assertThat(fixture.verifyAtNode(opening)).isEqualTo(Rejection.NO_SESSION);
        assertThat(fixture.node.writeSyncReply(sync.handle(), DEVICE_INDEX, SyncReply.KEEPALIVE_ACK, fixture.output))
                .isFalse();
        assertThat(fixture.node.writePush(DEVICE_INDEX, DEVICE_INDEX, random.drawCommand(), fixture.output))
                .isEqualTo(NodeEndpoint.NO_SESSION);
    }

    @Test
    void refusesChallengeOfAnotherProcessOnBothPorts() {
        DeviceSession session = fixture.openSession(fixture.requestChallenge(), 5);
        var restarted = new SessionFixture(2);

        assertThat(restarted.verifyAtBacklogPort(fixture.writeBacklogUpload(session, random.drawChunk())))
                .isEqualTo(Rejection.NO_SESSION);
        assertThat(restarted.verifyAtNode(fixture.writeSync(session, request))).isEqualTo(Rejection.NO_SESSION);
        NodeEndpoint.writeRejection(restarted.header, restarted.output);
        assertThat(fixture.decodeAtDevice(restarted.output.toByteArray(), session))
                .isEqualTo(new FromNode.NoSession(SESSION_NUMBER, 1, null, null));
    }

    @Test
    void acceptsOneSessionPerChallengeAndTellsTheOtherToRepeatTheHandshake() {
        Challenge challenge = fixture.requestChallenge();
        DeviceSession first = fixture.openSession(challenge, 1);
        DeviceSession second = fixture.openSession(challenge, 2);

        assertThat(second.senderKeyHigh()).isNotEqualTo(first.senderKeyHigh());
        assertThat(fixture.verifyAtNode(fixture.writeSync(first, request))).isInstanceOf(FromDevice.Sync.class);
        assertThat(fixture.verifyAtNode(fixture.writeSync(second, request))).isEqualTo(Rejection.NO_SESSION);
    }

    @Test
    void keepsSessionWhenAnotherKeyAnswersTheNextChallenge() {
        DeviceSession session = fixture.establishSession();
        DeviceSession impostor =
                fixture.device.openSession(new byte[16], fixture.requestChallenge(), CONNECTION_ID, SESSION_NUMBER, 9);

        assertThat(fixture.verifyAtNode(fixture.writeSync(impostor, request))).isEqualTo(Rejection.NO_SESSION);
        assertThat(fixture.verifyAtNode(fixture.writeSync(session, request))).isInstanceOf(FromDevice.Sync.class);
    }

    @Test
    void refusesChallengeIssuedToAnotherDevice() {
        fixture.keys.put(5, DEVICE_KEY);
        Challenge challenge = fixture.requestChallenge();
        DeviceSession session = fixture.openSession(new Challenge(5, challenge.serverNonce(), challenge.tag()), 1);

        assertThat(fixture.verifyAtNode(fixture.writeSync(session, request))).isEqualTo(Rejection.NO_SESSION);
    }

    @Test
    void refusesBacklogUnderRevokedKey() {
        byte[] upload = fixture.writeBacklogUpload(fixture.establishSession(), random.drawChunk());
        fixture.keys.put(DEVICE_INDEX, new byte[16]);
        assertThat(fixture.verifyAtBacklogPort(upload)).isEqualTo(Rejection.NO_SESSION);
    }

    @Test
    void answersReplayedBacklogUploadUnderAnotherNonce() {
        var upload = (FromDevice.BacklogUpload)
                fixture.verifyAtBacklogPort(fixture.writeBacklogUpload(fixture.establishSession(), random.drawChunk()));
        UploadReply reply = random.drawUploadReply();
        Set<Long> tags = new HashSet<>();
        for (int attempt = 0; attempt < 3; attempt++) {
            fixture.backlog.writeUploadReply(upload, reply, fixture.output);
            tags.add(AesBlockCipher.getLong(fixture.output.getArray(), fixture.output.getLength() - AesCcm.TAG_LENGTH));
        }
        assertThat(tags).hasSize(3);
    }

    @Test
    void marksReorderedSyncAsNotNewest() {
        DeviceSession session = fixture.establishSession();
        byte[] earlier = fixture.writeSync(session, request);

        assertThat(((FromDevice.Sync) fixture.verifyAtNode(fixture.writeSync(session, request))).isNewest())
                .isTrue();
        assertThat(((FromDevice.Sync) fixture.verifyAtNode(earlier)).isNewest()).isFalse();
    }

    @Test
    void closesSessionInsteadOfRepeatingAPartialIv() {
        fixture.establishSession();
        int lastPartialIv = 0;
        int count = 0;
        for (; fixture.sessions.hasSession(DEVICE_INDEX); count++) {
            lastPartialIv = fixture.sessions.takePartialIv(DEVICE_INDEX);
        }
        assertThat(lastPartialIv).isEqualTo(count).isEqualTo(0xFF_FFFF);
    }

    @Test
    void fitsTheLongestSyncReplyInOneDatagram() {
        DeviceSession session = fixture.establishSession();
        var state = new DesiredState(
                new SequenceNumber(Long.MAX_VALUE, Long.MAX_VALUE),
                "e".repeat(64),
                Integer.MAX_VALUE,
                new Action.Release(Limits.MAX_TIME_MILLIS),
                new ComfortLimit(1000, 1000),
                Limits.MAX_TIME_MILLIS,
                Limits.MAX_TIME_MILLIS);
        var nodes = new NodeList(IntStream.range(0, 5)
                .mapToObj(index -> new NodeAddress(index + "h".repeat(index == 0 ? 213 : 212), 1, 2, 3))
                .toList());
        var reply = new SyncReply.Current(
                Limits.MAX_TIME_MILLIS,
                new Command(state, Limits.MAX_TIME_MILLIS),
                new UploadCredit(Integer.MAX_VALUE, Limits.MAX_DELAY_MILLIS),
                nodes);

        assertThat(nodes.toString()).hasSize(NodeList.MAX_TEXT_LENGTH);
        byte[] datagram = fixture.writeSyncReply(
                (FromDevice.Sync) fixture.verifyAtNode(fixture.writeSync(session, request)), reply);
        assertThat(((FromNode.SyncResponse) fixture.decodeAtDevice(datagram, session)).reply())
                .isEqualTo(reply);
    }

    /** The outer header is not authenticated, so a copy may be accepted. Exactly one is, and with the true content. */
    private FromDevice deliverToNode(RandomMessages messages, byte[] datagram) {
        List<FromDevice> results = new ArrayList<>();
        for (int attempt = 0; attempt < 30; attempt++) {
            byte[] corrupted = messages.corruptBytes(datagram);
            int headerLength = 4 + (datagram[0] & 0x0F);
            if (corrupted.length >= headerLength) {
                System.arraycopy(datagram, 0, corrupted, 0, headerLength);
            }
            results.add(fixture.verifyAtNode(corrupted));
        }
        results.add(fixture.verifyAtNode(datagram));
        assertThat(fixture.verifyAtNode(datagram)).isEqualTo(Rejection.REPLAY);
        for (int attempt = 0; attempt < 30; attempt++) {
            results.add(fixture.verifyAtNode(messages.corruptBytes(datagram)));
        }
        results.removeIf(Rejection.class::isInstance);
        assertThat(results).hasSize(1);
        return results.getFirst();
    }

    private FromNode deliverToDevice(RandomMessages messages, DeviceSession session, byte[] datagram) {
        assertThat(fixture.device.readConnectionId(datagram, 0, datagram.length))
                .isEqualTo(Integer.toUnsignedLong(CONNECTION_ID));
        FromNode original = fixture.decodeAtDevice(datagram, session);
        for (int attempt = 0; attempt < 30; attempt++) {
            Object content = getAuthenticContent(fixture.decodeAtDevice(messages.corruptBytes(datagram), session));
            assertThat(content).isIn(null, getAuthenticContent(original));
        }
        return original;
    }

    private static Object getAuthenticContent(FromNode message) {
        return switch (message) {
            case FromNode.Push push -> List.of(push.partialIv(), push.command());
            case FromNode.SyncResponse response -> List.of(response.requestNumber(), response.reply());
            case FromNode.UploadResponse response -> List.of(response.requestNumber(), response.reply());
            case null, default -> null;
        };
    }
}
