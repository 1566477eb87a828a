package io.gridshed.simulator.history;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.format.Mappers;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Streams the files of a history directory, with the parts of all shards. An absent file has no records. A malformed
 * one is an {@link InvalidInputException} that names the file and line. Thread-safe.
 */
public final class HistoryReader implements HistorySource {
    private final Path directory;

    public HistoryReader(Path directory) {
        if (!Files.isDirectory(directory)) {
            throw new InvalidInputException(directory + ": the history directory does not exist");
        }
        this.directory = directory;
    }

    /** Reads the run's parameters, and checks the format version and that no shard is missing. */
    @Override
    public RunRecord readRun() {
        List<RunRecord> runs = readRecords(HistoryFile.RUN);
        if (runs.isEmpty() || runs.stream().distinct().count() > 1) {
            throw new InvalidInputException(directory + ": expected one run in run*.jsonl, but found " + runs);
        }
        RunRecord run = runs.getFirst();
        if (run.formatVersion() != RunRecord.FORMAT_VERSION) {
            throw new InvalidInputException("%s: format_version=%d is not supported; expected %d"
                    .formatted(directory, run.formatVersion(), RunRecord.FORMAT_VERSION));
        }
        checkShards(run.shardCount());
        return run;
    }

    /** A shard ends with a simulator record. It has a device log per event loop, and one for its offline devices. */
    private void checkShards(int shardCount) {
        List<SimulatorRecord> shards = readRecords(HistoryFile.SIMULATOR);
        int expectedLogCount =
                shards.stream().mapToInt(shard -> shard.threadCount() + 1).sum();
        int logCount = listFiles(HistoryTables.DEVICE_LOG).size();
        if (shardCount > 0 && (shards.size() != shardCount || logCount != expectedLogCount)) {
            throw new InvalidInputException(
                    "%s: the run has shard_count=%d, but the directory has the output of %d finished shards and %d of their %d device logs. Copy every shard's files into it."
                            .formatted(directory, shardCount, shards.size(), logCount, expectedLogCount));
        }
    }

    @Override
    public <T> void forEachRecord(HistoryFile<T> file, Consumer<T> consumer) {
        ObjectReader reader =
                Mappers.JSON.readerFor(file.recordType()).without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
        for (Path path : listFiles(file.baseName(), file.getExtension())) {
            long lineNumber = 0;
            try (var lines =
                    new BufferedReader(new InputStreamReader(HistoryStreams.openFile(path), StandardCharsets.UTF_8))) {
                for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                    lineNumber++;
                    if (!line.isBlank()) {
                        consumer.accept(reader.readValue(line));
                    }
                }
            } catch (JsonProcessingException e) {
                throw new InvalidInputException(
                        "%s, line %d: %s".formatted(path, lineNumber, Mappers.describeError(e)));
            } catch (IOException e) {
                throw createReadError(path, e);
            }
        }
    }

    /** Lists the files of {@code table} in name order. They hold disjoint devices, so they can be read in parallel. */
    public List<Path> listFiles(HistoryTable<?> table) {
        return listFiles(table.getBaseName(), table.getExtension());
    }

    /** Reads all files of {@code table} on the calling thread. */
    @Override
    public <T> void forEachRow(HistoryTable<T> table, Consumer<T> consumer) {
        listFiles(table).forEach(file -> forEachRow(table, file, consumer));
    }

    public <T> void forEachRow(HistoryTable<T> table, Path file, Consumer<T> consumer) {
        try (CsvReader reader =
                CsvReader.openReader(HistoryStreams.openFile(file), file.toString(), table.getRequiredColumns())) {
            Supplier<T> parser = table.createParser(table.bindColumns(reader));
            while (reader.nextRow()) {
                consumer.accept(parser.get());
            }
        } catch (IOException e) {
            throw createReadError(file, e);
        }
    }

    private List<Path> listFiles(String baseName, String extension) {
        List<Path> files = new ArrayList<>();
        try (DirectoryStream<Path> matches = Files.newDirectoryStream(directory, baseName + "{,-*}" + extension)) {
            matches.forEach(files::add);
        } catch (IOException e) {
            throw createReadError(directory, e);
        }
        files.sort(null);
        return files;
    }

    private static InvalidInputException createReadError(Path path, IOException cause) {
        return new InvalidInputException(path + ": cannot be read to its end: " + cause);
    }
}
