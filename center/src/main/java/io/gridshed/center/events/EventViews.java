package io.gridshed.center.events;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import io.gridshed.cellstate.ControlTiming;
import io.gridshed.centerstate.DeferredIncreases;
import io.gridshed.centerstate.EventSchedules;
import io.gridshed.centerstate.EventTable;
import io.gridshed.centerstate.FollowedShares;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.operator.EventAlarm;
import io.gridshed.client.operator.EventState;
import io.gridshed.client.operator.EventStatus;
import io.gridshed.client.operator.EventSummary;
import io.gridshed.client.operator.Megawatts;
import io.gridshed.client.operator.Plan;
import io.gridshed.client.operator.RegionEventStatus;
import io.gridshed.dispatch.CommandedLoad;
import io.gridshed.dispatch.plan.PlanSolver;
import io.gridshed.proto.cell.EventStep;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.Share;
import io.gridshed.server.registry.CellSums;
import io.gridshed.server.registry.PlanViews;
import io.gridshed.server.registry.RegionViews;
import io.gridshed.server.registry.ReturnViews;
import io.gridshed.server.registry.StepViews;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds the operator API's descriptions of events. */
public final class EventViews {
    private EventViews() {}

    public static EventSummary summarizeEvent(EventRecord event, CellMap cellMap, long nowMillis) {
        EventState state = getState(event, nowMillis);
        long targetWatts = state == EventState.ACTIVE || state == EventState.PAUSED
                ? EventSchedules.getTargetWatts(event, nowMillis)
                : state == EventState.CANCELLED ? findBegunPeakWatts(event) : event.getTargetWatts();
        double fraction = (double) targetWatts / Math.max(1, event.getTargetWatts());
        return new EventSummary(
                        event.getEventId(),
                        Strings.emptyToNull(event.getName()),
                        state,
                        event.getRevision(),
                        RegionViews.describeScope(event.getNamedRegionsList(), event.getScope()),
                        RegionViews.toMegawatts(targetWatts),
                        Instant.ofEpochMilli(event.getStartMillis()),
                        Instant.ofEpochMilli(event.getEndMillis()),
                        Instant.ofEpochMilli(EventTable.getHardEndMillis(event)),
                        event.getRestoreWindowMillis() / 1000,
                        event.getRampInMillis() / 1000,
                        event.getPriority(),
                        new TreeMap<>(Maps.transformValues(
                                event.getSharesMap(),
                                share -> RegionViews.toMegawatts(
                                        fraction * DeferredIncreases.getGrantedWatts(event, share)))),
                        event.getLeftOutRegionsList(),
                        List.copyOf(new TreeSet<>(Maps.filterValues(event.getSharesMap(), Share::getIsCancelledLocally)
                                .keySet())),
                        StepViews.describeSteps(event.getStepsList(), EventStep::getWatts),
                        ReturnViews.describeShape(EventTable.createSpec(event, "", Share.getDefaultInstance())))
                .groupByRegion(cellMap);
    }

    /** Returns the highest step that had begun when {@code event} was cancelled or, if none had, its target. */
    private static long findBegunPeakWatts(EventRecord event) {
        long stopMillis = event.getIsCancelled() ? event.getCancelMillis() : EventTable.getHardEndMillis(event);
        return event.getStepsList().stream()
                .filter(step -> step.getWatts() > 0 && step.getStartMillis() <= stopMillis)
                .mapToLong(EventStep::getWatts)
                .max()
                .orElse(event.getTargetWatts());
    }

