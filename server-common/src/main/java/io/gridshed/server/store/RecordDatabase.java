package io.gridshed.server.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The sorted files behind a {@link BufferedRecordStore}. Only a checkpoint is durable. Thread-safe. */
public interface RecordDatabase extends AutoCloseable {
    @FunctionalInterface
    interface Opener {
        /** @param directory is empty, or has hard links to the files of a checkpoint */
        RecordDatabase openDatabase(Path directory) throws IOException;
    }

    byte @Nullable [] findValue(byte[] key);

    /** See {@link io.gridshed.registry.store.RecordStore#readRange}. */
    Iterator<Map.Entry<byte[], byte[]>> readRange(byte[] startKey, byte[] endKey, boolean isDescending);

    /** @param changes an empty value deletes its key */
    void writeChanges(NavigableMap<byte[], Optional<byte[]>> changes);

    /** Creates {@code directory} with the present entries. */
    void writeCheckpoint(Path directory) throws IOException;

    @Override
    void close();
}
