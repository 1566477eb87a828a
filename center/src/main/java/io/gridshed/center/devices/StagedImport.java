package io.gridshed.center.devices;

import com.google.common.base.Suppliers;
import io.gridshed.center.imports.ConcurrentSpellingCheck;
import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.csv.ParallelCsvParser;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.RestrictionKind;
import io.gridshed.proto.center.DeviceBatch;
import io.gridshed.registry.device.PackedRecords;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** A device file that has been checked whole, as batches in a temporary file that vanishes with the process. */
final class StagedImport implements Closeable {
    /** A valid record is packed in at most 360 bytes, so a batch is below the limit of a log entry. */
    private static final int MAX_BATCH_DEVICE_COUNT = 8000;

    private static final long MAX_ROW_COUNT = 60_000_000;

    private final SeekableByteChannel file;
    private final OutputStream output;
    private final long maxIdentifierBytes;
    private final Map<String, PartialBatch> partialBatches = new TreeMap<>();
    private final Deque<Integer> batchDeviceCounts = new ArrayDeque<>();
    private final Map<String, Long> rowCountByRegion = new TreeMap<>();
    private final long[] rowCountByChange = new long[DeviceRows.Change.values().length];
    private final Set<String> releasingRegions = new TreeSet<>();
    private final RoaringBitmap knownDevices = new RoaringBitmap();

    private List<Integer> retainedFields = List.of();
    private List<String> ignoredColumns = List.of();
    private List<ConcurrentSpellingCheck> concurrentChecks = List.of();

    record Batch(DeviceBatch content, int deviceCount) {}

    private final class PartialBatch {
        final DeviceBatch.Builder content;
        int deviceCount;

        PartialBatch(String region) {
            content = DeviceBatch.newBuilder().setRegion(region).addAllRetainedFields(retainedFields);
        }
    }

    /**
     * @param file empty; this object closes it
     * @param openOutput returns the stream that writes {@code file}
     */
    StagedImport(SeekableByteChannel file, Function<SeekableByteChannel, OutputStream> openOutput) {
        this(file, openOutput, Runtime.getRuntime().maxMemory() / 2);
    }

    /** @param maxIdentifierBytes the heap that the check of the file's identifiers may take */
    StagedImport(
            SeekableByteChannel file, Function<SeekableByteChannel, OutputStream> openOutput, long maxIdentifierBytes) {
        this.file = file;
        output = openOutput.apply(file);
        this.maxIdentifierBytes = maxIdentifierBytes;
    }

    /** Reads all rows of {@code reader}, and throws {@link InvalidInputException} at the first defect. */
    void stageRows(
            CsvReader reader,
            List<String> regions,
            Set<String> programs,
            List<ConnectorConfig> connectors,
            DeviceDirectory directory,
            Supplier<Stream<Restriction>> restrictions)
            throws IOException {
        Supplier<Predicate<DeviceRecord>> isExempt = Suppliers.memoize(() -> indexExemptions(restrictions.get()));
        var registry = new DeviceFileParser.Registry(
                regions,
                programs,
                connectors,
                directory,
                directory.getDeviceCount(),
                device -> isExempt.get().test(device));
        retainedFields = new DeviceFileParser(reader, registry).checkHeader();
        ignoredColumns = reader.getIgnoredColumns();
        var identifiers = new DeviceIdentifierCheck(reader, directory);
        Set<String> unknownColumns = new LinkedHashSet<>();
        ParallelCsvParser.parseBlocks(reader, block -> new DeviceFileParser(block, registry).parseRows(), rows -> {
            identifiers.checkRows(rows);
            if (rows.defect != null) {
                throw rows.defect;
            }
            addRows(rows);
            unknownColumns.addAll(rows.unknownColumns);
            if (getRowCount() > MAX_ROW_COUNT) {
                throw reader.createError(
                        rows.lastLineNumber, "the file has more than " + MAX_ROW_COUNT + " rows; split it");
            }
            if (identifiers.getHeapBytes() > maxIdentifierBytes) {
                throw reader.createError(
                        rows.lastLineNumber,
                        "the new identifiers up to this line need more than %d bytes of this node's heap; split the file"
                                .formatted(maxIdentifierBytes));
            }
        });
        if (getRowCount() == 0) {
            throw reader.createError("no device follows the header");
        }
        concurrentChecks = identifiers.checkRegistry(restrictions.get());
        EligibilityColumns.checkUnknownColumns(reader, unknownColumns);
        for (PartialBatch batch : partialBatches.values()) {
            writeBatch(batch);
        }
        file.position(0);
    }

    private static Predicate<DeviceRecord> indexExemptions(Stream<Restriction> restrictions) {
        Set<String> deviceIds = new HashSet<>();
        Set<String> homeIds = new HashSet<>();
        restrictions
                .filter(restriction -> restriction.getKind() == RestrictionKind.RESTRICTION_KIND_EXEMPTION)
                .forEach(exemption -> {
                    deviceIds.addAll(exemption.getDeviceIdsList());
                    homeIds.addAll(exemption.getHomeIdsList());
                });
        return device -> deviceIds.contains(device.getDeviceId()) || homeIds.contains(device.getHomeId());
    }

    Optional<Batch> readNextBatch() throws IOException {
        return Optional.ofNullable(DeviceBatch.parseDelimitedFrom(Channels.newInputStream(file)))
                .map(content -> new Batch(content, batchDeviceCounts.removeFirst()));
    }

    long getRowCount() {
        return Arrays.stream(rowCountByChange).sum();
    }

    long getRowCount(DeviceRows.Change change) {
        return rowCountByChange[change.ordinal()];
    }

    List<String> getIgnoredColumns() {
        return ignoredColumns;
    }

    List<ConcurrentSpellingCheck> getConcurrentChecks() {
        return concurrentChecks;
    }

    /** Returns the directory indexes of the file's devices that the directory had, changed or not. */
    RoaringBitmap getKnownDevices() {
        return knownDevices;
    }

    Set<String> getReleasingRegions() {
        return releasingRegions;
    }

    Map<String, Long> getRowCountByRegion() {
        return rowCountByRegion;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private void addRows(DeviceRows rows) throws IOException {
        releasingRegions.addAll(rows.releasingRegions);
        knownDevices.addN(rows.directoryIndexes.elements(), 0, rows.directoryIndexes.size());
        Arrays.setAll(rowCountByChange, change -> rowCountByChange[change] + rows.rowCountByChange[change]);
        for (var regionRows : rows.rowsByRegion.entrySet()) {
            rowCountByRegion.merge(regionRows.getKey(), (long) regionRows.getValue().rowCount, Long::sum);
            for (PackedRecords.Encoder records : regionRows.getValue().changedRecords) {
                addRecords(regionRows.getKey(), records);
            }
        }
    }

    private void addRecords(String region, PackedRecords.Encoder records) throws IOException {
        PartialBatch batch = partialBatches.computeIfAbsent(region, PartialBatch::new);
        if (batch.deviceCount + records.getRecordCount() > MAX_BATCH_DEVICE_COUNT) {
            writeBatch(batch);
        }
        batch.content.addPackedDevices(records.toByteString());
        batch.deviceCount += records.getRecordCount();
    }

    private void writeBatch(PartialBatch batch) throws IOException {
        batch.content.build().writeDelimitedTo(output);
        batchDeviceCounts.add(batch.deviceCount);
        batch.content.clearPackedDevices();
        batch.deviceCount = 0;
    }
}
