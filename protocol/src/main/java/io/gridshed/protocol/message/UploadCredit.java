package io.gridshed.protocol.message;

/**
 * Permission to send readings to the backlog port of the granting node. Each grant replaces the previous one,
 * except that a positive one does not postpone a start that was already granted. A device
 * with at most {@link #MAX_CURRENT_READING_COUNT} buffered readings sends them to the device port, unless the grant
 * {@linkplain #isSuspension is a suspension}.
 *
 * @param readingCount the number of readings that the device may send
 * @param delayMillis how long the device waits before it sends, so that a node can schedule uploads without being
 *     polled; with a {@code readingCount} of 0, a positive delay is the time after which the device syncs to ask again
 */
public record UploadCredit(int readingCount, int delayMillis) {
    public static final UploadCredit NONE = new UploadCredit(0, 0);
    public static final int MAX_CURRENT_READING_COUNT = 12;

    public UploadCredit {
        Limits.checkRange("readingCount", readingCount, 0, Integer.MAX_VALUE);
        Limits.checkRange("delayMillis", delayMillis, 0, Limits.MAX_DELAY_MILLIS);
    }

    /** Returns whether the node would defer any upload now, so that the device should wait for its next sync reply. */
    public boolean isSuspension() {
        return readingCount == 0 && delayMillis > 0;
    }
}
