package io.gridshed.center.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.gridshed.api.format.Mappers;
import io.gridshed.api.http.Page;
import io.gridshed.api.http.PageRequest;
import io.gridshed.api.operator.AuditEntry;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.core.center.AuditLog;
import io.gridshed.core.center.proto.AuditRecord;
import java.util.List;

/** Reads the audit log, and records actions whose state is kept elsewhere. */
public final class AuditService {
    private final CenterReplica replica;

    AuditService(CenterReplica replica) {
        this.replica = replica;
    }

    /** @param arguments a JSON-serializable value */
    public void recordAction(String principal, String action, Object arguments) {
        new RequestRunner(replica).recordAction(principal, action, arguments);
    }

    /** Implements {@link RequestAuditor}. The identifier covers the content, so that a reused key cannot hide an action. */
    public void recordRequest(Caller caller, String action, Object arguments) {
        String content = Mappers.JSON
                .valueToTree(List.of(caller.principal(), action, arguments))
                .toString();
        String requestId = caller.requestId() + "/" + Hashing.sha256().hashString(content, UTF_8);
        new RequestRunner(replica)
                .commitRequest(
                        new Caller(caller.principal(), requestId),
                        action,
                        arguments,
                        request -> request.setIsRepeatable(true));
    }

    /** The cursor is the sequence of the last record that was read, which a restore may have lost. */
    public Page<AuditEntry> listEntries(PageRequest page, boolean isNewestFirst) {
        long cursor = page.getNumericCursor(isNewestFirst ? Long.MAX_VALUE : 0);
        return replica.readCurrentState(state -> {
            AuditLog log = state.getAuditLog();
            long position = isNewestFirst ? log.countRecordsUpTo(cursor - 1) + 1L : log.countRecordsUpTo(cursor);
            Page<AuditRecord> records = new PageRequest(Long.toString(position), page.limit())
                    .readLog(
                            log.getRecordCount(),
                            isNewestFirst,
                            (startIndex, maxCount) -> log.listRecords(Math.toIntExact(startIndex), maxCount));
            return new Page<>(
                    records.items().stream().map(AuditEntry::fromRecord).toList(),
                    records.nextCursor() == null
                            ? null
                            : Long.toString(records.items().getLast().getSequence()));
        });
    }
}
