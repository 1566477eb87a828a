package io.gridshed.migration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.migration.v4.proto.ControlLogV4.ControlEntry;
import io.gridshed.migration.v4.proto.RegionModelV4.ControlResult;
import io.gridshed.migration.v4.proto.RegionModelV4.Rejection;
import io.gridshed.migration.v4.region.RegionStateMachineV4;
import io.gridshed.settlement.readings.ReadingGrid;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;

/** A region under an earlier release, for the test of a {@link MigrationStep}. Entries are in protobuf's text format. */
final class ReleasedRegion {
    long nowMillis = 1_800_000_000_000L;
    int formatVersion = 4;

    private final ControlMigration migration = new ControlMigration(Path.of("target"), new ReadingGrid(60));

    private ReleasedRegion() {}

    /** Returns a region with epoch 1. */
    static ReleasedRegion createRegion(int formatVersion) throws IOException {
        var region = new ReleasedRegion();
        region.formatVersion = formatVersion;
        region.applyEntry("initialize_cell_id: 'cell'");
        region.applyChange("set_epoch { cell_id: 'cell' epoch: 1 }");
        return region;
    }

    /** Passes each control snapshot of the releases' simulations to {@code check}. */
    static void forEachRecordedState(Consumer<ReleasedRegion> check) throws IOException {
        RecordedSnapshots.forEachSnapshot("region-state.pb", directory -> {
            var region = new ReleasedRegion();
            region.migration.restoreSnapshot(directory);
            check.accept(region);
        });
    }

    RegionStateMachineV4 getState() {
        return migration.getState();
    }

    /** Applies the content of a {@code ControlEntry}, which must not be rejected. */
    ControlResult applyEntry(String content) throws IOException {
        var entry = ControlEntry.newBuilder().setFormatVersion(formatVersion).setTimeMillis(nowMillis);
        TextFormat.merge(content, entry);
        ControlResult result = getState().applyEntry(getState().getAppliedIndex() + 1, entry.build());
        assertThat(result.getRejection()).as(result.getDetail()).isEqualTo(Rejection.REJECTION_NONE);
        return result;
    }

    /** Applies the content of the center's next {@code RegistryChange}. */
    ControlResult applyChange(String content) throws IOException {
        return applyEntry("registry_change { center_sequence: %d %s }"
                .formatted(getState().getHeader().getLastCenterSequence() + 1, content));
    }

    /** Runs every step, and loads the result. */
    CellStateMachine migrateState() {
        var live = new CellStateMachine();
        live.restoreSnapshot(migration.convertState(/* skipsVersion5= */ true).iterator());
        return live;
    }
}
