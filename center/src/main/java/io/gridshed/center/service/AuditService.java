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

    /** Lists the entries, oldest first. The cursor is the sequence of the last entry that was read. */
    public Page<AuditEntry> listEntries(PageRequest page) {
        long afterSequence = page.getNumericCursor(0);
        return Page.collect(
                replica.readCurrent(state -> state.getAuditLog().listRecords(afterSequence, page.limit() + 1)).stream(),
                page.limit(),
                record -> Long.toString(record.getSequence()),
                AuditEntry::fromRecord);
    }
}
