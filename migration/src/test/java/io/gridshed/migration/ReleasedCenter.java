package io.gridshed.migration;

import com.google.protobuf.TextFormat;
import io.gridshed.centerstate.CenterState;
import io.gridshed.migration.v4.center.CenterStateV4;
import io.gridshed.migration.v4.proto.CenterLogV4.CenterEntry;
import io.gridshed.registry.results.ResultVersionChains;
import io.gridshed.settlement.readings.ReadingGrid;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** A center with the regions north and south under an earlier release, for the test of a {@link MigrationStep}. */
final class ReleasedCenter {
    long nowMillis = 1_800_000_000_000L;
    int formatVersion = 4;

    private final CenterMigration migration = new CenterMigration(new ReadingGrid(60));

    /** Passes each center snapshot of the releases' simulations to {@code check}. */
    static void forEachRecordedState(Consumer<ReleasedCenter> check) throws IOException {
        RecordedSnapshots.forEachSnapshot("center.pb", directory -> {
            var center = new ReleasedCenter();
            center.migration.restoreSnapshot(directory);
            check.accept(center);
        });
    }

    CenterStateV4 getState() {
        return migration.getState();
    }

    /** Applies the content of a {@code CenterEntry}, in protobuf's text format. */
    void applyEntry(String content) throws IOException {
        var entry = CenterEntry.newBuilder()
                .setFormatVersion(formatVersion)
                .setTimeMillis(nowMillis)
                .addAllRegions(List.of("north", "south"));
        TextFormat.merge(content, entry);
        getState().applyEntry(entry.build());
    }

    /** Runs every step, and loads the result. */
    CenterState migrateState() {
        var live = new CenterState(new ResultVersionChains());
        migration.convertState(/* skipsVersion5= */ true).forEach(live::restoreRecord);
        return live;
    }
}
