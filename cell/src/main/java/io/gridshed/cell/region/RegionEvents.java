package io.gridshed.cell.region;

import com.google.common.collect.Lists;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.operator.EventStatus;
import io.gridshed.client.operator.EventSummary;
import io.gridshed.client.operator.Megawatts;
import io.gridshed.client.operator.RegionEventStatus;
import io.gridshed.client.operator.Scope;
import io.gridshed.client.operator.TargetStep;
import io.gridshed.server.registry.CellSums;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/** Sums the shares of an event that a region's cells report at their own API. */
final class RegionEvents {
    private RegionEvents() {}

    /**
     * Returns the region's share, under the oldest revision that a cell follows.
     *
     * @param cells not empty
     */
    static EventSummary sumSummaries(List<EventSummary> cells, CellMap cellMap) {
        List<EventSummary> shares = selectShares(cells, Function.identity());
        EventSummary oldest = Collections.min(shares, Comparator.comparingLong(EventSummary::revision));
        Map<String, Double> sharesMw = new TreeMap<>();
        shares.forEach(share -> sharesMw.putAll(share.sharesMw()));
        Scope scope = oldest.scope();
        return new EventSummary(
                        oldest.eventId(),
                        oldest.name(),
                        shares.stream()
                                .map(EventSummary::state)
                                .min(CellSums.STATE_ORDER)
                                .orElseThrow(),
                        oldest.revision(),
                        scope,
                        Megawatts.sumValues(shares, EventSummary::targetMw),
                        oldest.start(),
                        oldest.end(),
                        Collections.max(Lists.transform(shares, EventSummary::hardEnd)),
                        oldest.restoreWindowS(),
                        oldest.rampInS(),
                        oldest.priority(),
                        sharesMw,
                        List.of(),
                        List.of(),
                        oldest.steps() == null
                                ? null
                                : oldest.steps().stream()
                                        .map(step -> new TargetStep(
                                                step.start(),
                                                Megawatts.sumValues(
                                                        shares, share -> findTargetMw(share, step.start()))))
                                        .toList(),
                        oldest.loadShape())
                .groupByRegion(cellMap);
    }

    /** @param cells not empty */
    static EventStatus sumStatuses(List<EventStatus> cells, List<String> silentCells, CellMap cellMap) {
        List<EventStatus> shares = selectShares(cells, EventStatus::event);
        List<RegionEventStatus> statuses =
                shares.stream().flatMap(share -> share.regions().stream()).toList();
        List<RegionEventStatus> regions = CellSums.sumStatuses(statuses, Set.copyOf(silentCells), cellMap);
        RegionEventStatus sum = regions.getFirst();
        return new EventStatus(
                sumSummaries(Lists.transform(shares, EventStatus::event), cellMap),
                sum.measuredMw(),
                sum.measuredMw() == null ? List.of(sum.region()) : List.of(),
                sum.measurementAgeMs(),
                sum.silentFraction(),
                sum.estimatedMw(),
                sum.shortfallMw(),
                sum.plan() == null ? null : sum.plan().sustainableUntil(),
                sum.plan(),
                sum.loadReturn(),
                shares.getFirst().commandLimitPercent(),
                sum.alarms(),
                sum.assignedCount(),
                sum.confirmedCount(),
                List.of(),
                cellMap.listRegions(silentCells),
                /* ageMs= */ 0,
                regions,
                silentCells,
                /* unmeasuredCells= */ List.of());
    }

    /** Leaves out each cell that has only the region's cancel of the event, unless all have no more. */
    private static <T> List<T> selectShares(List<T> cells, Function<T, EventSummary> getSummary) {
        List<T> shares = cells.stream()
                .filter(cell -> getSummary.apply(cell).revision() > 0)
                .toList();
        return shares.isEmpty() ? cells : shares;
    }

    private static double findTargetMw(EventSummary share, Instant time) {
        List<TargetStep> steps = share.steps();
        return steps == null
                ? share.targetMw()
                : steps.stream()
                        .filter(step -> !step.start().isAfter(time))
                        .map(TargetStep::targetMw)
                        .reduce((_, later) -> later)
                        .orElse(0.0);
    }
}
