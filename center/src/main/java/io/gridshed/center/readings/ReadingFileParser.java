package io.gridshed.center.readings;

import static com.google.common.base.Verify.verify;

import com.google.protobuf.ByteString;
import io.gridshed.client.readings.ReadingFileReport;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.readings.ReadingRows;
import io.gridshed.files.readings.ReadingRows.Quality;
import io.gridshed.files.readings.ReadingRows.Row;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.registry.device.OwnershipPeriods;
import io.gridshed.server.readings.proto.ReadingFileBatch;
import io.gridshed.settlement.readings.LongRow;
import io.gridshed.settlement.readings.ReadingBatch;
import io.gridshed.settlement.readings.ReadingGrid;
import io.gridshed.settlement.readings.ReadingMarkers;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/** Turns the rows of one readings file into batches by region. A missing reading is skipped. */
final class ReadingFileParser {
    /** Few enough that each region's corrections fit into one batch, and so apply atomically. */
    static final int MAX_CORRECTION_COUNT = 40_000;

    /** What the first reading of a row can take in a chunk, beyond the one byte that each of its readings takes. */
    private static final int MAX_EXTRA_ROW_BYTES = 4;

    private final CsvReader reader;
    private final Options options;
    private final OutputStream output;

    private final ReadingChunk.Builder chunk;
    private final ReadingFileBatch.Run.Builder run = ReadingFileBatch.Run.newBuilder();
    private final Map<String, PartialBatch> partialBatches = new TreeMap<>();
    private final Map<String, Long> readingCountByRegion = new TreeMap<>();
    private final Map<ReadingKey, Long> correctionLines = new HashMap<>();
    private final List<String> unownedProblems = new ArrayList<>();
    private String runRegion = "";

    /** The run's device has another owner, or none, from this time on. */
    private long runOwnerEndMillis;

    private long unownedCount;
    private Quality runQuality = Quality.ACTUAL;
    private int runRowCount;
    private long runPartition;
    private long runEndInterval;

    /** @param periodFinder maps a device identifier to its ownership periods, if it is enrolled */
    record Options(ReadingGrid grid, boolean isCorrection, Function<String, Optional<OwnershipPeriods>> periodFinder) {}

    /** @param unownedCount the rows that are in no batch, because no one region owns all of their intervals */
    record Summary(
            Map<String, Long> readingCountByRegion,
            long unownedCount,
            List<String> unownedProblems,
            long estimatedCount,
            long missingCount,
            long skippedCount,
            List<String> ignoredColumns,
            List<String> correctedDeviceIds) {
        long countReadings() {
            return unownedCount
                    + readingCountByRegion.values().stream()
                            .mapToLong(Long::longValue)
                            .sum();
        }
    }

    private record ReadingKey(String deviceId, long startMillis) {}

    private static final class PartialBatch {
        final ReadingFileBatch.Builder batch = ReadingFileBatch.newBuilder();
        int sizeBytes;
    }

    /** @param output receives the batches, each preceded by its length */
    ReadingFileParser(CsvReader reader, Options options, OutputStream output) {
        this.reader = reader;
        this.options = options;
        this.output = output;

        chunk = new ReadingChunk.Builder(options.grid().getIntervalSeconds());
    }

    /** Reads all rows, and throws at the first defect. */
    Summary parseRows() throws IOException {
        var rows = new ReadingRows(reader);
        long[] countByQuality = new long[Quality.values().length];
        for (Row row = rows.readRow(); row != null; row = rows.readRow()) {
            countByQuality[row.quality().ordinal()]++;
            if (options.isCorrection() && row.quality() != Quality.ACTUAL) {
                throw reader.createError(
                        row.lineNumber(),
                        "the reading is empty, missing or estimated; a correction needs an actual value");
            }
            if (row.quality() != Quality.MISSING) {
                addRow(row);
            }
        }
        finishRun();
        if (readingCountByRegion.isEmpty() && unownedCount == 0) {
            throw reader.createError("no reading follows the header, apart from missing and skipped ones");
        }
        for (PartialBatch partial : partialBatches.values()) {
            partial.batch.build().writeDelimitedTo(output);
        }
        return new Summary(
                readingCountByRegion,
                unownedCount,
                unownedProblems,
                countByQuality[Quality.ESTIMATED.ordinal()],
                countByQuality[Quality.MISSING.ordinal()],
                rows.getSkippedCount(),
                reader.getIgnoredColumns(),
                correctionLines.keySet().stream()
                        .map(ReadingKey::deviceId)
                        .distinct()
                        .sorted()
                        .toList());
    }

    private void addRow(Row row) throws IOException {
        ReadingGrid grid = options.grid();
        String deviceId = row.deviceId();
        int readingCount = countReadings(row);
        long firstInterval = getFirstInterval(row);
        int wattHours = row.getWattHours();
        if (!canExtendRun(row, firstInterval, readingCount)) {
            finishRun();
            if (!selectOwner(row)) {
                return;
            }
            runQuality = row.quality();
            runPartition = grid.getPartition(firstInterval);
            run.setDeviceId(deviceId).setFirstLine(row.lineNumber()).setReadingsPerRow(readingCount);
        }
        long marker = ReadingMarkers.createRowMarker(firstInterval, readingCount, runQuality == Quality.ESTIMATED);
        for (int offset = 0; offset < readingCount; offset++) {
            long startMillis = grid.getStartMillis(firstInterval + offset);
            if (options.isCorrection()) {
                checkCorrection(new ReadingKey(deviceId, startMillis), row.lineNumber());
            }
            verify(
                    chunk.tryAdd(startMillis, wattHours, 0, 0, marker),
                    "line=%s does not fit its chunk",
                    row.lineNumber());
        }
        runRowCount++;
        runEndInterval = firstInterval + readingCount;
    }

