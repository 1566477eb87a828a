package io.gridshed.simulator.history;

import com.google.common.hash.Hashing;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.ReleaseToken;
import io.gridshed.protocol.payload.PayloadWriter;
import io.gridshed.protocol.wire.ByteWriter;

/**
 * The command columns of a device log row.
 *
 * @param eventId empty if the command names no event
 * @param expiresAtMicros 0 if the command has no expiry
 * @param contentHash covers all fields of a curtailment, and those of a release that its token has too
 * @param releaseHash covers all fields of a release; {@code token} for a release token, and empty for a curtailment
 */
public record LoggedCommand(
        long epoch,
        long index,
        String eventId,
        boolean isCurtailment,
        long expiresAtMicros,
        String contentHash,
        String releaseHash) {
    private static final String TOKEN_MARKER = "token";

    /** Creates a command whose {@code contentHash} covers all its fields. */
    public LoggedCommand(
            long epoch, long index, String eventId, boolean isCurtailment, long expiresAtMicros, String contentHash) {
        this(epoch, index, eventId, isCurtailment, expiresAtMicros, contentHash, "");
    }

    /** @param buffer is overwritten, and has room for {@link PayloadWriter#MAX_DESIRED_STATE_LENGTH} bytes */
    public static LoggedCommand fromState(DesiredState state, ByteWriter buffer) {
        String hash = computeHash(state, buffer);
        return state.isCurtailment()
                ? createCommand(state, hash, "")
                : createCommand(state, computeHash(ReleaseToken.fromState(state).toState(), buffer), hash);
    }

    /** @param buffer as for {@link #fromState} */
    public static LoggedCommand fromToken(ReleaseToken token, ByteWriter buffer) {
        DesiredState state = token.toState();
        return createCommand(state, computeHash(state, buffer), TOKEN_MARKER);
    }

    public boolean isToken() {
        return releaseHash.equals(TOKEN_MARKER);
    }

    /** Compares this command's sequence number with (otherEpoch, otherIndex), as {@link Comparable} does. */
    public int compareSequence(long otherEpoch, long otherIndex) {
        return epoch != otherEpoch ? Long.compare(epoch, otherEpoch) : Long.compare(index, otherIndex);
    }

    private static LoggedCommand createCommand(DesiredState state, String contentHash, String releaseHash) {
        return new LoggedCommand(
                state.sequenceNumber().epoch(),
                state.sequenceNumber().index(),
                state.eventId(),
                state.isCurtailment(),
                state.expiresAtMillis() * 1000,
                contentHash,
                releaseHash);
    }

    private static String computeHash(DesiredState state, ByteWriter buffer) {
        PayloadWriter.writeDesiredState(buffer.clearBytes(), state);
        return Hashing.farmHashFingerprint64()
                .hashBytes(buffer.getArray(), 0, buffer.getLength())
                .toString();
    }
}
