package io.gridshed.dispatch;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellState;
import io.gridshed.cellstate.EventSteps;
import io.gridshed.dispatch.plan.ReturnModel;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.EventStep;
import io.gridshed.proto.cell.TimePeriod;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.roaringbitmap.RoaringBitmap;

/** The other events that rebound between the end and the hard end of an event, and so share its feeders' limits. */
final class OverlappingReturns {
    /** The capacity per rated watt of an event without a plan: before its first round, and in a gap. */
    private static final double DEFAULT_CAPACITY_RATIO = 0.5;

    /** An event will select each of {@code candidates} with {@code probability}. */
    record PendingSelection(RoaringBitmap candidates, double probability) {}

    /** The devices that events have selected, and those that they will select for steps that have not started. */
    private static final class Selections {
        private final RoaringBitmap selected = new RoaringBitmap();
        private final List<PendingSelection> pending = new ArrayList<>();

        void addEvent(RoaringBitmap devices, PendingSelection selection) {
            selected.or(devices);
            if (selection.probability() > 0) {
                pending.add(selection);
            }
        }

        /** Returns the expected number of these devices among {@code members}. */
        double estimateDeviceCount(RoaringBitmap members) {
            return RoaringBitmap.andCardinality(members, selected)
                    + pending.stream()
                            .mapToDouble(selection -> selection.probability()
                                    * RoaringBitmap.andCardinality(members, selection.candidates()))
                            .sum();
        }
    }

    private final Selections all = new Selections();

    /** The part of {@link #all} that is not in {@link #earlier}. */
    private final Selections concurrent = new Selections();

    private final List<EarlierReturn> earlier = new ArrayList<>();

    /**
     * Finds the overlap of the events other than {@code eventId} with the return of {@code spec}.
     *
     * @param model the devices at the end of {@code spec}
     */
    OverlappingReturns(CellState state, DispatchSettings settings, String eventId, EventSpec spec, ReturnModel model) {
        for (CellEvent other : state.getEvents()) {
            if (other.getEventId().equals(eventId)) {
                continue;
            }
            RoaringBitmap devices =
                    hasOverlappingSelection(other, spec, settings) ? other.selectedDevices() : new RoaringBitmap();
            List<TimePeriod> occurrences = listOverlappingOccurrences(other, spec, settings);
            PendingSelection pending = findHighestPendingStep(other, occurrences)
                    .map(step -> estimateSelection(state, other, step, devices))
                    .orElseGet(() -> new PendingSelection(new RoaringBitmap(), 0));
            if (devices.isEmpty() && pending.probability() == 0) {
                continue;
            }
            all.addEvent(devices, pending);
            EarlierReturn.Times times = computeTimes(other, !devices.isEmpty(), occurrences);
            if (times.returnMillis() < spec.getEndMillis()) {
                earlier.add(new EarlierReturn(state.getRegistry(), devices, pending, times, model));
            } else {
                concurrent.addEvent(devices, pending);
            }
        }
    }

    /**
     * Returns the event's part of {@code limitWatts}, which the events divide by their devices among {@code members}. Those that
     * have returned before its end take their remaining rebound instead, if that is less.
     *
     * @param ownCount the event's own devices among {@code members}
     */
    double divideLimit(double limitWatts, RoaringBitmap members, double ownCount) {
        double residualWatts = earlier.stream()
                .mapToDouble(other -> other.estimateResidualWatts(members))
                .sum();
        return Math.max(
                limitWatts * ownCount / (ownCount + all.estimateDeviceCount(members)),
                Math.max(0, limitWatts - residualWatts)
                        * ownCount
                        / (ownCount + concurrent.estimateDeviceCount(members)));
    }

