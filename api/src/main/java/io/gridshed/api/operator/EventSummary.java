package io.gridshed.api.operator;

import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What operators have asked of an event.
 *
 * @param hardEnd the end plus the restore window; no device is curtailed after it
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
        int priority,
        Map<String, Double> sharesMw) {}