    /** @param regions the state of each cell that has answered, under that cell's name */
    static EventStatus describeStatus(
            EventRecord event,
            List<RegionEventStatus> regions,
            List<String> unreachableCells,
            CellMap cellMap,
            long ageMillis,
            long nowMillis) {
        EventSummary summary = summarizeEvent(event, cellMap, nowMillis);
        boolean isRunning = summary.state() == EventState.ACTIVE || summary.state() == EventState.SCHEDULED;
        List<RegionEventStatus> measured =
                regions.stream().filter(region -> region.measuredMw() != null).toList();
        double shortfallMw =
                isRunning ? computeShortfallMw(event, RegionViews.toWatts(summary.targetMw()), regions, nowMillis) : 0;
        Plan plan = isRunning
                ? sumPlans(event, regions, shortfallMw > (1 - PlanSolver.SUSTAINABLE_FRACTION) * summary.targetMw())
                : null;
        Set<String> expectedCells = Maps.filterValues(event.getSharesMap(), share -> !hasLeftScope(share))
                .keySet();
        List<String> unmeasuredCells = expectedCells.stream()
                .filter(name -> regions.stream()
                        .noneMatch(region -> region.region().equals(name) && CellSums.isMeasured(region)))
                .sorted()
                .toList();
        return new EventStatus(
                summary,
                Megawatts.sumPresentValues(regions, RegionEventStatus::measuredMw),
                cellMap.listRegions(unmeasuredCells),
                measured.stream()
                        .flatMap(region -> Stream.ofNullable(region.measurementAgeMs()))
                        .max(Long::compare)
                        .map(regionAgeMillis -> regionAgeMillis + ageMillis)
                        .orElse(null),
                measured.isEmpty() ? null : computeSilentFraction(event, measured, unmeasuredCells),
                Megawatts.sumPresentValues(regions, RegionEventStatus::estimatedMw),
                shortfallMw,
                plan == null ? null : plan.sustainableUntil(),
                plan,
                ReturnViews.sumReturns(regions.stream()
                        .flatMap(region -> Stream.ofNullable(region.loadReturn()))
                        .toList()),
                CommandedLoad.resolveLimitPercent(event.getCommandLimitPercent()),
                regions.stream()
                        .flatMap(region -> region.alarms().stream())
                        .distinct()
                        .sorted()
                        .toList(),
                regions.stream().mapToLong(RegionEventStatus::assignedCount).sum(),
                regions.stream().mapToLong(RegionEventStatus::confirmedCount).sum(),
                cellMap.listRegions(Maps.filterValues(event.getSharesMap(), EventTable::isUndelivered)
                        .keySet()),
                cellMap.listRegions(unreachableCells),
                ageMillis,
                CellSums.sumStatuses(regions, expectedCells, cellMap),
                cellMap.listVisibleNames(unreachableCells),
                cellMap.listVisibleNames(unmeasuredCells));
    }

    /**
     * A region without a measurement counts with the share that it is known to follow. One in which the event is over counts
     * with nothing, and the others do not take over its share. Nor do they take over what a limit on commanded load withholds.
     */
    private static double computeShortfallMw(
            EventRecord event, long stepWatts, List<RegionEventStatus> regions, long nowMillis) {
        double stepFraction = (double) stepWatts / Math.max(1, event.getTargetWatts());
        Map<String, RegionEventStatus> statuses = Maps.uniqueIndex(regions, RegionEventStatus::region);
        double openShareWatts = 0;
        double capacityWatts = 0;
        for (Map.Entry<String, Share> entry : event.getSharesMap().entrySet()) {
            RegionEventStatus status = statuses.get(entry.getKey());
            Share share = entry.getValue();
            if (status != null && status.alarms().contains(EventAlarm.COMMAND_LIMIT)) {
                double deliverableWatts = (double) RegionViews.toWatts(status.shareMw() - status.shortfallMw());
                openShareWatts += deliverableWatts;
                capacityWatts += deliverableWatts;
            } else if (!EventTable.isClosed(share)
                    && !share.getIsFinished()
                    && (status == null || !status.isCancelledLocally())) {
                double grantedWatts = stepFraction * DeferredIncreases.getGrantedWatts(event, share);
                double shareWatts = status != null && status.revision() >= share.getRevision()
                        ? grantedWatts
                        : Math.min(grantedWatts, FollowedShares.computeWatts(event, entry.getKey(), nowMillis));
                Double capacityMw = status == null ? null : status.capacityMw();
                openShareWatts += shareWatts;
                capacityWatts += capacityMw == null ? shareWatts : RegionViews.toWatts(capacityMw);
            }
        }
        return RegionViews.toMegawatts(Math.max(0, stepWatts - Math.min(openShareWatts, capacityWatts)));
    }

