package io.gridshed.cellstate;

import io.gridshed.cellstate.RestrictionStore.ActiveRestriction;
import io.gridshed.proto.cell.AdoptDevices;
import io.gridshed.proto.cell.AssignmentCause;
import io.gridshed.proto.cell.CloseOwnershipEntry;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.Ownership;
import io.gridshed.proto.cell.OwnershipLists;
import io.gridshed.proto.cell.RedirectDevices;
import io.gridshed.proto.cell.ReleaseDevices;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.Shadow;
import io.gridshed.proto.cell.ShadowKind;
import io.gridshed.proto.cell.TransferRecord;
import io.gridshed.registry.device.DeviceField;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.device.OwnershipPeriods;
import io.gridshed.registry.format.Bitmaps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/** Applies a cell's steps of a move or removal: the release, the end of the ownership period, the adoption, and later redirects. */
final class OwnershipApplier {
    private final CellData data;
    private final EntryContext context;
    private final RecordWriter recordWriter;

    OwnershipApplier(CellData data, EntryContext context) {
        this.data = data;
        this.context = context;
        recordWriter = new RecordWriter(data, context);
    }

    /** Stops commanding the devices. Each keeps a numbered release, which its last contact with this region delivers. */
    void releaseOwnership(ReleaseDevices release, ControlResult.Builder result) {
        RoaringBitmap leaving = data.findOwnedDevices(release.getDeviceIdsList(), result::addSkippedDeviceIds);
        data.events.releaseFromAllEvents(leaving, AssignmentCause.ASSIGNMENT_CAUSE_REGISTRY_CHANGE, context);
        Map<Integer, List<Restriction>> restrictionsByDevice = new HashMap<>();
        for (ActiveRestriction active :
                data.restrictions.streamRestrictions(leaving).toList()) {
            Restriction summary = active.getSummary();
            RoaringBitmap.and(active.devices(), leaving)
                    .forEach((int deviceIndex) -> restrictionsByDevice
                            .computeIfAbsent(deviceIndex, _ -> new ArrayList<>())
                            .add(summary));
        }
        Map<Integer, TransferRecord.Builder> records = new LinkedHashMap<>();
        leaving.forEach((int deviceIndex) -> records.put(
                deviceIndex,
                TransferRecord.newBuilder()
                        .setDevice(data.registry.getDeviceRecord(deviceIndex))
                        .setEpoch(context.epoch())
                        .setOptOutCounter(data.registry.getOptOutCounter(deviceIndex))
                        .setIsOptedOutLocally(data.devices.getValue(DeviceField.IS_OPTED_OUT_LOCALLY, deviceIndex) != 0)
                        .addAllRestrictions(restrictionsByDevice.getOrDefault(deviceIndex, List.of()))));
        records.forEach((deviceIndex, record) -> {
            data.devices.putOwnership(Ownership.newBuilder()
                    .setDeviceIndex(deviceIndex)
                    .setReleaseLogIndex(context.logIndex())
                    .setReleaseMillis(context.timeMillis())
                    .setDestinationRegion(release.getDestinationRegion())
                    .setTransferRecord(record)
                    .build());
            data.devices.setValue(DeviceField.IS_OWNED, deviceIndex, 0);
        });
        data.restrictions.removeDevices(leaving);
        result.setReleasedCount(leaving.getCardinality());
    }

    /** Ends the open periods of released devices, which completes their transfer records. */
    ControlResult closePeriods(CloseOwnershipEntry entry) {
        new ConfirmationApplier(data, context)
                .confirmDevices(Bitmaps.decodeBitmap(entry.getConfirmedDevices()), entry.getObservedLogIndex());
        for (CloseOwnershipEntry.Cohort cohort : entry.getCohortsList()) {
            RoaringBitmap devices = Bitmaps.decodeBitmap(cohort.getDevices());
            Map<Integer, TransferRecord> usage = new UsageTransfer(data).exportUsage(devices);
            for (int deviceIndex : devices) {
                Ownership ownership = data.devices.findOwnership(deviceIndex).orElse(Ownership.getDefaultInstance());
                if (ownership.hasTransferRecord()
                        && ownership.getReleaseLogIndex() <= entry.getObservedLogIndex()
                        && !data.registry.getOwnershipPeriods(deviceIndex).isClosed()) {
                    // Another thread that finds the period closed must find the complete record.
                    Ownership.Builder closed = ownership.toBuilder();
                    closed.getTransferRecordBuilder()
                            .mergeFrom(usage.get(deviceIndex))
                            .setTransferMillis(cohort.getEndMillis());
                    data.devices.putOwnership(closed.build());
                    data.devices
                            .getOwnershipTable()
                            .closePeriod(deviceIndex, OwnershipPeriods.LOCAL_REGION, cohort.getEndMillis());
                }
            }
        }
        return context.createResult().build();
    }

    void putLists(OwnershipLists lists) {
        for (int position = 0; position < lists.getListsCount(); position++) {
            int deviceIndex = data.registry.findDeviceIndex(lists.getDeviceIds(position));
            if (deviceIndex != DeviceIdTable.NOT_FOUND) {
                data.devices.getOwnershipTable().putCopy(deviceIndex, new OwnershipPeriods(lists.getLists(position)));
            }
        }
    }

