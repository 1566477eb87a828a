package io.gridshed.protocol.message;

/**
 * A node's answer to an uploaded {@link ReadingChunk}.
 *
 * @param firstIntervalStartMillis the start of the chunk that this answers
 * @param storedCount the chunk's reading count once it is durable, or 0 if the device must send it again later
 */
public record UploadReply(long firstIntervalStartMillis, int storedCount, UploadCredit uploadCredit) {
    public UploadReply {
        Limits.checkTime("firstIntervalStartMillis", firstIntervalStartMillis);
        Limits.checkRange("storedCount", storedCount, 0, ReadingChunk.MAX_READING_COUNT);
    }
}
