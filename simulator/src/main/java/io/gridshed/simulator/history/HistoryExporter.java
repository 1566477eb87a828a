package io.gridshed.simulator.history;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;

/** Writes the text form of a binary history, for checkers that share no code with the simulator. */
public final class HistoryExporter {
    private static final List<HistoryTable<?>> FLEET_TABLES = List.of(
            HistoryTables.DEVICE_LOG,
            HistoryTables.ACKNOWLEDGED_READINGS,
            HistoryTables.RECONNECTS,
            HistoryTables.OUTAGE_RETURNS);

    private HistoryExporter() {}

    /** Adds the text files to {@code directory}. Returns false, and writes nothing, if it has them already. */
    public static boolean exportHistory(Path directory) throws IOException {
        var reader = new HistoryReader(directory);
        reader.checkCompleteness();
        BinaryHistory history = reader.findBinaryHistory();
        if (history == null || Files.exists(directory.resolve(HistoryTables.DEVICES.formatFileName("")))) {
            return false;
        }
        // The files appear only when all are complete, so that an interrupted export can be repeated.
        Path workDirectory = Files.createTempDirectory(directory, "export-");
        try {
            writeFiles(history, workDirectory);
            List<Path> files = new ArrayList<>(MoreFiles.listFiles(workDirectory));
            files.sort(Comparator.comparing(file -> file.endsWith(HistoryTables.DEVICES.formatFileName(""))));
            for (Path file : files) {
                Files.move(file, directory.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
            }
        } catch (UncheckedIOException e) {
            throw new IOException(e.getMessage(), e);
        } finally {
            MoreFiles.deleteRecursively(workDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
        return true;
    }

    private static void writeFiles(BinaryHistory history, Path directory) throws IOException {
        try (HistoryWriter writer = HistoryWriter.createWriter(directory)) {
            List<Runnable> tasks = new ArrayList<>();
            tasks.add(() -> copyTable(history, HistoryTables.DEVICES, writer, ""));
            tasks.add(() -> {
                history.forEachRecord(HistoryFile.ROUNDS, round -> writer.appendRecord(HistoryFile.ROUNDS, round));
                history.forEachRecord(
                        HistoryFile.RESULT_ROWS, row -> writer.appendRecord(HistoryFile.RESULT_ROWS, row));
            });
            SortedMap<Path, BinaryHistory> parts = history.splitBlocks(BlockFile.Block::file);
            for (Path file : history.reader().listFiles(BlockFile.DEVICE_BASE_NAME, BlockFile.EXTENSION)) {
                String suffix = MoreFiles.getNameWithoutExtension(file).substring(BlockFile.DEVICE_BASE_NAME.length());
                BinaryHistory part =
                        parts.getOrDefault(file, new BinaryHistory(history.reader(), List.of(), List.of()));
                FLEET_TABLES.forEach(table -> tasks.add(() -> copyTable(part, table, writer, suffix)));
            }
            tasks.parallelStream().forEach(Runnable::run);
        }
    }

    private static <T> void copyTable(
            HistorySource source, HistoryTable<T> table, HistoryWriter writer, String suffix) {
        try (TableWriter<T> output = writer.createTableWriter(table, suffix)) {
            source.forEachRow(table, output::addRow);
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }
}