    /** Sets the region of the run that a row starts, and returns false if the row has no single owner. */
    private boolean selectOwner(Row row) {
        String deviceId = row.deviceId();
        long startMillis = row.startMillis();
        long endMillis = startMillis + row.intervalSeconds() * 1000L;
        OwnershipPeriods periods = options.periodFinder()
                .apply(deviceId)
                .orElseThrow(() -> reader.createError(
                        row.lineNumber(),
                        "device_id='" + InvalidInputException.truncateValue(deviceId) + "' is not enrolled"));
        Optional<String> owner = periods.findOwner(startMillis);
        runOwnerEndMillis = periods.getNextChangeMillis(startMillis);
        if (owner.isPresent() && endMillis <= runOwnerEndMillis) {
            runRegion = owner.get();
            return true;
        }
        InvalidInputException problem = reader.createError(
                row.lineNumber(),
                owner.isPresent()
                        ? "device_id=%s left region=%s at %s, within the row; split the row there"
                                .formatted(deviceId, owner.get(), Instant.ofEpochMilli(runOwnerEndMillis))
                        : "device_id=%s was removed, and has no region from %s on"
                                .formatted(deviceId, Instant.ofEpochMilli(periods.getEndMillis())));
        if (options.isCorrection()) {
            throw problem;
        }
        if (unownedCount++ < ReadingFileReport.MAX_PROBLEM_COUNT) {
            unownedProblems.add(String.valueOf(problem.getMessage()));
        }
        return false;
    }

    private boolean canExtendRun(Row row, long firstInterval, int readingCount) {
        return runRowCount > 0
                && row.deviceId().equals(run.getDeviceId())
                && row.quality() == runQuality
                && options.grid().getStartMillis(firstInterval + readingCount) <= runOwnerEndMillis
                && row.lineNumber() == run.getFirstLine() + runRowCount
                && readingCount == run.getReadingsPerRow()
                && firstInterval == runEndInterval
                && options.grid().getPartition(firstInterval) == runPartition
                && (runRowCount + 1) * (readingCount + MAX_EXTRA_ROW_BYTES) <= ReadingChunk.MAX_READING_COUNT;
    }

    /** Returns how many intervals of the grid the row covers. */
    private int countReadings(Row row) {
        int gridSeconds = options.grid().getIntervalSeconds();
        int rowSeconds = row.intervalSeconds();
        if (rowSeconds % gridSeconds != 0 || rowSeconds > LongRow.MAX_SECONDS) {
            throw reader.createError(
                    row.lineNumber(),
                    "interval_seconds=%d must be a multiple of the cluster's reading_interval_s=%d, and at most %d"
                            .formatted(rowSeconds, gridSeconds, LongRow.MAX_SECONDS));
        }
        return rowSeconds / gridSeconds;
    }

    private long getFirstInterval(Row row) {
        int gridSeconds = options.grid().getIntervalSeconds();
        long startMillis = row.startMillis();
        if (!options.grid().isAligned(startMillis, gridSeconds)) {
            throw reader.createError(
                    row.lineNumber(),
                    "interval_start=" + Instant.ofEpochMilli(startMillis) + " is not a multiple of reading_interval_s="
                            + gridSeconds);
        }
        return options.grid().getInterval(startMillis);
    }

    private void checkCorrection(ReadingKey key, long lineNumber) {
        Long earlierLine = correctionLines.put(key, lineNumber);
        if (earlierLine != null) {
            throw reader.createError(lineNumber, "corrects the same device and interval as line " + earlierLine);
        }
        if (correctionLines.size() > MAX_CORRECTION_COUNT) {
            throw reader.createError("the file corrects more than " + MAX_CORRECTION_COUNT + " intervals; split it");
        }
    }

    private void finishRun() throws IOException {
        if (runRowCount == 0) {
            return;
        }
        byte[] encoded = chunk.build().getEncoded();
        int sizeBytes = ReadingBatch.CHUNK_HEADER_BYTES + encoded.length;
        PartialBatch partial = partialBatches.computeIfAbsent(runRegion, _ -> new PartialBatch());
        if (partial.sizeBytes + sizeBytes > ReadingBatch.MAX_BYTES) {
            partial.batch.build().writeDelimitedTo(output);
            partial.batch.clear();
            partial.sizeBytes = 0;
        }
        partial.sizeBytes += sizeBytes;
        partial.batch
                .setRegion(runRegion)
                .setReadingCount(partial.batch.getReadingCount() + runRowCount)
                .addRuns(run.setChunk(ByteString.copyFrom(encoded)).build());
        readingCountByRegion.merge(runRegion, (long) runRowCount, Long::sum);
        runRowCount = 0;
    }
}
