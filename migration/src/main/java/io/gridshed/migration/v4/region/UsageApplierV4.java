package io.gridshed.migration.v4.region;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.gridshed.migration.v4.device.BitmapsV4;
import io.gridshed.migration.v4.device.DeviceFieldV4;
import io.gridshed.migration.v4.device.DeviceTableV4;
import io.gridshed.migration.v4.proto.ControlLogV4.UsageWaiverEntry;
import io.gridshed.migration.v4.proto.RegionModelV4.ControlResult;
import io.gridshed.migration.v4.proto.RegionModelV4.EventCharge;
import io.gridshed.migration.v4.proto.RegionModelV4.EventPhase;
import io.gridshed.migration.v4.proto.RegionModelV4.Program;
import io.gridshed.migration.v4.proto.RegionModelV4.Rejection;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.Shadow;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import org.roaringbitmap.RoaringBitmap;

/**
 * Charges an event to its devices' program limits, and waives the charge.
 *
 * <p>A device is charged when it is selected, because one that misses its release begins by its own clock.
 */
final class UsageApplierV4 {
    private final RegionDataV4 data;
    private final EntryContextV4 context;

    UsageApplierV4(RegionDataV4 data, EntryContextV4 context) {
        this.data = data;
        this.context = context;
    }

    /** Charges those of {@code added} that the event has not charged. Call it before their shadows change. */
    EventUsageV4 chargeDevices(
            TrackedEventV4 tracked, ContinuedEventsV4 continued, RoaringBitmap added, long notBeforeMillis) {
        RoaringBitmap charged = RoaringBitmap.andNot(added, tracked.findChargedDevices());
        charged.andNot(data.adoptedCharges.findChargedDevices(tracked.event().getEventId()));
        charged.andNot(continued.findChargedDevices());
        charged.forEach((int deviceIndex) -> changeEventCount(deviceIndex, 1));
        if (notBeforeMillis > context.timeMillis()) {
            charged.forEach((int deviceIndex) -> {
                if (EligibilityV4.isAssigned(data.shadows.getShadow(deviceIndex))) {
                    recordDisplacement(deviceIndex, notBeforeMillis);
                } else {
                    copyValue(deviceIndex, DeviceFieldV4.LAST_RELEASE_SECONDS, DeviceFieldV4.PREVIOUS_RELEASE_SECONDS);
                }
            });
        }
        return tracked.usage().withAdditions(added, charged, notBeforeMillis, context);
    }

    /** A waiver must not undo the rest that follows the curtailment from which an event takes the device. */
    private void recordDisplacement(int deviceIndex, long notBeforeMillis) {
        long releaseMillis = context.timeMillis();
        if (context.formatVersion() >= 4) {
            EventUsageV4 holder = data.events
                    .findEvent(data.shadows.getShadow(deviceIndex).getEventId())
                    .orElseThrow()
                    .usage();
            if (notBeforeMillis <= holder.getBeginMillis(deviceIndex)) {
                // A confirmation in time for this event is in time for the holder, which has saved the earlier release.
                return;
            }
            releaseMillis = Math.min(releaseMillis, EligibilityV4.getHeldUntilMillis(data, deviceIndex));
        }
        data.devices.setValue(
                DeviceFieldV4.PREVIOUS_RELEASE_SECONDS, deviceIndex, (int) Math.ceilDiv(releaseMillis, 1000));
    }

    /** Returns the charges that go into the transfer records of {@code leaving}. Call it after their release. */
    ListMultimap<Integer, EventCharge> listCharges(RoaringBitmap leaving) {
        ListMultimap<Integer, EventCharge> charges = ArrayListMultimap.create();
        Set<String> eventIds = new TreeSet<>(data.adoptedCharges.getEventIds());
        for (RegionEventV4 event : data.events.getEvents()) {
            // An event that was cancelled here may still run in the destination.
            if (context.timeMillis() < event.getSpec().getEndMillis()) {
                eventIds.add(event.getEventId());
            } else if (event.getPhase() == EventPhase.EVENT_PHASE_FINISHED) {
                eventIds.remove(event.getEventId());
            }
        }
        eventIds.forEach(eventId -> addCharges(eventId, leaving, charges));
        return charges;
    }

