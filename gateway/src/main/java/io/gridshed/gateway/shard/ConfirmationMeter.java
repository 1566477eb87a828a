package io.gridshed.gateway.shard;

import java.util.Arrays;

/** Compares a shard's confirmations with those that its pushes and their devices' round-trip times predict. */
final class ConfirmationMeter {
    static final int INTERVAL_MILLIS = 50;

    private static final int MAX_DELAY_MILLIS = 3000;
    private static final int INTERVAL_COUNT = MAX_DELAY_MILLIS / INTERVAL_MILLIS;
    private static final double SAMPLE_WEIGHT = 1.0 / 32;

    /** A round-trip time that a device measured during an overload must not hide a queue. */
    private static final int MIN_SAMPLE_MILLIS = -100;

    /** Without samples the delay decays, so that losses are repaired soon after a queue has drained. */
    private static final double DELAY_DECAY_PER_INTERVAL = 0.9;

    /** Random loss does not explain so many unanswered pushes in a row. */
    private static final int MIN_STALLED_COUNT = 16;

    /** By interval, as a ring: the first pushes whose confirmation is due in it. */
    private final int[] dueCounts = new int[INTERVAL_COUNT];

    /** Per slot: the low 16 bits of the time of its last push. */
    private char[] sentMillis = new char[0];

    private int intervalIndex;
    private int confirmedCount;
    private int unansweredCount;
    private long unansweredDueMillis;
    private double duePerMillisecond;
    private double confirmedPerMillisecond;
    private double delayMillis;

    /** Only a first push predicts a confirmation, since the others go to the devices that answer least. */
    void recordPush(int slot, boolean isFirst, int roundTripMillis, long nowMillis) {
        if (slot >= sentMillis.length) {
            sentMillis = Arrays.copyOf(sentMillis, ShardLayout.computeCapacity(slot));
        }
        sentMillis[slot] = (char) nowMillis;
        if (isFirst) {
            int offset = Math.min(Math.ceilDiv(roundTripMillis, INTERVAL_MILLIS), INTERVAL_COUNT - 1);
            dueCounts[(intervalIndex + offset) % INTERVAL_COUNT]++;
            if (++unansweredCount == MIN_STALLED_COUNT) {
                unansweredDueMillis = nowMillis + roundTripMillis;
            }
        }
    }

    /** Records the first confirmation of a command that was passed to {@link #recordPush}. */
    void recordConfirmation(int slot, int roundTripMillis, long nowMillis) {
        confirmedCount++;
        unansweredCount = 0;
        int sampleMillis = (char) (nowMillis - sentMillis[slot]) - roundTripMillis;
        delayMillis += SAMPLE_WEIGHT * (Math.clamp(sampleMillis, MIN_SAMPLE_MILLIS, MAX_DELAY_MILLIS) - delayMillis);
    }

    /** Call this every {@link #INTERVAL_MILLIS}. */
    void endInterval(long nowMillis) {
        duePerMillisecond = (duePerMillisecond + (double) dueCounts[intervalIndex] / INTERVAL_MILLIS) / 2;
        confirmedPerMillisecond = (confirmedPerMillisecond + (double) confirmedCount / INTERVAL_MILLIS) / 2;
        dueCounts[intervalIndex] = 0;
        confirmedCount = 0;
        intervalIndex = (intervalIndex + 1) % INTERVAL_COUNT;
        delayMillis *= DELAY_DECAY_PER_INTERVAL;
        if (unansweredCount >= MIN_STALLED_COUNT) {
            delayMillis = Math.max(delayMillis, (double) Math.min(nowMillis - unansweredDueMillis, MAX_DELAY_MILLIS));
        }
    }

    /** Returns by how much confirmations now exceed their devices' round-trip times, or 0. */
    int getDelayMillis() {
        return (int) Math.max(0, delayMillis);
    }

    double getDuePerMillisecond() {
        return duePerMillisecond;
    }

    double getConfirmedPerMillisecond() {
        return confirmedPerMillisecond;
    }
}
