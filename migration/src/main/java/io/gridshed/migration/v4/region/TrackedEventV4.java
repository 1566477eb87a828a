package io.gridshed.migration.v4.region;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import io.gridshed.migration.v4.proto.DispatchV4.ControllerState;
import io.gridshed.migration.v4.proto.DispatchV4.EventDesign;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.EventSchedule;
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
record TrackedEventV4(
        RegionEventV4 event,
        EventSchedule schedule,
        ImmutableSortedMap<Long, RoaringBitmap> limitCohorts,
        EventUsageV4 usage) {
    static TrackedEventV4 createEvent(EventRevisionV4 revision, EventSchedule schedule) {
        return new TrackedEventV4(
                RegionEventV4.createEvent(revision), schedule, ImmutableSortedMap.of(), EventUsageV4.NONE);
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

    TrackedEventV4 withSchedule(EventSchedule.Builder newSchedule) {
        return new TrackedEventV4(event, newSchedule.build(), limitCohorts, usage);
    }

    TrackedEventV4 withRevision(EventRevisionV4 revision) {
        return withEvent(new RegionEventV4(
                appendElement(event.revisions(), revision),
                event.rounds(),
                event.changes(),
                event.design(),
                event.controllerState(),
                event.assignedDevices(),
                event.selectedDevices()));
    }

    TrackedEventV4 withChange(AssignmentChangeV4 change) {
        RoaringBitmap assigned = RoaringBitmap.or(event.assignedDevices(), change.addedDevices());
        assigned.andNot(change.releasedDevices());
        return withEvent(new RegionEventV4(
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

    TrackedEventV4 withRound(EventRoundV4 round, EventDesign design, ControllerState controllerState) {
        return withEvent(new RegionEventV4(
                event.revisions(),
                appendElement(event.rounds(), round),
                event.changes(),
                design,
                controllerState,
                event.assignedDevices(),
                event.selectedDevices()));
    }

    TrackedEventV4 withLimitCohorts(Map<Long, RoaringBitmap> addedCohorts) {
        var merged = new TreeMap<Long, RoaringBitmap>(limitCohorts);
        addedCohorts.forEach((limitEndMillis, devices) ->
                merged.merge(limitEndMillis, devices, (first, second) -> RoaringBitmap.or(first, second)));
        return new TrackedEventV4(event, schedule, ImmutableSortedMap.copyOfSorted(merged), usage);
    }

    /** Replaces the duration limits of the devices in {@code cohorts}. */
    TrackedEventV4 withReplacedLimits(Map<Long, RoaringBitmap> cohorts) {
        RoaringBitmap replaced = RoaringBitmap.or(cohorts.values().iterator());
        SortedMap<Long, RoaringBitmap> kept =
                Maps.transformValues(limitCohorts, devices -> RoaringBitmap.andNot(devices, replaced));
        return new TrackedEventV4(
                        event,
                        schedule,
                        ImmutableSortedMap.copyOfSorted(Maps.filterValues(kept, devices -> !devices.isEmpty())),
                        usage)
                .withLimitCohorts(cohorts);
    }

    /** The duration limit of a waived device counts from its next selection. */
    TrackedEventV4 withUsage(EventUsageV4 newUsage) {
        SortedMap<Long, RoaringBitmap> cohorts = newUsage.waivedDevices().isEmpty()
                ? limitCohorts
                : Maps.transformValues(
                        limitCohorts, devices -> RoaringBitmap.andNot(devices, newUsage.waivedDevices()));
        return new TrackedEventV4(event, schedule, ImmutableSortedMap.copyOfSorted(cohorts), newUsage);
    }

    /** Returns the event with every duration limit reached {@code advanceMillis} earlier, as up to format version 3. */
    TrackedEventV4 withAdvancedLimits(long advanceMillis) {
        ImmutableSortedMap.Builder<Long, RoaringBitmap> advanced = ImmutableSortedMap.naturalOrder();
        limitCohorts.forEach((limitEndMillis, devices) -> advanced.put(limitEndMillis - advanceMillis, devices));
        return new TrackedEventV4(event, schedule, advanced.buildOrThrow(), usage);
    }

    private TrackedEventV4 withEvent(RegionEventV4 newEvent) {
        return new TrackedEventV4(newEvent, schedule, limitCohorts, usage);
    }

    private static <T> ImmutableList<T> appendElement(List<T> elements, T element) {
        return ImmutableList.<T>builderWithExpectedSize(elements.size() + 1)
                .addAll(elements)
                .add(element)
                .build();
    }
}
