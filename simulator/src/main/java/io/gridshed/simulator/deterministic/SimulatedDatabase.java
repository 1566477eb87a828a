package io.gridshed.simulator.deterministic;

import io.gridshed.proto.store.KeyValue;
import io.gridshed.registry.store.MemoryRecordStore;
import io.gridshed.replication.MessageFiles;
import io.gridshed.server.store.DatabaseStorage;
import io.gridshed.server.store.RecordDatabase;
import io.gridshed.server.store.RecordStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Replaces RocksDB, which has threads of its own and cannot use a simulated file system. A checkpoint is one file. */
final class SimulatedDatabase implements RecordDatabase {
    private static final String FILE_NAME = "entries.pb";
    /** So small that most reads merge the buffer with the database. */
    private static final int MAX_BUFFER_BYTES = 2048;

    private final MemoryRecordStore entries = new MemoryRecordStore();

    private SimulatedDatabase(Path directory) throws IOException {
        if (Files.exists(directory.resolve(FILE_NAME))) {
            MessageFiles.readMessages(
                    directory.resolve(FILE_NAME),
                    KeyValue.parser(),
                    stored -> stored.forEachRemaining(entries::restoreEntry));
        }
    }

    static RecordStorage createStorage(Path directory) {
        return new DatabaseStorage(directory, SimulatedDatabase::new, MAX_BUFFER_BYTES);
    }

    @Override
    public byte @Nullable [] findValue(byte[] key) {
        return entries.findValue(key);
    }

    @Override
    public Iterator<Map.Entry<byte[], byte[]>> readRange(byte[] startKey, byte[] endKey, boolean isDescending) {
        return entries.readRange(startKey, endKey, isDescending);
    }

    @Override
    public void writeChanges(NavigableMap<byte[], Optional<byte[]>> changes) {
        changes.forEach((key, value) -> entries.writeValue(key, value.orElse(null)));
    }

    @Override
    public void writeCheckpoint(Path directory) throws IOException {
        MessageFiles.writeMessages(Files.createDirectory(directory).resolve(FILE_NAME), entries.captureEntries());
    }

    @Override
    public void close() {}
}
