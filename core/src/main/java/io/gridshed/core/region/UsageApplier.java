package io.gridshed.core.region;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.gridshed.core.device.DeviceField;
import io.gridshed.core.device.DeviceTable;
import io.gridshed.core.format.Bitmaps;
import io.gridshed.core.region.proto.ControlResult;
import io.gridshed.core.region.proto.EventCharge;
import io.gridshed.core.region.proto.EventPhase;
import io.gridshed.core.region.proto.Rejection;
import io.gridshed.core.region.proto.Shadow;
import io.gridshed.core.region.proto.UsageWaiverEntry;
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
final class UsageApplier {
    private final RegionData data;
    private final EntryContext context;

    UsageApplier(RegionData data, EntryContext context) {
        this.data = data;
        this.context = context;
    }

    /** Charges those of {@code added} that the event has not charged. Call it before their shadows change. */
    EventUsage chargeDevices(TrackedEvent tracked, RoaringBitmap added, long notBeforeMillis) {
        RoaringBitmap charged = RoaringBitmap.andNot(added, tracked.findChargedDevices());
        charged.andNot(data.adoptedCharges.findChargedDevices(tracked.event().getEventId()));

        charged.forEach((int deviceIndex) -> changeEventCount(deviceIndex, 1));
        if (notBeforeMillis > context.timeMillis()) {
            charged.forEach((int deviceIndex) -> {
                if (Eligibility.isAssigned(data.shadows.getShadow(deviceIndex))) {
                    recordDisplacement(deviceIndex, notBeforeMillis);
                } else {
                    copyValue(deviceIndex, DeviceField.LAST_RELEASE_SECONDS, DeviceField.PREVIOUS_RELEASE_SECONDS);
                }
            });
        }
        return tracked.usage().withAdditions(added, charged, notBeforeMillis, context);
    }

    /** A waiver must not undo the rest that follows the curtailment from which an event takes the device. */
    private void recordDisplacement(int deviceIndex, long notBeforeMillis) {
        long releaseMillis = context.timeMillis();
        EventUsage holder = data.events
                .findEvent(data.shadows.getShadow(deviceIndex).getEventId())
                .orElseThrow()
                .usage();
        if (notBeforeMillis <= holder.getBeginMillis(deviceIndex)) {
            // A confirmation in time for this event is in time for the holder, which has saved the earlier release.
            return;
        }
        releaseMillis = Math.min(releaseMillis, Eligibility.getHeldUntilMillis(data, deviceIndex));
        data.devices.setValue(
                DeviceField.PREVIOUS_RELEASE_SECONDS, deviceIndex, (int) Math.ceilDiv(releaseMillis, 1000));
    }

