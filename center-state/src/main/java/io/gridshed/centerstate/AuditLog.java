package io.gridshed.centerstate;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.Int64Value;
import io.gridshed.proto.center.AuditRecord;
import io.gridshed.registry.store.RecordKey;
import io.gridshed.registry.store.RecordStore;
import io.gridshed.registry.store.RecordTable;
import io.gridshed.registry.store.TableId;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Every operator action in order. Each record's hash covers its fields and the previous record's hash. */
public final class AuditLog {
    /** In the detail of a region's action, separates the identifiers of its events or exemptions from its reason. */
    public static final String REASON_SEPARATOR = " reason=";

    private static final RecordKey BACKUP_KEY = RecordKey.fromText(CenterRecovery.BACKUP_ACTION);

    private final RecordTable<AuditRecord> records;
    private final RecordTable<Int64Value> sequencesByAction;
    private AuditRecord lastRecord = AuditRecord.getDefaultInstance();

    AuditLog(RecordStore store) {
        records = new RecordTable<>(store, TableId.AUDIT_RECORDS, AuditRecord.parser());
        sequencesByAction = new RecordTable<>(store, TableId.AUDIT_SEQUENCES, Int64Value.parser());
    }

    /** Returns 0 if the log is empty. */
    public long getLastSequence() {
        return lastRecord.getSequence();
    }

    /** Returns up to {@code maxCount} records, oldest first. */
    public List<AuditRecord> listRecords(long afterSequence, int maxCount) {
        return records.streamAscending(RecordKey.fromNumbers(afterSequence).getSuccessor(), RecordKey.MAX)
                .limit(maxCount)
                .toList();
    }

    /** Lazily streams the records, newest first. Any thread may read the stream. */
    public Stream<AuditRecord> streamEarlierRecords(long beforeSequence) {
        return records.streamDescending(RecordKey.MIN, RecordKey.fromNumbers(beforeSequence));
    }

    /**
     * Returns the SHA-256 of {@code previousHash} and the record's fields in order, each written in UTF-8 as a netstring
     * ({@code LENGTH:TEXT,}). The first record's {@code previousHash} is empty.
     */
    public static String computeHash(String previousHash, AuditRecord record) {
        String netstrings = Stream.of(
                        previousHash,
                        Long.toString(record.getSequence()),
                        Long.toString(record.getTimeMillis()),
                        record.getSite(),
                        record.getPrincipal(),
                        record.getAction(),
                        record.getRequestId(),
                        record.getRefusal(),
                        record.getDetail())
                .map(field -> field.getBytes(UTF_8).length + ":" + field + ",")
                .collect(Collectors.joining());
        return Hashing.sha256().hashString(netstrings, UTF_8).toString();
    }

    /** Returns whether a record has the region, request and time of {@code action}. */
    boolean containsAction(AuditRecord.Builder action) {
        return sequencesByAction.findRecord(createActionKey(action)).isPresent();
    }

    boolean containsRestore() {
        return sequencesByAction.findRecord(BACKUP_KEY).isPresent();
    }

    /** Gives {@code record} the next sequence, unless it has a higher one. */
    void appendRecord(AuditRecord.Builder record) {
        record.setSequence(Math.max(record.getSequence(), getLastSequence() + 1));
        lastRecord = record.setHash(computeHash(lastRecord.getHash(), record.build()))
                .build();
        records.putRecord(RecordKey.fromNumbers(record.getSequence()), lastRecord);
        if (record.getAction().equals(CenterRecovery.BACKUP_ACTION)) {
            sequencesByAction.putRecord(BACKUP_KEY, Int64Value.of(record.getSequence()));
        }
        if (!record.getSite().equals(CenterState.CENTER_SITE)) {
            sequencesByAction.putRecord(createActionKey(record), Int64Value.of(record.getSequence()));
        }
    }

    void finishRestore() {
        records.findLastRecord().ifPresent(record -> lastRecord = record);
    }

    /** Adds a record of a converted snapshot, and verifies its hash. */
    void restoreRecord(AuditRecord record) {
        appendRecord(record.toBuilder());
        checkState(lastRecord.equals(record), "The audit record with sequence=%s is corrupt", record.getSequence());
    }

    private static RecordKey createActionKey(AuditRecord.Builder action) {
        return RecordKey.fromNumbers(action.getTimeMillis()).appendText(action.getSite() + " " + action.getRequestId());
    }
}
