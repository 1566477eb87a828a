package io.gridshed.server.store;

import io.gridshed.registry.store.RecordStore;
import io.gridshed.replication.StateMachine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Gives one state machine its {@link RecordStore}, and adds that to its snapshots. The apply thread calls the methods. */
public interface RecordStorage extends AutoCloseable {
    /** Holds every record in the heap, also those of a node's snapshot. For tests and states that are known to be small. */
    RecordStorage IN_MEMORY = new MemoryRecordStorage();

    /**
     * Returns a storage in RocksDB.
     *
     * @param directory for working files, on the file system of the snapshots. Its content is deleted.
     */
    static RecordStorage createOnDisk(Path directory, Consumer<Throwable> fatalErrorHandler) {
        return new DatabaseStorage(
                directory, path -> new RocksDatabase(path, fatalErrorHandler), DatabaseStorage.DEFAULT_BUFFER_BYTES);
    }

    /** Returns the store of the empty state. */
    RecordStore createStore();

    /** Returns a new store with the records of a snapshot. The previous one stays readable until the next capture or restore. */
    RecordStore restoreStore(Path snapshotDirectory) throws IOException;

    /** Captures the newest store. Write the result before the state's other files: changes stay in the heap until then. */
    StateMachine.Snapshot captureSnapshot();

    @Override
    void close();
}