    private static boolean hasLeftScope(Share share) {
        return share.getIsOutOfScope() && !EventTable.isUndelivered(share);
    }

    /** Returns null unless every region that still runs the event has a plan. */
    private static @Nullable Plan sumPlans(
            EventRecord event, List<RegionEventStatus> regions, boolean hasPresentShortfall) {
        Set<String> openRegions = new HashSet<>(Maps.filterValues(
                        event.getSharesMap(), share -> !EventTable.isClosed(share) && !share.getIsOutOfScope())
                .keySet());
        regions.stream()
                .filter(region -> !CellSums.needsPlan(region))
                .forEach(region -> openRegions.remove(region.region()));
        List<Plan> plans = regions.stream()
                .filter(region -> openRegions.contains(region.region()))
                .flatMap(region -> Stream.ofNullable(region.plan()))
                .toList();
        if (plans.isEmpty() || plans.size() < openRegions.size()) {
            return null;
        }
        Plan sum = PlanViews.sumPlans(plans);
        // No region's plan covers the share of a region that cancelled locally.
        return hasPresentShortfall
                ? new Plan(
                        sum.ageMs(),
                        sum.capacityMw(),
                        sum.intervals().getFirst().start(),
                        /* hasShortfall= */ true,
                        sum.unmeasuredFraction(),
                        sum.intervals())
                : sum;
    }

    private static double computeSilentFraction(
            EventRecord event, List<RegionEventStatus> measured, List<String> unmeasuredCells) {
        Map<String, Long> shareWatts = Maps.transformValues(event.getSharesMap(), Share::getWatts);
        double silentWatts = unmeasuredCells.stream()
                        .mapToDouble(name -> (double) shareWatts.getOrDefault(name, 0L))
                        .sum()
                + measured.stream()
                        .mapToDouble(region -> requireNonNullElse(region.silentFraction(), 0.0)
                                * shareWatts.getOrDefault(region.region(), 0L))
                        .sum();
        return Math.min(1, silentWatts / Math.max(1, event.getTargetWatts()));
    }

    /** Includes an event whose devices are still returning over the ramp of any cancel, or whose cancel is pending. */
    static boolean isUnfinished(EventRecord event, long nowMillis) {
        return nowMillis < EventTable.getHardEndMillis(event);
    }

    /** Returns whether a device that missed a cancel or an amend of {@code event} can hold a lease after the hard end. */
    static boolean mayHaveLeases(EventRecord event, long nowMillis) {
        boolean wasChanged = event.getRevision() > 1
                || event.getSharesMap().values().stream().anyMatch(Share::getIsCancelledLocally);
        return wasChanged && nowMillis < EventTable.getHardEndMillis(event) + ControlTiming.MAX_LEASE.toMillis();
    }

    static EventState getState(EventRecord event, long nowMillis) {
        long hardEndMillis = EventTable.computeScheduledHardEndMillis(event);
        // The node that took the cancel may have had a clock that was ahead of this one.
        boolean isCancelled = (event.getIsCancelled() && Math.min(event.getCancelMillis(), nowMillis) < hardEndMillis)
                || event.getSharesMap().values().stream()
                        .anyMatch(share -> !EventTable.isClosed(share)
                                && share.getCancelHardEndMillis() != 0
                                && share.getCancelHardEndMillis() < hardEndMillis)
                || (EventTable.isCancelledInEveryRegion(event)
                        && (nowMillis < hardEndMillis
                                || event.getSharesMap().values().stream()
                                        .anyMatch(share -> share.getLocalHardEndMillis() <= hardEndMillis)));
        EventState state = isCancelled
                ? EventState.CANCELLED
                : EventState.computeState(nowMillis, event.getStartMillis(), event.getEndMillis(), hardEndMillis);
        return state == EventState.ACTIVE
                        && event.getStepsCount() > 0
                        && EventSchedules.getTargetWatts(event, nowMillis) == 0
                ? EventState.PAUSED
                : state;
    }
}
