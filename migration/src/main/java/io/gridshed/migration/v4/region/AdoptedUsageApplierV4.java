package io.gridshed.migration.v4.region;

import com.google.common.collect.Maps;
import io.gridshed.migration.v4.device.BitmapsV4;
import io.gridshed.migration.v4.proto.ControlLogV4.UsageWaiverEntry;
import io.gridshed.migration.v4.proto.RegionModelV4.ControlResult;
import io.gridshed.migration.v4.proto.RegionModelV4.EventCharge;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.Ownership;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/** Takes over the charges of adopted devices, and waives those of devices that confirm their adoption before they begin. */
final class AdoptedUsageApplierV4 {
    private final RegionDataV4 data;
    private final EntryContextV4 context;

    AdoptedUsageApplierV4(RegionDataV4 data, EntryContextV4 context) {
        this.data = data;
        this.context = context;
    }

    /** Returns the event's charges of the devices that cannot have begun by {@code timeMillis}, and have had no command here. */
    static Map<Integer, EventCharge> findWaivableCharges(RegionDataV4 data, String eventId, long timeMillis) {
        return Maps.filterEntries(
                data.adoptedCharges.getWaivableCharges(eventId),
                charge -> EventUsageV4.isBeforeBegin(
                                timeMillis, charge.getValue().getBeginMillis())
                        && data.registry.isOwned(charge.getKey())
                        && data.shadows.getShadow(charge.getKey()).getEventId().isEmpty());
    }

    /**
     * @param departedCharges those with which each device last left this region. Another region may have waived them since,
     *     so only {@code adoptedCharges} counts from now on.
     */
    void adoptCharges(Map<Integer, List<EventCharge>> adoptedCharges, Map<Integer, List<EventCharge>> departedCharges) {
        Map<String, RoaringBitmap> returnedByEventId = new TreeMap<>();
        departedCharges.forEach((deviceIndex, charges) -> charges.stream()
                .filter(EventCharge::hasPreviousReleaseMillis)
                .forEach(charge -> returnedByEventId
                        .computeIfAbsent(charge.getEventId(), _ -> new RoaringBitmap())
                        .add(deviceIndex.intValue())));
        returnedByEventId.forEach((eventId, returned) -> {
            data.adoptedCharges.removeCharges(eventId, returned);
            // A record omits the charges of an event that has ended, waived or not.
            if (data.events
                    .findEvent(eventId)
                    .filter(tracked ->
                            context.timeMillis() < tracked.event().getSpec().getEndMillis())
                    .isPresent()) {
                data.events.updateUsage(eventId, usage -> usage.withBegin(returned, 0));
                waiveOwnCharges(
                        eventId,
                        BitmapsV4.filterBitmap(
                                returned,
                                deviceIndex -> adoptedCharges.getOrDefault(deviceIndex, List.of()).stream()
                                        .noneMatch(charge -> charge.getEventId().equals(eventId))));
            }
        });
        data.adoptedCharges.addCharges(adoptedCharges, context.timeMillis());
    }

    ControlResult applyWaiver(UsageWaiverEntry waiver) {
        String eventId = waiver.getEventId();
        RoaringBitmap confirmed = BitmapsV4.decodeBitmap(waiver.getAdoptedDevices());
        var waived = new RoaringBitmap();
        findWaivableCharges(data, eventId, waiver.getObservedMillis()).forEach((deviceIndex, charge) -> {
            if (confirmed.contains(deviceIndex)
                    && data.shadows.getShadow(deviceIndex).getCommandIndex() <= waiver.getObservedLogIndex()) {
                refundDevice(deviceIndex, charge);
                waived.add(deviceIndex.intValue());
            }
        });
        data.adoptedCharges.removeCharges(eventId, waived);
        waiveOwnCharges(eventId, waived);
        return context.createResult().setUpdatedCount(waived.getCardinality()).build();
    }

    /** This region's own event has charged a device that has returned to it. The device's count does not change. */
    private void waiveOwnCharges(String eventId, RoaringBitmap waived) {
        data.events
                .findEvent(eventId)
                .map(tracked -> RoaringBitmap.and(waived, tracked.findChargedDevices()))
                .filter(charged -> !charged.isEmpty())
                .ifPresent(charged -> data.events.updateUsage(eventId, usage -> usage.withWaiver(charged)));
    }

    private void refundDevice(int deviceIndex, EventCharge charge) {
        new UsageApplierV4(data, context).changeEventCount(deviceIndex, -1);
        long releaseMillis =
                Math.min(data.registry.getLastReleaseMillis(deviceIndex), charge.getPreviousReleaseMillis());
        RestPeriodsV4.revertRelease(data.devices, deviceIndex, releaseMillis);
        data.devices
                .findOwnership(deviceIndex)
                .filter(Ownership::hasEventDates)
                .ifPresent(ownership -> data.devices.putOwnership(ownership.toBuilder()
                        .setEventDates(EventDateListsV4.removeEvent(ownership.getEventDates(), charge.getEventId()))
                        .build()));
    }
}
