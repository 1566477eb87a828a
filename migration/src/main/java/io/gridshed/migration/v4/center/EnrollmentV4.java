package io.gridshed.migration.v4.center;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.gridshed.migration.v4.device.BitmapsV4;
import io.gridshed.migration.v4.device.DeviceIdTableV4;
import io.gridshed.migration.v4.device.MeterRangeV4;
import io.gridshed.migration.v4.device.PackedRecordsV4;
import io.gridshed.migration.v4.proto.CenterLogV4.CellRecord;
import io.gridshed.migration.v4.proto.CenterLogV4.Decision;
import io.gridshed.migration.v4.proto.CenterLogV4.DeviceBatch;
import io.gridshed.migration.v4.proto.CenterLogV4.DeviceGroup;
import io.gridshed.migration.v4.proto.CenterLogV4.DeviceOwnership;
import io.gridshed.migration.v4.proto.CenterLogV4.OutboxItem;
import io.gridshed.migration.v4.proto.CenterLogV4.OutboxItemDelivered;
import io.gridshed.migration.v4.proto.CenterLogV4.RotateKeys;
import io.gridshed.migration.v4.proto.RegionModelV4.AdoptDevices;
import io.gridshed.migration.v4.proto.RegionModelV4.DeviceRecord;
import io.gridshed.migration.v4.proto.RegionModelV4.OwnershipHistory;
import io.gridshed.migration.v4.proto.RegionModelV4.RegistryChange;
import io.gridshed.migration.v4.proto.RegionModelV4.ReleaseDevices;
import io.gridshed.migration.v4.proto.RegionModelV4.RestoreOwnership;
import io.gridshed.migration.v4.proto.RegionModelV4.TransferRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;

/**
 * Enrolls, updates, moves and removes devices, so that at most one region owns a device at a time.
 *
 * <p>A move has two steps. The source gets a release; when its answer is committed here, an epoch is drawn and the
 * destination gets an adoption. A removal stops after the first step and keeps the transfer record for a later
 * enrollment.
 */
final class EnrollmentV4 {
    /** The fields whose unit or meaning depends on the device's type. */
    private static final ImmutableSet<Integer> LIMIT_FIELD_NUMBERS = ImmutableSet.of(
            DeviceRecord.COMFORT_MINIMUM_TENTHS_FIELD_NUMBER,
            DeviceRecord.COMFORT_MAXIMUM_TENTHS_FIELD_NUMBER,
            DeviceRecord.METER_EXPORT_LIMIT_WATTS_FIELD_NUMBER,
            DeviceRecord.METER_IMPORT_LIMIT_WATTS_FIELD_NUMBER);

    private final DeviceDirectoryV4 directory;
    private final CellTableV4 cells;
    private final OutboxV4 outbox;
    private final RestrictionCoverageV4 coverage;
    private final IntSupplier entryVersion;
    private final Map<String, TransferRecord> removedDevices = new LinkedHashMap<>();

    private final MoveHistoryV4 moves = new MoveHistoryV4();

    /** By region: every device that was ever released from it, and may still have its nodes as bootstrap nodes. */
    private final Map<String, RoaringBitmap> departedDevices = new TreeMap<>();

    /** @param entryVersion the format version of the entry that is being applied */
    EnrollmentV4(
            DeviceDirectoryV4 directory,
            CellTableV4 cells,
            OutboxV4 outbox,
            RestrictionCoverageV4 coverage,
            IntSupplier entryVersion) {
        this.directory = directory;
        this.cells = cells;
        this.outbox = outbox;
        this.coverage = coverage;
        this.entryVersion = entryVersion;
    }

