package io.gridshed.center.service;

import io.gridshed.api.http.Page;
import io.gridshed.api.http.PageRequest;
import io.gridshed.api.operator.AuditEntry;
import io.gridshed.center.log.CenterReplica;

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

    public Page<AuditEntry> listEntries(PageRequest page, boolean isNewestFirst) {
        return replica.readCurrentState(state -> page.readLog(
                state.getAuditLog().getLastSequence(),
                isNewestFirst,
                (afterSequence, maxCount) -> state.getAuditLog().listRecords(afterSequence, maxCount).stream()
                        .map(AuditEntry::fromRecord)
                        .toList()));
    }
}
