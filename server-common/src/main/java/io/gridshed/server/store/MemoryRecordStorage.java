package io.gridshed.server.store;

import io.gridshed.registry.store.MemoryRecordStore;
import io.gridshed.registry.store.RecordStore;
import io.gridshed.replication.DurableFiles;
import io.gridshed.replication.StateMachine;
import java.io.IOException;
import java.nio.file.Path;

/** See {@link RecordStorage#IN_MEMORY}. */
final class MemoryRecordStorage implements RecordStorage {
    @Override
    public RecordStore createStore() {
        return new MemoryRecordStore();
    }

    @Override
    public RecordStore restoreStore(Path snapshotDirectory) throws IOException {

        Path workingDirectory = snapshotDirectory.resolveSibling(snapshotDirectory.getFileName() + "-records");
        try (RecordStorage source = RecordStorage.createOnDisk(workingDirectory, _ -> {})) {
            return MemoryRecordStore.copyOf(source.restoreStore(snapshotDirectory));
        } finally {
            DurableFiles.deleteTree(workingDirectory);
        }
    }

    @Override
    public StateMachine.Snapshot captureSnapshot() {
        return _ -> {};
    }

    @Override
    public void close() {}
}
