package io.gridshed.region.control;

import io.gridshed.core.device.DeviceIdTable;
import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.core.device.ExpiryEnforcer;
import io.gridshed.core.format.Bitmaps;
import io.gridshed.core.observation.RegionObservations;
import io.gridshed.core.region.ControlTiming;
import io.gridshed.core.region.OwnershipEnds;
import io.gridshed.core.region.RegionStateMachine;
import io.gridshed.gateway.shard.ControlReplica;
import io.gridshed.server.region.proto.UnreleasedEquipment;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.function.IntToLongFunction;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the equipment for which an exemption is not yet in effect. Waiting for it would take up to a lease, and hold up the
 * answers to all later changes, so each attempt of a request asks instead.
 */
public record EquipmentReleases(RegionStateMachine state, RegionObservations observations, ControlReplica control) {
    /**
     * Blocks for the nodes that observe the devices. Call it once this node has applied the restriction.
     *
     * @param restrictionId empty for every restriction
     */
    UnreleasedEquipment findUnreleased(String restrictionId) {
        RoaringBitmap equipment = Bitmaps.filterBitmap(
                findRestrictedDevices(restrictionId),
                deviceIndex -> state.getRegistry().getExpiryEnforcer(deviceIndex) != ExpiryEnforcer.DEVICE);
        Int2LongMap endsMillis = state.getLastCurtailmentEndsMillis(equipment);
        // A restored or rebuilt cell does not know the leases that its predecessor granted.
        long unknownEndMillis = state.getLogGaps().stream()
                .mapToLong(gap -> (gap.getEndMillis() == 0 ? control.getRegionTimeMillis() : gap.getEndMillis())
                        + ControlTiming.MAX_LEASE.toMillis())
                .max()
                .orElse(0);
        IntToLongFunction getEndMillis = deviceIndex -> Math.max(unknownEndMillis, endsMillis.get(deviceIndex));
        long expiredMillis =
                control.isClockValid() ? control.getRegionTimeMillis() - OwnershipEnds.SKEW_MARGIN_MILLIS : 0;
        RoaringBitmap leased =
                Bitmaps.filterBitmap(equipment, deviceIndex -> getEndMillis.applyAsLong(deviceIndex) > expiredMillis);
        RoaringBitmap unreleased = RoaringBitmap.andNot(leased, observations.filterConfirmedDevices(leased));
        return UnreleasedEquipment.newBuilder()
                .setDeviceCount(unreleased.getCardinality())
                .setExpiryMillis(unreleased.stream()
                        .mapToLong(
                                deviceIndex -> getEndMillis.applyAsLong(deviceIndex) + OwnershipEnds.SKEW_MARGIN_MILLIS)
                        .max()
                        .orElse(0))
                .build();
    }

    /** Includes the devices that left this region before or after the restriction, since they may still hold its lease. */
    private RoaringBitmap findRestrictedDevices(String restrictionId) {
        DeviceRegistry registry = state.getRegistry();
        RoaringBitmap devices = Bitmaps.filterBitmap(
                state.findUnconfirmedDevices(),
                deviceIndex -> !registry.isOwned(deviceIndex)
                        && registry.findTransferRecord(deviceIndex).stream()
                                .flatMap(record -> record.getRestrictionsList().stream())
                                .anyMatch(restriction -> restrictionId.isEmpty()
                                        || restriction.getRestrictionId().equals(restrictionId)));
        (restrictionId.isEmpty() ? state.streamRestrictions() : state.findRestriction(restrictionId).stream())
                .forEach(restriction -> {
                    state.findRestrictedDevices(restriction.getRestrictionId()).ifPresent(devices::or);
                    restriction.getUnownedDeviceIdsList().stream()
                            .mapToInt(registry::findDeviceIndex)
                            .filter(deviceIndex -> deviceIndex != DeviceIdTable.NOT_FOUND)
                            .forEach(devices::add);
                });
        return devices;
    }
}