    /** Returns the charges that go into the transfer records of {@code leaving}. Call it after their release. */
    ListMultimap<Integer, EventCharge> listCharges(RoaringBitmap leaving) {
        ListMultimap<Integer, EventCharge> charges = ArrayListMultimap.create();
        Set<String> eventIds = new TreeSet<>(data.adoptedCharges.getEventIds());
        for (RegionEvent event : data.events.getEvents()) {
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
        TrackedEvent tracked = data.events.findEvent(eventId).orElse(null);
        EventUsage usage = tracked == null ? EventUsage.NONE : tracked.usage();
        if (tracked != null) {
            cohorts = tracked.withLimitCohorts(cohorts)
                    .withLimitCohorts(Map.of(RoundApplier.NO_LIMIT, tracked.findChargedDevices()))
                    .limitCohorts();
        }
        Map<Integer, EventCharge> adopted =
                AdoptedUsageApplier.findWaivableCharges(data, eventId, context.timeMillis());
        RoaringBitmap remaining = leaving.clone();
        cohorts.forEach((limitEndMillis, devices) -> {
            for (int deviceIndex : RoaringBitmap.and(remaining, devices)) {
                var charge = EventCharge.newBuilder().setEventId(eventId).setLimitEndMillis(limitEndMillis);
                if (adopted.containsKey(deviceIndex)) {
                    charge.mergeFrom(adopted.get(deviceIndex));
                } else if (EventUsage.isBeforeBegin(context.timeMillis(), usage.getBeginMillis(deviceIndex))) {
                    DeviceField field = isLastCommandedBy(deviceIndex, eventId)
                            ? DeviceField.PREVIOUS_RELEASE_SECONDS
                            : DeviceField.LAST_RELEASE_SECONDS;
                    charge.setPreviousReleaseMillis(readMillis(data.devices, field, deviceIndex))
                            .setBeginMillis(usage.getBeginMillis(deviceIndex));
                }
                charges.put(deviceIndex, charge.build());
            }
            remaining.andNot(devices);
        });
    }

    /** Returns a column of unsigned seconds as milliseconds. */
    static long readMillis(DeviceTable devices, DeviceField field, int deviceIndex) {
        return 1000 * Integer.toUnsignedLong(devices.getValue(field, deviceIndex));
    }

    ControlResult applyWaiver(UsageWaiverEntry waiver) {
        if (!waiver.getReturnedDevices().isEmpty()) {
            RestPeriods.applyConfirmations(data, waiver);
            return context.createResult().build();
        }
        TrackedEvent tracked = data.events.findEvent(waiver.getEventId()).orElse(null);
        if (!waiver.getAdoptedDevices().isEmpty()) {
            return new AdoptedUsageApplier(data, context).applyWaiver(waiver);
        }
        if (tracked == null) {
            return context.createRejection(
                    Rejection.REJECTION_UNKNOWN_EVENT,
                    "Cannot waive usage: event_id=" + waiver.getEventId() + " is unknown");
        }
        RoaringBitmap waived = RoaringBitmap.and(
                Bitmaps.decodeBitmap(waiver.getDevices()),
                tracked.usage().findUnstartedDevices(waiver.getObservedMillis()));
        waived.andNot(tracked.event().assignedDevices());
        for (AssignmentChange change : tracked.event().changes()) {
            if (change.logIndex() > waiver.getObservedLogIndex()) {
                waived.andNot(change.addedDevices());
            }
        }
        refundDevices(waived, waiver.getEventId());
        data.events.putEvent(postponeDevices(tracked.withUsage(tracked.usage().withWaiver(waived)), waiver));
        return context.createResult().setUpdatedCount(waived.getCardinality()).build();
    }

    /** Moves the earliest begin, and the duration limit, of the devices that have confirmed a postponement before they began. */
    private TrackedEvent postponeDevices(TrackedEvent tracked, UsageWaiverEntry waiver) {
        long beginMillis = CommandTimes.getPlannedBeginMillis(tracked.event());
        RoaringBitmap postponed = Bitmaps.filterBitmap(
                RoaringBitmap.and(
                        Bitmaps.decodeBitmap(waiver.getPostponedDevices()),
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
                RoaringBitmap.and(postponed, tracked.findExhaustedDevices(RoundApplier.NO_LIMIT)), beginMillis);
        cohorts.remove(RoundApplier.NO_LIMIT);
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
                data.devices.setValue(DeviceField.LAST_RELEASE_SECONDS, deviceIndex, resetSeconds);
            }
        }
    }

    private void refundDevices(RoaringBitmap waived, String eventId) {
        waived.forEach((int deviceIndex) -> {
            changeEventCount(deviceIndex, -1);
            if (isLastCommandedBy(deviceIndex, eventId)) {
                RestPeriods.revertRelease(
                        data.devices,
                        deviceIndex,
                        readMillis(data.devices, DeviceField.PREVIOUS_RELEASE_SECONDS, deviceIndex));
            }
        });
    }

    private boolean isLastCommandedBy(int deviceIndex, String eventId) {
        return data.shadows.getShadow(deviceIndex).getEventId().equals(eventId);
    }

    void changeEventCount(int deviceIndex, int difference) {
        data.devices.setValue(
                DeviceField.SEASON_EVENT_COUNT,
                deviceIndex,
                Math.max(0, data.registry.getSeasonEventCount(deviceIndex) + difference));
    }

    private void copyValue(int deviceIndex, DeviceField source, DeviceField destination) {
        data.devices.setValue(destination, deviceIndex, data.devices.getValue(source, deviceIndex));
    }
}
