package io.gridshed.centerstate;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.gridshed.cellstate.ControlTiming;
import io.gridshed.cellstate.OptOutReports;
import io.gridshed.cellstate.OwnershipEnds;
import io.gridshed.proto.cell.AdoptDevices;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.ReleaseDevices;
import io.gridshed.proto.cell.TransferRecord;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.DeviceOwnership;
import io.gridshed.proto.center.MoveDevices;
import io.gridshed.proto.center.OutboxItem;
import io.gridshed.proto.center.OutboxItemDelivered;
import io.gridshed.registry.device.DeviceIdTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;

/**
 * Moves and removes devices, so that at most one region owns a device at a time.
 *
 * <p>A move has two steps. The source gets a release, and answers with the end of its ownership period. When that answer is committed
 * here, the destination's period is appended under a new epoch, and the destination gets an adoption. A removal stops after the first step
 * and keeps the transfer record for a later enrollment.
 */
final class DeviceTransfers {
    /** Every reading interval divides an hour. */
    private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

    private final DeviceDirectory directory;
    private final CellTable cells;
    private final Outbox outbox;
    private final RestrictionCoverage coverage;
    private final FormerCells formerRegions;
    private final DecisionTable decisions;
    private final Map<String, TransferRecord> removedDevices = new LinkedHashMap<>();

    DeviceTransfers(
            DeviceDirectory directory,
            CellTable cells,
            Outbox outbox,
            RestrictionCoverage coverage,
            FormerCells formerRegions,
            DecisionTable decisions) {
        this.directory = directory;
        this.cells = cells;
        this.outbox = outbox;
        this.coverage = coverage;
        this.formerRegions = formerRegions;
        this.decisions = decisions;
    }

    /** Starts a move or, if the destination is empty, a removal. */
    Decision releaseDevices(String requestId, ReleaseDevices request) {
        List<String> deviceIds = request.getDeviceIdsList();
        Optional<Decision> refusal = checkOwned(deviceIds);
        if (refusal.isPresent()) {
            return refusal.get();
        }
        String destination = request.getDestinationRegion();
        Set<String> regions = new TreeSet<>();
        groupByRegion(deviceIds).forEach((source, sourceIds) -> {
            regions.add(source);
            if (source.equals(destination)) {
                // An earlier move to this region may still be undelivered, so this request queues behind it.
                outbox.addEnrollment(source, requestId, directory.findDevices(sourceIds));
                formerRegions.redirectFromEarlierRegions(directory.findDevices(sourceIds), source, destination);
                return;
            }
            for (int index : directory.findDevices(sourceIds)) {
                directory.setOwnership(index, DeviceOwnership.DEVICE_OWNERSHIP_RELEASING, destination);
                formerRegions.getDepartedDevices(source).add(index);
            }
            for (List<String> chunk : Lists.partition(sourceIds, Outbox.MAX_DEVICE_COUNT)) {
                ReleaseDevices.Builder release =
                        ReleaseDevices.newBuilder().addAllDeviceIds(chunk).setDestinationRegion(destination);
                outbox.addChange(source, requestId, RegistryChange.newBuilder().setReleaseDevices(release));
            }
        });
        if (!destination.isEmpty()) {
            regions.add(destination);
        }
        return Decisions.acceptForRegions(regions).toBuilder()
                .setEffectiveMillis(destination.isEmpty() ? 0 : computeEffectiveMillis(deviceIds))
                .build();
    }

    /** Starts all parts of a move, or none. */
    Decision moveDevices(String requestId, MoveDevices request) {
        return checkOwned(listDeviceIds(request)).orElseGet(() -> {
            Set<String> regions = new TreeSet<>();
            long effectiveMillis = 0;
            for (ReleaseDevices part : request.getPartsList()) {
                Decision decision = releaseDevices(requestId, part);
                regions.addAll(decision.getRegistryRegionsList());
                effectiveMillis = Math.max(effectiveMillis, decision.getEffectiveMillis());
            }
            return Decisions.acceptForRegions(regions).toBuilder()
                    .setEffectiveMillis(effectiveMillis)
                    .build();
        });
    }

    static List<String> listDeviceIds(MoveDevices request) {
        return request.getPartsList().stream()
                .flatMap(part -> part.getDeviceIdsList().stream())
                .toList();
    }

