package io.gridshed.cellstate;

import static com.google.common.collect.ImmutableList.toImmutableList;

import com.google.common.collect.ImmutableList;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import io.gridshed.proto.cell.LocalAuditRecord;
import io.gridshed.registry.store.RecordKey;
import io.gridshed.registry.store.RecordStore;
import io.gridshed.registry.store.RecordTable;
import io.gridshed.registry.store.TableId;
import java.util.Optional;
import java.util.stream.Stream;

/** The hash-chained record of actions taken at the region's own API. The apply thread writes; any thread reads. */
public final class LocalAuditLog {
    private final RecordTable<LocalAuditRecord> records;
    private final RecordTable<Int64Value> sequencesByRequestId;
    private volatile long lastSequence;
    private ByteString lastHash = ByteString.EMPTY;

    LocalAuditLog(RecordStore store) {
        records = new RecordTable<>(store, TableId.LOCAL_AUDIT_RECORDS, LocalAuditRecord.parser());
        sequencesByRequestId = new RecordTable<>(store, TableId.LOCAL_AUDIT_SEQUENCES, Int64Value.parser());
    }

    long getLastSequence() {
        return lastSequence;
    }

    ImmutableList<LocalAuditRecord> getRecords(long afterSequence, int maxCount) {
        return streamRecords(afterSequence).limit(maxCount).collect(toImmutableList());
    }

    Stream<LocalAuditRecord> streamRecords(long afterSequence) {
        return records.streamAscending(RecordKey.fromNumbers(afterSequence).getSuccessor(), RecordKey.MAX);
    }

    Optional<LocalAuditRecord> findRecord(String requestId) {
        return sequencesByRequestId
                .findRecord(RecordKey.fromText(requestId))
                .map(sequence -> records.getRecord(RecordKey.fromNumbers(sequence.getValue())));
    }

    LocalAuditRecord appendRecord(LocalAuditRecord.Builder record) {
        LocalAuditRecord hashed = chainRecord(lastSequence, lastHash, record);
        storeRecord(hashed);
        return hashed;
    }

    /** Returns {@code record} as the successor of the one with {@code previousSequence} and {@code previousHash}. */
    public static LocalAuditRecord chainRecord(
            long previousSequence, ByteString previousHash, LocalAuditRecord.Builder record) {
        record.setSequence(previousSequence + 1).setPreviousHash(previousHash);
        byte[] hash = Hashing.sha256().hashBytes(record.build().toByteArray()).asBytes();
        return record.setHash(ByteString.copyFrom(hash)).build();
    }

    void storeRecord(LocalAuditRecord record) {
        records.putRecord(RecordKey.fromNumbers(record.getSequence()), record);
        sequencesByRequestId.putRecord(
                RecordKey.fromText(record.getAction().getRequestId()), Int64Value.of(record.getSequence()));
        setLastRecord(record);
    }

    void finishRestore() {
        records.findLastRecord().ifPresent(this::setLastRecord);
    }

    private void setLastRecord(LocalAuditRecord record) {
        lastHash = record.getHash();
        lastSequence = record.getSequence();
    }
}