    private void addCharges(String eventId, RoaringBitmap leaving, ListMultimap<Integer, EventCharge> charges) {
        SortedMap<Long, RoaringBitmap> cohorts = data.adoptedCharges.getLimitCohorts(eventId);
        TrackedEventV4 tracked = data.events.findEvent(eventId).orElse(null);
        EventUsageV4 usage = tracked == null ? EventUsageV4.NONE : tracked.usage();
        if (tracked != null) {
            cohorts = tracked.withLimitCohorts(cohorts)
                    .withLimitCohorts(Map.of(RoundApplierV4.NO_LIMIT, tracked.findChargedDevices()))
                    .limitCohorts();
        }
        Map<Integer, EventCharge> adopted =
                AdoptedUsageApplierV4.findWaivableCharges(data, eventId, context.timeMillis());
        RoaringBitmap remaining = leaving.clone();
        cohorts.forEach((limitEndMillis, devices) -> {
            for (int deviceIndex : RoaringBitmap.and(remaining, devices)) {
                var charge = EventCharge.newBuilder().setEventId(eventId).setLimitEndMillis(limitEndMillis);
                if (adopted.containsKey(deviceIndex)) {
                    charge.mergeFrom(adopted.get(deviceIndex));
                } else if (EventUsageV4.isBeforeBegin(context.timeMillis(), usage.getBeginMillis(deviceIndex))) {
                    DeviceFieldV4 field = isLastCommandedBy(deviceIndex, eventId)
                            ? DeviceFieldV4.PREVIOUS_RELEASE_SECONDS
                            : DeviceFieldV4.LAST_RELEASE_SECONDS;
                    charge.setPreviousReleaseMillis(readMillis(data.devices, field, deviceIndex))
                            .setBeginMillis(usage.getBeginMillis(deviceIndex));
                }
                charges.put(deviceIndex, charge.build());
            }
            remaining.andNot(devices);
        });
    }

    /** Returns a column of unsigned seconds as milliseconds. */
    static long readMillis(DeviceTableV4 devices, DeviceFieldV4 field, int deviceIndex) {
        return 1000 * Integer.toUnsignedLong(devices.getValue(field, deviceIndex));
    }

    ControlResult applyWaiver(UsageWaiverEntry waiver) {
        if (context.formatVersion() >= 4 && !waiver.getReturnedDevices().isEmpty()) {
            RestPeriodsV4.applyConfirmations(data, waiver);
            return context.createResult().build();
        }
        TrackedEventV4 tracked = data.events.findEvent(waiver.getEventId()).orElse(null);
        if (context.formatVersion() >= 4 && !waiver.getAdoptedDevices().isEmpty()) {
            return new AdoptedUsageApplierV4(data, context).applyWaiver(waiver);
        }
        if (tracked == null) {
            return context.createRejection(
                    Rejection.REJECTION_UNKNOWN_EVENT,
                    "Cannot waive usage: event_id=" + waiver.getEventId() + " is unknown");
        }
        RoaringBitmap waived = RoaringBitmap.and(
                BitmapsV4.decodeBitmap(waiver.getDevices()),
                tracked.usage().findUnstartedDevices(waiver.getObservedMillis()));
        waived.andNot(tracked.event().assignedDevices());
        long firstAdditionMillis = Long.MAX_VALUE;
        for (AssignmentChangeV4 change : tracked.event().changes()) {
            if (change.logIndex() > waiver.getObservedLogIndex()) {
                waived.andNot(change.addedDevices());
            } else if (RoaringBitmap.intersects(waived, change.addedDevices())) {
                firstAdditionMillis = Math.min(firstAdditionMillis, change.timeMillis());
            }
        }
        refundDevices(waived, waiver.getEventId(), firstAdditionMillis);
        data.events.putEvent(postponeDevices(tracked.withUsage(tracked.usage().withWaiver(waived)), waiver));
        return context.createResult().setUpdatedCount(waived.getCardinality()).build();
    }

