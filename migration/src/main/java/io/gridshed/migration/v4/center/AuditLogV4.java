package io.gridshed.migration.v4.center;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.gridshed.migration.v4.proto.CenterLogV4.AuditRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Every operator action in order. Each record's hash covers its fields and the previous record's hash. */
public final class AuditLogV4 {
    /** In the detail of a region's action, separates the identifiers of its events or exemptions from its reason. */
    public static final String REASON_SEPARATOR = " reason=";

    private record ActionKey(String site, String requestId, long timeMillis) {
        static ActionKey fromRecord(AuditRecord.Builder record) {
            return new ActionKey(record.getSite(), record.getRequestId(), record.getTimeMillis());
        }
    }

    private final RecordListV4<AuditRecord> records;
    private final Set<ActionKey> regionalActions = new HashSet<>();

    AuditLogV4() {
        records = new RecordListV4<>(AuditRecord.parser());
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

    /** See {@link RecordListV4#createSnapshot}. */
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
        if (!record.getSite().equals(CenterStateV4.CENTER_SITE)) {
            regionalActions.add(ActionKey.fromRecord(record));
        }
    }

    void restoreRecord(AuditRecord record) {
        appendRecord(record.toBuilder());
        checkState(
                records.getLast().equals(record), "The audit record with sequence=%s is corrupt", record.getSequence());
    }
}