    /** Returns the first begin and the last return of {@code other}. It has a selection, or {@code occurrences} is not empty. */
    private static EarlierReturn.Times computeTimes(
            CellEvent other, boolean hasSelection, List<TimePeriod> occurrences) {
        EventSpec spec = other.getSpec();
        if (occurrences.isEmpty()) {
            long returnMillis = ReboundMeter.getReturnMillis(other);
            return new EarlierReturn.Times(
                    ReboundMeter.getBeginMillis(other),
                    Math.min(spec.getEndMillis(), returnMillis),
                    spec.getRestoreWindowMillis(),
                    returnMillis);
        }
        EventSpec whole = EventSteps.getWholeSpec(spec);
        long beginMillis = occurrences.getFirst().getStartMillis() - whole.getRampInMillis();
        long endMillis = occurrences.getLast().getEndMillis();
        long windowMillis = EventSteps.computeRestoreWindowMillis(whole, endMillis, endMillis);
        return hasSelection
                ? new EarlierReturn.Times(
                        Math.min(beginMillis, ReboundMeter.getBeginMillis(other)),
                        endMillis,
                        windowMillis,
                        Math.max(endMillis + windowMillis, ReboundMeter.getReturnMillis(other)))
                : new EarlierReturn.Times(beginMillis, endMillis, windowMillis, endMillis + windowMillis);
    }

    private static boolean hasOverlappingSelection(CellEvent other, EventSpec spec, DispatchSettings settings) {
        return !other.selectedDevices().isEmpty()
                && ReboundMeter.getEndMillis(other, settings) > spec.getEndMillis()
                && (!other.isRunning()
                        || other.getSpec().getEndMillis() <= CellEvent.computeScheduledHardEndMillis(spec));
    }

    /** Returns the occurrences that end after the last round of {@code other}, and whose rebounds overlap that of {@code spec}. */
    private static List<TimePeriod> listOverlappingOccurrences(
            CellEvent other, EventSpec spec, DispatchSettings settings) {
        if (!other.isOpen()) {
            return List.of();
        }
        EventSpec whole = EventSteps.getWholeSpec(other.getSpec());
        return EventSteps.listOccurrences(
                        EventSteps.listSteps(whole), other.controllerState().getTimeMillis())
                .stream()
                .filter(occurrence -> occurrence.getEndMillis() <= CellEvent.computeScheduledHardEndMillis(spec)
                        && computeReboundEndMillis(whole, occurrence, settings) > spec.getEndMillis())
                .toList();
    }

    /** Returns the highest step of {@code occurrences} that starts after the last round of {@code other}. */
    private static Optional<EventStep> findHighestPendingStep(CellEvent other, List<TimePeriod> occurrences) {
        return occurrences.stream()
                .flatMap(occurrence -> EventSteps.listSteps(other.getSpec()).stream()
                        .filter(step ->
                                step.getStartMillis() > other.controllerState().getTimeMillis()
                                        && step.getStartMillis() >= occurrence.getStartMillis()
                                        && step.getEndMillis() <= occurrence.getEndMillis()))
                .max(Comparator.comparingLong(EventStep::getWatts));
    }

    private static long computeReboundEndMillis(EventSpec whole, TimePeriod occurrence, DispatchSettings settings) {
        long endMillis = occurrence.getEndMillis();
        long hardEndMillis = endMillis + EventSteps.computeRestoreWindowMillis(whole, endMillis, endMillis);
        return hardEndMillis + ApplianceTimes.getReboundMillis(hardEndMillis - occurrence.getStartMillis(), settings);
    }

    /** An event uses the fraction of its candidates that {@code step} is of its capacity. {@code selected} counts toward that. */
    private static PendingSelection estimateSelection(
            CellState state, CellEvent event, EventStep step, RoaringBitmap selected) {
        RoaringBitmap candidates = state.getCandidateTable()
                .presence()
                .filterMeasurable(state.findEligibleDevices(event.getSpec(), step.getStartMillis()));
        RoaringBitmap all = RoaringBitmap.or(candidates, selected);
        double capacityWatts = event.controllerState().hasPlan()
                ? event.controllerState().getPlan().getExpectedCapacityWatts()
                : DEFAULT_CAPACITY_RATIO
                        * all.stream()
                                .mapToDouble(state.getRegistry()::getRatedWatts)
                                .sum();
        double missingCount = all.getCardinality()
                        * (double) EventSteps.getShareWatts(event.getSpec(), step)
                        / Math.max(1, capacityWatts)
                - selected.getCardinality();
        RoaringBitmap unselected = RoaringBitmap.andNot(candidates, selected);
        return new PendingSelection(
                unselected, Math.clamp(missingCount / Math.max(1, unselected.getCardinality()), 0, 1));
    }
}