    /** Takes the second step of the moves and removals among {@code items}, which their source has confirmed. */
    void completeReleases(List<OutboxItem> items, List<TransferRecord> transferRecords, long nowMillis) {
        Map<String, TransferRecord> recordsById = new HashMap<>();
        transferRecords.forEach(record -> recordsById.put(record.getDevice().getDeviceId(), record));
        items.stream()
                .filter(item -> item.getChange().hasReleaseDevices())
                .forEach(item -> completeRelease(item, recordsById, nowMillis));
        items.stream().filter(OutboxItem::hasAdoption).forEach(this::completeAdoption);
    }

    /** Until the destination has a device, only the source can release it, so earlier regions still send it there. */
    private void completeAdoption(OutboxItem item) {
        item.getAdoption().getRecordsList().stream()
                .collect(Collectors.groupingBy(
                        TransferRecord::getSourceRegion,
                        TreeMap::new,
                        Collectors.mapping(record -> record.getDevice().getDeviceId(), Collectors.toList())))
                .forEach((source, deviceIds) -> formerRegions.redirectFromEarlierRegions(
                        directory.findDevices(deviceIds), source, item.getRegion()));
    }

    /** Takes the second step for the devices of {@code delivery} alone. Their items keep the others. */
    void completePartOfReleases(OutboxItemDelivered delivery, long nowMillis) {
        Set<String> deviceIds = delivery.getTransferRecordsList().stream()
                .map(record -> record.getDevice().getDeviceId())
                .collect(Collectors.toSet());
        completeReleases(
                outbox.removeReleasedDevices(delivery.getRegion(), delivery.getSequence(), deviceIds),
                delivery.getTransferRecordsList(),
                nowMillis);
    }

    private void completeRelease(OutboxItem item, Map<String, TransferRecord> recordsById, long nowMillis) {
        Map<String, List<TransferRecord>> recordsByDestination = new TreeMap<>();
        Map<String, RoaringBitmap> coveredByRestrictionId = new TreeMap<>();
        ReleaseDevices release = item.getChange().getReleaseDevices();
        for (String deviceId : release.getDeviceIdsList()) {
            int index = directory.findDeviceIndex(deviceId);
            // A restored center can repeat a release whose second step it has recovered.
            if (directory.getOwnership(index) != DeviceOwnership.DEVICE_OWNERSHIP_RELEASING
                    || !directory.getRegion(index).equals(item.getRegion())) {
                continue;
            }
            TransferRecord record = recordsById.get(deviceId);
            if (record == null) {
                // A cell that was rebuilt before the release has no record of the device.
                record = TransferRecord.newBuilder()
                        .setDevice(DeviceRecord.newBuilder().setDeviceId(deviceId))
                        .setEpoch(cells.getLastEpoch())
                        .build();
                closePeriodWithoutSource(index, nowMillis);
            } else {
                closePeriod(index, record.getTransferMillis());
            }
            record.getRestrictionsList()
                    .forEach(restriction -> coveredByRestrictionId
                            .computeIfAbsent(restriction.getRestrictionId(), _ -> new RoaringBitmap())
                            .add(index));
            record = record.toBuilder()
                    .setSourceRegion(item.getRegion())
                    .clearRestrictions()
                    .build();
            String destination = directory.getFinalRegion(index);
            if (destination.isEmpty()) {
                directory.setOwnership(index, DeviceOwnership.DEVICE_OWNERSHIP_REMOVED, "");
                putRemovedDevice(record);
            } else {
                recordsByDestination
                        .computeIfAbsent(destination, _ -> new ArrayList<>())
                        .add(record);
            }
        }
        coveredByRestrictionId.forEach(coverage::retainDevices);
        recordsByDestination.forEach((destination, records) -> sendAdoption(destination, item.getRequestId(), records));
        if (!release.getDestinationRegion().isEmpty()) {
            long effectiveMillis = computeEffectiveMillis(release.getDeviceIdsList());
            decisions
                    .findRecord(item.getRequestId())
                    .filter(decision -> decision.getEffectiveMillis() < effectiveMillis)
                    .ifPresent(decision -> decisions.putRecord(decision.toBuilder()
                            .setEffectiveMillis(effectiveMillis)
                            .build()));
        }
    }

    /** Ends the device's open period after every curtailment and reading that a lost log of its region can have held. */
    void closePeriodWithoutSource(int index, long nowMillis) {
        closePeriod(
                index,
                Math.ceilDiv(
                                nowMillis + ControlTiming.MAX_LEASE.toMillis() + OwnershipEnds.SKEW_MARGIN_MILLIS,
                                HOUR_MILLIS)
                        * HOUR_MILLIS);
    }

