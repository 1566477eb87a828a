package io.gridshed.server.store;

import com.google.common.io.MoreFiles;
import io.gridshed.registry.store.RecordStore;
import io.gridshed.replication.DurableFiles;
import io.gridshed.replication.StateMachine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;

/** Keeps each store in a numbered subdirectory. None outlives the process: a start restores a snapshot and replays the log. */
public final class DatabaseStorage implements RecordStorage {
    static final int DEFAULT_BUFFER_BYTES = 64 << 10;

    private final Path directory;
    private final RecordDatabase.Opener opener;
    private final int maxBufferBytes;
    /** The last is the present one. Requests that began before a restore may still read its predecessor. */
    private final Deque<BufferedRecordStore> stores = new ArrayDeque<>();

    private int storeCount;

    public DatabaseStorage(Path directory, RecordDatabase.Opener opener, int maxBufferBytes) {
        this.directory = directory;
        this.opener = opener;
        this.maxBufferBytes = maxBufferBytes;
    }

    @Override
    public synchronized RecordStore createStore() {
        return addStore();
    }

    @Override
    public synchronized RecordStore restoreStore(Path snapshotDirectory) throws IOException {
        retainNewestStores(1);
        // A killed process has left its stores.
        for (Path child : MoreFiles.listFiles(Files.createDirectories(directory))) {
            if (stores.stream().noneMatch(store -> store.usesDirectory(child))) {
                DurableFiles.deleteTree(child);
            }
        }
        BufferedRecordStore store = addStore();
        store.restoreSnapshot(snapshotDirectory);
        return store;
    }

    @Override
    public synchronized StateMachine.Snapshot captureSnapshot() {
        StateMachine.Snapshot snapshot = stores.getLast().captureSnapshot();
        int capturedStoreCount = storeCount;
        return snapshotDirectory -> {
            snapshot.writeTo(snapshotDirectory);
            synchronized (this) {
                retainNewestStores(storeCount - capturedStoreCount + 1);
            }
        };
    }

    @Override
    public synchronized void close() {
        try {
            retainNewestStores(0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private BufferedRecordStore addStore() {
        storeCount++;
        stores.add(new BufferedRecordStore(directory.resolve(Integer.toString(storeCount)), opener, maxBufferBytes));
        return stores.getLast();
    }

    private void retainNewestStores(int retainedCount) throws IOException {
        while (stores.size() > retainedCount) {
            stores.removeFirst().deleteStore();
        }
    }
}
