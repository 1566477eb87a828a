package io.gridshed.protocol.session;

import static io.gridshed.protocol.session.SessionFixture.CONNECTION_ID;
import static io.gridshed.protocol.session.SessionFixture.DEVICE_ID;
import static io.gridshed.protocol.session.SessionFixture.DEVICE_INDEX;
import static io.gridshed.protocol.session.SessionFixture.DEVICE_KEY;
import static io.gridshed.protocol.session.SessionFixture.SESSION_NUMBER;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.protocol.RandomMessages;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.ReleaseToken;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.wire.ByteReader;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.engines.AESWrapEngine;
import org.bouncycastle.crypto.generators.HKDFBytesGenerator;
import org.bouncycastle.crypto.params.HKDFParameters;
import org.bouncycastle.crypto.params.KeyParameter;
import org.junit.jupiter.api.Test;

class ReleaseTokenIssuerTest {
    private static final ReleaseToken RAMP = new ReleaseToken(new SequenceNumber(1, 12), 1_800_000_060_000L);

    /** A session with the node's previous process. */
    private final DeviceSession lostSession = new SessionFixture(1).establishSession();

    private final SessionFixture fixture = new SessionFixture(2);
    private DesiredState committedState = RAMP.toState();
    private final ReleaseTokenIssuer issuer =
            new ReleaseTokenIssuer(fixture.node, fixture.keys::get, _ -> committedState, new SplittableRandom(1));

    @Test
    void rejectionDeliversTokenAndReplacesHello() {
        var rejection = (FromNode.NoSession) decodeAtDevice(answerDatagram(writeSync(lostSession)));
        DeviceSession session =
                fixture.device.openSession(DEVICE_KEY, rejection.challenge(), CONNECTION_ID, SESSION_NUMBER, 1);

        assertThat(rejection.releaseToken()).isEqualTo(RAMP);
        assertThat(fixture.verifyAtNode(writeSync(session))).isInstanceOf(FromDevice.Sync.class);
    }

    @Test
    void challengeHasTokenOnlyOnRequest() {
        byte[] longPlainHello = Arrays.copyOf(fixture.writeHello(DEVICE_ID), 200);

        assertThat(decodeAtDevice(answerDatagram(writeTokenHello())).releaseToken())
                .isEqualTo(RAMP);
        assertThat(answerDatagram(longPlainHello)).isEqualTo(fixture.answerHello(longPlainHello));
    }

    @Test
    void neverAnswersWithMoreBytesThanItReceived() {
        var reading = new Reading(1_800_000_000_000L, 1, 0, SequenceNumber.ZERO);
        fixture.device.writeUpload(
                lostSession, ReadingChunk.encodeAll(300, List.of(reading)).getFirst(), fixture.output);
        for (byte[] request : List.of(fixture.output.toByteArray(), writeTokenHello(), writeSync(lostSession))) {
            assertThat(decodeAtDevice(answerDatagram(request)).releaseToken()).isEqualTo(RAMP);
            for (int length = 0; length <= request.length; length++) {
                assertThat(answerDatagram(Arrays.copyOf(request, length))).hasSizeLessThanOrEqualTo(length);
            }
        }
    }

    @Test
    void ignoresTokenAndChallengeUnderAnotherKey() {
        fixture.keys.put(DEVICE_INDEX, new byte[DEVICE_KEY.length]);

        var rejection = (FromNode.NoSession) decodeAtDevice(answerDatagram(writeSync(lostSession)));

        assertThat(rejection.releaseToken()).isNull();
        assertThat(rejection.challenge()).isNull();
    }

    @Test
    void ignoresTokenWithAnyFlippedBit() {
        byte[] answer = answerDatagram(writeTokenHello());
        for (int bit = 0; bit < ReleaseTokenCipher.TOKEN_LENGTH * Byte.SIZE; bit++) {
            byte[] corrupted = answer.clone();
            corrupted[answer.length - 1 - bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));

            assertThat(decodeAtDevice(corrupted).releaseToken()).isNull();
        }
    }

    @Test
    void ignoresAuthenticTokenWithFieldsOutOfRange() {
        var cipher = new ReleaseTokenCipher();
        byte[] token = cipher.wrapPlaintext(DEVICE_KEY, HexFormat.of().parseHex("ff".repeat(24)));

        assertThat(cipher.readToken(DEVICE_KEY, new ByteReader().openRange(token)))
                .isNull();
    }

    @Test
    void disclosesNeitherCurtailmentNorChangeOfState() {
        byte[] request = writeSync(lostSession);
        byte[] released = answerDatagram(request);
        assertThat(answerDatagram(request)).isNotEqualTo(released);

        committedState = new DesiredState(
                new SequenceNumber(1, 13), "E1", 1, new Action.WaterHeaterShed(), ComfortLimit.APPLIANCE_DEFAULT, 0, 1);
        byte[] curtailed = answerDatagram(request);

        assertThat(curtailed).hasSameSizeAs(released).isNotEqualTo(answerDatagram(request));
        assertThat(decodeAtDevice(curtailed).releaseToken()).isEqualTo(ReleaseToken.NO_RELEASE);
    }

    @Test
    void bouncyCastleUnwrapsTokenAsSpecified() throws InvalidCipherTextException {
        var hkdf = new HKDFBytesGenerator(new SHA256Digest());
        hkdf.init(new HKDFParameters(
                DEVICE_KEY, "release".getBytes(US_ASCII), "gridshed release token 1".getBytes(US_ASCII)));
        byte[] tokenKey = new byte[16];
        hkdf.generateBytes(tokenKey, 0, tokenKey.length);
        var keyWrap = new AESWrapEngine();
        keyWrap.init(/* forWrapping= */ false, new KeyParameter(tokenKey));

        new ReleaseTokenCipher().writeToken(DEVICE_KEY, RAMP, 0xA1B2C3D4, fixture.output.clearBytes());

        assertThat(HexFormat.of().formatHex(keyWrap.unwrap(fixture.output.getArray(), 0, fixture.output.getLength())))
                .isEqualTo("0000000000000001" + "00000000000c" + "01a3185d3a60" + "a1b2c3d4");
    }

    private byte[] writeSync(DeviceSession session) {
        return fixture.writeSync(session, new RandomMessages(0).drawSyncRequest());
    }

    private byte[] writeTokenHello() {
        DeviceEndpoint.writeHello(
                DEVICE_ID,
                CONNECTION_ID,
                SESSION_NUMBER,
                1,
                /* isUrgent= */ true,
                /* requestsToken= */ true,
                fixture.output);
        return fixture.output.toByteArray();
    }

    private byte[] answerDatagram(byte[] datagram) {
        fixture.output.clearBytes();
        switch (fixture.header.parseDatagram(datagram, 0, datagram.length)) {
            case HELLO -> issuer.writeChallenge(fixture.header, DEVICE_INDEX, DEVICE_INDEX, fixture.output);
            case REQUEST -> issuer.writeRejection(fixture.header, DEVICE_INDEX, fixture.output);
            case RESPONSE, INVALID -> {}
        }
        return fixture.output.toByteArray();
    }

    private FromNode decodeAtDevice(byte[] datagram) {
        return fixture.device.decodeDatagram(
                datagram, 0, datagram.length, new SessionFixture.Device(lostSession, DEVICE_KEY));
    }
}
