package io.gridshed.agent.platform;

import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.ReadingChunk;
import java.util.ArrayDeque;

/**
 * The storage of a simulated device, as a base class of its {@link DevicePlatform}. It outlives an agent, but not the
 * process. A full reading buffer drops the oldest.
 */
public abstract class MemoryStorage implements DurableStorage, ReadingBuffer {
    private final ArrayDeque<Reading> readings = new ArrayDeque<>();
    private final int intervalSeconds;
    private long recordedUntilMillis;
    private DurableState durableState = DurableState.FACTORY_NEW;

    protected MemoryStorage(int intervalSeconds) {
        this.intervalSeconds = intervalSeconds;
    }

    @Override
    public DurableState loadState() {
        return durableState;
    }

    @Override
    public void storeState(DurableState state) {
        durableState = state;
    }

    @Override
    public long getRecordedUntilMillis() {
        return recordedUntilMillis;
    }

    @Override
    public void rewindReadings(long timeMillis) {
        readings.removeIf(reading -> reading.intervalStartMillis() >= timeMillis);
        recordedUntilMillis = timeMillis;
    }

    @Override
    public void appendReading(Reading reading) {
        if (reading.intervalStartMillis() < recordedUntilMillis) {
            throw new IllegalArgumentException("intervalStartMillis=" + reading.intervalStartMillis()
                    + " is before recordedUntilMillis=" + recordedUntilMillis);
        }
        if (readings.size() >= Math.ceilDiv(MIN_CAPACITY_HOURS * 3600, intervalSeconds)) {
            readings.removeFirst();
        }
        readings.addLast(reading);
        recordedUntilMillis = reading.intervalStartMillis() + intervalSeconds * 1000L;
    }

    @Override
    public int getBufferedReadingCount() {
        return readings.size();
    }

    @Override
    public ReadingChunk peekReadings(int maxReadingCount) {
        var builder = new ReadingChunk.Builder(intervalSeconds);
        for (Reading reading : readings) {
            if (builder.getReadingCount() == maxReadingCount || !builder.tryAdd(reading)) {
                break;
            }
        }
        return builder.build();
    }

    @Override
    public void removeReadings(long firstIntervalStartMillis, int readingCount) {
        long endMillis = firstIntervalStartMillis + readingCount * 1000L * intervalSeconds;
        readings.removeIf(reading ->
                reading.intervalStartMillis() >= firstIntervalStartMillis && reading.intervalStartMillis() < endMillis);
    }
}
