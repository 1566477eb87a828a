package io.gridshed.cell.control;

import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.ControlTiming;
import io.gridshed.cellstate.OwnershipEnds;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.dispatch.observation.CellObservations;
import io.gridshed.gateway.shard.ControlReplica;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.VendorGroup;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.device.ExpiryEnforcer;
import io.gridshed.registry.device.OwnershipPeriods;
import io.gridshed.registry.device.VendorGroups;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.server.cell.proto.GroupRecipients;
import io.gridshed.server.cell.proto.UnreleasedEquipmentRequest;
import io.gridshed.server.node.NodeContext;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the equipment for which an exemption is not yet in effect. Waiting for it would take up to a lease, and hold up the
 * answers to all later changes, so each attempt of a request asks instead.
 *
 * @param getConnectorKind returns the kind of the connector with a name, or the empty string
 */
public record EquipmentReleases(
        CellStateMachine state,
        CellObservations observations,
        ControlReplica control,
        UnaryOperator<String> getConnectorKind) {
    public static UnaryOperator<String> createConnectorKindLookup(NodeContext context) {
        return name -> context.config().connectors().stream()
                .filter(connector -> connector.name().equals(name))
                .map(ConnectorConfig::kind)
                .findFirst()
                .orElse("");
    }

    /** Returns, by region, those of {@code devices} that another region has recently owned, or may reach through a member of their group. */
    Map<String, RoaringBitmap> groupByPeer(RoaringBitmap devices) {
        DeviceRegistry registry = state.getRegistry();
        Map<String, RoaringBitmap> devicesByRegion = new TreeMap<>();
        long minEndMillis = getExpiredMillis() - ControlTiming.MAX_LEASE.toMillis();
        // Only a former region knows whether a device was equipment there.
        for (int deviceIndex : devices) {
            registry.getOwnershipPeriods(deviceIndex).listRegionsAfter(minEndMillis).stream()
                    .filter(region -> !region.equals(OwnershipPeriods.LOCAL_REGION))
                    .forEach(region -> devicesByRegion
                            .computeIfAbsent(region, _ -> new RoaringBitmap())
                            .add(deviceIndex));
        }
        VendorGroups groups = registry.getVendorGroups();
        groups.groupRecipients(devices)
                .forEach((group, recipients) -> groups.findMembers(group).stream()
                        .mapToObj(registry::getDestinationRegion)
                        .filter(region -> !region.isEmpty())
                        .distinct()
                        .forEach(region -> devicesByRegion
                                .computeIfAbsent(region, _ -> new RoaringBitmap())
                                .or(recipients)));
        return devicesByRegion;
    }

    /** Answers another site. Blocks as {@link #filterUnreleased} does. */
    Set<String> findUnreleasedIds(UnreleasedEquipmentRequest request) {
        DeviceRegistry registry = state.getRegistry();
        VendorGroups groups = registry.getVendorGroups();
        Set<String> unreleasedIds = new TreeSet<>();
        for (GroupRecipients asked : request.getGroupsList()) {
            RoaringBitmap known = groups.findRecipients(asked.getGroup());
            List<String> unknownIds = asked.getDeviceIdsList().stream()
                    .filter(deviceId -> !known.contains(registry.findDeviceIndex(deviceId)))
                    .toList();
            // Until this region learns of a recipient, it takes the group for whole, and may start to curtail it.
            if (!unknownIds.isEmpty()
                    && (groups.findMembers(asked.getGroup()).stream().anyMatch(registry::isOwned)
                            || mayBeCurtailed(asked.getGroup(), request.getEventId()))) {
                unreleasedIds.addAll(unknownIds);
            }
        }
        for (int deviceIndex : filterUnreleased(findDevices(request.getDeviceIdsList()), request.getEventId())) {
            unreleasedIds.add(registry.getDeviceId(deviceIndex));
        }
        return unreleasedIds;
    }

    /**
     * Returns those of {@code devices} that may be under a curtailment of this region, whoever owns or serves them now. Blocks for the
     * nodes that observe them. Call it once this node has applied their restrictions.
     *
     * @param eventId empty unless the restrictions concern one event
     */
    RoaringBitmap filterUnreleased(RoaringBitmap devices, String eventId) {
        DeviceRegistry registry = state.getRegistry();
        long expiredMillis = getExpiredMillis();
        RoaringBitmap equipment = Bitmaps.filterBitmap(
                devices, deviceIndex -> registry.getExpiryEnforcer(deviceIndex) != ExpiryEnforcer.DEVICE);
        boolean mayHaveUnknownLeases = mayHaveUnknownLeases(expiredMillis);
        RoaringBitmap unreleased = RoaringBitmap.or(
                filterUnconfirmed(filterLeased(equipment, expiredMillis)),
                Bitmaps.filterBitmap(
                        devices,
                        deviceIndex -> registry.getFormerLeaseEndMillis(deviceIndex) > expiredMillis
                                || (mayHaveUnknownLeases && registry.hasFormerConnector(deviceIndex))));
        VendorGroups groups = registry.getVendorGroups();
        long maxLeaseMillis = ControlTiming.MAX_LEASE.toMillis();
        RoaringBitmap selected = filterLeased(equipment, expiredMillis - maxLeaseMillis);
        groups.groupRecipients(devices).forEach((group, recipients) -> {
            // A device's own release vouches for its group only if its lease is from the time of its membership.
            // One from before a change is recent for two lease durations. By then no former group reaches it.
            RoaringBitmap dependent = Bitmaps.filterBitmap(
                    recipients,
                    deviceIndex -> registry.getGroupChangeMillis(deviceIndex) + 2 * maxLeaseMillis > expiredMillis
                            || (!selected.contains(deviceIndex)
                                    && groups.getGroup(deviceIndex).equals(group)));
            if (!dependent.isEmpty() && mayBeCurtailed(group, eventId)) {
                unreleased.or(
                        Bitmaps.filterBitmap(dependent, deviceIndex -> !isCurtailedWithoutDevice(group, deviceIndex)));
            }
        });
        RoaringBitmap ambiguous = groups.filterAmbiguousDevices(devices);
        groups.groupRecipients(groups.findDevicesWithSameGroupName(ambiguous)).forEach((group, recipients) -> {
            RoaringBitmap dependent = Bitmaps.filterBitmap(
                    RoaringBitmap.and(ambiguous, groups.findDevicesWithSameGroupName(recipients)),
                    deviceIndex -> registry.getVendorGroup(deviceIndex).equals(group.getName())
                            && !registry.getConnector(deviceIndex).equals(group.getConnector()));
            boolean isConfirmed = state.isAtLeastVersion7()
                    && groups.filterSuspendedDevices(groups.findMembers(group)).isEmpty();
            if (!dependent.isEmpty() && !isConfirmed && mayBeCurtailed(group, eventId)) {
                unreleased.or(dependent);
            }
        });
        return unreleased;
    }

    /**
     * Returns whether {@code group} is a former batch group of the device, whose curtailments are all confirmed and from after its departure.
     * The adapter sends none while the vendor lists a member without one.
     */
    private boolean isCurtailedWithoutDevice(VendorGroup group, int deviceIndex) {
        DeviceRegistry registry = state.getRegistry();
        long expiredMillis = getExpiredMillis();
        if (!getConnectorKind.apply(group.getConnector()).equals(ConnectorConfig.VENDOR_CLOUD_KIND)
                || registry.getConnector(deviceIndex).equals(group.getConnector())
                || mayHaveUnknownLeases(expiredMillis)) {
            return false;
        }
        RoaringBitmap members = registry.getVendorGroups().findMembers(group);
        long changeMillis = registry.getGroupChangeMillis(deviceIndex);
        return filterUnconfirmed(filterLeased(members, expiredMillis)).isEmpty()
                && state.getEvents().stream()
                        .filter(event -> event.getHardEndMillis() > expiredMillis)
                        .flatMap(event -> event.changes().stream())
                        .noneMatch(change -> change.timeMillis() <= changeMillis
                                && RoaringBitmap.intersects(change.addedDevices(), members));
    }

    private boolean mayBeCurtailed(VendorGroup group, String eventId) {
        long expiredMillis = getExpiredMillis();
        RoaringBitmap leased =
                filterLeased(state.getRegistry().getVendorGroups().findMembers(group), expiredMillis);
        return leased.stream().anyMatch(member -> isAssigned(member, eventId, expiredMillis))
                || !filterUnconfirmed(leased).isEmpty();
    }

    /** Returns a time at which every lease that ends by then is over. */
    private long getExpiredMillis() {
        return control.isClockValid() ? control.getRegionTimeMillis() - OwnershipEnds.SKEW_MARGIN_MILLIS : 0;
    }

    /** Returns a new bitmap of those of {@code deviceIds} that the registry has, owned or not. */
    RoaringBitmap findDevices(List<String> deviceIds) {
        return RoaringBitmap.bitmapOfUnordered(deviceIds.stream()
                .mapToInt(state.getRegistry()::findDeviceIndex)
                .filter(deviceIndex -> deviceIndex != DeviceIdTable.NOT_FOUND)
                .toArray());
    }

    private RoaringBitmap filterLeased(RoaringBitmap devices, long timeMillis) {
        if (mayHaveUnknownLeases(timeMillis)) {
            return devices;
        }
        Int2LongMap endsMillis = state.getLastCurtailmentEndsMillis(devices);
        return Bitmaps.filterBitmap(devices, deviceIndex -> endsMillis.get(deviceIndex) > Math.max(0, timeMillis));
    }

    /** A restored or rebuilt cell does not know the leases that its predecessor granted. */
    private boolean mayHaveUnknownLeases(long timeMillis) {
        return state.getLogGaps().stream()
                .anyMatch(gap -> gap.getEndMillis() == 0
                        || gap.getEndMillis() + ControlTiming.MAX_LEASE.toMillis() > timeMillis);
    }

    private RoaringBitmap filterUnconfirmed(RoaringBitmap devices) {
        RoaringBitmap confirmed = observations.filterConfirmedDevices(devices);
        if (mayHaveUnknownLeases(getExpiredMillis())) {
            // An OpenADR client reports only its present state, which can precede the start of such a lease.
            confirmed = Bitmaps.filterBitmap(
                    confirmed,
                    deviceIndex -> !getConnectorKind
                            .apply(state.getRegistry().getConnector(deviceIndex))
                            .equals(ConnectorConfig.OPENADR_VTN_KIND));
        }
        return RoaringBitmap.andNot(devices, confirmed);
    }

    private boolean isAssigned(int deviceIndex, String eventId, long timeMillis) {
        DesiredState desired = state.getShadows().getDesiredState(deviceIndex);
        return (desired.isCurtailment() || desired.getReleaseAtMillis() > timeMillis)
                && (eventId.isEmpty() || eventId.equals(desired.eventId()));
    }

    /** Returns the devices by restriction, with those that left this region before or after it, since they may still hold its lease. */
    Map<String, RoaringBitmap> findRestrictedDevices(List<Restriction> restrictions) {
        RoaringBitmap departedDevices = Bitmaps.filterBitmap(
                state.findUnconfirmedDevices(),
                deviceIndex -> !state.getRegistry().isOwned(deviceIndex));
        return restrictions.stream()
                .collect(Collectors.toMap(
                        Restriction::getRestrictionId,
                        restriction -> findRestrictedDevices(restriction, departedDevices)));
    }

    private RoaringBitmap findRestrictedDevices(Restriction restriction, RoaringBitmap departedDevices) {
        DeviceRegistry registry = state.getRegistry();
        Set<String> homeIds = Set.copyOf(restriction.getHomeIdsList());
        RoaringBitmap devices = Bitmaps.filterBitmap(
                departedDevices,
                deviceIndex -> homeIds.contains(registry.getHomeId(deviceIndex))
                        || registry.findTransferRecord(deviceIndex).stream()
                                .flatMap(record -> record.getRestrictionsList().stream())
                                .anyMatch(
                                        carried -> carried.getRestrictionId().equals(restriction.getRestrictionId())));
        state.findRestrictedDevices(restriction.getRestrictionId()).ifPresent(devices::or);
        devices.or(findDevices(restriction.getUnownedDeviceIdsList()));
        return devices;
    }
}
