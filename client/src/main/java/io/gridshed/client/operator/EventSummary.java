package io.gridshed.client.operator;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.gridshed.client.config.CellMap;
import io.gridshed.dispatch.RoundSchedule;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What operators have asked of an event.
 *
 * @param targetMw with steps: that of the step in force; before the start and once the event is over, the highest, of a cancelled
 *     event among those that had begun
 * @param hardEnd the end plus the restore window, or the end of a cancel's ramp. While a region lacks this
 *     revision, it is no earlier than the hard end that the region follows. An offline device stops at its expiry.
 * @param rampInS seconds before the start over which the shed rises to the target
 * @param sharesMw each region's part of the target
 * @param leftOutRegions regions of the scope without a share: cut off when the scope was set, wholly or in {@code leftOutCells}
 * @param locallyCancelledRegions regions whose every cell has reported a cancel at its own API to the center
 * @param cellSharesMw for each region of several cells, how they divide its share
 * @param steps absent if the target is constant
 * @param earliestCommand no device acts before it: the start, less the ramp-in or the longest lead of slow appliances, and less any pre-cooling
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
        @Nullable LoadShape loadShape,
        Instant earliestCommand,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<String, Map<String, Double>> cellSharesMw,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> leftOutCells) {
    /** Derives {@code earliestCommand} from the other values. */
    public EventSummary(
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
            List<String> leftOutRegions,
            List<String> locallyCancelledRegions,
            @Nullable List<TargetStep> steps,
            @Nullable LoadShape loadShape) {
        this(
                eventId,
                name,
                state,
                revision,
                scope,
                targetMw,
                start,
                end,
                hardEnd,
                restoreWindowS,
                rampInS,
                priority,
                sharesMw,
                leftOutRegions,
                locallyCancelledRegions,
                steps,
                loadShape,
                computeEarliestCommand(start, rampInS, requireNonNullElse(loadShape, LoadShape.NONE)),
                Map.of(),
                List.of());
    }

    /** Returns this summary, whose names are those of cells, with the regions that operators name. */
    public EventSummary groupByRegion(CellMap cellMap) {
        List<String> namedCells = scope.regions();
        return new EventSummary(
                eventId,
                name,
                state,
                revision,
                new Scope(
                        namedCells == null
                                ? null
                                : namedCells.stream()
                                        .map(cellMap::getRegion)
                                        .distinct()
                                        .toList(),
                        scope.substations(),
                        scope.feeders(),
                        scope.deviceTypes(),
                        scope.programs()),
                targetMw,
                start,
                end,
                hardEnd,
                restoreWindowS,
                rampInS,
                priority,
                cellMap.sumByRegion(sharesMw, Megawatts::addValues),
                cellMap.listRegions(leftOutRegions),
                cellMap.listRegionsExcept(
                        locallyCancelledRegions,
                        Sets.difference(sharesMw.keySet(), Set.copyOf(locallyCancelledRegions))),
                steps,
                loadShape,
                earliestCommand,
                ImmutableMap.copyOf(Maps.filterKeys(cellMap.groupByRegion(sharesMw), cellMap::isSplit)),
                cellMap.listVisibleNames(leftOutRegions));
    }

    private static Instant computeEarliestCommand(Instant start, long rampInS, LoadShape shape) {
        return Instant.ofEpochMilli(RoundSchedule.computeEarliestCommandMillis(
                start.toEpochMilli(), 1000 * rampInS, 1000 * requireNonNullElse(shape.precoolS(), 0L)));
    }
}
