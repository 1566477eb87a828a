package io.gridshed.client.operator;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An event with its live state in each region.
 *
 * @param measuredMw the sum over the regions that have a measurement; absent if none has
 * @param unmeasuredRegions the regions whose shed is unknown, wholly or in {@code unmeasuredCells}. Unless this is empty, {@code measuredMw} is not the total.
 * @param measurementAgeMs of the oldest part of {@code measuredMw}
 * @param silentFraction the regions' {@code silent_fraction}, weighted by their shares; an unmeasured region counts as silent
 * @param estimatedMw the part of {@code measuredMw} that is estimated from run time and enrolled ratings, or predicted
 * @param shortfallMw how far the target exceeds what the regions can deliver within the limit on commanded load
 * @param sustainableUntil until when at least 95% of the target holds; absent if {@code plan} is
 * @param plan the sum of the regions' plans; absent unless the event runs and each of its regions has one
 * @param commandLimitPercent the limit on commanded load, as a percentage of the target
 * @param alarms those that any region has
 * @param pendingRegions regions that have not confirmed the newest revision
 * @param unreachableRegions regions that did not answer, wholly or in {@code unreachableCells}, whose figures are missing from the sums
 * @param ageMs of the oldest region's figures; 0 unless the request has {@code max_age_ms}
 */
public record EventStatus(
        EventSummary event,
        @Nullable Double measuredMw,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> unmeasuredRegions,
        @Nullable Long measurementAgeMs,
        @Nullable Double silentFraction,
        @Nullable Double estimatedMw,
        double shortfallMw,
        @Nullable Instant sustainableUntil,
        @Nullable Plan plan,
        @Nullable LoadReturn loadReturn,
        int commandLimitPercent,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<EventAlarm> alarms,
        long assignedCount,
        long confirmedCount,
        List<String> pendingRegions,
        List<String> unreachableRegions,
        long ageMs,
        List<RegionEventStatus> regions,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> unreachableCells,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> unmeasuredCells) {
    /** Returns the state of each cell that has answered. Only these have rounds. */
    public List<RegionEventStatus> listCellStatuses() {
        return regions.stream()
                .flatMap(region -> region.cells().isEmpty() ? Stream.of(region) : region.cells().stream())
                .toList();
    }
}
