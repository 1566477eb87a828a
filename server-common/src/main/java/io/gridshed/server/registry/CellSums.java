package io.gridshed.server.registry;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.collect.Ordering;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.operator.ClusterHealth;
import io.gridshed.client.operator.ClusterHealth.CellState;
import io.gridshed.client.operator.EventState;
import io.gridshed.client.operator.Megawatts;
import io.gridshed.client.operator.Plan;
import io.gridshed.client.operator.RegionEventStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sums what the cells of a region report. */
public final class CellSums {
    /** A region is in the first of these states in which one of its cells is. */
    public static final Comparator<EventState> STATE_ORDER = Ordering.explicit(
            EventState.ACTIVE,
            EventState.PAUSED,
            EventState.SCHEDULED,
            EventState.RESTORING,
            EventState.ENDED,
            EventState.CANCELLED);

    /** The same for the health of a region. */
    private static final Comparator<CellState> HEALTH_ORDER = Ordering.explicit(
            CellState.CENTER_ROLLED_BACK,
            CellState.CELL_ROLLED_BACK,
            CellState.NEEDS_REBUILD,
            CellState.UNREACHABLE,
            CellState.REBUILDING,
            CellState.STARTING,
            CellState.READY);

    private CellSums() {}

    /** @param cells all of one region */
    public static ClusterHealth.Region sumHealth(List<ClusterHealth.Region> cells) {
        ClusterHealth.Region first = cells.getFirst();
        if (cells.size() == 1) {
            return first;
        }
        String detail = cells.stream()
                .filter(cell -> cell.detail() != null)
                .map(cell -> "cell=" + cell.cell() + ": " + cell.detail())
                .collect(Collectors.joining(" "));
        return new ClusterHealth.Region(
                first.region(),
                first.timeZone(),
                cells.stream()
                        .map(ClusterHealth.Region::state)
                        .min(HEALTH_ORDER)
                        .orElseThrow(),
                Strings.emptyToNull(detail),
                combineValues(cells, ClusterHealth.Region::lastContact, Comparators::min),
                /* epoch= */ null,
                combineValues(cells, ClusterHealth.Region::deviceCount, Integer::sum),
                combineValues(cells, ClusterHealth.Region::onlineCount, Integer::sum),
                combineValues(cells, ClusterHealth.Region::exemptCount, Integer::sum),
                combineValues(cells, ClusterHealth.Region::optedOutCount, Integer::sum),
                cells.stream()
                        .mapToInt(ClusterHealth.Region::pendingChangeCount)
                        .sum(),
                cells.stream()
                        .flatMap(cell -> cell.pendingEventIds().stream())
                        .distinct()
                        .toList(),
                /* cell= */ null,
                cells);
    }

    /** Returns null unless every cell has a value. */
    private static <T> @Nullable T combineValues(
            List<ClusterHealth.Region> cells,
            Function<ClusterHealth.Region, @Nullable T> getValue,
            BinaryOperator<T> combine) {
        List<T> values = cells.stream().map(getValue).filter(Objects::nonNull).toList();
        return values.size() < cells.size()
                ? null
                : values.stream().reduce(combine).orElseThrow();
    }

    /**
     * Returns one state for each region of which a cell has answered.
     *
     * @param statuses each with the name of its cell as the region
     * @param expectedCells the cells that take part in the event
     */
    public static List<RegionEventStatus> sumStatuses(
            List<RegionEventStatus> statuses, Set<String> expectedCells, CellMap cellMap) {
        List<RegionEventStatus> regions = new ArrayList<>();
        cellMap.groupByRegion(Maps.uniqueIndex(statuses, RegionEventStatus::region))
                .forEach((region, cells) -> {
                    if (cellMap.isSplit(region)) {
                        regions.add(sumCells(
                                region,
                                cells.values().stream()
                                        .map(cell -> cell.asCellOf(region))
                                        .toList(),
                                cellMap.listCells(region).stream()
                                        .filter(cell -> expectedCells.contains(cell) && !cells.containsKey(cell))
                                        .toList()));
                    } else {
                        regions.addAll(cells.values());
                    }
                });
        return regions;
    }

    /** Returns whether the shed of {@code cell} is known. One that has selected no device sheds nothing. */
    public static boolean isMeasured(RegionEventStatus cell) {
        return cell.measuredMw() != null || cell.selectedCount() == 0;
    }

    /** Returns whether a sum of plans needs that of {@code cell}. One without a share and without devices has none. */
    public static boolean needsPlan(RegionEventStatus cell) {
        return cell.plan() != null || cell.shareMw() > 0 || cell.selectedCount() > 0;
    }

