package io.gridshed.center.readings;

import com.google.protobuf.ByteString;
import io.gridshed.api.csv.CsvReader;
import io.gridshed.api.readings.ReadingColumns;
import io.gridshed.api.readings.proto.ReadingFileBatch;
import io.gridshed.core.readings.ReadingBatch;
import io.gridshed.core.readings.ReadingGrid;
import io.gridshed.protocol.message.ReadingChunk;
import java.io.IOException;
import java.io.OutputStream;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns the rows of one readings file into batches by region. A row with an empty {@code energy_wh} is skipped. */
final class ReadingFileParser {
    /** Few enough that each region's corrections fit into one batch, and so apply atomically. */
    static final int MAX_CORRECTION_COUNT = 40_000;

    private final CsvReader reader;
    private final Options options;
    private final OutputStream output;
    private final ReadingColumns columns;
    private final ReadingChunk.Builder chunk;
    private final ReadingFileBatch.Run.Builder run = ReadingFileBatch.Run.newBuilder();
    private final Map<String, PartialBatch> partialBatches = new TreeMap<>();
    private final Map<String, Long> readingCountByRegion = new TreeMap<>();
    private final Map<ReadingKey, Long> correctionLines = new HashMap<>();
    private String runRegion = "";

    /** @param regionFinder maps a device identifier to the region that receives its rows, if it is enrolled */
    record Options(
            ReadingGrid grid,
            @Nullable ZoneId timeZone,
            boolean isCorrection,
            Function<String, Optional<String>> regionFinder) {}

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
        columns = new ReadingColumns(reader, options.timeZone());
        chunk = new ReadingChunk.Builder(options.grid().getIntervalSeconds());
    }

    /** Reads all rows and returns the number of readings by region. Throws at the first defect. */
    Map<String, Long> parseRows() throws IOException {
        while (reader.nextRow()) {
            if (!columns.isMissing()) {
                parseRow();
            } else if (options.isCorrection()) {
                throw columns.energy().createError("is empty; a correction needs a value");
            }
        }
        finishRun();
        if (readingCountByRegion.isEmpty()) {
            throw reader.createError("no reading follows the header");
        }
        for (PartialBatch partial : partialBatches.values()) {
            partial.batch.build().writeDelimitedTo(output);
        }
        return readingCountByRegion;
    }

    private void parseRow() throws IOException {
        String deviceId = columns.getDeviceId();
        long startMillis = parseStartMillis();
        int wattHours = columns.getWattHours();
        if (options.isCorrection()) {
            checkCorrection(new ReadingKey(deviceId, startMillis));
        }
        if (!deviceId.equals(run.getDeviceId()) || !chunk.tryAdd(startMillis, wattHours, 0, 0, 0)) {
            finishRun();
            runRegion = options.regionFinder()
                    .apply(deviceId)
                    .orElseThrow(() -> columns.deviceId().createError("is not enrolled"));
            run.setDeviceId(deviceId).setFirstLine(reader.getLineNumber());
            chunk.tryAdd(startMillis, wattHours, 0, 0, 0);
        }
        run.setLastLine(reader.getLineNumber());
    }

    private long parseStartMillis() {
        int intervalSeconds = options.grid().getIntervalSeconds();
        if (columns.getIntervalSeconds() != intervalSeconds) {
            throw columns.length().createError("differs from the cluster's reading_interval_s=" + intervalSeconds);
        }
        long startMillis = columns.getStartMillis();
        if (!options.grid().isAligned(startMillis, intervalSeconds)) {
            throw columns.start().createError("is not a multiple of reading_interval_s=" + intervalSeconds);
        }
        return startMillis;
    }

    private void checkCorrection(ReadingKey key) {
        Long earlierLine = correctionLines.put(key, reader.getLineNumber());
        if (earlierLine != null) {
            throw reader.createError("corrects the same device and interval as line " + earlierLine);
        }
        if (correctionLines.size() > MAX_CORRECTION_COUNT) {
            throw reader.createError("the file has more than " + MAX_CORRECTION_COUNT + " corrections; split it");
        }
    }

    private void finishRun() throws IOException {
        int readingCount = chunk.getReadingCount();
        if (readingCount == 0) {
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
                .setReadingCount(partial.batch.getReadingCount() + readingCount)
                .addRuns(run.setChunk(ByteString.copyFrom(encoded)).build());
        readingCountByRegion.merge(runRegion, (long) readingCount, Long::sum);
    }
}
