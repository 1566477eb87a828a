package io.gridshed.simulator.history;

/**
 * The command columns of a device log row.
 *
 * @param eventId empty if the command names no event
 * @param expiresAtMicros 0 if the command has no expiry
 * @param contentHash equal for two commands exactly if all their fields are equal
 */
public record LoggedCommand(
        long epoch, long index, String eventId, boolean isCurtailment, long expiresAtMicros, String contentHash) {
    /** Compares this command's sequence number with (otherEpoch, otherIndex), as {@link Comparable} does. */
    public int compareSequence(long otherEpoch, long otherIndex) {
        return epoch != otherEpoch ? Long.compare(epoch, otherEpoch) : Long.compare(index, otherIndex);
    }
}
