package io.gridshed.region.readings;

import static com.google.common.base.Preconditions.checkArgument;
import static io.gridshed.core.format.StoredMessages.parseMessage;

import com.github.luben.zstd.Zstd;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.gridshed.core.format.StoredFormat;
import io.gridshed.core.readings.ChangeIndex;
import io.gridshed.core.readings.ReadingBatch;
import io.gridshed.core.readings.ReadingBlock;
import io.gridshed.core.readings.ReadingGrid;
import io.gridshed.core.readings.ReadingOutbox;
import io.gridshed.core.readings.ReadingQuery;
import io.gridshed.core.readings.ReadingSource;
import io.gridshed.core.readings.RetentionPins;
import io.gridshed.core.readings.proto.ArchivedPartition;
import io.gridshed.core.readings.proto.CorrectionEntry;
import io.gridshed.core.readings.proto.CorrectionRecord;
import io.gridshed.core.readings.proto.EnergyRange;
import io.gridshed.core.readings.proto.ReadingsEntry;
import io.gridshed.core.readings.proto.ReadingsSnapshot;
import io.gridshed.core.readings.proto.UploadEntry;
import io.gridshed.protocol.message.ReadingCursor;
import io.gridshed.region.readings.store.LoggedBatch;
import io.gridshed.region.readings.store.ReadingStore;
import io.gridshed.replication.StateMachine;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.roaringbitmap.RoaringBitmap;

/** Applies the readings log to the reading store and the result versions. */
public final class ReadingsStateMachine implements StateMachine, ReadingSource {
    private static final StoredFormat ENTRY_FORMAT = new StoredFormat("readings log entry", 2, 4);
    private static final int SNAPSHOT_VERSION = 2;
    private static final String STATE_FILE = "state";
    private static final String STORE_DIRECTORY = "store";
    private static final String RESULTS_DIRECTORY = "results";
    private static final byte[] NO_RESULT = {};

    private final ReadingGrid grid;
    private final ReadingStore store;
    private final ResultState results;
    private final RetentionPins pins;
    private final ChangeIndex changes;
    private final BiConsumer<ReadingBlock, ArchivedPartition> archiveReader;
    private final ArchivedPartitions archivedPartitions = new ArchivedPartitions();
    private final ReadingOutbox outbox = new ReadingOutbox();
    private final RegisterTable registers = new RegisterTable();
    private final Map<String, CorrectionRecord> correctionsByRequestId = new LinkedHashMap<>();

    public ReadingsStateMachine(ReadingGrid grid, ReadingStore store, ResultState results, RetentionPins pins) {
        this(grid, store, results, pins, (_, archived) -> {
            throw new IllegalStateException("partition=" + archived.getPartition() + " is in the archive");
        });
    }

    /** @param archiveReader see {@link io.gridshed.region.readings.store.ArchivedSegments#fillBlock} */
    ReadingsStateMachine(
            ReadingGrid grid,
            ReadingStore store,
            ResultState results,
            RetentionPins pins,
            BiConsumer<ReadingBlock, ArchivedPartition> archiveReader) {
        this.archiveReader = archiveReader;
        this.grid = grid;
        this.store = store;
        this.results = results;
        this.pins = pins;
        changes = new ChangeIndex(grid);
    }

    public static ReadingsEntry.Builder createEntry() {
        return ReadingsEntry.newBuilder().setFormatVersion(ENTRY_FORMAT.currentVersion());
    }

    @Override
    public byte[] applyEntry(long index, byte[] bytes) {
        ReadingsEntry entry = parseMessage(ReadingsEntry.parser(), bytes, "The readings log entry at index=" + index);
        ENTRY_FORMAT.checkVersion(entry.getFormatVersion());
        switch (entry.getCommandCase()) {
            case UPLOAD ->
                storeBatch(new LoggedBatch(
                        index,
                        false,
                        Zstd.decompress(entry.getUpload().getCompressedChunks().toByteArray()),
                        getPlausibleRanges(entry.getUpload())));
            case CORRECTION -> applyCorrection(index, entry.getCorrection());
            case EXPIRE_BEFORE_MILLIS -> {
                store.deletePartitions(changes.expirePartitions(entry.getExpireBeforeMillis(), pins));
                outbox.expireBatches(entry.getExpireBeforeMillis());
            }
            case ARCHIVE_PARTITION -> archivePartition(index, entry.getArchivePartition());
            case REMOVE_ARCHIVED_PARTITION -> archivedPartitions.removePartition(entry.getRemoveArchivedPartition());
            case ADD_TO_OUTBOX ->
                outbox.addBatch(
                        entry.getAddToOutbox().toBuilder().setLogIndex(index).build());
            case REMOVE_FROM_OUTBOX -> outbox.removeBatches(entry.getRemoveFromOutbox());
            case RESULT -> {
                return results.applyEntry(index, entry.getResult()).toByteArray();
            }
            case REGISTERS -> {
                return registers.mergeBatch(entry.getRegisters()).toByteArray();
            }
            case COMMAND_NOT_SET -> throw new IllegalStateException("Readings log index=" + index + " has no command");
        }
        return NO_RESULT;
    }

