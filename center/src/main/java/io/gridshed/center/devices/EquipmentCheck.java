package io.gridshed.center.devices;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.primitives.Ints;
import io.gridshed.cellstate.ControlTiming;
import io.gridshed.cellstate.OwnershipEnds;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.topology.ConnectorService;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.registry.device.VendorGroups;
import io.gridshed.server.registry.EquipmentQuery;
import io.gridshed.server.registry.UnreleasedRegions;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the regions that still owe a restricted charger or vendor's device its release. A region owes it until the equipment has confirmed
 * it or the lease has expired, also after the device has moved, was removed or has changed its connector.
 */
public record EquipmentCheck(ConnectorService connectors) {
    /** For one hold of the state's lock. */
    private static final int MAX_PART_SIZE = 10_000;

    /** Returns {@code response} with each region pending that owes a release to equipment of its exemption. */
    public OperationResponse checkExemption(OperationResponse response, String eventId) {
        RoaringBitmap equipment = findEquipment(requireNonNull(response.exemptionId()));
        CellMap cellMap = getReplica().getCellMap();
        List<String> pendingCells = response.listPendingCells(cellMap);
        return response.withUnreleasedEquipment(listUnreleasedRegions(equipment, eventId, pendingCells), cellMap);
    }

    /** Returns those of {@code devices} that are equipment, and that a restriction for all events covers. */
    public RoaringBitmap filterRestrictedEquipment(RoaringBitmap devices) {
        var restricted = new RoaringBitmap();
        for (List<Integer> part : Iterables.partition(getDirectory().filterEquipment(devices), MAX_PART_SIZE)) {
            RoaringBitmap members = RoaringBitmap.bitmapOf(Ints.toArray(part));
            restricted.or(getReplica()
                    .<RoaringBitmap>readState(state -> state.getRestrictions().filterRestrictedDevices(members)));
        }
        return restricted;
    }

    /** Returns the regions, apart from {@code skippedRegions}, that owe {@code equipment} a release or do not answer. */
    public List<String> listUnreleasedRegions(RoaringBitmap equipment, String eventId, List<String> skippedRegions) {
        Map<String, RoaringBitmap> devicesByRegion = groupByRegion(equipment);
        skippedRegions.forEach(devicesByRegion::remove);
        return devicesByRegion.entrySet().stream()
                .filter(entry -> !fetchUnreleased(entry.getKey(), entry.getValue(), eventId, new HashSet<>())
                        .isEmpty())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns, by restriction, the regions that owe its equipment a release or do not answer. */
    SetMultimap<String, String> findUnreleasedRegions(List<Restriction> restrictions) {
        Set<String> silentRegions = new HashSet<>();
        return UnreleasedRegions.findByRestriction(
                restrictions,
                group -> Maps.toMap(Lists.transform(group, Restriction::getRestrictionId), this::findEquipment),
                (equipment, eventId) -> Maps.transformEntries(
                        groupByRegion(equipment),
                        (region, devices) -> fetchUnreleased(region, devices, eventId, silentRegions)));
    }

    private RoaringBitmap findEquipment(String restrictionId) {
        return getDirectory()
                .filterEquipment(
                        getReplica().readState(state -> state.getRestrictions().findCoveredDevices(restrictionId)));
    }

    /** Returns, by region, those of {@code equipment} that a lease of that region may curtail. */
    private Map<String, RoaringBitmap> groupByRegion(RoaringBitmap equipment) {
        DeviceDirectory directory = getDirectory();
        long minEndMillis = getReplica().getEarliestEpochMillis()
                - ControlTiming.MAX_LEASE.toMillis()
                - OwnershipEnds.SKEW_MARGIN_MILLIS;
        Map<String, RoaringBitmap> devicesByRegion = new TreeMap<>();
        for (int index : equipment) {
            for (String region : directory.getOwnershipPeriods(index).listRegionsAfter(minEndMillis)) {
                devicesByRegion
                        .computeIfAbsent(region, _ -> new RoaringBitmap())
                        .add(index);
            }
        }
        VendorGroups groups = directory.getVendorGroups();
        for (var recipients : groups.groupRecipients(equipment).entrySet()) {
            groups.findMembers(recipients.getKey()).stream()
                    .mapToObj(index -> directory.getOwnershipPeriods(index).listRegionsAfter(minEndMillis))
                    .flatMap(List::stream)
                    .distinct()
                    .forEach(region -> devicesByRegion
                            .computeIfAbsent(region, _ -> new RoaringBitmap())
                            .or(recipients.getValue()));
        }
        return devicesByRegion;
    }

    /** Returns all of {@code devices} if the region does not answer. */
    private RoaringBitmap fetchUnreleased(
            String region, RoaringBitmap devices, String eventId, Set<String> silentRegions) {
        DeviceDirectory directory = getDirectory();
        return new EquipmentQuery(directory.getVendorGroups(), directory::getDeviceId, eventId)
                .fetchUnreleased(
                        region,
                        devices,
                        silentRegions,
                        request -> Optional.ofNullable(connectors
                                .callRegions(List.of(region), stub -> stub.findUnreleasedEquipment(request))
                                .get(region)),
                        directory::findDevices);
    }

    private CenterReplica getReplica() {
        return connectors.replica();
    }

    private DeviceDirectory getDirectory() {
        return getReplica().readState(CenterState::getDirectory);
    }
}
