package io.gridshed.simulator.history;

import com.google.common.io.Closer;
import io.gridshed.files.format.Mappers;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Writes one process's part of a history directory. Parts have distinct file names, so the directories of several
 * machines merge by copying. Existing files are never overwritten. Thread-safe.
 */
public final class HistoryWriter implements Closeable {
    private static final Pattern SERVER_ROWS_NAME =
            Pattern.compile(BlockFile.SERVER_BASE_NAME + ".*-for([0-9]+)" + Pattern.quote(BlockFile.EXTENSION));

    private final Path directory;
    private final boolean isDiscarding;
    private final String partSuffix;
    private final Map<HistoryFile<?>, OutputStream> streams = new HashMap<>();

    private HistoryWriter(Path directory, String partSuffix, boolean isDiscarding) {
        this.directory = directory;
        this.isDiscarding = isDiscarding;
        this.partSuffix = partSuffix;
    }

    /** Opens the writer of the process that runs the timeline. */
    public static HistoryWriter createWriter(Path directory) throws IOException {
        return new HistoryWriter(Files.createDirectories(directory), "", false);
    }

    /** Opens the writer of one shard of a fleet. */
    public static HistoryWriter createForShard(Path directory, int shardNumber) throws IOException {
        return new HistoryWriter(Files.createDirectories(directory), "-shard" + shardNumber, false);
    }

    /** Opens the writer of the server faults on one of several machines. */
    public static HistoryWriter createForServerMachine(Path directory, int machineNumber) throws IOException {
        return new HistoryWriter(Files.createDirectories(directory), "-machine" + machineNumber, false);
    }

    /** Returns a writer that creates no files. */
    public static HistoryWriter createDiscarding() {
        return new HistoryWriter(Path.of(""), "", true);
    }

    /** Appends one line. An uncompressed file is flushed, so that it survives a crash of this process. */
    public synchronized <T> void appendRecord(HistoryFile<T> file, T record) {
        Path path = directory.resolve(file.baseName() + partSuffix + file.getExtension());
        try {
            OutputStream stream = streams.get(file);
            if (stream == null) {
                stream = createFile(path);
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

    /** Creates this part's file {@code fileNumber} of the fleet's rows. The caller closes it. */
    public BlockFileWriter createDeviceRows(int fileNumber) throws IOException {
        return createBlockFile(BlockFile.DEVICE_BASE_NAME + partSuffix + "-" + fileNumber + BlockFile.EXTENSION);
    }

    /** Creates the file of the rounds' devices and results' rows that this part reads for {@code ownerShard}. The caller closes it. */
    public BlockFileWriter createServerRows(int ownerShard) throws IOException {
        return createBlockFile(BlockFile.SERVER_BASE_NAME + partSuffix + "-for" + ownerShard + BlockFile.EXTENSION);
    }

    /** Returns the index of the shard for which {@link #createServerRows} created {@code file}, or -1 for any other file. */
    public static int findOwnerShard(Path file) {
        Matcher matcher = SERVER_ROWS_NAME.matcher(file.getFileName().toString());
        return matcher.matches() ? Integer.parseInt(matcher.group(1)) : -1;
    }

    /** Creates {@code devices.csv} of a text history, which exactly one part writes. The caller closes it. */
    public TableWriter<DeviceRow> createDeviceTable() throws IOException {
        return createTableWriter(HistoryTables.DEVICES, "");
    }

    /** Creates this part's CSV file {@code fileNumber} of {@code table}. The caller closes it. */
    public <T> TableWriter<T> createTable(HistoryTable<T> table, int fileNumber) throws IOException {
        return createTableWriter(table, partSuffix + "-" + fileNumber);
    }

    @Override
    public synchronized void close() throws IOException {
        try (Closer closer = Closer.create()) {
            streams.values().forEach(closer::register);
            streams.clear();
        }
    }

    private BlockFileWriter createBlockFile(String name) throws IOException {
        Path file = directory.resolve(name);
        return new BlockFileWriter(file, createFile(file));
    }

    <T> TableWriter<T> createTableWriter(HistoryTable<T> table, String suffix) throws IOException {
        Path file = directory.resolve(table.formatFileName(suffix));
        return new TableWriter<>(file, table, createFile(file));
    }

    private OutputStream createFile(Path file) throws IOException {
        return isDiscarding ? OutputStream.nullOutputStream() : HistoryStreams.createFile(file);
    }
}
