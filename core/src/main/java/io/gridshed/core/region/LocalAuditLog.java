package io.gridshed.core.region;

import static com.google.common.collect.ImmutableList.toImmutableList;

import com.google.common.collect.ImmutableList;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.gridshed.core.region.proto.LocalAuditRecord;
import io.gridshed.core.region.proto.SnapshotPart;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;

/** The hash-chained record of actions taken at the region's own API. The apply thread writes; any thread reads. */
final class LocalAuditLog {
    private final NavigableMap<Long, LocalAuditRecord> records = new ConcurrentSkipListMap<>();
    private final Map<String, LocalAuditRecord> recordsByRequestId = new ConcurrentHashMap<>();

    long getLastSequence() {
        return records.isEmpty() ? 0 : records.lastKey();
    }

    ImmutableList<LocalAuditRecord> getRecords(long afterSequence, int maxCount) {
        return records.tailMap(afterSequence, false).values().stream()
                .limit(maxCount)
                .collect(toImmutableList());
    }

    Optional<LocalAuditRecord> findRecord(String requestId) {
        return Optional.ofNullable(recordsByRequestId.get(requestId));
    }

    LocalAuditRecord appendRecord(LocalAuditRecord.Builder record) {
        record.setSequence(getLastSequence() + 1)
                .setPreviousHash(
                        records.isEmpty()
                                ? ByteString.EMPTY
                                : records.lastEntry().getValue().getHash());
        byte[] hash = Hashing.sha256().hashBytes(record.build().toByteArray()).asBytes();
        LocalAuditRecord hashed = record.setHash(ByteString.copyFrom(hash)).build();
        storeRecord(hashed);
        return hashed;
    }

    void storeRecord(LocalAuditRecord record) {
        records.put(record.getSequence(), record);
        recordsByRequestId.put(record.getAction().getRequestId(), record);
    }

    Stream<SnapshotPart> captureParts() {
        return ImmutableList.copyOf(records.values()).stream()
                .map(record -> SnapshotPart.newBuilder().setAuditRecord(record).build());
    }
}
