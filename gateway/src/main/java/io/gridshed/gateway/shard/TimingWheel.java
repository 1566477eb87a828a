package io.gridshed.gateway.shard;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntConsumer;

/** At most one timer per slot, with no object per timer. A timer fires within one tick of its delay. */
final class TimingWheel {
    /** Longer delays are shortened to this many ticks. */
    private static final int MAX_TICK_COUNT = 1000;

    private static final int BUCKET_COUNT = 1024;
    private static final int NO_TIMER = 0;
    private static final int RETAINED_BUCKET_CAPACITY = 16;

    /** A cancelled or replaced timer stays in its bucket, and is recognized by {@link #bucketNumbers}. */
    private final IntArrayList[] buckets = new IntArrayList[BUCKET_COUNT];

    /** Per slot: 1 plus the index of its timer's bucket, or {@link #NO_TIMER}. */
    private short[] bucketNumbers = new short[0];

    private final int tickMillis;
    private long currentTick;

    TimingWheel(int tickMillis, long nowMillis) {
        this.tickMillis = tickMillis;
        Arrays.setAll(buckets, _ -> new IntArrayList());
        currentTick = Math.floorDiv(nowMillis, tickMillis);
    }

    /** Sets or replaces the timer of {@code slot}. The delay counts from the last {@link #advanceTo}. */
    void scheduleTimer(int slot, int delayMillis) {
        if (slot >= bucketNumbers.length) {
            bucketNumbers = Arrays.copyOf(bucketNumbers, ShardLayout.computeCapacity(slot));
        }
        int tickCount = Math.clamp(Math.ceilDiv(delayMillis, tickMillis), 1, MAX_TICK_COUNT);
        int bucketIndex = Math.floorMod(currentTick + tickCount, BUCKET_COUNT);
        if (bucketNumbers[slot] != bucketIndex + 1) {
            bucketNumbers[slot] = (short) (bucketIndex + 1);
            buckets[bucketIndex].add(slot);
        }
    }

    boolean hasTimer(int slot) {
        return slot < bucketNumbers.length && bucketNumbers[slot] != NO_TIMER;
    }

    void cancelTimer(int slot) {
        if (slot < bucketNumbers.length) {
            bucketNumbers[slot] = NO_TIMER;
        }
    }

    /** Passes the slot of each expired timer to {@code expiryHandler}, which must not schedule timers. */
    void advanceTo(long nowMillis, IntConsumer expiryHandler) {
        long targetTick = Math.floorDiv(nowMillis, tickMillis);
        currentTick = Math.max(currentTick, targetTick - BUCKET_COUNT);
        while (currentTick < targetTick) {
            int bucketIndex = Math.floorMod(++currentTick, BUCKET_COUNT);
            IntArrayList bucket = buckets[bucketIndex];
            for (int position = 0; position < bucket.size(); position++) {
                int slot = bucket.getInt(position);
                if (bucketNumbers[slot] == bucketIndex + 1) {
                    bucketNumbers[slot] = NO_TIMER;
                    expiryHandler.accept(slot);
                }
            }
            bucket.clear();
            bucket.trim(RETAINED_BUCKET_CAPACITY);
        }
    }
}
