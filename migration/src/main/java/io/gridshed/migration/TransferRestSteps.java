package io.gridshed.migration;

import io.gridshed.migration.v4.center.CenterStateV4;
import io.gridshed.migration.v4.proto.RegionModelV4;
import io.gridshed.migration.v4.region.RegionStateMachineV4;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.proto.cell.TransferRecord;
import io.gridshed.proto.center.SnapshotRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A transfer record of version 4 has a device's last release, and the delay until it had certainly returned. Its rest counts from their sum. */
final class TransferRestSteps {
    static final class CellStep implements MigrationStep<RegionStateMachineV4, SnapshotPart> {
        @Override
        public void convertState(RegionStateMachineV4 released, List<SnapshotPart> parts) {
            parts.replaceAll(part -> {
                if (!part.getOwnership().hasTransferRecord()) {
                    return part;
                }
                SnapshotPart.Builder converted = part.toBuilder();
                addRestDelay(
                        converted.getOwnershipBuilder().getTransferRecordBuilder(),
                        released.getDevices()
                                .findOwnership(part.getOwnership().getDeviceIndex())
                                .orElseThrow()
                                .getTransferRecord()
                                .getRestDelaySeconds());
                return converted.build();
            });
        }
    }

    static final class CenterStep implements MigrationStep<CenterStateV4, SnapshotRecord> {
        private final Map<String, Integer> delaySecondsByDeviceId = new HashMap<>();

        @Override
        public void convertState(CenterStateV4 released, List<SnapshotRecord> records) {
            released.captureSnapshot().forEach(record -> {
                collectDelay(record.getRemovedDevice());
                record.getOutboxItem().getAdoption().getRecordsList().forEach(this::collectDelay);
            });
            records.replaceAll(record -> {
                SnapshotRecord.Builder converted = record.toBuilder();
                if (record.hasRemovedDevice()) {
                    convertRecord(converted.getRemovedDeviceBuilder());
                } else if (record.getOutboxItem().hasAdoption()) {
                    converted
                            .getOutboxItemBuilder()
                            .getAdoptionBuilder()
                            .getRecordsBuilderList()
                            .forEach(this::convertRecord);
                }
                return converted.build();
            });
        }

        private void collectDelay(RegionModelV4.TransferRecord record) {
            delaySecondsByDeviceId.merge(record.getDevice().getDeviceId(), record.getRestDelaySeconds(), Math::max);
        }

        private void convertRecord(TransferRecord.Builder record) {
            addRestDelay(
                    record,
                    delaySecondsByDeviceId.getOrDefault(record.getDevice().getDeviceId(), 0));
        }
    }

    private TransferRestSteps() {}

    private static void addRestDelay(TransferRecord.Builder record, int delaySeconds) {
        record.setLastCurtailmentEndMillis(record.getLastCurtailmentEndMillis() + 1000L * delaySeconds);
    }
}
