package io.gridshed.core.center;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.gridshed.core.center.proto.AuditRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Every operator action in order. Each record's hash covers its fields and the previous record's hash. */
public final class AuditLog {
    private final List<AuditRecord> records = new ArrayList<>();

    AuditLog() {}

    /** Returns 0 if the log is empty. */
    public long getLastSequence() {
        return records.size();
    }

    /** Returns up to {@code maxCount} records that follow {@code afterSequence}, oldest first. */
    public List<AuditRecord> listRecords(long afterSequence, int maxCount) {
        int startIndex = (int) Math.min(afterSequence, records.size());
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

    /** Returns whether a record has the site, request and time of {@code action}. This scans the log. */
    boolean containsAction(AuditRecord.Builder action) {
        return records.stream()
                .anyMatch(record -> record.getTimeMillis() == action.getTimeMillis()
                        && record.getRequestId().equals(action.getRequestId())
                        && record.getSite().equals(action.getSite()));
    }

    void appendRecord(AuditRecord.Builder record) {
        record.setSequence(records.size() + 1L);
        String previousHash = records.isEmpty() ? "" : records.getLast().getHash();
        records.add(record.setHash(computeHash(previousHash, record.build())).build());
    }

    void restoreRecord(AuditRecord record) {
        appendRecord(record.toBuilder());
        checkState(
                records.getLast().equals(record), "The audit record with sequence=%s is corrupt", record.getSequence());
    }
}
