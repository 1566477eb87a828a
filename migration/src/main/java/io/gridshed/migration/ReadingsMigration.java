package io.gridshed.migration;

import io.gridshed.registry.format.ClusterVersion;
import io.gridshed.replication.StateMachine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/**
 * Keeps a node from proposing to the readings log before a checkpoint, since its entries would stop the nodes of an earlier
 * release. The live state machine reads the old entries and snapshots itself. A snapshot does not say whether a checkpoint
 * preceded it, so a start from one may commit another.
 */
public final class ReadingsMigration implements StateMachine {
    private static final int LAST_RELEASED_VERSION = 4;
    private static final byte[] CHECKPOINT = ClusterVersion.createEntry(LAST_RELEASED_VERSION + 1);
    private static final byte[] RELEASED_CHECKPOINT = ClusterVersion.createEntry(LAST_RELEASED_VERSION);

    private final StateMachine live;
    private final CompletableFuture<?> controlReady;
    private final CompletableFuture<Void> checkpointApplied = new CompletableFuture<>();

    /** @param controlReady precedes the checkpoint, so that a failed migration of the control log leaves both logs unchanged */
    public ReadingsMigration(StateMachine live, CompletableFuture<?> controlReady) {
        this.live = live;
        this.controlReady = controlReady;
    }

    @Override
    public byte[] applyEntry(long index, byte[] entry) {
        if (isMigrationPending() && Checkpoints.readFormatVersion(entry) > LAST_RELEASED_VERSION) {
            checkpointApplied.complete(null);
        }
        return Arrays.equals(entry, CHECKPOINT) || Arrays.equals(entry, RELEASED_CHECKPOINT)
                ? new byte[0]
                : live.applyEntry(index, entry);
    }

    @Override
    public Snapshot captureSnapshot() {
        return live.captureSnapshot();
    }

    @Override
    public void restoreSnapshot(Path directory) throws IOException {
        live.restoreSnapshot(directory);
    }

    @Override
    public boolean isMigrationPending() {
        return !checkpointApplied.isDone();
    }

    @Override
    public byte[] prepareCheckpoint() {
        try {
            CompletableFuture.anyOf(controlReady, checkpointApplied).get();
            return CHECKPOINT.clone();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("The readings log is closing", e);
        } catch (ExecutionException e) {
            throw new IllegalStateException("The control log has failed", e);
        }
    }
}
