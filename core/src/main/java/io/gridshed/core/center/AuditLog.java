package io.gridshed.core.center;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import io.gridshed.core.center.proto.AuditRecord;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Every operator action in order. Each record's hash covers its fields and the previous record's hash. */
public final class AuditLog {
    /** In the detail of a region's action, separates the identifiers of its events or exemptions from its reason. */
    public static final String REASON_SEPARATOR = " reason=";

    private record ActionKey(String site, String requestId, long timeMillis) {
        static ActionKey fromRecord(AuditRecord.Builder record) {
            return new ActionKey(record.getSite(), record.getRequestId(), record.getTimeMillis());
        }
    }

    private final RecordList<AuditRecord> records;
    private final Set<ActionKey> regionalActions = new HashSet<>();
    private boolean hasRestore;

    AuditLog(PageStore store) {
        records = new RecordList<>(store, AuditRecord.parser());
    }

    /** Returns 0 if the log is empty. */
    public long getLastSequence() {
        return records.isEmpty() ? 0 : records.getLast().getSequence();
    }

    /** Returns the number of records whose sequence is at most {@code sequence}. */
    public int countRecordsUpTo(long sequence) {
        int index = Collections.binarySearch(Lists.transform(records, AuditRecord::getSequence), sequence);
        return index >= 0 ? index + 1 : -index - 1;
    }

    /** Returns up to {@code maxCount} records from {@code startIndex} on, oldest first. */
    public List<AuditRecord> listRecords(int startIndex, int maxCount) {
        return List.copyOf(records.subList(startIndex, (int) Math.min((long) startIndex + maxCount, records.size())));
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
        return regionalActions.contains(ActionKey.fromRecord(action));
    }

    boolean containsRestore() {
        return hasRestore;
    }

    /** See {@link RecordList#createSnapshot}. */
    List<AuditRecord> createSnapshot() {
        return records.createSnapshot();
    }

    /** Gives {@code record} the next sequence, unless it has a higher one. */
    void appendRecord(AuditRecord.Builder record) {
        record.setSequence(Math.max(
                record.getSequence(), records.isEmpty() ? 1 : records.getLast().getSequence() + 1));
        String previousHash = records.isEmpty() ? "" : records.getLast().getHash();
        records.appendRecord(
                record.setHash(computeHash(previousHash, record.build())).build());
        hasRestore |= record.getAction().equals(CenterRecovery.BACKUP_ACTION);
        if (!record.getSite().equals(CenterState.CENTER_SITE)) {
            regionalActions.add(ActionKey.fromRecord(record));
        }
    }

    void restoreRecord(AuditRecord record) {
        appendRecord(record.toBuilder());
        checkState(
                records.getLast().equals(record), "The audit record with sequence=%s is corrupt", record.getSequence());
    }
}
