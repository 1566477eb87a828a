package io.gridshed.migration;

import io.gridshed.migration.proto.SnapshotStart;
import io.gridshed.replication.DurableFiles;
import io.gridshed.replication.MessageFiles;
import io.gridshed.replication.StateMachine;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a log's entries to the state machine of earlier releases up to the checkpoint, which is the first entry of a
 * later version, and to the live one from there on. Thread-safe.
 */
final class MigratingStateMachine implements StateMachine {
    private static final Logger LOG = LoggerFactory.getLogger(MigratingStateMachine.class);
    private static final int LAST_RELEASED_VERSION = 4;
    private static final byte[] NO_RESULT = {};
    private static final byte[] CHECKPOINT = Checkpoints.createEntry(LAST_RELEASED_VERSION + 1);

    private final StateMachine live;
    private final Supplier<ReleasedStateMachine> createReleased;
    private final String snapshotFileName;
    private final Path temporaryDirectory;

    /** Null before the first entry or snapshot of an earlier release, and after the checkpoint. */
    private @Nullable ReleasedStateMachine released;

    /** Whether {@link #live} holds the conversion of the present state of {@link #released}. */
    private boolean isConverted;

    private volatile boolean isMigrationPending = true;
    private boolean isSnapshotRequired;

    MigratingStateMachine(
            StateMachine live,
            Supplier<ReleasedStateMachine> createReleased,
            String snapshotFileName,
            Path nodeDirectory) {
        this.live = live;
        this.createReleased = createReleased;
        this.snapshotFileName = snapshotFileName;
        temporaryDirectory = nodeDirectory.resolve("migration");
    }

    @Override
    public synchronized byte[] applyEntry(long index, byte[] entry) {
        if (Checkpoints.readFormatVersion(entry) <= LAST_RELEASED_VERSION) {
            return isMigrationPending ? replayEntry(index, entry) : skipEntry(index);
        }
        if (isMigrationPending) {
            if (released != null) {
                convertState();
                isSnapshotRequired = true;
                LOG.info("Migrated the state of an earlier release at index={}", index);
            }
            endMigration();
        }
        return Arrays.equals(entry, CHECKPOINT) ? NO_RESULT : live.applyEntry(index, entry);
    }

    @Override
    public synchronized Snapshot captureSnapshot() {
        isSnapshotRequired = false;
        return (isMigrationPending ? getReleased() : live).captureSnapshot();
    }

    @Override
    public synchronized void restoreSnapshot(Path directory) throws IOException {
        if (isReleasedSnapshot(directory.resolve(snapshotFileName))) {
            isMigrationPending = true;
            isConverted = false;
            getReleased().restoreSnapshot(directory);
        } else {
            live.restoreSnapshot(directory);
            endMigration();
        }
    }

    @Override
    public boolean isMigrationPending() {
        return isMigrationPending;
    }

    @Override
    public byte[] prepareCheckpoint() {
        convertState();
        return CHECKPOINT.clone();
    }

    @Override
    public synchronized boolean isSnapshotRequired() {
        return isSnapshotRequired;
    }

    /**
     * Loads what has been restored and applied so far into the live state machine, if that lacks it.
     *
     * @throws IllegalStateException with the name of the step that failed
     */
    private synchronized void convertState() {
        if (released == null || isConverted) {
            return;
        }
        writeConvertedSnapshot(released);
        SnapshotConverter.runStep("LoadSnapshot", () -> {
            try {
                live.restoreSnapshot(temporaryDirectory);
            } finally {
                DurableFiles.deleteTree(temporaryDirectory);
            }
        });
        isConverted = true;
    }

    /** The messages are garbage by the time that the live state machine loads them, so memory holds two copies at most. */
    private void writeConvertedSnapshot(ReleasedStateMachine source) {
        var parts = source.convertState();
        SnapshotConverter.runStep(
                "WriteSnapshot",
                () -> MessageFiles.writeMessages(
                        Files.createDirectories(temporaryDirectory).resolve(snapshotFileName), parts.stream()));
    }

    private byte[] replayEntry(long index, byte[] entry) {
        isConverted = false;
        try {
            return getReleased().applyEntry(index, entry);
        } catch (RuntimeException e) {
            throw new IllegalStateException("The migration failed at step=ReplayEntry index=" + index + ": " + e, e);
        }
    }

    /** The entry's proposer ran an earlier release, and so stopped at the checkpoint without acknowledging the entry. */
    private static byte[] skipEntry(long index) {
        LOG.warn("Skipping the entry at index={}, which an earlier release proposed after the checkpoint", index);
        return NO_RESULT;
    }

    private void endMigration() {
        released = null;
        isMigrationPending = false;
    }

    private ReleasedStateMachine getReleased() {
        if (released == null) {
            released = createReleased.get();
        }
        return released;
    }

    private static boolean isReleasedSnapshot(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            SnapshotStart start = SnapshotStart.parseDelimitedFrom(input);
            return start != null && start.getHeader().getFormatVersion() <= LAST_RELEASED_VERSION;
        }
    }
}
