package io.gridshed.center.readings;

import static com.google.common.base.Verify.verify;

import com.google.protobuf.ByteString;
import io.gridshed.client.csv.CsvReader;
import io.gridshed.client.csv.DateFormat;
import io.gridshed.client.format.InvalidInputException;
import io.gridshed.client.readings.ReadingColumns;
import io.gridshed.client.readings.ReadingFileReport;
import io.gridshed.core.device.OwnershipPeriods;
import io.gridshed.core.readings.EnergySplit;
import io.gridshed.core.readings.ReadingBatch;
import io.gridshed.core.readings.ReadingGrid;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.server.readings.proto.ReadingFileBatch;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns the rows of one readings file into batches by region. A row without an energy is skipped. */
final class ReadingFileParser {
    /** Few enough that each region's corrections fit into one batch, and so apply atomically. */
    static final int MAX_CORRECTION_COUNT = 40_000;

    /** Splitting a longer interval evenly would move most of an event's shed out of its window. */
    private static final int MAX_ROW_SECONDS = 3600;

    /** What the first reading of a row can take in a chunk, beyond the one byte that each of its readings takes. */
    private static final int MAX_EXTRA_ROW_BYTES = 4;

    private final CsvReader reader;
    private final Options options;
    private final OutputStream output;
    private final ReadingColumns columns;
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
    private int runRowCount;
    private long runPartition;
    private long runEndInterval;

    /** @param periodFinder maps a device identifier to its ownership periods, if it is enrolled */
    record Options(
            ReadingGrid grid,
            @Nullable ZoneId timeZone,
            @Nullable DateFormat dateFormat,
            boolean isCorrection,
            Function<String, Optional<OwnershipPeriods>> periodFinder) {}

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
        columns = new ReadingColumns(reader, options.timeZone(), options.dateFormat());
        chunk = new ReadingChunk.Builder(options.grid().getIntervalSeconds());
    }

    /** Reads all rows and returns the number of readings by region. Throws at the first defect. */
    Map<String, Long> parseRows() throws IOException {
        while (reader.nextRow()) {
            if (!columns.isMissing()) {
                parseRow();
            } else if (options.isCorrection()) {
                throw columns.getEnergyColumn().createError("is empty; a correction needs a value");
            }
        }
        finishRun();
        if (readingCountByRegion.isEmpty() && unownedCount == 0) {
            throw reader.createError("no reading follows the header");
        }
        for (PartialBatch partial : partialBatches.values()) {
            partial.batch.build().writeDelimitedTo(output);
        }
        return readingCountByRegion;
    }

    /** Returns the number of rows that are in no batch, because no one region owns all of their intervals. */
    long getUnownedCount() {
        return unownedCount;
    }

    /** Describes the first of those rows. */
    List<String> listUnownedProblems() {
        return List.copyOf(unownedProblems);
    }

    private void parseRow() throws IOException {
        ReadingGrid grid = options.grid();
        String deviceId = columns.getDeviceId();
        int readingCount = parseReadingCount();
        long firstInterval = parseFirstInterval();
        int wattHours = columns.getWattHours();
        if (!canExtendRun(deviceId, firstInterval, readingCount)) {
            finishRun();
            if (!selectOwner(
                    deviceId, grid.getStartMillis(firstInterval), grid.getStartMillis(firstInterval + readingCount))) {
                return;
            }
            runPartition = grid.getPartition(firstInterval);
            run.setDeviceId(deviceId).setFirstLine(reader.getLineNumber()).setReadingsPerRow(readingCount);
        }
        for (int offset = 0; offset < readingCount; offset++) {
            long startMillis = grid.getStartMillis(firstInterval + offset);
            if (options.isCorrection()) {
                checkCorrection(new ReadingKey(deviceId, startMillis));
            }
            int partWattHours = (int) EnergySplit.getPartWattHours(wattHours, offset, readingCount);
            verify(
                    chunk.tryAdd(startMillis, partWattHours, 0, 0, 0),
                    "line=%s does not fit its chunk",
                    reader.getLineNumber());
        }
        runRowCount++;
        runEndInterval = firstInterval + readingCount;
    }

    /** Sets the region of the run that a row starts, and returns false if the row has no single owner. */
    private boolean selectOwner(String deviceId, long startMillis, long endMillis) {
        OwnershipPeriods periods = options.periodFinder()
                .apply(deviceId)
                .orElseThrow(() -> columns.getDeviceIdColumn().createError("is not enrolled"));
        Optional<String> owner = periods.findOwner(startMillis);
        runOwnerEndMillis = periods.getNextChangeMillis(startMillis);
        if (owner.isPresent() && endMillis <= runOwnerEndMillis) {
            runRegion = owner.get();
            return true;
        }
        InvalidInputException problem = reader.createError(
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

    private boolean canExtendRun(String deviceId, long firstInterval, int readingCount) {
        return runRowCount > 0
                && deviceId.equals(run.getDeviceId())
                && options.grid().getStartMillis(firstInterval + readingCount) <= runOwnerEndMillis
                && reader.getLineNumber() == run.getFirstLine() + runRowCount
                && readingCount == run.getReadingsPerRow()
                && firstInterval == runEndInterval
                && options.grid().getPartition(firstInterval) == runPartition
                && (runRowCount + 1) * (readingCount + MAX_EXTRA_ROW_BYTES) <= ReadingChunk.MAX_READING_COUNT;
    }

    /** Returns how many intervals of the grid the row covers. */
    private int parseReadingCount() {
        int gridSeconds = options.grid().getIntervalSeconds();
        int rowSeconds = columns.getIntervalSeconds();
        if (rowSeconds % gridSeconds != 0 || rowSeconds > MAX_ROW_SECONDS) {
            throw columns.getLengthColumn()
                    .createError("must be a multiple of the cluster's reading_interval_s=%d, and at most %d"
                            .formatted(gridSeconds, MAX_ROW_SECONDS));
        }
        return rowSeconds / gridSeconds;
    }

    private long parseFirstInterval() {
        int gridSeconds = options.grid().getIntervalSeconds();
        long startMillis = columns.getStartMillis();
        if (!options.grid().isAligned(startMillis, gridSeconds)) {
            throw columns.getStartColumn().createError("is not a multiple of reading_interval_s=" + gridSeconds);
        }
        return options.grid().getInterval(startMillis);
    }

    private void checkCorrection(ReadingKey key) {
        Long earlierLine = correctionLines.put(key, reader.getLineNumber());
        if (earlierLine != null) {
            throw reader.createError("corrects the same device and interval as line " + earlierLine);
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
