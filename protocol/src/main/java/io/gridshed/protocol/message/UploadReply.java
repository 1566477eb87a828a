package io.gridshed.protocol.message;

/**
 * A node's answer to an uploaded {@link ReadingChunk}.
 *
 * @param firstIntervalStartMillis the start of the chunk that this answers
 * @param storedCount how many of the chunk's first readings are durable; the device keeps the others
 * @param rejection if it is not {@link UploadRejection#NONE}, nothing is stored and a repetition would be refused too
 * @param rejectedCount how many of the chunk's first readings {@code rejection} covers
 */
public record UploadReply(
        long firstIntervalStartMillis,
        int storedCount,
        UploadCredit uploadCredit,
        UploadRejection rejection,
        int rejectedCount) {
    public UploadReply(long firstIntervalStartMillis, int storedCount, UploadCredit uploadCredit) {
        this(firstIntervalStartMillis, storedCount, uploadCredit, UploadRejection.NONE, 0);
    }

    public UploadReply {
        Limits.checkTime("firstIntervalStartMillis", firstIntervalStartMillis);
        Limits.checkRange("storedCount", storedCount, 0, ReadingChunk.MAX_READING_COUNT);
        Limits.checkRange(
                "rejectedCount",
                rejectedCount,
                0,
                rejection == UploadRejection.NONE ? 0 : ReadingChunk.MAX_READING_COUNT);
    }
}
