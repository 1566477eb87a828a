package io.gridshed.cellstate;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import io.gridshed.proto.cell.EventSchedule;
import io.gridshed.proto.dispatch.ControllerState;
import io.gridshed.proto.dispatch.EventDesign;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/**
 * An event with the state that only the state machine needs. It is immutable, bitmaps included.
 *
 * @param limitCohorts the selected devices that have a duration limit, by the time at which they reach it
 */
record TrackedEvent(CellEvent event, EventSchedule schedule, ImmutableSortedMap<Long, RoaringBitmap> limitCohorts) {
    static TrackedEvent createEvent(EventRevision revision, EventSchedule schedule) {
        return new TrackedEvent(CellEvent.createEvent(revision), schedule, ImmutableSortedMap.of());
    }

    /** Returns the selected devices that have reached their duration limit by {@code timeMillis}. */
    RoaringBitmap findExhaustedDevices(long timeMillis) {
        return RoaringBitmap.or(limitCohorts.headMap(timeMillis, true).values().iterator());
    }

    /** Returns the devices that have reached their duration limit, or have passed their {@code start_by} unconfirmed. */
    RoaringBitmap findDevicesToRelease(long timeMillis, boolean awaitsConfirmations) {
        return awaitsConfirmations
                ? findExhaustedDevices(timeMillis)
                : RoaringBitmap.or(
                        findExhaustedDevices(timeMillis), event.periods().findOverdueDevices(timeMillis));
    }

    /** Returns when the event resumed for its present occurrence, or 0 in its first. */
    long getResumeMillis() {
        long logIndex = EventSteps.getLimitLogIndex(event.getSpec());
        return event.revisions().stream()
                .filter(revision -> revision.logIndex() == logIndex)
                .mapToLong(EventRevision::timeMillis)
                .findFirst()
                .orElse(0);
    }

    /** Returns the start of a lease that is issued at {@code timeMillis}. */
    long getLeaseStartMillis(long timeMillis) {
        return schedule.getIsRenewalSuspended() ? schedule.getRenewalMillis() : timeMillis;
    }

    TrackedEvent withSchedule(EventSchedule.Builder newSchedule) {
        return new TrackedEvent(event, newSchedule.build(), limitCohorts);
    }

    TrackedEvent withRevision(EventRevision revision) {
        return withEvent(new CellEvent(
                ImmutableList.<EventRevision>builder()
                        .addAll(event.revisions().subList(0, event.revisions().size() - 1))
                        .add(event.revisions().getLast().withoutSteps(), revision)
                        .build(),
                event.rounds(),
                event.changes(),
                event.design(),
                event.controllerState(),
                event.assignedDevices(),
                event.selectedDevices(),
                event.periods()));
    }

    TrackedEvent withChange(AssignmentChange change) {
        RoaringBitmap assigned = RoaringBitmap.or(event.assignedDevices(), change.addedDevices());
        assigned.andNot(change.releasedDevices());
        return withEvent(new CellEvent(
                event.revisions(),
                event.rounds(),
                appendElement(event.changes(), change),
                event.design(),
                event.controllerState(),
                assigned,
                change.addedDevices().isEmpty()
                        ? event.selectedDevices()
                        : RoaringBitmap.or(event.selectedDevices(), change.addedDevices()),
                event.periods()));
    }

    TrackedEvent withControllerState(ControllerState controllerState) {
        return withEvent(new CellEvent(
                event.revisions(),
                event.rounds(),
                event.changes(),
                event.design(),
                controllerState,
                event.assignedDevices(),
                event.selectedDevices(),
                event.periods()));
    }

    TrackedEvent withRound(EventRound round, EventDesign design, ControllerState controllerState) {
        return withEvent(new CellEvent(
                event.revisions(),
                appendElement(event.rounds(), round),
                event.changes(),
                design,
                controllerState,
                event.assignedDevices(),
                event.selectedDevices(),
                event.periods()));
    }

    TrackedEvent withLimitCohorts(Map<Long, RoaringBitmap> addedCohorts) {
        var merged = new TreeMap<Long, RoaringBitmap>(limitCohorts);
        addedCohorts.forEach((limitEndMillis, devices) ->
                merged.merge(limitEndMillis, devices, (first, second) -> RoaringBitmap.or(first, second)));
        return new TrackedEvent(event, schedule, ImmutableSortedMap.copyOfSorted(merged));
    }

    /** Replaces the duration limits of the devices in {@code cohorts}. */
    TrackedEvent withReplacedLimits(Map<Long, RoaringBitmap> cohorts) {
        return withoutLimits(RoaringBitmap.or(cohorts.values().iterator())).withLimitCohorts(cohorts);
    }

    TrackedEvent withoutLimits(RoaringBitmap removed) {
        SortedMap<Long, RoaringBitmap> kept =
                Maps.transformValues(limitCohorts, devices -> RoaringBitmap.andNot(devices, removed));
        return new TrackedEvent(
                event,
                schedule,
                ImmutableSortedMap.copyOfSorted(Maps.filterValues(kept, devices -> !devices.isEmpty())));
    }

    TrackedEvent withPeriods(EventPeriods periods) {
        return withEvent(new CellEvent(
                event.revisions(),
                event.rounds(),
                event.changes(),
                event.design(),
                event.controllerState(),
                event.assignedDevices(),
                event.selectedDevices(),
                periods));
    }

    private TrackedEvent withEvent(CellEvent newEvent) {
        return new TrackedEvent(newEvent, schedule, limitCohorts);
    }

    private static <T> ImmutableList<T> appendElement(List<T> elements, T element) {
        return ImmutableList.<T>builderWithExpectedSize(elements.size() + 1)
                .addAll(elements)
                .add(element)
                .build();
    }
}
