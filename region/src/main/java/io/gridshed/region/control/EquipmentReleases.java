package io.gridshed.region.control;

import io.gridshed.core.device.DeviceIdTable;
import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.core.device.ExpiryEnforcer;
import io.gridshed.core.format.Bitmaps;
import io.gridshed.core.observation.RegionObservations;
import io.gridshed.core.region.ControlTiming;
import io.gridshed.core.region.OwnershipEnds;
import io.gridshed.core.region.RegionStateMachine;
import io.gridshed.core.region.proto.Restriction;
import io.gridshed.gateway.shard.ControlReplica;
import io.gridshed.protocol.message.DesiredState;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.List;
import java.util.Set;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the equipment for which an exemption is not yet in effect. Waiting for it would take up to a lease, and hold up the
 * answers to all later changes, so each attempt of a request asks instead.
 */
public record EquipmentReleases(RegionStateMachine state, RegionObservations observations, ControlReplica control) {
    /** Blocks as {@link #filterUnreleased} does. */
    boolean hasUnreleased(String restrictionId) {
        return state.findRestriction(restrictionId)
                .filter(restriction -> !filterUnreleased(findRestrictedDevices(restriction), restriction.getEventId())
                        .isEmpty())
                .isPresent();
    }

    /**
     * Returns those of {@code devices} that may be under a curtailment of this region, whoever owns or serves them now. Blocks for the
     * nodes that observe them. Call it once this node has applied their restrictions.
     *
     * @param eventId empty unless the restrictions concern one event
     */
    RoaringBitmap filterUnreleased(RoaringBitmap devices, String eventId) {
        DeviceRegistry registry = state.getRegistry();
        long expiredMillis =
                control.isClockValid() ? control.getRegionTimeMillis() - OwnershipEnds.SKEW_MARGIN_MILLIS : 0;
        RoaringBitmap equipment = Bitmaps.filterBitmap(
                devices, deviceIndex -> registry.getExpiryEnforcer(deviceIndex) != ExpiryEnforcer.DEVICE);
        RoaringBitmap unreleased = RoaringBitmap.or(
                filterUnconfirmed(filterLeased(equipment, expiredMillis)),
                Bitmaps.filterBitmap(
                        devices, deviceIndex -> registry.getFormerLeaseEndMillis(deviceIndex) > expiredMillis));
        // A member that has joined a curtailed group has no release of its own to confirm.
        RoaringBitmap unselected = RoaringBitmap.andNot(
                equipment, filterLeased(equipment, expiredMillis - ControlTiming.MAX_LEASE.toMillis()));
        for (RoaringBitmap part : registry.listVendorGroups(unselected)) {
            RoaringBitmap leased = filterLeased(registry.getUnits().findGroupDevices(part.first()), expiredMillis);
            if (leased.stream().anyMatch(member -> isAssigned(member, eventId, expiredMillis))
                    || !filterUnconfirmed(leased).isEmpty()) {
                unreleased.or(part);
            }
        }
        return unreleased;
    }

    /** Returns a new bitmap of those of {@code deviceIds} that the registry has, owned or not. */
    RoaringBitmap findDevices(List<String> deviceIds) {
        return RoaringBitmap.bitmapOfUnordered(deviceIds.stream()
                .mapToInt(state.getRegistry()::findDeviceIndex)
                .filter(deviceIndex -> deviceIndex != DeviceIdTable.NOT_FOUND)
                .toArray());
    }

    private RoaringBitmap filterLeased(RoaringBitmap devices, long timeMillis) {
        // A restored or rebuilt cell does not know the leases that its predecessor granted.
        if (state.getLogGaps().stream()
                .anyMatch(gap -> gap.getEndMillis() == 0
                        || gap.getEndMillis() + ControlTiming.MAX_LEASE.toMillis() > timeMillis)) {
            return devices;
        }
        Int2LongMap endsMillis = state.getLastCurtailmentEndsMillis(devices);
        return Bitmaps.filterBitmap(devices, deviceIndex -> endsMillis.get(deviceIndex) > Math.max(0, timeMillis));
    }

    private RoaringBitmap filterUnconfirmed(RoaringBitmap devices) {
        return RoaringBitmap.andNot(devices, observations.filterConfirmedDevices(devices));
    }

    private boolean isAssigned(int deviceIndex, String eventId, long timeMillis) {
        DesiredState desired = state.getShadows().getDesiredState(deviceIndex);
        return (desired.isCurtailment() || desired.getReleaseAtMillis() > timeMillis)
                && (eventId.isEmpty() || eventId.equals(desired.eventId()));
    }

    /** Includes the devices that left this region before or after the restriction, since they may still hold its lease. */
    private RoaringBitmap findRestrictedDevices(Restriction restriction) {
        DeviceRegistry registry = state.getRegistry();
        Set<String> homeIds = Set.copyOf(restriction.getHomeIdsList());
        RoaringBitmap devices = Bitmaps.filterBitmap(
                state.findUnconfirmedDevices(),
                deviceIndex -> !registry.isOwned(deviceIndex)
                        && (homeIds.contains(registry.getHomeId(deviceIndex))
                                || registry.findTransferRecord(deviceIndex).stream()
                                        .flatMap(record -> record.getRestrictionsList().stream())
                                        .anyMatch(carried ->
                                                carried.getRestrictionId().equals(restriction.getRestrictionId()))));
        state.findRestrictedDevices(restriction.getRestrictionId()).ifPresent(devices::or);
        devices.or(findDevices(restriction.getUnownedDeviceIdsList()));
        return devices;
    }
}
