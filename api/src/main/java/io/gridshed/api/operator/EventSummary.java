package io.gridshed.api.operator;

import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What operators have asked of an event.
 *
 * @param hardEnd the end plus the restore window, or the end of a cancel's ramp. While a region lacks this
 *     revision, it is no earlier than the hard end that the region follows. An offline device stops at its expiry.
 * @param sharesMw each region's part of the target
 */
public record EventSummary(
        String eventId,
        @Nullable String name,
        EventState state,
        long revision,
        Scope scope,
        double targetMw,
        Instant start,
        Instant end,
        Instant hardEnd,
        long restoreWindowS,
        int priority,
        Map<String, Double> sharesMw) {}
