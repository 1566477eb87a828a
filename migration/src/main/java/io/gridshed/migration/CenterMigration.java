package io.gridshed.migration;

import static com.google.common.base.Preconditions.checkArgument;
import static io.gridshed.registry.format.StoredMessages.parseMessage;

import io.gridshed.migration.v4.center.CenterStateV4;
import io.gridshed.migration.v4.center.ResultVersionChainsV4;
import io.gridshed.migration.v4.proto.CenterLogV4;
import io.gridshed.proto.center.SnapshotRecord;
import io.gridshed.replication.MessageFiles;
import io.gridshed.replication.StateMachine;
import io.gridshed.settlement.readings.ReadingGrid;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Replays a center's log of format versions 1 to 4, and converts its state. */
public final class CenterMigration implements ReleasedStateMachine {
    private static final String FILE_NAME = "center.pb";

    private final ReadingGrid grid;
    private CenterStateV4 state = new CenterStateV4(new ResultVersionChainsV4());

    CenterMigration(ReadingGrid grid) {
        this.grid = grid;
    }

    /** Returns {@code live} with the ability to start from an earlier release's log. */
    public static StateMachine wrapStateMachine(
            StateMachine live, Path nodeDirectory, ReadingGrid grid, int checkpointVersion) {
        return new MigratingStateMachine(
                live, () -> new CenterMigration(grid), FILE_NAME, nodeDirectory, checkpointVersion);
    }

    private List<MigrationStep<CenterStateV4, SnapshotRecord>> listSteps(boolean skipsVersion5) {
        List<MigrationStep<CenterStateV4, SnapshotRecord>> steps = new ArrayList<>();
        steps.add(new DeviceColumnStep<>(
                SnapshotRecord::getDevicePage,
                page -> SnapshotRecord.newBuilder().setDevicePage(page).build()));
        steps.add(new OpenAdrEventStep());
        steps.add(new RecoveryRecordStep());
        steps.add(new DecisionPrincipalStep());
        steps.add(new CenterOwnershipStep(grid));
        if (skipsVersion5) {
            steps.add(new TransferRestSteps.CenterStep());
        }
        return steps;
    }

    CenterStateV4 getState() {
        return state;
    }

    @Override
    public List<SnapshotRecord> convertState(boolean skipsVersion5) {
        List<SnapshotRecord> records = SnapshotConverter.convertParts(
                state, state.captureSnapshot(), SnapshotRecord.parser(), listSteps(skipsVersion5));
        SnapshotRecord.Builder header = records.getFirst().toBuilder();
        header.getHeaderBuilder().setFormatVersion(MigratingStateMachine.CONVERTED_VERSION);
        records.set(0, header.build());
        return records;
    }

    @Override
    public byte[] applyEntry(long index, byte[] entry) {
        return state.applyEntry(parseMessage(CenterLogV4.CenterEntry.parser(), entry, "The entry at index=" + index));
    }

    @Override
    public Snapshot captureSnapshot() {
        var records = state.captureSnapshot();
        return directory -> MessageFiles.writeMessages(directory.resolve(FILE_NAME), records);
    }

    @Override
    public void restoreSnapshot(Path directory) throws IOException {
        var restored = new CenterStateV4(new ResultVersionChainsV4());
        MessageFiles.readMessages(directory.resolve(FILE_NAME), CenterLogV4.SnapshotRecord.parser(), records -> {
            CenterLogV4.SnapshotRecord record;
            do {
                checkArgument(records.hasNext(), "The snapshot ends before its last record");
                record = records.next();
                restored.restoreRecord(record);
            } while (!record.hasResultVersions());
        });
        state = restored;
    }
}