    /** Skips the rows that a change since the check of the file has made invalid, and then returns a refusal that names them. */
    Decision importDevices(DeviceBatch batch) {
        String region = batch.getRegion();
        var enrolled = new RoaringBitmap();
        List<TransferRecord> returning = new ArrayList<>();
        var outdatedInFormerRegions = new RoaringBitmap();
        List<String> skippedIds = new ArrayList<>();
        Map<Integer, DeviceRecord> earlierRecords = new HashMap<>();
        Iterable<DeviceRecord> devices = Iterables.concat(
                batch.getDevicesList(),
                Iterables.concat(Lists.transform(batch.getPackedDevicesList(), PackedRecordsV4::decodeRecords)));
        for (DeviceRecord device : devices) {
            int index = directory.findDeviceIndex(device.getDeviceId());
            if (index == DeviceIdTableV4.NOT_FOUND) {
                enrolled.add(addDevice(
                        device.getKeyGeneration() < batch.getMinKeyGeneration()
                                ? device.toBuilder()
                                        .setKeyGeneration(batch.getMinKeyGeneration())
                                        .build()
                                : device,
                        region));
                continue;
            }
            String finalRegion = directory.getFinalRegion(index);
            DeviceRecord earlier = directory.getRecord(index);
            DeviceRecord merged = retainFields(device, earlier, batch.getRetainedFieldsList());
            if ((!finalRegion.isEmpty() && !finalRegion.equals(region))
                    || hasEmptyComfortRange(merged)
                    || (entryVersion.getAsInt() >= 4 && retainsLimitOfOtherType(earlier, merged, batch))) {
                skippedIds.add(device.getDeviceId());
                continue;
            }
            boolean isRemovalReplaced = finalRegion.isEmpty() && !directory.isRemoved(index);
            if (isRemovalReplaced || !MeterRangeV4.fromRecord(earlier).equals(MeterRangeV4.fromRecord(merged))) {
                outdatedInFormerRegions.add(index);
            }
            earlierRecords.put(index, earlier);
            directory.updateAttributes(index, merged);
            if (entryVersion.getAsInt() >= 4
                    && finalRegion.isEmpty()
                    && directory.getKeyGeneration(index) < batch.getMinKeyGeneration()) {
                // No request can rotate a removed device's key, whose secret may have leaked.
                directory.incrementKeyGeneration(index, batch.getMinKeyGeneration());
            }
            switch (directory.getOwnership(index)) {
                case DEVICE_OWNERSHIP_RELEASING ->
                    directory.setOwnership(index, DeviceOwnership.DEVICE_OWNERSHIP_RELEASING, region);
                case DEVICE_OWNERSHIP_REMOVED ->
                    returning.add(requireNonNull(removedDevices.remove(device.getDeviceId())));
                default -> enrolled.add(index);
            }
        }
        preserveEarlierRecords(earlierRecords);
        sendEnrollment(region, batch.getRequestId(), enrolled);
        sendAdoption(region, batch.getRequestId(), returning);
        updateFormerRegions(
                "",
                directory.findDevices(
                        Lists.transform(returning, record -> record.getDevice().getDeviceId())));
        if (entryVersion.getAsInt() >= 4) {
            updateReleasingAndFormerRegions(batch.getRequestId(), outdatedInFormerRegions);
        }
        return skippedIds.isEmpty()
                ? Decision.getDefaultInstance()
                : DecisionsV4.refuseAsConflict(
                        "During the import, another request gave these devices another region or a conflicting limit: "
                                + DecisionsV4.listIds(skippedIds));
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
                sendEnrollment(source, requestId, directory.findDevices(sourceIds));
                if (entryVersion.getAsInt() >= 4) {
                    redirectFromEarlierRegions(directory.findDevices(sourceIds), source, destination);
                }
                return;
            }
            for (int index : directory.findDevices(sourceIds)) {
                directory.setOwnership(index, DeviceOwnership.DEVICE_OWNERSHIP_RELEASING, destination);
                getDepartedDevices(source).add(index);
            }
            for (List<String> chunk : Lists.partition(sourceIds, OutboxV4.MAX_DEVICE_COUNT)) {
                ReleaseDevices.Builder release =
                        ReleaseDevices.newBuilder().addAllDeviceIds(chunk).setDestinationRegion(destination);
                outbox.addChange(source, requestId, RegistryChange.newBuilder().setReleaseDevices(release));
            }
        });
        if (!destination.isEmpty()) {
            regions.add(destination);
        }
        return DecisionsV4.acceptForRegions(regions);
    }

    /** Takes the second step of the moves and removals among {@code items}, which their source has confirmed. */
    void completeReleases(List<OutboxItem> items, List<TransferRecord> transferRecords, long nowMillis) {
        Map<String, TransferRecord> recordsById = new HashMap<>();
        transferRecords.forEach(record -> recordsById.put(record.getDevice().getDeviceId(), record));
        items.stream()
                .filter(item -> item.getChange().hasReleaseDevices())
                .forEach(item -> completeRelease(item, recordsById, nowMillis));
        if (entryVersion.getAsInt() >= 4) {
            items.stream().filter(OutboxItem::hasAdoption).forEach(this::completeAdoption);
        }
    }

    /** Until the destination has a device, only the source can release it, so earlier regions still send it there. */
    private void completeAdoption(OutboxItem item) {
        item.getAdoption().getRecordsList().stream()
                .collect(Collectors.groupingBy(
                        TransferRecord::getSourceRegion,
                        TreeMap::new,
                        Collectors.mapping(record -> record.getDevice().getDeviceId(), Collectors.toList())))
                .forEach((source, deviceIds) ->
                        redirectFromEarlierRegions(directory.findDevices(deviceIds), source, item.getRegion()));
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
        CellRecord source = cells.getCell(item.getRegion());
        boolean precedesRebuild = item.getSequence() <= source.getRebuildSequence();
        for (String deviceId : item.getChange().getReleaseDevices().getDeviceIdsList()) {
            // A cell that was rebuilt before the release has no record of the device.
            TransferRecord record = recordsById.computeIfAbsent(
                    deviceId,
                    _ -> TransferRecord.newBuilder()
                            .setDevice(DeviceRecord.newBuilder().setDeviceId(deviceId))
                            .setEpoch(cells.getLastEpoch())
                            .setTransferMillis(nowMillis)
                            .build());
            int index = directory.findDeviceIndex(deviceId);
            record.getRestrictionsList()
                    .forEach(restriction -> coveredByRestrictionId
                            .computeIfAbsent(restriction.getRestrictionId(), _ -> new RoaringBitmap())
                            .add(index));
            record = record.toBuilder()
                    .setSourceRegion(item.getRegion())
                    .setTransferMillis(
                            precedesRebuild ? getRebuiltReleaseMillis(record, source) : record.getTransferMillis())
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
        if (precedesRebuild) {
            // The cell applied this release before it had the devices.
            sendHistories(
                    item.getRegion(),
                    directory.findDevices(item.getChange().getReleaseDevices().getDeviceIdsList()),
                    nowMillis);
        }
    }

    /**
     * The rebuild has ended the source's ownership, so a later time would leave a period without an owner. If the device has
     * moved before, a restored cell may have answered with the record of an earlier release.
     */
    private long getRebuiltReleaseMillis(TransferRecord record, CellRecord source) {
        return moves.hasMoves(record.getDevice().getDeviceId())
                ? source.getRebuildMillis()
                : Math.min(record.getTransferMillis(), source.getRebuildMillis());
    }

    Decision rotateKeys(String requestId, RotateKeys request) {
        List<String> deviceIds = request.getDeviceIdsList();
        Optional<Decision> refusal = checkOwned(deviceIds);
        if (refusal.isPresent()) {
            return refusal.get();
        }
        Map<String, List<String>> idsByRegion = groupByRegion(deviceIds);
        idsByRegion.forEach((region, regionIds) -> {
            RoaringBitmap indexes = directory.findDevices(regionIds);
            indexes.stream().forEach(index -> directory.incrementKeyGeneration(index, request.getMinKeyGeneration()));
            sendEnrollment(region, requestId, indexes);
        });
        return DecisionsV4.acceptForRegions(
                Sets.union(idsByRegion.keySet(), updateFormerRegions(requestId, directory.findDevices(deviceIds))));
    }

    /** Sends every device that {@code region} owns to a cell that has none. */
    void sendAllDevices(String region, long nowMillis) {
        RoaringBitmap owned = directory.findOwnedDevices(region);
        sendEnrollment(region, "", owned);
        // The cell would otherwise claim the readings from before these moves, which the former regions count.
        List<TransferRecord> lastMoves = moves.listLastMoves().stream()
                .filter(move -> owned.contains(
                        directory.findDeviceIndex(move.getDevice().getDeviceId())))
                .toList();
        if (entryVersion.getAsInt() >= 4) {
            sendHistories(
                    region,
                    directory.findDevices(
                            Lists.transform(lastMoves, move -> move.getDevice().getDeviceId())),
                    nowMillis);
            return;
        }
        for (List<TransferRecord> chunk : Lists.partition(lastMoves, OutboxV4.MAX_DEVICE_COUNT)) {
            outbox.addChange(
                    region,
                    "",
                    RegistryChange.newBuilder()
                            .setRestoreAdoptions(AdoptDevices.newBuilder().addAllRecords(chunk)));
        }
    }

    MoveHistoryV4 getMoves() {
        return moves;
    }

    /** Tells a rebuilt cell when it owned the devices that have left it, and numbers their releases. */
    void sendDepartures(String region, long nowMillis) {
        sendHistories(
                region,
                BitmapsV4.filterBitmap(
                        getDepartedDevices(region),
                        index -> directory.getOwnership(index) != DeviceOwnership.DEVICE_OWNERSHIP_OWNED
                                || !directory.getRegion(index).equals(region)),
                nowMillis);
    }

    /** A pending release counts as done at {@code nowMillis}. Its confirmation may correct that time downward. */
    private void sendHistories(String region, RoaringBitmap devices, long nowMillis) {
        if (devices.isEmpty()) {
            return;
        }
        // A device that no region owns gets a higher epoch with its next adoption.
        long releaseEpoch = cells.drawEpoch();
        List<OwnershipHistory> histories = new ArrayList<>();
        for (int index : devices) {
            String deviceId = directory.getDeviceId(index);
            String lastRegion = directory.getRegion(index);
            boolean isOwned = directory.getOwnership(index) == DeviceOwnership.DEVICE_OWNERSHIP_OWNED;
            TransferRecord removal = removedDevices.get(deviceId);
            OwnershipHistory.Builder history = isOwned
                    ? moves.describeOwnership(deviceId, region, List.of(), lastRegion)
                    : moves.describeOwnership(
                            deviceId,
                            region,
                            List.of(MoveHistoryV4.createMove(
                                    deviceId,
                                    lastRegion,
                                    removal == null ? nowMillis : removal.getTransferMillis(),
                                    releaseEpoch)),
                            "");
            if (isOwned && lastRegion.equals(region)) {
                history.getDeviceBuilder().setDeviceId(deviceId);
            } else {
                history.setDevice(directory.getRecord(index))
                        .setDestinationRegion(directory.getRedirectRegion(index, region));
            }
            if (history.getBoundaryMillisCount() > 0) {
                histories.add(history.build());
            }
        }
        for (List<OwnershipHistory> chunk : Lists.partition(histories, OutboxV4.MAX_DEVICE_COUNT)) {
            outbox.addChange(
                    region,
                    "",
                    RegistryChange.newBuilder()
                            .setRestoreOwnership(RestoreOwnership.newBuilder().addAllHistories(chunk)));
        }
    }

    /** Tells a cell that has lost its record of moves where the devices that left {@code region} are. */
    void sendAllRedirects(String region, String requestId) {
        sendRedirects(region, requestId, getDepartedDevices(region));
    }

    /** A former region still authenticates a device and takes its readings. Returns the regions that get an item. */
    private Set<String> updateFormerRegions(String requestId, RoaringBitmap devices) {
        Set<String> regions = new TreeSet<>();
        departedDevices.forEach((region, departed) -> {
            RoaringBitmap former = BitmapsV4.filterBitmap(
                    RoaringBitmap.and(departed, devices),
                    index -> !directory.getRegion(index).equals(region));
            if (entryVersion.getAsInt() > 1 && !former.isEmpty()) {
                sendRedirects(region, requestId, former);
                regions.add(region);
            }
        });
        return regions;
    }

    /** A device returns to its bootstrap nodes in any outage, and must not depend on each region that it has passed through. */
    private void redirectFromEarlierRegions(RoaringBitmap devices, String source, String destination) {
        departedDevices.forEach((region, departed) -> {
            if (!region.equals(source) && !region.equals(destination)) {
                sendRedirects(region, "", RoaringBitmap.and(departed, devices));
            }
        });
    }

    /** A region that has yet to confirm a device's release gets the item too, since it applies the release first. */
    private void updateReleasingAndFormerRegions(String requestId, RoaringBitmap devices) {
        departedDevices.forEach((region, departed) -> sendRedirects(
                region,
                requestId,
                BitmapsV4.filterBitmap(
                        RoaringBitmap.and(departed, devices),
                        index -> !directory.getFinalRegion(index).equals(region))));
    }

    private void sendRedirects(String region, String requestId, RoaringBitmap devices) {
        for (ByteString chunk : encodeChunks(devices)) {
            outbox.addItem(region, requestId, OutboxItem.newBuilder().setRedirectedDevices(chunk));
        }
    }

    List<TransferRecord> listRemovedDevices() {
        return List.copyOf(removedDevices.values());
    }

    void putRemovedDevice(TransferRecord record) {
        removedDevices.put(record.getDevice().getDeviceId(), record);
    }

    List<DeviceGroup> listDepartedDevices() {
        return departedDevices.entrySet().stream()
                .map(entry -> DeviceGroup.newBuilder()
                        .setRegion(entry.getKey())
                        .setDevices(BitmapsV4.encodeBitmap(entry.getValue()))
                        .build())
                .toList();
    }

    void putDepartedDevices(DeviceGroup group) {
        departedDevices.put(group.getRegion(), BitmapsV4.decodeBitmap(group.getDevices()));
    }

    private static DeviceRecord retainFields(DeviceRecord imported, DeviceRecord enrolled, List<Integer> fieldNumbers) {
        DeviceRecord.Builder merged = imported.toBuilder();
        for (int fieldNumber : fieldNumbers) {
            var field = DeviceRecord.getDescriptor().findFieldByNumber(fieldNumber);
            merged.setField(field, enrolled.getField(field));
        }
        return merged.build();
    }

    private static boolean retainsLimitOfOtherType(DeviceRecord earlier, DeviceRecord merged, DeviceBatch batch) {
        return earlier.getDeviceType() != merged.getDeviceType()
                && batch.getRetainedFieldsList().stream()
                        .filter(LIMIT_FIELD_NUMBERS::contains)
                        .map(DeviceRecord.getDescriptor()::findFieldByNumber)
                        .anyMatch(merged::hasField);
    }

    private static boolean hasEmptyComfortRange(DeviceRecord device) {
        return device.getComfortMaximumTenths() != 0
                && device.getComfortMaximumTenths() <= device.getComfortMinimumTenths();
    }

    private int addDevice(DeviceRecord device, String region) {
        int index = directory.addDevice(device, region);
        coverage.coverNewDevice(device.getDeviceId(), index);
        return index;
    }

    /** A change of a record alters neither the restrictions that cover the device, nor an item committed before it. */
    private void preserveEarlierRecords(Map<Integer, DeviceRecord> earlierRecords) {
        if (entryVersion.getAsInt() > 1 && !earlierRecords.isEmpty()) {
            coverage.retainHomeCoverage(earlierRecords);
            outbox.preserveRecords(earlierRecords);
        }
    }

    private RoaringBitmap getDepartedDevices(String region) {
        return departedDevices.computeIfAbsent(region, _ -> new RoaringBitmap());
    }

    private void sendEnrollment(String region, String requestId, RoaringBitmap devices) {
        for (ByteString chunk : encodeChunks(devices)) {
            outbox.addItem(region, requestId, OutboxItem.newBuilder().setEnrolledDevices(chunk));
        }
    }

    private static List<ByteString> encodeChunks(RoaringBitmap devices) {
        List<ByteString> chunks = new ArrayList<>();
        RoaringBitmap remaining = devices.clone();
        while (!remaining.isEmpty()) {
            RoaringBitmap chunk = remaining.limit(OutboxV4.MAX_DEVICE_COUNT);
            remaining.andNot(chunk);
            chunk.runOptimize();
            chunks.add(BitmapsV4.encodeBitmap(chunk));
        }
        return chunks;
    }

    /** The epoch is drawn after every release of {@code records}, so it is above each of their sequence numbers. */
    private void sendAdoption(String region, String requestId, List<TransferRecord> records) {
        if (records.isEmpty()) {
            return;
        }
        // Reserved for the releases of a source that is rebuilt later.
        long releaseEpoch = entryVersion.getAsInt() >= 4 ? cells.drawEpoch() : 0;
        AdoptDevices.Builder adoption = AdoptDevices.newBuilder().setEpoch(cells.drawEpoch());
        for (TransferRecord record : records) {
            int index = directory.findDeviceIndex(record.getDevice().getDeviceId());
            directory.setOwner(index, region);
            String source = record.getSourceRegion();
            if (entryVersion.getAsInt() > 1
                    && !source.isEmpty()
                    && (entryVersion.getAsInt() >= 4 || !source.equals(region))) {
                TransferRecord move = MoveHistoryV4.createMove(
                        directory.getDeviceId(index), source, record.getTransferMillis(), releaseEpoch);
                if (entryVersion.getAsInt() >= 4) {
                    moves.appendMove(move);
                } else {
                    moves.replaceMoves(move);
                }
            }
            adoption.addRecords(
                    entryVersion.getAsInt() > 1
                            ? record.toBuilder()
                                    .setDevice(directory.getRecord(index))
                                    .build()
                            : record);
        }
        outbox.addItem(region, requestId, OutboxItem.newBuilder().setAdoption(adoption));
    }

    private Optional<Decision> checkOwned(List<String> deviceIds) {
        List<String> unknownIds = new ArrayList<>();
        List<String> releasingIds = new ArrayList<>();
        for (String deviceId : deviceIds) {
            int index = directory.findDeviceIndex(deviceId);
            if (index == DeviceIdTableV4.NOT_FOUND || directory.isRemoved(index)) {
                unknownIds.add(deviceId);
            } else if (directory.getOwnership(index) == DeviceOwnership.DEVICE_OWNERSHIP_RELEASING) {
                releasingIds.add(deviceId);
            }
        }
        if (!unknownIds.isEmpty()) {
            return Optional.of(DecisionsV4.refuseAsUnknown("device_ids", unknownIds));
        }
        return releasingIds.isEmpty()
                ? Optional.empty()
                : Optional.of(DecisionsV4.refuseAsConflict("An earlier move or removal of these devices is pending: "
                        + DecisionsV4.listIds(releasingIds)));
    }

    private Map<String, List<String>> groupByRegion(List<String> deviceIds) {
        return deviceIds.stream()
                .collect(Collectors.groupingBy(
                        deviceId -> directory.getRegion(directory.findDeviceIndex(deviceId)),
                        TreeMap::new,
                        Collectors.toList()));
    }
}
