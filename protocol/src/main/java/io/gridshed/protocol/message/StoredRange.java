package io.gridshed.protocol.message;

/**
 * The first readings of a sync's chunk that are durable. The device deletes them and no others.
 *
 * @param firstIntervalStartMillis the start of that chunk
 */
public record StoredRange(long firstIntervalStartMillis, int readingCount) {
    public StoredRange {
        Limits.checkTime("firstIntervalStartMillis", firstIntervalStartMillis);
        Limits.checkRange("readingCount", readingCount, 1, UploadCredit.MAX_CURRENT_READING_COUNT);
    }
}
