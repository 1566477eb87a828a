package io.gridshed.protocol.message;

/**
 * The version of a device's desired state, ordered by epoch and then by index.
 *
 * @param epoch the region's ownership epoch
 * @param index the control log index of the last entry that changed the desired state
 */
public record SequenceNumber(long epoch, long index) implements Comparable<SequenceNumber> {
    /** Precedes every command: the value of a device that has applied none. */
    public static final SequenceNumber ZERO = new SequenceNumber(0, 0);

    public SequenceNumber {
        Limits.checkRange("epoch", epoch, 0, Long.MAX_VALUE);
        Limits.checkRange("index", index, 0, Long.MAX_VALUE);
    }

    public boolean isNewerThan(SequenceNumber other) {
        return compareTo(other) > 0;
    }

    @Override
    public int compareTo(SequenceNumber other) {
        return compareNumbers(epoch, index, other.epoch, other.index);
    }

    static int compareNumbers(long epoch, long index, long otherEpoch, long otherIndex) {
        return epoch != otherEpoch ? Long.compare(epoch, otherEpoch) : Long.compare(index, otherIndex);
    }

    @Override
    public String toString() {
        return "(" + epoch + ", " + index + ")";
    }
}