    /** Moves the earliest begin, and the duration limit, of the devices that have confirmed a postponement before they began. */
    private TrackedEventV4 postponeDevices(TrackedEventV4 tracked, UsageWaiverEntry waiver) {
        long beginMillis = CommandTimesV4.getPlannedBeginMillis(tracked.event());
        RoaringBitmap postponed = BitmapsV4.filterBitmap(
                RoaringBitmap.and(
                        BitmapsV4.decodeBitmap(waiver.getPostponedDevices()),
                        tracked.usage().findUnstartedDevices(waiver.getObservedMillis(), beginMillis)),
                deviceIndex -> {
                    Shadow shadow = data.shadows.getShadow(deviceIndex);
                    return tracked.event().assignedDevices().contains(deviceIndex)
                            && shadow.getNotBeforeMillis() == beginMillis
                            && shadow.getCommandIndex() <= waiver.getObservedLogIndex();
                });
        if (postponed.isEmpty()) {
            return tracked;
        }
        Map<Long, RoaringBitmap> cohorts = data.programs.groupByLimitEnd(
                RoaringBitmap.and(postponed, tracked.findExhaustedDevices(RoundApplierV4.NO_LIMIT)), beginMillis);
        cohorts.remove(RoundApplierV4.NO_LIMIT);
        cohorts.forEach((limitEndMillis, devices) -> data.shadows.reissueCommands(
                devices,
                shadow -> context.numberAsCommand(shadow.toBuilder())
                        .setLimitEndMillis(limitEndMillis)
                        .build()));
        return tracked.withReplacedLimits(cohorts).withUsage(tracked.usage().withBegin(postponed, beginMillis));
    }

    /** Lowers each release time after {@code resetMillis} to it, so that no rest counts from a wrong time. */
    void clampReleaseTimes(long resetMillis) {
        int resetSeconds = (int) Math.ceilDiv(resetMillis, 1000);
        for (int deviceIndex = 0; deviceIndex < data.registry.getDeviceCount(); deviceIndex++) {
            if (data.registry.getLastReleaseMillis(deviceIndex) > resetMillis) {
                data.devices.setValue(DeviceFieldV4.LAST_RELEASE_SECONDS, deviceIndex, resetSeconds);
            }
        }
    }

    private void refundDevices(RoaringBitmap waived, String eventId, long chargeMillis) {
        Int2ObjectMap<Program> programs = data.programs.indexProgramsByValue();
        waived.forEach((int deviceIndex) -> {
            long seasonStartMillis = programs.get(data.devices.getValue(DeviceFieldV4.PROGRAM, deviceIndex))
                    .getSeasonStartMillis();
            // Up to format version 3, the count of a season that began after the charge does not contain it.
            if (context.formatVersion() >= 4
                    || seasonStartMillis < chargeMillis
                    || seasonStartMillis > context.timeMillis()) {
                changeEventCount(deviceIndex, -1);
            }
            if (isLastCommandedBy(deviceIndex, eventId)) {
                RestPeriodsV4.revertRelease(
                        data.devices,
                        deviceIndex,
                        readMillis(data.devices, DeviceFieldV4.PREVIOUS_RELEASE_SECONDS, deviceIndex));
            }
        });
    }

    private boolean isLastCommandedBy(int deviceIndex, String eventId) {
        return data.shadows.getShadow(deviceIndex).getEventId().equals(eventId);
    }

    void changeEventCount(int deviceIndex, int difference) {
        data.devices.setValue(
                DeviceFieldV4.SEASON_EVENT_COUNT,
                deviceIndex,
                Math.max(0, data.registry.getSeasonEventCount(deviceIndex) + difference));
    }

    private void copyValue(int deviceIndex, DeviceFieldV4 source, DeviceFieldV4 destination) {
        data.devices.setValue(destination, deviceIndex, data.devices.getValue(source, deviceIndex));
    }
}