    @Override
    public Snapshot captureSnapshot() {
        var state = ReadingsSnapshot.newBuilder()
                .setFormatVersion(SNAPSHOT_VERSION)
                .setIntervalSeconds(grid.getIntervalSeconds())
                .addAllCorrections(listCorrections())
                .addAllArchivedPartitions(archivedPartitions.listRecords())
                .addAllOutboxBatches(outbox.listBatches());
        changes.writeTo(state);
        Snapshot storeSnapshot = store.captureSnapshot();
        Snapshot resultsSnapshot = results.captureSnapshot();
        RegisterTable capturedRegisters = registers.copyTable();
        return directory -> {
            state.clearRegisters().addAllRegisters(capturedRegisters.listRegisters());
            Files.write(directory.resolve(STATE_FILE), state.build().toByteArray());
            storeSnapshot.writeTo(Files.createDirectory(directory.resolve(STORE_DIRECTORY)));
            resultsSnapshot.writeTo(Files.createDirectory(directory.resolve(RESULTS_DIRECTORY)));
        };
    }

    @Override
    public void restoreSnapshot(Path directory) throws IOException {
        var state = ReadingsSnapshot.parseFrom(Files.readAllBytes(directory.resolve(STATE_FILE)));
        if (state.getFormatVersion() != SNAPSHOT_VERSION || state.getIntervalSeconds() != grid.getIntervalSeconds()) {
            throw new IOException("Snapshot %s has formatVersion=%d and reading_interval_s=%d, expected %d and %d"
                    .formatted(
                            directory,
                            state.getFormatVersion(),
                            state.getIntervalSeconds(),
                            SNAPSHOT_VERSION,
                            grid.getIntervalSeconds()));
        }
        // Expiry becomes visible before the files go, and result versions only after their readings.
        changes.restoreState(state);
        archivedPartitions.restoreRecords(state.getArchivedPartitionsList());
        registers.restoreRegisters(state.getRegistersList());
        outbox.restoreBatches(state.getOutboxBatchesList());
        synchronized (correctionsByRequestId) {
            correctionsByRequestId.clear();
            state.getCorrectionsList().forEach(record -> correctionsByRequestId.put(record.getRequestId(), record));
        }
        // A snapshot from another node lacks its empty directories.
        store.restoreSnapshot(Files.createDirectories(directory.resolve(STORE_DIRECTORY)));
        store.deleteArchivedSegments(archivedPartitions::getArchivedIndex);
        results.restoreSnapshot(Files.createDirectories(directory.resolve(RESULTS_DIRECTORY)));
    }

    @Override
    public int getIntervalSeconds() {
        return grid.getIntervalSeconds();
    }

    @Override
    public ReadingBlock readBlock(ReadingQuery query) {
        ReadingBlock block;
        long changeCount;
        // A partition that moves to the archive during a read may be missing from its block.
        do {
            changeCount = archivedPartitions.getChangeCount();
            block = ReadingBlock.readBlock(query, grid.getIntervalSeconds(), this::fillBlock);
        } while (changeCount != archivedPartitions.getChangeCount());
        // Checking afterwards also covers a deletion during the read.
        changes.checkRetained(query.startMillis(), query.endMillis());
        return block;
    }

    private void fillBlock(ReadingBlock block) {
        archivedPartitions
                .listRecords(
                        grid.getPartition(grid.getInterval(block.getQuery().startMillis())),
                        grid.getPartition(grid.getInterval(block.getQuery().endMillis() - 1)))
                .stream()
                .filter(archived -> !changes.isExpired(archived.getPartition()))
                .forEach(archived -> archiveReader.accept(block, archived));
        store.fillBlock(block, archivedPartitions::getArchivedIndex);
    }

