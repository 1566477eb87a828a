package io.gridshed.client.operator;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What operators have asked of an event.
 *
 * @param targetMw with steps: that of the step in force; before the start and once the event is over, the highest
 * @param hardEnd the end plus the restore window, or the end of a cancel's ramp. While a region lacks this
 *     revision, it is no earlier than the hard end that the region follows. An offline device stops at its expiry.
 * @param rampInS seconds before the start over which the shed rises to the target
 * @param sharesMw each region's part of the target
 * @param leftOutRegions regions of the scope without a share: cut off when the scope was set
 * @param locallyCancelledRegions regions that have reported a cancel at their own API to the center
 * @param steps absent if the target is constant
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
        long rampInS,
        int priority,
        Map<String, Double> sharesMw,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> leftOutRegions,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> locallyCancelledRegions,
        @Nullable List<TargetStep> steps,
        @Nullable LoadShape loadShape) {}
