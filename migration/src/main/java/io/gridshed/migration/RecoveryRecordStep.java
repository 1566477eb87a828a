package io.gridshed.migration;

import io.gridshed.migration.v4.center.CenterStateV4;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.center.SnapshotRecord;
import java.util.List;

/** Removes the undelivered recovery records from the outbox. The archive has replaced them, so their changes are now empty. */
final class RecoveryRecordStep implements MigrationStep<CenterStateV4, SnapshotRecord> {
    @Override
    public void convertState(CenterStateV4 released, List<SnapshotRecord> parts) {
        parts.removeIf(part -> part.getOutboxItem().hasChange()
                && part.getOutboxItem().getChange().getChangeCase() == RegistryChange.ChangeCase.CHANGE_NOT_SET);
    }
}
