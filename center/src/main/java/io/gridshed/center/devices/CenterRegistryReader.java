package io.gridshed.center.devices;

import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import io.gridshed.center.exemptions.ExemptionService;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.reconciliation.CellLink;
import io.gridshed.center.reconciliation.CellLinks;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.client.http.Page;
import io.gridshed.client.http.PageRequest;
import io.gridshed.client.operator.DeviceDetails;
import io.gridshed.client.operator.Exemption;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.center.RestrictionRecord;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.server.cell.proto.DeviceCommand;
import io.gridshed.server.cell.proto.RegionDeviceStatus;
import io.gridshed.server.http.ScanThrottle;
import io.gridshed.server.registry.RegionViews;
import io.gridshed.server.registry.RegistryReader;
import io.gridshed.server.registry.RegistryReader.EnrolledDevice;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the center's directory and restrictions, and asks the regions for each device's live state. */
public final class CenterRegistryReader implements RegistryReader {
    private final CenterReplica replica;
    private final CellLinks links;
    private final EquipmentCheck equipment;

    public CenterRegistryReader(CenterReplica replica, CellLinks links, EquipmentCheck equipment) {
        this.equipment = equipment;
        this.replica = replica;
        this.links = links;
    }

    @Override
    public List<String> listRegions() {
        return links.listLinks().stream().map(CellLink::getRegion).toList();
    }

    @Override
    public DeviceDetails getDevice(String deviceId) {
        DeviceDirectory directory = replica.readCurrentState(CenterState::getDirectory);
        int index = DeviceService.getDeviceIndex(directory, deviceId);
        DeviceDirectory.Location location = directory.getLocation(index);
        DeviceDetails.Enrollment enrollment = switch (location.ownership()) {
            case DEVICE_OWNERSHIP_RELEASING -> DeviceDetails.Enrollment.RELEASING;
            case DEVICE_OWNERSHIP_REMOVED -> DeviceDetails.Enrollment.REMOVED;
            default -> DeviceDetails.Enrollment.ENROLLED;
        };
        String region = location.region();
        RegionDeviceStatus status = fetchStatus(deviceId, region);
        if (status != null && !status.getIsOwned()) {
            // A region drops a device's restrictions with its release. The center has them until the next adoption.
            long nowMillis = replica.getEarliestEpochMillis();
            List<Restriction> restrictions =
                    replica.readState(state -> state.getRestrictions().listDeviceRestrictions(index, nowMillis));
            status = status.toBuilder()
                    .clearRestrictions()
                    .addAllRestrictions(restrictions)
                    .build();
        }
        return RegionViews.describeDevice(
                directory.getRecord(index),
                region,
                enrollment,
                location.destinationRegion(),
                status == null ? null : mergeFormerRegions(region, status, former -> fetchStatus(deviceId, former)));
    }

    @Override
    public List<String> listHomeDeviceIds(String homeId) {
        DeviceDirectory directory = replica.readCurrentState(CenterState::getDirectory);
        return directory.findHomeDevices(List.of(homeId)).stream()
                .filter(index -> !directory.getFinalRegion(index).isEmpty())
                .mapToObj(directory::getDeviceId)
                .toList();
    }

    @Override
    public Optional<String> findHomeId(String deviceId) {
        DeviceDirectory directory = replica.readCurrentState(CenterState::getDirectory);
        return directory.findDevices(List.of(deviceId)).stream()
                .mapToObj(directory::getHomeId)
                .filter(homeId -> !homeId.isEmpty())
                .findFirst();
    }

    @Override
    public Stream<EnrolledDevice> streamDevices(int startIndex) {
        DeviceDirectory directory = replica.readCurrentState(CenterState::getDirectory);
        return IntStream.range(startIndex, directory.getDeviceCount())
                .mapToObj(
                        index -> new EnrolledDevice(index, directory.getFinalRegion(index), directory.getRecord(index)))
                .filter(device -> !device.region().isEmpty());
    }

