package io.gridshed.cellstate;

import com.google.common.collect.Maps;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.EarlierRecord;
import io.gridshed.registry.device.DeviceField;
import io.gridshed.registry.device.EarlierRecords;
import io.gridshed.registry.device.VendorGroups;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Replaces device records in one entry, without changing whom an event's result pays. */
final class RecordWriter {
    private final CellData data;
    private final EntryContext context;

    private @Nullable Version5RecordSaver version5Saver;
    private boolean hasSavedScopes;

    RecordWriter(CellData data, EntryContext context) {
        this.data = data;
        this.context = context;
    }

    void setRecord(int deviceIndex, DeviceRecord record) {
        if (deviceIndex < data.registry.getDeviceCount()) {
            DeviceRecord stored = data.registry.getDeviceRecord(deviceIndex);
            if (!stored.getFeeder().equals(record.getFeeder())
                    || !stored.getSubstation().equals(record.getSubstation())) {
                saveScopes();
            }
            DeviceRecord earlier = EarlierRecords.selectResultFields(stored);
            if (!earlier.equals(EarlierRecords.selectResultFields(record))) {
                saveRecord(deviceIndex, earlier, record);
            }
        }
        if (data.devices.leavesEquipmentConnector(deviceIndex, record)) {
            data.devices
                    .getEarlierConnectors()
                    .setChangeMillis(
                            deviceIndex,
                            Maps.filterKeys(
                                    data.registry.getFormerConnectors(deviceIndex),
                                    name -> !name.equals(record.getConnector())));
            long endMillis = Math.max(
                    data.periods
                            .getLastEndsMillis(RoaringBitmap.bitmapOf(deviceIndex))
                            .get(deviceIndex),
                    computeLostLeaseEndMillis());
            data.devices.raiseValue(DeviceField.FORMER_LEASE_END_SECONDS, deviceIndex, toSeconds(endMillis));
            data.devices.setValue(
                    DeviceField.CONNECTOR_CHANGE_SECONDS,
                    deviceIndex,
                    data.registry.isOwned(deviceIndex) ? toSeconds(context.timeMillis()) : 0);
        }
        if (!data.version.isVersion5()
                && VendorGroups.haveDifferentGroups(data.registry.getDeviceRecord(deviceIndex), record)) {
            data.devices.setValue(DeviceField.GROUP_CHANGE_SECONDS, deviceIndex, toSeconds(context.timeMillis()));
        }
        data.devices.setRecord(deviceIndex, record);
        if (data.version.isAtLeastVersion7()) {
            data.devices.setValue(DeviceField.HAS_AMBIGUOUS_GROUP, deviceIndex, record.getHasAmbiguousGroup() ? 1 : 0);
        }
    }

    /** A cell that started empty records its gap only at the end of the rebuild. */
    private long computeLostLeaseEndMillis() {
        return data.getHeader().getIsRebuilding()
                ? context.timeMillis() + ControlTiming.MAX_LEASE.toMillis()
                : OwnershipEnds.computeLostLeaseEndMillis(data.getHeader().getLogGapsList(), context.timeMillis());
    }

    private static int toSeconds(long timeMillis) {
        return (int) Math.ceilDiv(timeMillis, 1000);
    }

    private void saveRecord(int deviceIndex, DeviceRecord earlier, DeviceRecord record) {
        if (data.version.isVersion5()) {
            if (version5Saver == null) {
                version5Saver = new Version5RecordSaver(data, context.timeMillis());
            }
            version5Saver.saveRecord(deviceIndex, earlier);
            return;
        }
        data.devices
                .getEarlierRecords()
                .addRecord(EarlierRecord.newBuilder()
                        .setDeviceIndex(deviceIndex)
                        .setEndLogIndex(context.logIndex())
                        .setEndMillis(context.timeMillis())
                        .setDevice(earlier)
                        .build());
        if (!earlier.getHomeId().equals(record.getHomeId())
                || !earlier.getProgram().equals(record.getProgram())) {
            data.rosters.markChangedDevice(deviceIndex);
        }
    }

    /** A sealed event has had its scope saved with the seal. */
    private void saveScopes() {
        if (!hasSavedScopes) {
            hasSavedScopes = true;
            data.events.getEvents().stream()
                    .filter(this::hasBegun)
                    .forEach(event -> data.devices.getScopeRecords().saveScope(event.getSpec(), data.devices));
        }
    }

    private boolean hasBegun(CellEvent event) {
        return CommandTimes.getPlannedBeginMillis(event) <= context.timeMillis()
                || (!data.version.isVersion5() && event.getSpec().getPosition().getOccurrenceLogIndex() != 0);
    }
}
