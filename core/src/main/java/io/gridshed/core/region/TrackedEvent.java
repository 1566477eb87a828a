package io.gridshed.core.region;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import io.gridshed.core.dispatch.proto.ControllerState;
import io.gridshed.core.dispatch.proto.EventDesign;
import io.gridshed.core.region.proto.EventSchedule;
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
record TrackedEvent(
        RegionEvent event,
        EventSchedule schedule,
        ImmutableSortedMap<Long, RoaringBitmap> limitCohorts,
        EventUsage usage) {
    static TrackedEvent createEvent(EventRevision revision, EventSchedule schedule) {
        return new TrackedEvent(RegionEvent.createEvent(revision), schedule, ImmutableSortedMap.of(), EventUsage.NONE);
    }

    /** Returns the selected devices that have reached their duration limit by {@code timeMillis}. */
    RoaringBitmap findExhaustedDevices(long timeMillis) {
        return RoaringBitmap.or(limitCohorts.headMap(timeMillis, true).values().iterator());
    }

    /** Returns the devices whose season count includes this event. */
    RoaringBitmap findChargedDevices() {
        return RoaringBitmap.andNot(event.selectedDevices(), usage.waivedDevices());
    }

    /** Returns the start of a lease that is issued at {@code timeMillis}. */
    long getLeaseStartMillis(long timeMillis) {
        return schedule.getIsRenewalSuspended() ? schedule.getRenewalMillis() : timeMillis;
    }

    TrackedEvent withSchedule(EventSchedule.Builder newSchedule) {
        return new TrackedEvent(event, newSchedule.build(), limitCohorts, usage);
    }

    TrackedEvent withRevision(EventRevision revision) {
        return withEvent(new RegionEvent(
                ImmutableList.<EventRevision>builder()
                        .addAll(event.revisions().subList(0, event.revisions().size() - 1))
                        .add(event.revisions().getLast().withoutSteps(), revision)
                        .build(),
                event.rounds(),
                event.changes(),
                event.design(),
                event.controllerState(),
                event.assignedDevices(),
                event.selectedDevices()));
    }

    TrackedEvent withChange(AssignmentChange change) {
        RoaringBitmap assigned = RoaringBitmap.or(event.assignedDevices(), change.addedDevices());
        assigned.andNot(change.releasedDevices());
        return withEvent(new RegionEvent(
                event.revisions(),
                event.rounds(),
                appendElement(event.changes(), change),
                event.design(),
                event.controllerState(),
                assigned,
                change.addedDevices().isEmpty()
                        ? event.selectedDevices()
                        : RoaringBitmap.or(event.selectedDevices(), change.addedDevices())));
    }

    TrackedEvent withControllerState(ControllerState controllerState) {
        return withEvent(new RegionEvent(
                event.revisions(),
                event.rounds(),
                event.changes(),
                event.design(),
                controllerState,
                event.assignedDevices(),
                event.selectedDevices()));
    }

    TrackedEvent withRound(EventRound round, EventDesign design, ControllerState controllerState) {
        return withEvent(new RegionEvent(
                event.revisions(),
                appendElement(event.rounds(), round),
                event.changes(),
                design,
                controllerState,
                event.assignedDevices(),
                event.selectedDevices()));
    }

    TrackedEvent withLimitCohorts(Map<Long, RoaringBitmap> addedCohorts) {
        var merged = new TreeMap<Long, RoaringBitmap>(limitCohorts);
        addedCohorts.forEach((limitEndMillis, devices) ->
                merged.merge(limitEndMillis, devices, (first, second) -> RoaringBitmap.or(first, second)));
        return new TrackedEvent(event, schedule, ImmutableSortedMap.copyOfSorted(merged), usage);
    }

    /** Replaces the duration limits of the devices in {@code cohorts}. */
    TrackedEvent withReplacedLimits(Map<Long, RoaringBitmap> cohorts) {
        RoaringBitmap replaced = RoaringBitmap.or(cohorts.values().iterator());
        SortedMap<Long, RoaringBitmap> kept =
                Maps.transformValues(limitCohorts, devices -> RoaringBitmap.andNot(devices, replaced));
        return new TrackedEvent(
                        event,
                        schedule,
                        ImmutableSortedMap.copyOfSorted(Maps.filterValues(kept, devices -> !devices.isEmpty())),
                        usage)
                .withLimitCohorts(cohorts);
    }

    /** The duration limit of a waived device counts from its next selection. */
    TrackedEvent withUsage(EventUsage newUsage) {
        SortedMap<Long, RoaringBitmap> cohorts = newUsage.waivedDevices().isEmpty()
                ? limitCohorts
                : Maps.transformValues(
                        limitCohorts, devices -> RoaringBitmap.andNot(devices, newUsage.waivedDevices()));
        return new TrackedEvent(event, schedule, ImmutableSortedMap.copyOfSorted(cohorts), newUsage);
    }

    private TrackedEvent withEvent(RegionEvent newEvent) {
        return new TrackedEvent(newEvent, schedule, limitCohorts, usage);
    }

    private static <T> ImmutableList<T> appendElement(List<T> elements, T element) {
        return ImmutableList.<T>builderWithExpectedSize(elements.size() + 1)
                .addAll(elements)
                .add(element)
                .build();
    }
}