    /** Lists the exemptions oldest first. */
    @Override
    public Page<Exemption> listExemptions(PageRequest page, Predicate<Restriction> filter) {

        Stream<RestrictionRecord> records = ExemptionService.streamRecordsInForce(replica, page.getNumericCursor(0));
        // Read after the records, so that none of them can be undelivered without being pending.
        SetMultimap<String, String> pendingRegions =
                replica.readState(state -> state.getOutbox().findPendingRestrictions());
        DeviceDirectory directory = replica.readState(CenterState::getDirectory);
        Page<RestrictionRecord> listed = Page.collectPage(
                ScanThrottle.filterStream(
                        records.map(record -> nameRemainingDevices(record, directory)),
                        record -> filter.test(record.getRestriction())),
                page.limit(),
                record -> Long.toString(record.getRestrictionNumber()),
                record -> record);
        SetMultimap<String, String> regionsById =
                equipment.findUnreleasedRegions(Lists.transform(listed.items(), RestrictionRecord::getRestriction));
        regionsById.putAll(pendingRegions);
        return new Page<>(
                listed.items().stream()
                        .map(record -> RegionViews.describeRestriction(
                                record,
                                List.copyOf(
                                        regionsById.get(record.getRestriction().getRestrictionId())),
                                !directory.hasEnrolledDevice(
                                        record.getRestriction().getHomeIdsList(),
                                        record.getRestriction().getDeviceIdsList())))
                        .toList(),
                listed.nextCursor());
    }

    /** A removal at one region takes a home out of the restriction, which still covers that home's devices elsewhere. */
    private static RestrictionRecord nameRemainingDevices(RestrictionRecord record, DeviceDirectory directory) {
        if (!record.hasNarrowing()) {
            return record;
        }
        Set<String> deviceIds = new LinkedHashSet<>(record.getRestriction().getDeviceIdsList());
        Bitmaps.decodeBitmap(record.getRetainedDevices()).stream()
                .mapToObj(directory::getDeviceId)
                .forEach(deviceIds::add);
        return record.toBuilder()
                .setRestriction(
                        record.getRestriction().toBuilder().clearDeviceIds().addAllDeviceIds(deviceIds))
                .build();
    }

    /** Adds the commands of the regions that the device has left. Those that do not answer stay in {@code former_regions}. */
    static RegionDeviceStatus mergeFormerRegions(
            String region, RegionDeviceStatus status, Function<String, @Nullable RegionDeviceStatus> fetchStatus) {
        RegionDeviceStatus.Builder merged = status.toBuilder().clearCommands().clearFormerRegions();
        List<DeviceCommand> commands = new ArrayList<>(status.getCommandsList());
        Set<String> visitedRegions = new HashSet<>(Set.of(region));
        Deque<String> queue = new ArrayDeque<>(status.getFormerRegionsList());
        while (!queue.isEmpty()) {
            String formerRegion = queue.remove();
            if (!visitedRegions.add(formerRegion)) {
                continue;
            }
            RegionDeviceStatus former = fetchStatus.apply(formerRegion);
            if (former == null) {
                merged.addFormerRegions(formerRegion);
                continue;
            }
            commands.addAll(former.getCommandsList());
            queue.addAll(former.getFormerRegionsList());
            // A device that was offline during its move still holds the former region's curtailment.
            if (former.hasCurtailment()
                    && merged.getCurtailment().getEventId().isEmpty()
                    && former.getLastHeardMillis() >= status.getLastHeardMillis()) {
                merged.setCurtailment(former.getCurtailment());
            }
        }
        // A device's epochs increase across moves, and the sort keeps each region's own order.
        commands.sort(Comparator.comparingLong(DeviceCommand::getEpoch));
        return merged.addAllCommands(commands).build();
    }

    private @Nullable RegionDeviceStatus fetchStatus(String deviceId, String region) {
        return links.readRegions(List.of(region), link -> link.fetchDeviceStatus(deviceId))
                .byRegion()
                .get(region);
    }
}
