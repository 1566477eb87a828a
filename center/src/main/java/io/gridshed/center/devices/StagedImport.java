package io.gridshed.center.devices;

import com.google.common.base.Suppliers;
import io.gridshed.center.imports.ConcurrentSpellingCheck;
import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.csv.ParallelCsvParser;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.RestrictionKind;
import io.gridshed.proto.center.DeviceBatch;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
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

    private static final long MAX_ROW_COUNT = 60_000_000;

    private final SeekableByteChannel file;
    private final OutputStream output;
    private final long maxIdentifierBytes;
    private final CellMap cellMap;
    private final Deque<StoredBatch> storedBatches = new ArrayDeque<>();
    private final Deque<BatchCollector.Batch> readyBatches = new ArrayDeque<>();
    private final BatchCollector cellBatches = new BatchCollector(batch -> writeBatch(batch, /* isPlaced= */ true));
    private final BatchCollector unplacedBatches =
            new BatchCollector(batch -> writeBatch(batch, /* isPlaced= */ false));
    private final BatchCollector placedBatches = new BatchCollector(readyBatches::add);
    private final DeviceDirectory directory;
    private final PlacedRows placedRows;
    private final Set<String> cells = new TreeSet<>();
    private final Map<String, Long> rowCountByRegion = new TreeMap<>();
    private final long[] rowCountByChange = new long[DeviceRows.Change.values().length];
    private final Set<String> releasingRegions = new TreeSet<>();
    private final RoaringBitmap knownDevices = new RoaringBitmap();

    private List<Integer> retainedFields = List.of();
    private List<String> ignoredColumns = List.of();
    private List<ConcurrentSpellingCheck> concurrentChecks = List.of();

    /** @param isPlaced false if the batch names a region of several cells */
    private record StoredBatch(int deviceCount, boolean isPlaced) {}

    /**
     * @param file empty; this object closes it
     * @param openOutput returns the stream that writes {@code file}
     */
    StagedImport(
            SeekableByteChannel file,
            Function<SeekableByteChannel, OutputStream> openOutput,
            CellMap cellMap,
            DeviceDirectory directory) {
        this(file, openOutput, cellMap, directory, Runtime.getRuntime().maxMemory() / 2);
    }

    /** @param maxIdentifierBytes the heap that the check of the file's identifiers may take */
    StagedImport(
            SeekableByteChannel file,
            Function<SeekableByteChannel, OutputStream> openOutput,
            CellMap cellMap,
            DeviceDirectory directory,
            long maxIdentifierBytes) {
        this.directory = directory;
        placedRows = new PlacedRows(cellMap, directory);
        this.cellMap = cellMap;
        this.file = file;
        output = openOutput.apply(file);
        this.maxIdentifierBytes = maxIdentifierBytes;
    }

    /** Reads all rows of {@code reader}, and throws {@link InvalidInputException} at the first defect. */
    void stageRows(
            CsvReader reader,
            Set<String> programs,
            List<ConnectorConfig> connectors,
            Supplier<Stream<Restriction>> restrictions)
            throws IOException {
        Supplier<Predicate<DeviceRecord>> isExempt = Suppliers.memoize(() -> indexExemptions(restrictions.get()));
        var registry = new DeviceFileParser.Registry(
                cellMap,
                programs,
                connectors,
                directory,
                directory.getDeviceCount(),
                device -> isExempt.get().test(device));
        retainedFields = new DeviceFileParser(reader, registry).checkHeader();
        ignoredColumns = reader.getIgnoredColumns();
        var identifiers = new DeviceIdentifierCheck(reader, directory);
        Map<String, MarkerCounts> markerCountsByName = new LinkedHashMap<>();
        parseBlocks(reader, registry, rows -> {
            identifiers.checkRows(rows, () -> placedRows.addRows(rows));
            if (rows.defect != null) {
                throw rows.defect;
            }
            addRows(rows);
            rows.markerCountsByName.forEach(
                    (name, counts) -> markerCountsByName.merge(name, counts, MarkerCounts::addCounts));

            if (getRowCount() > MAX_ROW_COUNT) {
                throw reader.createError(
                        rows.lastLineNumber, "the file has more than " + MAX_ROW_COUNT + " rows; split it");
            }
            if (identifiers.getHeapBytes() + placedRows.getHeapBytes() > maxIdentifierBytes) {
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
        MarkerCounts.checkColumns(reader, markerCountsByName);
        cellBatches.flushBatches();
        unplacedBatches.flushBatches();

        file.position(0);
    }

    private static void parseBlocks(
            CsvReader reader, DeviceFileParser.Registry registry, ParallelCsvParser.BlockConsumer<DeviceRows> consumer)
            throws IOException {
        var pipeline = new PipelinedConsumer(consumer);
        try (pipeline) {
            ParallelCsvParser.parseBlocks(reader, block -> new DeviceFileParser(block, registry).parseRows(), pipeline);
        } finally {
            pipeline.awaitPendingBlock();
        }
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

    /** Chooses the cells of the new devices. Call it before the first batch is read. */
    void placeDevices(Function<List<String>, Set<String>> findClosedCells) {
        placedRows.assignCells(findClosedCells);
    }

    /** Returns the next batch, whose region is a cell. */
    Optional<BatchCollector.Batch> readNextBatch() throws IOException {
        while (readyBatches.isEmpty() && !storedBatches.isEmpty()) {
            StoredBatch stored = storedBatches.removeFirst();
            DeviceBatch content = DeviceBatch.parseDelimitedFrom(Channels.newInputStream(file));
            if (stored.isPlaced()) {
                readyBatches.add(new BatchCollector.Batch(content, stored.deviceCount()));
            } else {
                divideBatch(content);
            }
        }
        if (readyBatches.isEmpty()) {
            placedBatches.flushBatches();
        }
        return Optional.ofNullable(readyBatches.poll()).map(this::completeBatch);
    }

    private void divideBatch(DeviceBatch unplaced) throws IOException {
        for (var rows : placedRows.divideBatch(unplaced).entrySet()) {
            cells.add(rows.getKey());
            placedBatches.addRows(rows.getKey(), rows.getValue());
        }
    }

    private BatchCollector.Batch completeBatch(BatchCollector.Batch batch) {
        String cell = batch.content().getRegion();
        return new BatchCollector.Batch(
                batch.content().toBuilder()
                        .addAllRetainedFields(retainedFields)
                        .addAllSiblingCells(cellMap.listCells(cellMap.getRegion(cell)).stream()
                                .filter(other -> !other.equals(cell))
                                .toList())
                        .build(),
                batch.deviceCount());
    }

    /** Returns a view of the cells that have a device of the file, which grows until the last batch is read. */
    Set<String> getCells() {
        return cells;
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
        for (var group : rows.rowsByCell.entrySet()) {
            cells.add(group.getKey());
            rowCountByRegion.merge(cellMap.getRegion(group.getKey()), (long) group.getValue().rowCount, Long::sum);
            cellBatches.addRows(group.getKey(), group.getValue());
        }

        for (var group : rows.unplacedRowsByRegion.entrySet()) {
            String region = group.getKey();
            rowCountByRegion.merge(region, (long) group.getValue().rowCount, Long::sum);

            unplacedBatches.addRows(region, group.getValue());
        }
    }

    private void writeBatch(BatchCollector.Batch batch, boolean isPlaced) throws IOException {
        batch.content().writeDelimitedTo(output);
        storedBatches.add(new StoredBatch(batch.deviceCount(), isPlaced));
    }
}
