package io.gridshed.agent.platform;

import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.ReadingChunk;

/** A durable queue of unacknowledged readings, oldest first, with room for at least {@link #MIN_CAPACITY_HOURS}. */
public interface ReadingBuffer {
    int MIN_CAPACITY_HOURS = 48;

    /**
     * Returns the end of the newest interval ever appended, acknowledged or not, or 0. The agent appends no earlier
     * interval, so that none is used twice after a reboot or a small clock correction.
     */
    long getRecordedUntilMillis();

    /**
     * Deletes the readings that start at or after {@code timeMillis}, and lowers {@link #getRecordedUntilMillis} to that time. The agent
     * calls this after region time was reset from far ahead.
     */
    void rewindReadings(long timeMillis);

    void appendReading(Reading reading);

    int getBufferedReadingCount();

    /** Returns the oldest readings, from 1 to {@code maxReadingCount} of them. The buffer is not empty. */
    ReadingChunk peekReadings(int maxReadingCount);

    /** Deletes the readings of consecutive intervals that a node has acknowledged. */
    void removeReadings(long firstIntervalStartMillis, int readingCount);

    /** Deletes the readings of consecutive intervals that no node can ever store. */
    default void discardReadings(long firstIntervalStartMillis, int readingCount) {
        removeReadings(firstIntervalStartMillis, readingCount);
    }
}
