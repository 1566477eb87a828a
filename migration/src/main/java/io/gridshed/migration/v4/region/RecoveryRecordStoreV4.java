package io.gridshed.migration.v4.region;

import com.google.common.collect.ImmutableList;
import io.gridshed.migration.v4.proto.RegionModelV4.RecoveryRecord;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.SnapshotPart;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.stream.Stream;

/** The newest records that the center has sent for its own restore. Only the apply thread uses it. */
final class RecoveryRecordStoreV4 {
    /** Part of the log's meaning. The oldest records are dropped first, since a backup is most likely to have them. */
    static final long MAX_TOTAL_BYTES = 16 << 20;

    private final SequencedMap<String, RecoveryRecord> records = new LinkedHashMap<>();
    private long totalBytes;

    void putRecord(RecoveryRecord record) {
        RecoveryRecord replaced = records.putLast(record.getKey(), record);
        totalBytes += record.getSerializedSize() - (replaced == null ? 0 : replaced.getSerializedSize());
        while (totalBytes > MAX_TOTAL_BYTES) {
            totalBytes -= records.pollFirstEntry().getValue().getSerializedSize();
        }
    }

    Stream<SnapshotPart> captureParts() {
        return ImmutableList.copyOf(records.values()).stream()
                .map(record ->
                        SnapshotPart.newBuilder().setRecoveryRecord(record).build());
    }
}
