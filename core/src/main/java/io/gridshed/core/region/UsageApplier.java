package io.gridshed.core.region;

import io.gridshed.core.device.DeviceField;
import io.gridshed.core.format.Bitmaps;
import io.gridshed.core.region.proto.ControlResult;
import io.gridshed.core.region.proto.Program;
import io.gridshed.core.region.proto.Rejection;
import io.gridshed.core.region.proto.UsageWaiverEntry;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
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
        charged.forEach((int deviceIndex) -> changeEventCount(deviceIndex, 1));
        if (notBeforeMillis > context.timeMillis()) {
            charged.forEach((int deviceIndex) -> {
                if (Eligibility.isAssigned(data.shadows.getShadow(deviceIndex))) {
                    // The displacement ends a curtailment, and a waiver must not undo the rest that follows it.
                    data.devices.setValue(DeviceField.PREVIOUS_RELEASE_SECONDS, deviceIndex, (int)
                            Math.ceilDiv(context.timeMillis(), 1000));
                } else {
                    copyValue(deviceIndex, DeviceField.LAST_RELEASE_SECONDS, DeviceField.PREVIOUS_RELEASE_SECONDS);
                }
            });
        }
        return tracked.usage().withAdditions(added, charged, notBeforeMillis, context.timeMillis());
    }

    ControlResult applyWaiver(UsageWaiverEntry waiver) {
        TrackedEvent tracked = data.events.findEvent(waiver.getEventId()).orElse(null);
        if (tracked == null) {
            return context.createRejection(
                    Rejection.REJECTION_UNKNOWN_EVENT,
                    "Cannot waive usage: event_id=" + waiver.getEventId() + " is unknown");
        }
        if (!tracked.usage().isBeforeBegin(waiver.getObservedMillis())) {
            return context.createResult().build();
        }
        RoaringBitmap waived = RoaringBitmap.and(
                Bitmaps.decodeBitmap(waiver.getDevices()), tracked.usage().waivableDevices());
        waived.andNot(tracked.event().assignedDevices());
        long firstAdditionMillis = Long.MAX_VALUE;
        for (AssignmentChange change : tracked.event().changes()) {
            if (change.logIndex() > waiver.getObservedLogIndex()) {
                waived.andNot(change.addedDevices());
            } else if (RoaringBitmap.intersects(waived, change.addedDevices())) {
                firstAdditionMillis = Math.min(firstAdditionMillis, change.timeMillis());
            }
        }
        refundDevices(waived, waiver.getEventId(), firstAdditionMillis);
        data.events.putEvent(tracked.withUsage(tracked.usage().withWaiver(waived)));
        return context.createResult().setUpdatedCount(waived.getCardinality()).build();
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

    private void refundDevices(RoaringBitmap waived, String eventId, long chargeMillis) {
        Int2ObjectMap<Program> programs = data.programs.indexProgramsByValue();
        waived.forEach((int deviceIndex) -> {
            long seasonStartMillis = programs.get(data.devices.getValue(DeviceField.PROGRAM, deviceIndex))
                    .getSeasonStartMillis();
            // The count of a season that began after the charge does not contain it.
            if (seasonStartMillis < chargeMillis || seasonStartMillis > context.timeMillis()) {
                changeEventCount(deviceIndex, -1);
            }
            if (data.shadows.getShadow(deviceIndex).getEventId().equals(eventId)) {
                copyValue(deviceIndex, DeviceField.PREVIOUS_RELEASE_SECONDS, DeviceField.LAST_RELEASE_SECONDS);
            }
        });
    }

    private void changeEventCount(int deviceIndex, int difference) {
        data.devices.setValue(
                DeviceField.SEASON_EVENT_COUNT,
                deviceIndex,
                Math.max(0, data.registry.getSeasonEventCount(deviceIndex) + difference));
    }

    private void copyValue(int deviceIndex, DeviceField source, DeviceField destination) {
        data.devices.setValue(destination, deviceIndex, data.devices.getValue(source, deviceIndex));
    }
}
