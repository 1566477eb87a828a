package io.gridshed.protocol.session;

import io.gridshed.protocol.coap.Coap;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.ReleaseToken;
import io.gridshed.protocol.wire.ByteWriter;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;

/**
 * Answers a registered device that has no session, and includes a {@link ReleaseToken}. No answer is longer than its
 * request, and its length does not depend on the device's state. It belongs to the thread of its {@link NodeEndpoint}.
 */
public final class ReleaseTokenIssuer {
    private static final int OPTION_CONTENT_FORMAT = 12;
    private static final int CONTENT_FORMAT_OCTET_STREAM = 42;

    /** The Content-Format option and the payload marker. */
    private static final int PAYLOAD_PREFIX_LENGTH = 3;

    /** The length of a 4.01 with a token and a challenge, to which a device pads its syncs. */
    static final int FULL_REJECTION_LENGTH = Coap.HEADER_LENGTH
            + SessionFormat.DEVICE_TOKEN_LENGTH
            + PAYLOAD_PREFIX_LENGTH
            + ReleaseTokenCipher.TOKEN_LENGTH
            + SessionFormat.CHALLENGE_LENGTH;

    private final NodeEndpoint endpoint;
    private final DeviceKeySource keys;
    private final IntFunction<DesiredState> committedStates;
    private final ReleaseTokenCipher cipher = new ReleaseTokenCipher();
    private int nextDiversifier;

    /** @param committedStates returns a committed desired state by device index; it need not be the newest */
    public ReleaseTokenIssuer(
            NodeEndpoint endpoint,
            DeviceKeySource keys,
            IntFunction<DesiredState> committedStates,
            RandomGenerator random) {
        this.endpoint = endpoint;
        this.keys = keys;
        this.committedStates = committedStates;
        nextDiversifier = random.nextInt();
    }

    /** Answers a hello with a challenge, followed by a token if the hello requests one and is long enough. */
    public void writeChallenge(DatagramHeader hello, int deviceIndex, int slot, ByteWriter output) {
        if (endpoint.writeChallenge(hello, deviceIndex, slot, output) && hello.requestsToken()) {
            byte[] key = keys.findKey(deviceIndex);
            if (key != null) {
                writeToken(key, deviceIndex, output);
            }
        }
    }

    /** Answers a request that no session verifies with 4.01, a token and a challenge, as far as its length allows. */
    public void writeRejection(DatagramHeader request, int slot, ByteWriter output) {
        NodeEndpoint.writeRejection(request, output);
        int deviceIndex = request.getDeviceIndex();
        int spareLength = request.getLength() - output.getLength() - PAYLOAD_PREFIX_LENGTH;
        byte[] key = spareLength >= ReleaseTokenCipher.TOKEN_LENGTH ? keys.findKey(deviceIndex) : null;
        if (key == null) {
            return;
        }
        // Without a Content-Format, the payload of an error would have to be UTF-8 (RFC 7252, section 5.5.2).
        Coap.writeOptionHeader(output, OPTION_CONTENT_FORMAT, 1);
        output.writeByte(CONTENT_FORMAT_OCTET_STREAM).writeByte(Coap.PAYLOAD_MARKER);
        writeToken(key, deviceIndex, output);
        Challenge challenge = endpoint.createChallenge(deviceIndex, slot);
        if (challenge != null && request.getLength() - output.getLength() >= SessionFormat.CHALLENGE_LENGTH) {
            challenge.writeChallenge(output);
        }
    }

    private void writeToken(byte[] key, int deviceIndex, ByteWriter output) {
        cipher.writeToken(key, ReleaseToken.fromState(committedStates.apply(deviceIndex)), nextDiversifier++, output);
    }
}