    private void closePeriod(int index, long endMillis) {
        directory.getOwnershipTable().closePeriod(index, directory.getRegion(index), endMillis);
    }

    private long computeEffectiveMillis(List<String> deviceIds) {
        return directory.findDevices(deviceIds).stream()
                .mapToLong(index ->
                        directory.getOwnershipPeriods(index).getLastPeriod().getStartMillis())
                .max()
                .orElse(0);
    }

    /** Takes the second step for removed devices that an import has named. */
    void enrollRemovedDevices(String region, String requestId, List<String> deviceIds) {
        sendAdoption(
                region,
                requestId,
                deviceIds.stream()
                        .map(deviceId -> requireNonNull(removedDevices.get(deviceId)))
                        .toList());
        deviceIds.forEach(this::deleteRemovedDevice);
        formerRegions.updateFormerRegions("", directory.findDevices(deviceIds));
    }

    List<TransferRecord> listRemovedDevices() {
        return List.copyOf(removedDevices.values());
    }

    void putRemovedDevice(TransferRecord record) {
        removedDevices.put(record.getDevice().getDeviceId(), record);
    }

    /** Drops the opt-out that a removed device has reported under its former key, since a new unit counts from 0. */
    void forgetLocalOptOut(int index) {
        if (OptOutReports.isBoundToKey(directory.getRecord(index))) {
            removedDevices.computeIfPresent(
                    directory.getDeviceId(index),
                    (_, record) -> record.toBuilder()
                            .clearOptOutCounter()
                            .clearIsOptedOutLocally()
                            .build());
        }
    }

    void deleteRemovedDevice(String deviceId) {
        removedDevices.remove(deviceId);
    }

    /** The epoch is drawn after every release of {@code records}, so it is above each of their sequence numbers. */
    void sendAdoption(String region, String requestId, List<TransferRecord> records) {
        if (records.isEmpty()) {
            return;
        }
        // Reserved for the releases of a source that is rebuilt later.
        cells.drawEpoch();
        AdoptDevices.Builder adoption = AdoptDevices.newBuilder().setEpoch(cells.drawEpoch());
        for (TransferRecord record : records) {
            int index = directory.findDeviceIndex(record.getDevice().getDeviceId());
            directory.getOwnershipTable().openPeriod(index, region, adoption.getEpoch());
            directory.setOwner(index, region);
            adoption.addRecords(record.toBuilder()
                    .setDevice(directory.getRecord(index))
                    .setOwnership(directory
                            .getOwnershipPeriods(index)
                            .toCellCopy(region)
                            .list()));
        }
        formerRegions.shareVendorGroups(
                requestId,
                directory.findDevices(
                        Lists.transform(records, record -> record.getDevice().getDeviceId())));
        outbox.addItem(region, requestId, OutboxItem.newBuilder().setAdoption(adoption));
    }

    /** Returns a refusal unless each device is enrolled, with no pending move or removal. */
    Optional<Decision> checkOwned(List<String> deviceIds) {
        List<String> unknownIds = new ArrayList<>();
        List<String> releasingIds = new ArrayList<>();
        for (String deviceId : deviceIds) {
            int index = directory.findDeviceIndex(deviceId);
            if (index == DeviceIdTable.NOT_FOUND || directory.isRemoved(index)) {
                unknownIds.add(deviceId);
            } else if (directory.getOwnership(index) == DeviceOwnership.DEVICE_OWNERSHIP_RELEASING) {
                releasingIds.add(deviceId);
            }
        }
        if (!unknownIds.isEmpty()) {
            return Optional.of(Decisions.refuseAsUnknown("device_ids", unknownIds));
        }
        return releasingIds.isEmpty()
                ? Optional.empty()
                : Optional.of(Decisions.refuseAsConflict(
                        "An earlier move or removal of these devices is pending: " + Decisions.listIds(releasingIds)));
    }

    Map<String, List<String>> groupByRegion(List<String> deviceIds) {
        return deviceIds.stream()
                .collect(Collectors.groupingBy(
                        deviceId -> directory.getRegion(directory.findDeviceIndex(deviceId)),
                        TreeMap::new,
                        Collectors.toList()));
    }
}
