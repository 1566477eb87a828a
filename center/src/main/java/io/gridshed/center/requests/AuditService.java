package io.gridshed.center.requests;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.centerstate.AuditLog;
import io.gridshed.centerstate.CenterState;
import io.gridshed.client.auth.Role;
import io.gridshed.client.http.Page;
import io.gridshed.client.http.PageRequest;
import io.gridshed.client.operator.AuditEntry;
import io.gridshed.files.csv.CsvWriter;
import io.gridshed.files.format.Mappers;
import io.gridshed.proto.center.AuditRecord;
import io.gridshed.proto.center.Refusal;
import io.gridshed.server.http.ScanThrottle;
import io.gridshed.server.http.SearchText;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Reads the audit log, and records actions whose state is kept elsewhere. */
public final class AuditService {
    /** A search reads this many records at a time, so that it does not delay the log's writer. */
    private static final int READ_BATCH_SIZE = 250;

    private final CenterReplica replica;

    public AuditService(CenterReplica replica) {
        this.replica = replica;
    }

    /** @param arguments a JSON-serializable value */
    public void recordAction(String principal, String action, Object arguments) {
        new RequestRunner(replica).recordAction(principal, action, arguments);
    }

    /** Implements {@link RequestAuditor}. */
    public boolean recordRequest(
            Caller caller,
            String action,
            Object arguments,
            Collection<String> deviceIds,
            Supplier<Optional<Refusal>> findRefusal) {
        String content = Mappers.JSON
                .valueToTree(List.of(caller.principal(), action, arguments))
                .toString();
        // Release 0.2.0 appended the hash of the content to the key.
        String legacyRequestId = caller.requestId() + "/" + Hashing.sha256().hashString(content, UTF_8);
        boolean isLegacy =
                replica.readState(state -> state.findDecision(legacyRequestId)).isPresent();
        new RequestRunner(replica)
                .commitRequest(
                        isLegacy ? new Caller(caller.principal(), legacyRequestId, caller.tokenId()) : caller,
                        action,
                        arguments,
                        request -> {
                            request.setIsRepeatable(true).addAllSubjectDeviceIds(deviceIds);
                            findRefusal.get().ifPresent(request::setRefusal);
                        });
        return !isLegacy;
    }

    /** The cursor is the sequence of the last record that was read, which a restore may have lost. */
    public Page<AuditEntry> listEntries(PageRequest page, boolean isNewestFirst, SearchText search, Role role) {
        long cursor = page.getNumericCursor(isNewestFirst ? Long.MAX_VALUE : 0);
        return Page.collectPage(
                streamEntries(cursor, isNewestFirst, search, role),
                page.limit(),
                entry -> Long.toString(entry.sequence()),
                entry -> entry);
    }

    /** Writes the matching entries as CSV, oldest first. */
    public void exportEntries(SearchText search, Role role, OutputStream output) throws IOException {
        Iterator<AuditEntry> entries =
                streamEntries(0, /* isNewestFirst= */ false, search, role).iterator();
        var writer = new CsvWriter(
                output,
                List.of(
                        "sequence",
                        "time",
                        "site",
                        "principal",
                        "action",
                        "subject",
                        "request_id",
                        "refusal",
                        "detail",
                        "hash"));
        while (entries.hasNext()) {
            AuditEntry entry = entries.next();
            writer.addNumber(entry.sequence())
                    .addText(entry.time().toString())
                    .addText(entry.site())
                    .addText(entry.principal())
                    .addText(entry.action())
                    .addText(entry.subject().formatValues())
                    .addText(entry.requestId())
                    .addText(entry.refusal())
                    .addText(entry.detail())
                    .addText(entry.hash())
                    .endRow();
        }
        writer.close();
    }

    private Stream<AuditEntry> streamEntries(long cursor, boolean isNewestFirst, SearchText search, Role role) {
        Stream<RecordWithSubjects> records = Stream.iterate(
                        replica.readCurrentState(state -> readBatch(state, cursor, isNewestFirst, role)),
                        batch -> !batch.isEmpty(),
                        batch -> replica.readState(state ->
                                readBatch(state, batch.getLast().record().getSequence(), isNewestFirst, role)))
                .flatMap(List::stream);
        return ScanThrottle.filterStream(records.map(action -> action.findMatch(search, role)), Optional::isPresent)
                .flatMap(Optional::stream);
    }

    private static List<RecordWithSubjects> readBatch(
            CenterState state, long cursor, boolean isNewestFirst, Role role) {
        AuditLog log = state.getAuditLog();
        List<AuditRecord> records = isNewestFirst
                ? log.streamEarlierRecords(cursor).limit(READ_BATCH_SIZE).toList()
                : log.listRecords(cursor, READ_BATCH_SIZE);
        return records.stream()
                .map(record -> new RecordWithSubjects(record, AuditSubjects.findSubjects(state, record, role)))
                .toList();
    }

    private record RecordWithSubjects(AuditRecord record, AuditSubjects subjects) {
        Optional<AuditEntry> findMatch(SearchText search, Role role) {
            AuditEntry entry = AuditEntry.fromRecord(record, subjects.describeSubject(), role);
            Stream<String> fields = Stream.of(
                    entry.site(),
                    entry.principal(),
                    entry.action(),
                    // The console's label.
                    entry.action().replace('_', ' '),
                    entry.requestId(),
                    entry.refusal(),
                    entry.detail());
            return search.matchesAny(fields) || search.matchesAny(subjects.streamSearchFields())
                    ? Optional.of(entry)
                    : Optional.empty();
        }
    }
}