    private static RegionEventStatus sumCells(String region, List<RegionEventStatus> cells, List<String> missingCells) {
        List<RegionEventStatus> complete = missingCells.isEmpty() ? cells : List.of();
        List<RegionEventStatus> measured = complete.stream().allMatch(CellSums::isMeasured)
                ? complete.stream().filter(cell -> cell.measuredMw() != null).toList()
                : List.of();
        List<RegionEventStatus> planned =
                complete.stream().filter(CellSums::needsPlan).toList();
        List<Plan> plans =
                planned.stream().flatMap(cell -> Stream.ofNullable(cell.plan())).toList();
        return new RegionEventStatus(
                region,
                cells.stream().map(RegionEventStatus::state).min(STATE_ORDER).orElseThrow(),
                missingCells.isEmpty() && cells.stream().allMatch(RegionEventStatus::isCancelledLocally),
                // A transfer of shares gives only some cells a new revision.
                cells.stream().mapToLong(RegionEventStatus::revision).min().orElseThrow(),
                Megawatts.sumValues(cells, RegionEventStatus::shareMw),
                Megawatts.sumPresentValues(measured, RegionEventStatus::measuredMw),
                measured.isEmpty() ? null : sumMarginsMw(measured),
                Megawatts.sumPresentValues(measured, RegionEventStatus::unobservedMw),
                measured.stream()
                        .flatMap(cell -> Stream.ofNullable(cell.measurementAgeMs()))
                        .max(Long::compare)
                        .orElse(null),
                measured.isEmpty() ? null : computeSilentFraction(measured),
                Megawatts.sumPresentValues(complete, RegionEventStatus::capacityMw),
                Megawatts.sumPresentValues(measured, RegionEventStatus::estimatedMw),
                Megawatts.sumPresentValues(measured, RegionEventStatus::settlingMw),
                Megawatts.sumValues(cells, RegionEventStatus::shortfallMw),
                Megawatts.sumPresentValues(complete, RegionEventStatus::commandedMw),
                Megawatts.sumPresentValues(complete, RegionEventStatus::commandLimitMw),
                cells.stream()
                        .flatMap(cell -> cell.alarms().stream())
                        .distinct()
                        .sorted()
                        .toList(),
                sumCounts(cells, RegionEventStatus::selectedCount),
                sumCounts(cells, RegionEventStatus::assignedCount),
                sumCounts(cells, RegionEventStatus::assignedHomeCount),
                sumCounts(cells, RegionEventStatus::confirmedCount),
                sumCounts(cells, RegionEventStatus::curtailedCount),
                sumCounts(cells, RegionEventStatus::optedOutCount),
                sumCounts(cells, RegionEventStatus::unconfirmedReleaseCount),
                sumCounts(cells, RegionEventStatus::unobservedCount),
                cells.stream()
                        .flatMap(cell -> Stream.ofNullable(cell.unconfirmedLeaseEnd()))
                        .max(Instant::compareTo)
                        .orElse(null),
                plans.isEmpty() || plans.size() < planned.size() ? null : PlanViews.sumPlans(plans),
                ReturnViews.sumReturns(complete.stream()
                        .flatMap(cell -> Stream.ofNullable(cell.loadReturn()))
                        .toList()),
                /* rebound= */ List.of(),
                /* rounds= */ List.of(),
                /* cell= */ null,
                cells,
                missingCells);
    }

    /** Each cell draws its own control group, so the sampling errors are independent. The unobserved shed has one sign in all. */
    private static double sumMarginsMw(List<RegionEventStatus> cells) {
        double samplingMw = 0;
        double unobservedMw = 0;
        for (RegionEventStatus cell : cells) {
            double cellUnobservedMw = requireNonNullElse(cell.unobservedMw(), 0.0);
            samplingMw = Math.hypot(samplingMw, requireNonNullElse(cell.marginMw(), 0.0) - cellUnobservedMw);
            unobservedMw += cellUnobservedMw;
        }
        return Megawatts.addValues(samplingMw, unobservedMw);
    }

    /** Weights the cells by their shares, or equally while all shares are 0. */
    private static double computeSilentFraction(List<RegionEventStatus> cells) {
        double shareMw = Megawatts.sumValues(cells, RegionEventStatus::shareMw);
        return Math.min(
                1,
                cells.stream()
                        .mapToDouble(cell -> requireNonNullElse(cell.silentFraction(), 0.0)
                                * (shareMw > 0 ? cell.shareMw() / shareMw : 1.0 / cells.size()))
                        .sum());
    }

    private static long sumCounts(List<RegionEventStatus> cells, ToLongFunction<RegionEventStatus> getCount) {
        return cells.stream().mapToLong(getCount).sum();
    }
}
