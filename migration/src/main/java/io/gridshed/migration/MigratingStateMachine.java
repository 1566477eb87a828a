package io.gridshed.migration;

import io.gridshed.migration.proto.SnapshotStart;
import io.gridshed.registry.format.ClusterVersion;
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
 * Gives a log's entries of versions 1 to 4 to their frozen state machine, and later ones to the live one. The migration is pending up to
 * the checkpoint, which is the first entry of version 6 or higher. Thread-safe.
 */
final class MigratingStateMachine implements StateMachine {
    /** The version to which the frozen state is converted. The live state machine replays it, and converts it at the checkpoint. */
    static final int CONVERTED_VERSION = 5;

    private static final Logger LOG = LoggerFactory.getLogger(MigratingStateMachine.class);
    private static final int LAST_FROZEN_VERSION = CONVERTED_VERSION - 1;
    private static final byte[] NO_RESULT = {};
    private static final byte[] VERSION_5_CHECKPOINT = ClusterVersion.createEntry(CONVERTED_VERSION);

    private final StateMachine live;
    private final Supplier<ReleasedStateMachine> createReleased;
    private final String snapshotFileName;
    private final Path temporaryDirectory;
    private final int checkpointVersion;

    /** Null unless the state has one of the frozen versions. */
    private @Nullable ReleasedStateMachine released;

    /** The version of the checkpoint for which {@link #live} holds the conversion of the present state of {@link #released}, or 0. */
    private int preparedVersion;

    /** The highest of an entry or snapshot, and at least {@link #LAST_FROZEN_VERSION}. */
    private volatile int version = LAST_FROZEN_VERSION;

    private boolean isSnapshotRequired;

    MigratingStateMachine(
            StateMachine live,
            Supplier<ReleasedStateMachine> createReleased,
            String snapshotFileName,
            Path nodeDirectory,
            int checkpointVersion) {
        this.checkpointVersion = checkpointVersion;
        this.live = live;
        this.createReleased = createReleased;
        this.snapshotFileName = snapshotFileName;
        temporaryDirectory = nodeDirectory.resolve("migration");
    }

    @Override
    public synchronized byte[] applyEntry(long index, byte[] entry) {
        int entryVersion = Math.max(LAST_FROZEN_VERSION, Checkpoints.readFormatVersion(entry));
        if (entryVersion < Math.min(version, ClusterVersion.PREVIOUS)) {
            return skipEntry(index);
        }
        if (entryVersion == LAST_FROZEN_VERSION) {
            return replayEntry(index, entry);
        }
        boolean isMigration = entryVersion > version && (released != null || version >= CONVERTED_VERSION);
        convertState(entryVersion);
        released = null;
        // The archive's hash chain has no checkpoint of version 5.
        byte[] result = Arrays.equals(entry, VERSION_5_CHECKPOINT) ? NO_RESULT : live.applyEntry(index, entry);
        version = Math.max(version, entryVersion);
        if (isMigration) {
            isSnapshotRequired = true;
            LOG.info("Migrated the state of an earlier release to format_version={} at index={}", version, index);
        }
        return result;
    }

    @Override
    public synchronized Snapshot captureSnapshot() {
        isSnapshotRequired = false;
        return (version == LAST_FROZEN_VERSION ? getReleased() : live).captureSnapshot();
    }

    @Override
    public synchronized void restoreSnapshot(Path directory) throws IOException {
        int snapshotVersion = Math.max(LAST_FROZEN_VERSION, readSnapshotVersion(directory.resolve(snapshotFileName)));
        if (snapshotVersion == LAST_FROZEN_VERSION) {
            preparedVersion = 0;
            getReleased().restoreSnapshot(directory);
        } else {
            live.restoreSnapshot(directory);
            released = null;
        }
        version = snapshotVersion;
    }

    @Override
    public boolean isMigrationPending() {
        return version < ClusterVersion.PREVIOUS;
    }

    @Override
    public byte[] prepareCheckpoint() {
        convertState(checkpointVersion);
        return ClusterVersion.createEntry(checkpointVersion);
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
    private synchronized void convertState(int targetVersion) {
        if (released == null || preparedVersion == targetVersion) {
            return;
        }
        preparedVersion = 0;
        writeConvertedSnapshot(released, targetVersion > CONVERTED_VERSION);
        SnapshotConverter.runStep("LoadSnapshot", () -> {
            try {
                live.restoreSnapshot(temporaryDirectory);
            } finally {
                DurableFiles.deleteTree(temporaryDirectory);
            }
        });
        preparedVersion = targetVersion;
    }

    /** The messages are garbage by the time that the live state machine loads them, so memory holds two copies at most. */
    private void writeConvertedSnapshot(ReleasedStateMachine source, boolean skipsVersion5) {
        var parts = source.convertState(skipsVersion5);
        SnapshotConverter.runStep(
                "WriteSnapshot",
                () -> MessageFiles.writeMessages(
                        Files.createDirectories(temporaryDirectory).resolve(snapshotFileName), parts.stream()));
    }

    private byte[] replayEntry(long index, byte[] entry) {
        preparedVersion = 0;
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

    private ReleasedStateMachine getReleased() {
        if (released == null) {
            released = createReleased.get();
        }
        return released;
    }

    private static int readSnapshotVersion(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            SnapshotStart start = SnapshotStart.parseDelimitedFrom(input);
            return start == null ? ClusterVersion.PREVIOUS : start.getHeader().getFormatVersion();
        }
    }
}
