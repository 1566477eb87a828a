package io.gridshed.cli.backup;

import io.gridshed.cell.readings.ReadingsStateMachine;
import io.gridshed.cell.readings.store.SegmentStore;
import io.gridshed.cell.results.ResultStore;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.replication.DurableFiles;
import io.gridshed.server.store.RecordStorage;
import io.gridshed.settlement.readings.ReadingGrid;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Holds the files of state machines that no log drives, until it is closed. A failed write of a store fails its next use. */
final class StagingDirectory implements AutoCloseable {
    private final Path root;
    private final List<Runnable> closers = new ArrayList<>();

    /** Deletes what an interrupted command has left in {@code root}. */
    StagingDirectory(Path root) throws IOException {
        this.root = root;
        DurableFiles.deleteTree(root);
        ClusterDirectory.createPrivateDirectories(root);
    }

    Path resolvePath(String name) {
        return root.resolve(name);
    }

    Path createDirectory() throws IOException {
        return Files.createTempDirectory(root, "snapshot");
    }

    RecordStorage createStorage() throws IOException {
        RecordStorage storage = RecordStorage.createOnDisk(createDirectory(), _ -> {});
        closers.add(storage::close);
        return storage;
    }

    /** Returns the result of {@code task}, which gets an empty state machine that is valid until it returns. */
    <T> T callWithReadings(int readingIntervalS, ReadingsTask<T> task) throws IOException {
        var grid = new ReadingGrid(readingIntervalS);
        try (var store = new SegmentStore(createDirectory(), grid, SegmentStore.DEFAULT_MEMTABLE_BYTES, _ -> {})) {
            var results = new ResultStore(createStorage());
            return task.runTask(new ReadingsStateMachine(grid, store, results, results));
        }
    }

    @FunctionalInterface
    interface ReadingsTask<T> {
        T runTask(ReadingsStateMachine readings) throws IOException;
    }

    @Override
    public void close() throws IOException {
        closers.forEach(Runnable::run);
        DurableFiles.deleteTree(root);
    }
}
