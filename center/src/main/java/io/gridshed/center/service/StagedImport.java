package io.gridshed.center.service;

import static java.util.Objects.requireNonNull;

import com.google.common.io.ByteStreams;
import com.google.common.util.concurrent.Futures;
import io.gridshed.client.csv.CsvReader;
import io.gridshed.client.format.InvalidInputException;
import io.gridshed.core.center.DeviceDirectory;
import io.gridshed.core.center.proto.DeviceBatch;
import io.gridshed.core.region.proto.DeviceRecord;
import io.gridshed.core.region.proto.Restriction;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/** A device file that has been checked whole, as batches in a temporary file that vanishes with the process. */
final class StagedImport implements Closeable {
    /** A record has five identifiers of up to 64 bytes and five numbers, so a batch is below the limit of a log entry. */
    private static final int MAX_BATCH_DEVICE_COUNT = 8000;

    private static final int MAX_QUEUED_WRITE_COUNT = 4;
    private static final long MAX_ROW_COUNT = 25_000_000;

    private final SeekableByteChannel file;
    private final Map<String, DeviceBatch.Builder> partialBatches = new TreeMap<>();
    private final Deque<Integer> batchSizes = new ArrayDeque<>();
    private final Map<String, Long> rowCountByRegion = new TreeMap<>();
    private final long[] rowCountByChange = new long[DeviceFileParser.Change.values().length];

    /** Serializes and writes one batch while the caller checks the rows of the next. */
    private final ExecutorService writer = Executors.newFixedThreadPool(
            1, Thread.ofVirtual().name("import-writer").factory());

    private final Deque<Future<Integer>> writes = new ArrayDeque<>();
    private long rowCount;
    private Set<String> releasingRegions = Set.of();
    private List<Integer> retainedFields = List.of();
    private List<String> ignoredColumns = List.of();

    /** @param file empty; this object closes it */
    StagedImport(SeekableByteChannel file) {
        this.file = file;
    }

    /** Reads all rows of {@code reader}, and throws {@link InvalidInputException} at the first defect. */
    void stageRows(
            CsvReader reader,
            List<String> regions,
            Set<String> programs,
            DeviceDirectory directory,
            Stream<Restriction> restrictions)
            throws IOException {
        var parser = new DeviceFileParser(reader, regions, programs, directory);
        ignoredColumns = reader.getIgnoredColumns();
        retainedFields = parser.listRetainedFields();
        while (reader.nextRow()) {
            if (getRowCount() == MAX_ROW_COUNT) {
                throw reader.createError("the file has more than " + MAX_ROW_COUNT + " rows; split it");
            }
            DeviceFileParser.Row row = parser.parseRow();
            rowCountByRegion.merge(row.region(), 1L, Long::sum);
            rowCountByChange[row.change().ordinal()]++;
            rowCount++;
            if (row.change() != DeviceFileParser.Change.UNCHANGED) {
                addDevice(row.region(), row.device());
            }
        }
        if (getRowCount() == 0) {
            throw reader.createError("no device follows the header");
        }
        parser.checkSpellings(restrictions);
        releasingRegions = parser.getReleasingRegions();
        for (String region : List.copyOf(partialBatches.keySet())) {
            writeBatch(region);
        }
        while (!writes.isEmpty()) {
            awaitOldestWrite();
        }
        file.position(0);
    }

    Optional<DeviceBatch> readNextBatch() throws IOException {
        if (batchSizes.isEmpty()) {
            return Optional.empty();
        }
        byte[] batch = new byte[batchSizes.removeFirst()];
        ByteStreams.readFully(Channels.newInputStream(file), batch);
        return Optional.of(DeviceBatch.parseFrom(batch));
    }

    long getRowCount() {
        return rowCount;
    }

    long getRowCount(DeviceFileParser.Change change) {
        return rowCountByChange[change.ordinal()];
    }

    List<String> getIgnoredColumns() {
        return ignoredColumns;
    }

    Set<String> getReleasingRegions() {
        return releasingRegions;
    }

    Map<String, Long> getRowCountByRegion() {
        return rowCountByRegion;
    }

    @Override
    public void close() throws IOException {
        writer.close();
        file.close();
    }

    private void addDevice(String region, DeviceRecord device) throws IOException {
        DeviceBatch.Builder batch = partialBatches.computeIfAbsent(
                region, _ -> DeviceBatch.newBuilder().setRegion(region).addAllRetainedFields(retainedFields));
        if (batch.addDevices(device).getDevicesCount() == MAX_BATCH_DEVICE_COUNT) {
            writeBatch(region);
        }
    }

    private void writeBatch(String region) throws IOException {
        DeviceBatch batch = requireNonNull(partialBatches.remove(region)).build();
        Callable<Integer> write = () -> {
            byte[] bytes = batch.toByteArray();
            Channels.newOutputStream(file).write(bytes);
            return bytes.length;
        };
        if (writes.size() == MAX_QUEUED_WRITE_COUNT) {
            awaitOldestWrite();
        }
        writes.add(writer.submit(write));
    }

    private void awaitOldestWrite() throws IOException {
        batchSizes.add(Futures.getChecked(writes.removeFirst(), IOException.class));
    }
}
