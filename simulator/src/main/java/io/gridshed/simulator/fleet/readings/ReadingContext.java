package io.gridshed.simulator.fleet.readings;

import io.gridshed.agent.platform.ReadingBuffer;
import io.gridshed.protocol.message.ReadingChunk;

/** What the reading buffers of one thread share. Intervals are numbered from 0 at the origin. */
public final class ReadingContext {
    final int intervalSeconds;
    final boolean keepsAcknowledgedReadings;
    final ReadingChunk.Builder builder;
    final int[] historyWattHours = new int[ReadingChunk.MAX_READING_COUNT];

    private final long originMillis;

    /**
     * @param originMillis the start of an interval, at which the appliances start
     * @param keepsAcknowledgedReadings whether the readings of the run stay in memory, so that faults can resend them
     */
    public ReadingContext(long originMillis, int intervalSeconds, boolean keepsAcknowledgedReadings) {
        this.originMillis = originMillis;
        this.intervalSeconds = intervalSeconds;
        this.keepsAcknowledgedReadings = keepsAcknowledgedReadings;

        builder = new ReadingChunk.Builder(intervalSeconds);
    }

    public long toStartMillis(int interval) {
        return originMillis + interval * 1000L * intervalSeconds;
    }

    /** Returns the interval that contains {@code timeMillis}. */
    public int toInterval(long timeMillis) {
        return Math.toIntExact(Math.floorDiv(timeMillis - originMillis, 1000L * intervalSeconds));
    }

    public int countIntervals(double hours) {
        return (int) Math.round(hours * 3600 / intervalSeconds);
    }

    int getCapacity() {
        return countIntervals(ReadingBuffer.MIN_CAPACITY_HOURS);
    }
}
