package io.gridshed.gateway.shard;

import static com.google.common.base.Preconditions.checkState;

import java.util.Arrays;

/**
 * One record for each of a worker's slots, so that the fields which a message uses share a cache line. Each part of the
 * worker adds its own fields before the first write. A field is 0 until it is set. Not thread-safe.
 */
public final class SlotRecords {
    private int[] words = new int[0];
    private int recordLength;

    /** Returns the new field's offset. */
    public int addIntField() {
        checkState(words.length == 0, "Records of recordLength=%s are already in use", recordLength);
        return recordLength++;
    }

    public int addLongField() {
        int field = addIntField();
        recordLength++;
        return field;
    }

    public int getInt(int slot, int field) {
        int index = slot * recordLength + field;
        return index < words.length ? words[index] : 0;
    }

    public void setInt(int slot, int field, int value) {
        int index = slot * recordLength + field;
        if (index >= words.length) {
            words = Arrays.copyOf(words, ShardLayout.computeCapacity(slot) * recordLength);
        }
        words[index] = value;
    }

    public long getLong(int slot, int field) {
        return (long) getInt(slot, field + 1) << Integer.SIZE | Integer.toUnsignedLong(getInt(slot, field));
    }

    public void setLong(int slot, int field, long value) {
        setInt(slot, field, (int) value);
        setInt(slot, field + 1, (int) (value >>> Integer.SIZE));
    }
}
