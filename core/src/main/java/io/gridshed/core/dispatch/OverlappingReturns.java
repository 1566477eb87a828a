package io.gridshed.core.dispatch;

import io.gridshed.core.region.EventSteps;
import io.gridshed.core.region.RegionEvent;
import io.gridshed.core.region.RegionState;
import io.gridshed.core.region.proto.EventSpec;
import io.gridshed.core.region.proto.EventStep;
import io.gridshed.core.region.proto.TimePeriod;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.roaringbitmap.RoaringBitmap;

/**
 * The devices of other events that rebound between the end and the hard end of an event, and so share its feeders' limits.
 *
 * @param selected those that the other events have selected
 * @param pending those that they will select for steps that have not started
 */
record OverlappingReturns(RoaringBitmap selected, List<PendingSelection> pending) {
    /** The capacity per rated watt of an event without a plan: before its first round, and in a gap. */
    private static final double DEFAULT_CAPACITY_RATIO = 0.5;

    /** An event will select each of {@code candidates} with {@code probability}. */
    record PendingSelection(RoaringBitmap candidates, double probability) {}

    /** Returns the overlap of the events other than {@code eventId} with the return of {@code spec}. */
    static OverlappingReturns findReturns(
            RegionState state, DispatchSettings settings, String eventId, EventSpec spec) {
        var selected = new RoaringBitmap();
        List<PendingSelection> pending = new ArrayList<>();
        for (RegionEvent other : state.getEvents()) {
            if (!other.getEventId().equals(eventId)) {
                RoaringBitmap devices =
                        hasOverlappingSelection(other, spec, settings) ? other.selectedDevices() : new RoaringBitmap();
                selected.or(devices);
                findHighestPendingStep(other, spec, settings)
                        .ifPresent(step -> pending.add(estimateSelection(state, other, step, devices)));
            }
        }
        return new OverlappingReturns(selected, pending);
    }

    /** Returns the expected number of these devices among {@code members}. */
    double estimateDeviceCount(RoaringBitmap members) {
        return RoaringBitmap.andCardinality(members, selected)
                + pending.stream()
                        .mapToDouble(selection ->
                                selection.probability() * RoaringBitmap.andCardinality(members, selection.candidates()))
                        .sum();
    }

    private static boolean hasOverlappingSelection(RegionEvent other, EventSpec spec, DispatchSettings settings) {
        return !other.selectedDevices().isEmpty()
                && ReboundMeter.getEndMillis(other, settings) > spec.getEndMillis()
                && (!other.isRunning()
                        || other.getSpec().getEndMillis() <= RegionEvent.computeScheduledHardEndMillis(spec));
    }

    /** Returns the highest step that starts after the last round of {@code other}, in an occurrence that overlaps {@code spec}. */
    private static Optional<EventStep> findHighestPendingStep(
            RegionEvent other, EventSpec spec, DispatchSettings settings) {
        if (!other.isOpen()) {
            return Optional.empty();
        }
        EventSpec whole = EventSteps.getWholeSpec(other.getSpec());
        List<EventStep> steps = EventSteps.listSteps(whole);
        long lastRoundMillis = other.controllerState().getTimeMillis();
        return EventSteps.listOccurrences(steps, lastRoundMillis).stream()
                .filter(occurrence -> occurrence.getEndMillis() <= RegionEvent.computeScheduledHardEndMillis(spec)
                        && computeReboundEndMillis(whole, occurrence, settings) > spec.getEndMillis())
                .flatMap(occurrence -> steps.stream()
                        .filter(step -> step.getStartMillis() > lastRoundMillis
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
            RegionState state, RegionEvent event, EventStep step, RoaringBitmap selected) {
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
