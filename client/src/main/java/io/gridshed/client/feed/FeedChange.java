package io.gridshed.client.feed;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change, or one part of its homes. All parts have the same {@code sequence}.
 *
 * @param homeIds up to 1,000 of the homes to notify: those with a device in the event's scope, whether exempt or not
 */
public record FeedChange(
        long sequence,
        Instant time,
        Type type,
        @Nullable String eventId,
        @Nullable Instant start,
        @Nullable Instant end,
        @Nullable List<String> homeIds,
        @Nullable Integer resultVersion,
        @Nullable Long paymentRun) {
    /** What has happened. */
    public enum Type {
        EVENT_SCHEDULED,
        EVENT_RESCHEDULED,
        EVENT_STARTED,
        EVENT_ENDED,
        EVENT_CANCELLED,
        RESULT_PUBLISHED,
        PAYMENTS_APPROVED
    }
}
