package io.gridshed.simulator.history;

import com.google.common.hash.Hashing;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.payload.PayloadWriter;
import io.gridshed.protocol.wire.ByteWriter;

/**
 * The command columns of a device log row.
 *
 * @param eventId empty if the command names no event
 * @param expiresAtMicros 0 if the command has no expiry
 * @param contentHash equal for two commands exactly if all their fields are equal
 */
public record LoggedCommand(
        long epoch, long index, String eventId, boolean isCurtailment, long expiresAtMicros, String contentHash) {
    /** @param buffer is overwritten, and has room for {@link PayloadWriter#MAX_DESIRED_STATE_LENGTH} bytes */
    public static LoggedCommand fromState(DesiredState state, ByteWriter buffer) {
        PayloadWriter.writeDesiredState(buffer.clearBytes(), state);
        return new LoggedCommand(
                state.sequenceNumber().epoch(),
                state.sequenceNumber().index(),
                state.eventId(),
                state.isCurtailment(),
                state.expiresAtMillis() * 1000,
                Hashing.farmHashFingerprint64()
                        .hashBytes(buffer.getArray(), 0, buffer.getLength())
                        .toString());
    }

    /** Compares this command's sequence number with (otherEpoch, otherIndex), as {@link Comparable} does. */
    public int compareSequence(long otherEpoch, long otherIndex) {
        return epoch != otherEpoch ? Long.compare(epoch, otherEpoch) : Long.compare(index, otherIndex);
    }
}