    @Override
    public void runBatch(RoaringBitmap devices, Runnable reads) {
        store.runBatch(devices, reads);
    }

    @Override
    public long getLastChangeIndex(long startMillis, long endMillis) {
        return changes.getLastChangeIndex(startMillis, endMillis);
    }

    /** Returns whether a published result keeps the partition that contains {@code timeMillis}. */
    boolean isPartitionPinned(long timeMillis) {
        long partition = grid.getPartition(grid.getInterval(timeMillis));
        return pins.isPinned(
                grid.getStartMillis(grid.getFirstInterval(partition)),
                grid.getStartMillis(grid.getFirstInterval(partition + 1)));
    }

    boolean isPartitionExpired(long partition) {
        return changes.isExpired(partition);
    }

    long getPartitionChangeIndex(long partition) {
        return changes.getPartitionChangeIndex(partition);
    }

    ArchivedPartitions getArchivedPartitions() {
        return archivedPartitions;
    }

    public ReadingOutbox getOutbox() {
        return outbox;
    }

    boolean hasCorrection(String requestId) {
        synchronized (correctionsByRequestId) {
            return correctionsByRequestId.containsKey(requestId);
        }
    }

    /** Returns who corrected readings and why, oldest first. */
    List<CorrectionRecord> listCorrections() {
        synchronized (correctionsByRequestId) {
            return List.copyOf(correctionsByRequestId.values());
        }
    }

    private static Map<Integer, EnergyRange> getPlausibleRanges(UploadEntry upload) {
        Map<Integer, EnergyRange> ranges = new HashMap<>(upload.getPlausibleRangesMap());
        upload.getLimitWattHoursMap()
                .forEach((deviceIndex, limit) -> ranges.put(
                        deviceIndex,
                        EnergyRange.newBuilder()
                                .setMinimumWattHours(-limit)
                                .setMaximumWattHours(limit)
                                .build()));
        return Map.copyOf(ranges);
    }

    private void archivePartition(long index, ArchivedPartition archived) {
        long partition = archived.getPartition();
        if (archived.getPrecedingLogIndex() == archivedPartitions.getArchivedIndex(partition)
                && archived.getLastLogIndex() == getPartitionChangeIndex(partition)) {
            store.flushReadings();
            // Replicas have other segments, but none of this partition has a later entry than this one.
            archivedPartitions.addRecord(
                    archived.toBuilder().setLastLogIndex(index).build());
            store.deleteArchivedSegments(archivedPartitions::getArchivedIndex);
        }
    }

    private void applyCorrection(long index, CorrectionEntry correction) {
        CorrectionRecord record =
                correction.getRecord().toBuilder().setLogIndex(index).build();
        synchronized (correctionsByRequestId) {
            // A repeated request must not undo a later correction.
            if (correctionsByRequestId.putIfAbsent(record.getRequestId(), record) != null) {
                return;
            }
        }
        storeBatch(new LoggedBatch(index, true, correction.getPackedChunks().toByteArray(), Map.of()));
    }

    private void storeBatch(LoggedBatch batch) {
        RangeSet<Long> intervals = TreeRangeSet.create();
        // The chunks of an entry cover few distinct ranges, and a lookup in a primitive set is much cheaper.
        LongSet addedRanges = new LongOpenHashSet();
        var cursor = new ReadingCursor();
        ReadingBatch.forEachChunk(ByteBuffer.wrap(batch.packedChunks()), (_, bytes, offset, length) -> {
            cursor.openChunk(bytes, offset, length);
            long firstInterval = grid.getInterval(cursor.getFirstIntervalStartMillis());
            checkArgument(
                    grid.isAligned(cursor.getFirstIntervalStartMillis(), cursor.getIntervalSeconds()),
                    "The log has readings of intervalSeconds=%s, but reading_interval_s=%s",
                    cursor.getIntervalSeconds(),
                    grid.getIntervalSeconds());
            if (addedRanges.add(firstInterval << Short.SIZE | cursor.getReadingCount())) {
                intervals.add(Range.closedOpen(firstInterval, firstInterval + cursor.getReadingCount()));
            }
        });
        store.addBatch(batch);
        changes.recordChange(batch.logIndex(), intervals);
    }
}
