package io.gridshed.simulator.history;

import com.google.common.io.Closer;
import io.gridshed.api.format.Mappers;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * Writes one process's part of a history directory. Parts have distinct file names, so the directories of several
 * machines merge by copying. Existing files are never overwritten. Thread-safe.
 */
public final class HistoryWriter implements Closeable {
    private final Path directory;
    private final String partSuffix;
    private final Map<HistoryFile<?>, OutputStream> streams = new HashMap<>();

    private HistoryWriter(Path directory, String partSuffix) throws IOException {
        this.directory = Files.createDirectories(directory);
        this.partSuffix = partSuffix;
    }

    /** Opens the writer of the process that runs the timeline. */
    public static HistoryWriter create(Path directory) throws IOException {
        return new HistoryWriter(directory, "");
    }

    /** Opens the writer of one shard of a fleet. */
    public static HistoryWriter createForShard(Path directory, int shardNumber) throws IOException {
        return new HistoryWriter(directory, "-shard" + shardNumber);
    }

    /** Appends one line. An uncompressed file is flushed, so that it survives a crash of this process. */
    public synchronized <T> void appendRecord(HistoryFile<T> file, T record) {
        Path path = directory.resolve(file.baseName() + partSuffix + file.getExtension());
        try {
            OutputStream stream = streams.get(file);
            if (stream == null) {
                stream = HistoryStreams.createFile(path);
                streams.put(file, stream);
            }
            stream.write(Mappers.JSON.writeValueAsBytes(record));
            stream.write('\n');
            if (!file.isCompressed()) {
                stream.flush();
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write " + path, e);
        }
    }

    /** Creates {@code devices.csv}, which exactly one part writes. The caller closes it. */
    public TableWriter<DeviceRow> createDeviceTable() throws IOException {
        HistoryTable<DeviceRow> table = HistoryTables.DEVICES;
        return new TableWriter<>(directory.resolve(table.getBaseName() + table.getExtension()), table);
    }

    /** Creates this part's file {@code fileNumber} of {@code table}. The caller closes it. */
    public <T> TableWriter<T> createTable(HistoryTable<T> table, int fileNumber) throws IOException {
        return new TableWriter<>(
                directory.resolve(table.getBaseName() + partSuffix + "-" + fileNumber + table.getExtension()), table);
    }

    @Override
    public synchronized void close() throws IOException {
        try (Closer closer = Closer.create()) {
            streams.values().forEach(closer::register);
            streams.clear();
        }
    }
}
