package io.gridshed.simulator.history;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import com.google.common.base.Suppliers;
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
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Streams the files of a history directory, with the parts of all shards, in the binary form if it has that. An absent file has no records. A malformed
 * one is an {@link InvalidInputException} that names the file and line. Thread-safe.
 */
public final class HistoryReader implements HistorySource {
    private final Path directory;
    private final Supplier<Optional<BinaryHistory>> binaryHistory = Suppliers.memoize(this::indexBlocks);

    public HistoryReader(Path directory) {
        if (!Files.isDirectory(directory)) {
            throw new InvalidInputException(directory + ": the history directory does not exist");
        }
        this.directory = directory;
    }

    /** Reads the run's parameters, and checks the format version. */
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
        return run;
    }

    @Override
    public List<RoundRecord> readRoundSummaries() {
        return listFiles(HistoryFile.ROUND_SUMMARIES.baseName(), HistoryFile.ROUND_SUMMARIES.getExtension())
                        .isEmpty()
                ? HistorySource.super.readRoundSummaries()
                : readJsonLines(HistoryFile.ROUND_SUMMARIES);
    }

    /** Checks that no shard's files are missing. A text history is one partition. */
    @Override
    public List<HistorySource> listPartitions() {
        checkCompleteness();
        return listPresentPartitions();
    }

    /** Returns the partitions whose files are in the directory, which may be those of one shard. */
    public List<HistorySource> listPresentPartitions() {
        BinaryHistory history = findBinaryHistory();
        return history == null
                ? List.of(this)
                : List.copyOf(history.splitBlocks(BlockFile.Block::partition).values());
    }

    void checkCompleteness() {
        checkShards(readRun().shardCount());
        BinaryHistory history = findBinaryHistory();
        if (history != null
                && history.countRows(BinaryTable.ROUND_DEVICES)
                        < history.roundSummaries().stream()
                                .mapToLong(RoundRecord::addedCount)
                                .sum()) {
            throw new InvalidInputException(
                    directory + ": a file " + BlockFile.SERVER_BASE_NAME + "-*" + BlockFile.EXTENSION + " is missing");
        }
    }

    @Nullable
    BinaryHistory findBinaryHistory() {
        return binaryHistory.get().orElse(null);
    }

    private Optional<BinaryHistory> indexBlocks() {
        List<Path> files = new ArrayList<>(listFiles(BlockFile.DEVICE_BASE_NAME, BlockFile.EXTENSION));
        if (files.isEmpty()) {
            return Optional.empty();
        }
        files.addAll(listFiles(BlockFile.SERVER_BASE_NAME, BlockFile.EXTENSION));
        return Optional.of(new BinaryHistory(
                this,
                readJsonLines(HistoryFile.ROUND_SUMMARIES),
                files.stream()
                        .flatMap(file -> BlockFile.listBlocks(file).stream())
                        .toList()));
    }

    /** A shard ends with a simulator record. It has a device log per event loop, and one for its offline devices. */
    private void checkShards(int shardCount) {
        List<SimulatorRecord> shards = readRecords(HistoryFile.SIMULATOR);
        int expectedLogCount =
                shards.stream().mapToInt(shard -> shard.threadCount() + 1).sum();
        int logCount = (findBinaryHistory() == null
                        ? listFiles(HistoryTables.DEVICE_LOG)
                        : listFiles(BlockFile.DEVICE_BASE_NAME, BlockFile.EXTENSION))
                .size();
        if (shardCount > 0 && (shards.size() != shardCount || logCount != expectedLogCount)) {
            throw new InvalidInputException(
                    "%s: the run has shard_count=%d, but the directory has the output of %d finished shards and %d of their %d device logs. Copy every shard's files into it."
                            .formatted(directory, shardCount, shards.size(), logCount, expectedLogCount));
        }
    }

    @Override
    public <T> void forEachRecord(HistoryFile<T> file, Consumer<T> consumer) {
        BinaryHistory history = file.isCompressed() ? findBinaryHistory() : null;
        if (history == null) {
            forEachJsonLine(file, consumer);
        } else {
            history.forEachRecord(file, consumer);
        }
    }

    private <T> List<T> readJsonLines(HistoryFile<T> file) {
        List<T> records = new ArrayList<>();
        forEachJsonLine(file, records::add);
        return records;
    }

    <T> void forEachJsonLine(HistoryFile<T> file, Consumer<T> consumer) {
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

    private List<Path> listFiles(HistoryTable<?> table) {
        return listFiles(table.getBaseName(), table.getExtension());
    }

    @Override
    public <T> void forEachRow(HistoryTable<T> table, Consumer<T> consumer) {
        BinaryHistory history = findBinaryHistory();
        if (history == null) {
            listFiles(table).forEach(file -> forEachCsvRow(table, file, consumer));
        } else {
            history.forEachRow(table, consumer);
        }
    }

    private <T> void forEachCsvRow(HistoryTable<T> table, Path file, Consumer<T> consumer) {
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

    List<Path> listFiles(String baseName, String extension) {
        List<Path> files = new ArrayList<>();
        try (DirectoryStream<Path> matches = Files.newDirectoryStream(directory, baseName + "{,-*}" + extension)) {
            matches.forEach(files::add);
        } catch (IOException e) {
            throw createReadError(directory, e);
        }
        files.sort(null);
        return files;
    }

    static InvalidInputException createReadError(Path path, Exception cause) {
        return new InvalidInputException(path + ": cannot be read to its end: " + cause);
    }
}
