package io.gridshed.migration;

import io.gridshed.centerstate.CenterState;
import io.gridshed.migration.v4.center.CenterStateV4;
import io.gridshed.proto.center.SnapshotRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Gives each decision its principal, which before format version 4 only the audit log had. */
final class DecisionPrincipalStep implements MigrationStep<CenterStateV4, SnapshotRecord> {
    @Override
    public void convertState(CenterStateV4 released, List<SnapshotRecord> records) {
        Map<String, String> principalsByRequestId = new HashMap<>();
        records.stream()
                .map(SnapshotRecord::getAuditRecord)
                .filter(audit -> audit.getSite().equals(CenterState.CENTER_SITE))
                .forEach(audit -> principalsByRequestId.putIfAbsent(audit.getRequestId(), audit.getPrincipal()));
        records.replaceAll(record -> {
            if (!record.hasDecision() || !record.getDecision().getPrincipal().isEmpty()) {
                return record;
            }
            SnapshotRecord.Builder completed = record.toBuilder();
            completed
                    .getDecisionBuilder()
                    .setPrincipal(principalsByRequestId.getOrDefault(
                            record.getDecision().getRequestId(), ""));
            return completed.build();
        });
    }
}
