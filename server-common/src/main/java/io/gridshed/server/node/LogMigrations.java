package io.gridshed.server.node;

import io.gridshed.client.config.ClusterConfig;
import io.gridshed.migration.CenterMigration;
import io.gridshed.migration.ControlMigration;
import io.gridshed.migration.ReadingsMigration;
import io.gridshed.registry.format.ClusterVersion;
import io.gridshed.replication.StateMachine;
import io.gridshed.settlement.readings.ReadingGrid;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/** The only user of the migration module. Every stored log and backup reaches a state machine through it. */
public final class LogMigrations {
    private LogMigrations() {}

    /**
     * Returns {@code live} with the ability to start from an earlier release's entries and snapshots.
     *
     * @param directory the node's directory, or another one for temporary files
     * @param initialClusterVersion see {@link ClusterConfig#getInitialClusterVersion}. A readings log follows its control log instead.
     */
    public static StateMachine wrapStateMachine(
            LogKind kind, StateMachine live, Path directory, int readingIntervalSeconds, int initialClusterVersion) {
        var grid = new ReadingGrid(readingIntervalSeconds);
        return switch (kind) {
            case READINGS -> wrapReadings(live, CompletableFuture.completedFuture(null));
            case CENTER -> CenterMigration.wrapStateMachine(live, directory, grid, initialClusterVersion);
            case CONTROL -> ControlMigration.wrapStateMachine(live, directory, grid, initialClusterVersion);
        };
    }

    /** @param controlReady completes when the node's control log is ready */
    public static StateMachine wrapReadings(StateMachine live, CompletableFuture<?> controlReady) {
        return new ReadingsMigration(live, controlReady);
    }

    /** Converts what a restore has loaded into {@code live} to at least {@code clusterVersion}. {@code index} is above its last entry's. */
    public static void applyCheckpoint(LogKind kind, StateMachine live, long index, int clusterVersion) {
        if (kind != LogKind.READINGS || clusterVersion > ClusterVersion.PREVIOUS) {
            live.applyEntry(index, ClusterVersion.createEntry(clusterVersion));
        }
    }

    /** Loads a snapshot of any release into {@code live}, which no log is driving. Call {@link #applyCheckpoint} afterwards. */
    public static void restoreSnapshot(
            LogKind kind,
            StateMachine live,
            Path snapshotDirectory,
            Path temporaryDirectory,
            int readingIntervalSeconds)
            throws IOException {
        StateMachine stateMachine =
                wrapStateMachine(kind, live, temporaryDirectory, readingIntervalSeconds, ClusterVersion.PREVIOUS);
        stateMachine.restoreSnapshot(snapshotDirectory);
        if (stateMachine.isMigrationPending()) {
            var _ = stateMachine.prepareCheckpoint();
        }
    }
}
