package io.gridshed.cellstate;

import io.gridshed.proto.cell.AssignmentCause;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.Shadow;
import io.gridshed.proto.cell.ShadowKind;
import io.gridshed.registry.device.RecordColumns;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/** Enrolls new devices, and updates the records of owned ones. */
final class EnrollmentApplier {
    private final CellData data;
    private final EntryContext context;
    private final RecordWriter recordWriter;

    EnrollmentApplier(CellData data, EntryContext context) {
        this.data = data;
        this.context = context;
        recordWriter = new RecordWriter(data, context);
    }

    ControlResult enrollDevices(List<DeviceRecord> records) {
        ControlResult.Builder result = context.createResult();
        Shadow enrollment =
                context.createShadow(ShadowKind.SHADOW_KIND_ENROLLMENT).build();
        int firstNewIndex = data.registry.getDeviceCount();
        Map<Integer, DeviceRecord> updates = new LinkedHashMap<>();
        var joinedProgram = new RoaringBitmap();
        var reassigned = new RoaringBitmap();
        List<DeviceRecord> knownRecords =
                data.devices.addNewDevices(RecordColumns.copyOf(records), /* minKeyGeneration= */ 0);
        int deviceCount = data.devices.getDeviceIds().getCount();
        for (int deviceIndex = firstNewIndex; deviceIndex < deviceCount; deviceIndex++) {
            data.shadows.setShadow(deviceIndex, enrollment);
        }
        new RestrictionApplier(data, context).resetLocalOptOuts(knownRecords);
        for (DeviceRecord record : knownRecords) {
            int deviceIndex = data.devices.getDeviceIds().findIndex(record.getDeviceId());
            if (!data.registry.isOwned(deviceIndex)) {
                result.addSkippedDeviceIds(record.getDeviceId());
            } else {
                DeviceRecord stored = data.registry.getDeviceRecord(deviceIndex);
                if (!stored.equals(record)) {
                    updates.put(deviceIndex, record);
                    if (!stored.getProgram().equals(record.getProgram())) {
                        joinedProgram.add(deviceIndex);
                    }
                    boolean isSuspended = data.version.isAtLeastVersion7() && record.getHasAmbiguousGroup();
                    if (isSuspended || !getCommandFields(stored).equals(getCommandFields(record))) {
                        reassigned.add(deviceIndex);
                    }
                }
            }
        }
        // Curtailments are derived from the columns, so the release must be visible before they change.
        data.events.releaseFromAllEvents(reassigned, AssignmentCause.ASSIGNMENT_CAUSE_REGISTRY_CHANGE, context);
        updates.forEach(recordWriter::setRecord);
        data.programs.recountMembers(joinedProgram);
        reassigned.add((long) firstNewIndex, (long) deviceCount);
        data.restrictions.coverDevices(reassigned, data.registry);
        data.devices.publishDevices();
        return result.setAddedCount(deviceCount - firstNewIndex)
                .setUpdatedCount(updates.size())
                .build();
    }

    /** Returns the fields on which a curtailment or its eligibility depends. */
    private static DeviceRecord getCommandFields(DeviceRecord record) {
        return record.toBuilder()
                .clearRatedWatts()
                .clearKeyGeneration()
                .clearRefreshSeconds()
                .clearMeterExportLimitWatts()
                .clearMeterImportLimitWatts()
                .clearIsMeterRangeKnown()
                .clearExactIdMask()
                .clearHasAmbiguousGroup()
                .clearHasFormerConnector()
                .build();
    }
}
