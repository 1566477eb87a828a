package io.gridshed.migration.v4.device;

/**
 * The version of a device's desired state, ordered by epoch and then by index.
 *
 * @param epoch the region's ownership epoch
 * @param index the control log index of the last entry that changed the desired state
 */
public record SequenceNumberV4(long epoch, long index) implements Comparable<SequenceNumberV4> {
    /** Precedes every command: the value of a device that has applied none. */
    public static final SequenceNumberV4 ZERO = new SequenceNumberV4(0, 0);

    public SequenceNumberV4 {
        LimitsV4.checkRange("epoch", epoch, 0, Long.MAX_VALUE);
        LimitsV4.checkRange("index", index, 0, Long.MAX_VALUE);
    }

    public boolean isNewerThan(SequenceNumberV4 other) {
        return compareTo(other) > 0;
    }

    @Override
    public int compareTo(SequenceNumberV4 other) {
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
