package io.gridshed.centerstate;

import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import io.gridshed.cellstate.OptOutReports;
import io.gridshed.proto.cell.AdoptDevices;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.Fence;
import io.gridshed.proto.cell.RedirectDevices;
import io.gridshed.proto.cell.RegistryBatch;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.TransferRecord;
import io.gridshed.proto.center.OutboxItem;
import io.gridshed.proto.center.RestrictionRecord;
import io.gridshed.registry.device.PackedRecords;
import io.gridshed.registry.format.Bitmaps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/** Turns outbox items into messages for a cell, and the cell's transfer records into what the center's log keeps. */
public final class RegistryMessages {
    private final DeviceDirectory directory;
    private final RestrictionCoverage coverage;

    RegistryMessages(DeviceDirectory directory, RestrictionCoverage coverage) {
        this.directory = directory;
        this.coverage = coverage;
    }

    /** Builds one message for consecutive items of one region. For enrollments it reads only the directory. */
    public RegistryChange createMessage(List<OutboxItem> items, Fence fence) {
        List<RegistryChange> changes = items.stream().map(this::createChange).toList();
        RegistryChange.Builder message = changes.size() == 1
                ? changes.getFirst().toBuilder()
                : RegistryChange.newBuilder()
                        .setCenterSequence(items.getLast().getSequence())
                        .setBatch(RegistryBatch.newBuilder().addAllChanges(changes));
        return message.setFence(fence).build();
    }

    /**
     * Builds a message that lets exemptions and revocations take effect ahead of the items before them. It names the devices
     * that each exemption covers now, and no home, because the cell may not know yet who has left it. The items are still
     * delivered in order, and only then confirmed.
     *
     * @param items of {@link Outbox#listUrgentItems}
     */
    public RegistryChange createEarlyCopy(List<OutboxItem> items, Fence fence) {
        RegistryBatch.Builder batch = RegistryBatch.newBuilder();
        for (OutboxItem item : items) {
            RegistryChange.Builder change = createChange(item).toBuilder();
            if (change.hasAddRestriction()) {
                RoaringBitmap devices = Bitmaps.filterBitmap(
                        coverage.findCoveredDevices(change.getAddRestriction().getRestrictionId()),
                        index -> directory.getRegion(index).equals(item.getRegion()));
                if (devices.isEmpty()) {
                    continue;
                }
                change.getAddRestrictionBuilder()
                        .clearHomeIds()
                        .clearUnownedDeviceIds()
                        .clearDeviceIds()
                        .addAllDeviceIds(directory.listDeviceIds(devices));
            }
            batch.addChanges(change);
        }
        return RegistryChange.newBuilder()
                .setCenterSequence(items.getLast().getSequence())
                .setEarlyCopies(batch)
                .setFence(fence)
                .build();
    }

    /** Removes from {@code records} what the center knows, so that they fit in one log entry. */
    public List<TransferRecord> reduceTransferRecords(List<TransferRecord> records) {
        if (records.isEmpty()) {
            return records;
        }
        SetMultimap<Integer, String> knownIds = findRestrictionIds(records);
        Map<String, Boolean> isRemovedById = new HashMap<>();
        List<TransferRecord> reducedRecords = new ArrayList<>();
        for (TransferRecord record : records) {
            String deviceId = record.getDevice().getDeviceId();
            TransferRecord.Builder reduced = record.toBuilder()
                    .clearRestrictions()
                    .setDevice(DeviceRecord.newBuilder().setDeviceId(deviceId));
            // A restored cell may answer with a record from its backup, whose opt-out is that of a replaced unit.
            if (record.getDevice().getKeyGeneration() != directory.getKeyGeneration(directory.findDeviceIndex(deviceId))
                    && OptOutReports.isBoundToKey(directory.getRecord(directory.findDeviceIndex(deviceId)))) {
                reduced.clearOptOutCounter().clearIsOptedOutLocally();
            }
            for (Restriction restriction : record.getRestrictionsList()) {
                if (!knownIds.containsEntry(directory.findDeviceIndex(deviceId), restriction.getRestrictionId())
                        && !isRemovedById.computeIfAbsent(restriction.getRestrictionId(), this::isRemoved)) {
                    reduced.addRestrictionsBuilder().setRestrictionId(restriction.getRestrictionId());
                }
            }
            reducedRecords.add(reduced.build());
        }
        return reducedRecords;
    }

    private boolean isRemoved(String restrictionId) {
        return coverage.findRecord(restrictionId)
                .filter(RestrictionRecord::getIsRemoved)
                .isPresent();
    }

    private RegistryChange createChange(OutboxItem item) {
        RegistryChange.Builder change = item.getChange().toBuilder().setCenterSequence(item.getSequence());
        if (item.hasEnrolledDevices()) {
            var enrollment = new PackedRecords.Encoder();
            for (int index : Bitmaps.decodeBitmap(item.getEnrolledDevices())) {
                directory.packRecord(index, enrollment);
            }
            Outbox.listCommittedRecords(item).forEach(record -> enrollment.addRecord(raiseKeyGeneration(record)));
            change.setEnrollPackedDevices(enrollment.toByteString());
        } else if (item.hasRedirectedDevices()) {
            change.setRedirectDevices(createRedirects(item));
        } else if (item.hasAdoption()) {
            change.setAdoptDevices(createAdoption(item.getAdoption()));
        }
        return change.build();
    }

    private RedirectDevices createRedirects(OutboxItem item) {
        RedirectDevices.Builder redirects = RedirectDevices.newBuilder();
        for (int index : Bitmaps.decodeBitmap(item.getRedirectedDevices())) {
            String destination = directory.getRedirectRegion(index, item.getRegion());
            if (!destination.equals(item.getRegion())) {
                redirects.addDevices(directory.getRecord(index)).addDestinationRegions(destination);
            }
        }
        return redirects.build();
    }

    /** Attaches the present restrictions, because one that came after the release may have gone to the source only. */
    private AdoptDevices createAdoption(AdoptDevices stored) {
        SetMultimap<Integer, String> restrictionIds = findRestrictionIds(stored.getRecordsList());
        Map<String, Restriction> summaries = new HashMap<>();
        AdoptDevices.Builder adoption = stored.toBuilder();
        for (TransferRecord.Builder record : adoption.getRecordsBuilderList()) {
            int index = directory.findDeviceIndex(record.getDevice().getDeviceId());

            for (String restrictionId : restrictionIds.get(index)) {
                record.addRestrictions(summaries.computeIfAbsent(
                        restrictionId,
                        _ -> coverage.findRecord(restrictionId).orElseThrow().getRestriction().toBuilder()
                                .clearDeviceIds()
                                .clearHomeIds()
                                .build()));
            }
        }
        return adoption.build();
    }

    private SetMultimap<Integer, String> findRestrictionIds(List<TransferRecord> records) {
        return coverage.findRestrictionIds(directory.findDevices(
                Lists.transform(records, record -> record.getDevice().getDeviceId())));
    }

    /** A cell that learns of a device late must not accept a key that has been revoked since. */
    private DeviceRecord raiseKeyGeneration(DeviceRecord record) {
        return record.toBuilder()
                .setKeyGeneration(directory.getKeyGeneration(directory.findDeviceIndex(record.getDeviceId())))
                .build();
    }
}