    /** Records where devices that this region does not own are. None gets a sequence number of this region's epoch. */
    void redirectDevices(RedirectDevices redirects) {
        Shadow unnumbered = context.withEpoch(0)
                .createShadow(ShadowKind.SHADOW_KIND_ENROLLMENT)
                .build();
        for (int position = 0; position < redirects.getDevicesCount(); position++) {
            redirectDevice(redirects.getDevices(position), redirects.getDestinationRegions(position), unnumbered);
        }
        data.devices.publishDevices();
    }

    /** Returns the device's index. A new device gets {@code firstShadow}, and an owned one is left as it is. */
    int redirectDevice(DeviceRecord record, String destination, Shadow firstShadow) {
        int previousCount = data.devices.getDeviceIds().getCount();
        int deviceIndex = data.devices.getDeviceIds().addId(record.getDeviceId());
        if (deviceIndex == previousCount) {
            data.shadows.setShadow(deviceIndex, firstShadow);
            // A cell with no record of the device has one empty period.
            data.devices.getOwnershipTable().closePeriod(deviceIndex, OwnershipPeriods.LOCAL_REGION, 0);
        } else if (data.registry.isOwned(deviceIndex)) {
            return deviceIndex;
        }
        recordWriter.setRecord(deviceIndex, record);

        data.devices.putOwnership(data.devices
                .findOwnership(deviceIndex)
                .map(Ownership::toBuilder)
                .orElseGet(() -> Ownership.newBuilder().setDeviceIndex(deviceIndex))
                .setDestinationRegion(destination)
                .setRemovalEpoch(destination.isEmpty() ? data.getHeader().getFenceEpoch() : 0)
                .build());
        return deviceIndex;
    }

    /**
     * Gives each device a state of at least {@code adoption.epoch}, since a rebuilt source may release it under the epoch before. A device
     * that is already owned keeps its record and usage.
     */
    ControlResult adoptDevices(AdoptDevices adoption) {
        var adopted = new RoaringBitmap();
        var renumbered = new RoaringBitmap();
        Map<Restriction, RoaringBitmap> devicesByRestriction = new LinkedHashMap<>();
        Map<Integer, TransferRecord> records = new LinkedHashMap<>();

        for (TransferRecord record : adoption.getRecordsList()) {
            int deviceIndex =
                    data.devices.getDeviceIds().addId(record.getDevice().getDeviceId());
            if (data.registry.isOwned(deviceIndex)) {
                // A restored cell renumbers a device when the center sends its record.
                if (data.shadows.getShadow(deviceIndex).getEpoch() < adoption.getEpoch()
                        && !data.getHeader().getIsRestored()) {
                    renumbered.add(deviceIndex);
                    data.devices.getOwnershipTable().putCopy(deviceIndex, new OwnershipPeriods(record.getOwnership()));
                }
            } else if (adopted.checkedAdd(deviceIndex)) {
                data.devices.getOwnershipTable().putCopy(deviceIndex, new OwnershipPeriods(record.getOwnership()));
                recordWriter.setRecord(deviceIndex, record.getDevice());
                adoptLocalOptOut(deviceIndex, record);
                records.put(deviceIndex, record);
                for (Restriction restriction : record.getRestrictionsList()) {
                    devicesByRestriction
                            .computeIfAbsent(restriction, _ -> new RoaringBitmap())
                            .add(deviceIndex);
                }
            }
        }
        new UsageTransfer(data).importUsage(records);
        // This discards the record with which a device last left the region.
        records.keySet()
                .forEach(deviceIndex -> data.devices.putOwnership(
                        Ownership.newBuilder().setDeviceIndex(deviceIndex).build()));
        devicesByRestriction.forEach(data.restrictions::addRestriction);
        data.restrictions.coverDevices(adopted, data.registry);
        renumbered.andNot(data.events.releaseFromAllEvents(
                renumbered, AssignmentCause.ASSIGNMENT_CAUSE_REGISTRY_CHANGE, context));
        // Not an enrollment: a curtailment from the previous owner may still be in transit.
        data.shadows.commandDevices(
                RoaringBitmap.or(adopted, renumbered),
                context.createShadow(ShadowKind.SHADOW_KIND_RELEASE).build());
        adopted.forEach((int deviceIndex) -> data.devices.setValue(DeviceField.IS_OWNED, deviceIndex, 1));
        data.devices.publishDevices();
        return context.createResult().setAddedCount(adopted.getCardinality()).build();
    }

    private void adoptLocalOptOut(int deviceIndex, TransferRecord record) {
        // A redirect may have brought a newer key, whose unit has its own opt-out counter.
        boolean isCurrentKey = !OptOutReports.isBoundToKey(record.getDevice(), data.version)
                || record.getDevice().getKeyGeneration()
                        == data.devices.getValue(DeviceField.KEY_GENERATION, deviceIndex);
        data.devices.setValue(
                DeviceField.IS_OPTED_OUT_LOCALLY, deviceIndex, isCurrentKey && record.getIsOptedOutLocally() ? 1 : 0);
        data.devices.setValue(DeviceField.OPT_OUT_COUNTER, deviceIndex, isCurrentKey ? record.getOptOutCounter() : 0);
    }
}
