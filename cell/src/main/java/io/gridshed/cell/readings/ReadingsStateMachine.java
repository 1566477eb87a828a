package io.gridshed.cell.readings;

import static com.google.common.base.Preconditions.checkArgument;
import static io.gridshed.registry.format.StoredMessages.parseMessage;

import com.google.protobuf.InvalidProtocolBufferException;
import io.gridshed.cell.readings.store.ArchivedSegments;
import io.gridshed.cell.readings.store.LoggedBatch;
import io.gridshed.cell.readings.store.ReadingStore;
import io.gridshed.proto.readings.CorrectionEntry;
import io.gridshed.proto.readings.CorrectionRecord;
import io.gridshed.proto.readings.EnergyRange;
import io.gridshed.proto.readings.PremisesCommit;
import io.gridshed.proto.readings.ReadingsEntry;
import io.gridshed.proto.readings.ReadingsSnapshot;
import io.gridshed.proto.readings.UploadEntry;
import io.gridshed.proto.results.ResultEntryOutcome;
import io.gridshed.registry.format.ClusterVersion;
import io.gridshed.registry.format.StoredFormat;
import io.gridshed.replication.StateMachine;
import io.gridshed.settlement.premises.PremisesGrid;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingGrid;
import io.gridshed.settlement.readings.ReadingOutbox;
import io.gridshed.settlement.readings.ReadingQuery;
import io.gridshed.settlement.readings.ReadingSource;
import io.gridshed.settlement.readings.RetentionPins;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the readings log to the reading store and the result versions. */
public final class ReadingsStateMachine implements StateMachine, ReadingSource {
    private static final Logger LOG = LoggerFactory.getLogger(ReadingsStateMachine.class);
    private static final StoredFormat ENTRY_FORMAT = new StoredFormat("readings log entry", 2, ClusterVersion.NEWEST);
    private static final StoredFormat SNAPSHOT_FORMAT = new StoredFormat("readings snapshot", 2, ClusterVersion.NEWEST);

    /** The version of every entry with a command. Only {@link ClusterVersion#createEntry} has a higher one. */
    private static final int COMMAND_VERSION = 5;

    private static final int SNAPSHOT_VERSION_BEFORE_7 = 2;
    private static final ReadingsEntry VERSION_7_ENTRY =
            ReadingsEntry.newBuilder().setFormatVersion(ClusterVersion.NEWEST).build();
    private static final String STATE_FILE = "state";
    private static final String STORE_DIRECTORY = "store";
    private static final String RESULTS_DIRECTORY = "results";
    private static final byte[] NO_RESULT = {};

    private final ReadingGrid grid;
    private final EntryValidator validator;
    private final LoggedInterval interval;
    private final StoredSeries devices;
    private final PremisesState premises;
    private final ResultState results;
    private final RetentionPins pins;
    private final Supplier<ArchivedSegments> archive;
    private volatile boolean isArchiveMarked;
    private volatile int clusterVersion = ClusterVersion.PREVIOUS;
    private final ReadingOutbox outbox = new ReadingOutbox();
    private final RegisterTable registers = new RegisterTable();
    private final Map<String, CorrectionRecord> correctionsByRequestId = new LinkedHashMap<>();

    public ReadingsStateMachine(ReadingGrid grid, ReadingStore store, ResultState results, RetentionPins pins) {
        this(grid, store, results, pins, () -> {
            throw new IllegalStateException("This state machine cannot read archived partitions");
        });
    }

    ReadingsStateMachine(
            ReadingGrid grid,
            ReadingStore store,
            ResultState results,
            RetentionPins pins,
            Supplier<ArchivedSegments> archive) {
        this.archive = archive;
        this.grid = grid;
        validator = new EntryValidator(grid);
        interval = new LoggedInterval(grid.getIntervalSeconds());
        this.results = results;
        this.pins = pins;
        devices = new StoredSeries(grid, store);
        ReadingGrid premisesGrid = PremisesGrid.createGrid(grid.getIntervalSeconds());
        premises = new PremisesState(
                new StoredSeries(premisesGrid, store.openPremisesStore(premisesGrid)),
                () -> archive.get().getPremisesSegments());
    }

    public static ReadingsEntry.Builder createEntry() {
        return ReadingsEntry.newBuilder().setFormatVersion(COMMAND_VERSION);
    }

    /** Returns the readings log's {@link ClusterVersion}, which follows that of the control log. */
    public int getClusterVersion() {
        return clusterVersion;
    }

    /** If false, the state must stay what release 0.3.0 derives from the log. */
    public boolean isAtLeastVersion7() {
        return clusterVersion > ClusterVersion.PREVIOUS;
    }

    @Override
    public byte[] applyEntry(long index, byte[] bytes) {
        ReadingsEntry entry = parseMessage(ReadingsEntry.parser(), bytes, "The readings log entry at index=" + index);
        ENTRY_FORMAT.checkVersion(entry.getFormatVersion());
        if (entry.equals(VERSION_7_ENTRY)) {
            if (!isAtLeastVersion7()) {
                clusterVersion = ClusterVersion.NEWEST;
                convertVersion6();
            }
            return NO_RESULT;
        }
        byte[] uploadedChunks;
        try {
            uploadedChunks = validator.checkEntry(entry);
            premises.checkCapacity(entry.getStagePremises());
        } catch (IllegalArgumentException defect) {
            return rejectEntry(index, entry, defect);
        }
        switch (entry.getCommandCase()) {
            case INTERVAL_SECONDS -> interval.applyInterval(entry.getIntervalSeconds());
            case UPLOAD ->
                devices.storeBatch(
                        new LoggedBatch(index, false, uploadedChunks, getPlausibleRanges(entry.getUpload())));
            case CORRECTION -> applyCorrection(index, entry.getCorrection());
            case EXPIRE_BEFORE_MILLIS -> {
                devices.expirePartitions(entry.getExpireBeforeMillis(), pins);
                premises.series.expirePartitions(entry.getExpireBeforeMillis(), pins);
                outbox.expireBatches(entry.getExpireBeforeMillis());
            }
            case ARCHIVE_PARTITION -> devices.archivePartition(index, entry.getArchivePartition());
            case MARK_ARCHIVE -> isArchiveMarked = true;
            case REMOVE_ARCHIVED_PARTITION ->
                devices.archivedPartitions.removePartition(entry.getRemoveArchivedPartition());
            case STAGE_PREMISES -> premises.stageBatch(index, entry.getStagePremises());
            case COMMIT_PREMISES -> commitPremises(index, entry.getCommitPremises());
            case ARCHIVE_PREMISES_PARTITION ->
                premises.series.archivePartition(index, entry.getArchivePremisesPartition());
            case REMOVE_ARCHIVED_PREMISES_PARTITION ->
                premises.series.archivedPartitions.removePartition(entry.getRemoveArchivedPremisesPartition());
            case ADD_TO_OUTBOX ->
                outbox.addBatch(
                        entry.getAddToOutbox().toBuilder().setLogIndex(index).build());
            case REMOVE_FROM_OUTBOX -> outbox.removeBatches(entry.getRemoveFromOutbox());
            case RESULT -> {
                return results.applyEntry(index, entry.getResult()).toByteArray();
            }
            case REGISTERS -> {
                return registers
                        .mergeBatch(entry.getRegisters(), entry.getFormatVersion())
                        .toByteArray();
            }
            case COMMAND_NOT_SET -> throw new IllegalStateException("Readings log index=" + index + " has no command");
        }
        return NO_RESULT;
    }

    /** Derives what a state of version 6 lacks. It runs during events, so it must be quick, and may use only that state. */
    private void convertVersion6() {}

    @Override
    public Snapshot captureSnapshot() {
        var state = ReadingsSnapshot.newBuilder()
                .setFormatVersion(isAtLeastVersion7() ? clusterVersion : SNAPSHOT_VERSION_BEFORE_7)
                .setIntervalSeconds(grid.getIntervalSeconds())
                .setIsIntervalLogged(interval.isLogged())
                .setIsArchiveMarked(isArchiveMarked)
                .addAllCorrections(listCorrections())
                .addAllOutboxBatches(outbox.listBatches());
        devices.captureState(state);
        Snapshot premisesSnapshot = premises.captureSnapshot(state.getPremisesBuilder());
        Snapshot storeSnapshot = devices.store.captureSnapshot();
        Snapshot resultsSnapshot = results.captureSnapshot();
        RegisterTable capturedRegisters = registers.copyTable();
        return directory -> {
            state.clearRegisters().addAllRegisters(capturedRegisters.listRegisters());
            Files.write(directory.resolve(STATE_FILE), state.build().toByteArray());
            storeSnapshot.writeTo(Files.createDirectory(directory.resolve(STORE_DIRECTORY)));
            premisesSnapshot.writeTo(directory);
            resultsSnapshot.writeTo(Files.createDirectory(directory.resolve(RESULTS_DIRECTORY)));
        };
    }

    @Override
    public void restoreSnapshot(Path directory) throws IOException {
        var state = ReadingsSnapshot.parseFrom(Files.readAllBytes(directory.resolve(STATE_FILE)));
        SNAPSHOT_FORMAT.checkVersion(state.getFormatVersion());
        clusterVersion = Math.max(state.getFormatVersion(), ClusterVersion.PREVIOUS);
        interval.restoreState(state);
        isArchiveMarked = state.getIsArchiveMarked();
        registers.restoreRegisters(state.getRegistersList());
        outbox.restoreBatches(state.getOutboxBatchesList());
        synchronized (correctionsByRequestId) {
            correctionsByRequestId.clear();
            state.getCorrectionsList().forEach(record -> correctionsByRequestId.put(record.getRequestId(), record));
        }
        devices.restoreSnapshot(state, directory.resolve(STORE_DIRECTORY));
        premises.restoreSnapshot(state.getPremises(), directory);
        // Result versions become visible only after their readings.
        results.restoreSnapshot(Files.createDirectories(directory.resolve(RESULTS_DIRECTORY)));
    }

    @Override
    public int getIntervalSeconds() {
        return grid.getIntervalSeconds();
    }

    @Override
    public ReadingBlock readBlock(ReadingQuery query) {
        ReadingBlock block = devices.runRead(() -> ReadingBlock.readBlock(query, getIntervalSeconds(), filled -> {
            devices.listArchivedRecords(filled.getQuery())
                    .forEach(archived -> archive.get().fillBlock(filled, archived));
            devices.store.fillBlock(filled, devices.archivedPartitions::getArchivedIndex);
        }));
        // Checking afterwards also covers a deletion during the read.
        devices.changes.checkRetained(query.startMillis(), query.endMillis());
        return block;
    }

    @Override
    public void runBatch(RoaringBitmap deviceIndexes, Runnable reads) {
        devices.store.runBatch(deviceIndexes, reads);
    }

    @Override
    public long getLastChangeIndex(long startMillis, long endMillis) {
        return devices.changes.getLastChangeIndex(startMillis, endMillis);
    }

    /** Returns whether a published result keeps the partition that contains {@code timeMillis}. */
    boolean isPartitionPinned(long timeMillis) {
        long partition = grid.getPartition(grid.getInterval(timeMillis));
        return pins.isPinned(
                grid.getStartMillis(grid.getFirstInterval(partition)),
                grid.getStartMillis(grid.getFirstInterval(partition + 1)));
    }

    public OldReadings listOldReadings() {
        ReadingsSnapshot.Builder state = ReadingsSnapshot.newBuilder().setIsArchiveMarked(isArchiveMarked);
        devices.captureState(state);
        premises.series.captureState(state.getPremisesBuilder());
        return OldReadings.listFiles(state);
    }

    boolean isArchiveMarked() {
        return isArchiveMarked;
    }

    boolean isIntervalLogged() {
        return interval.isLogged();
    }

    /** @throws IllegalArgumentException if {@link #applyEntry} would reject {@code entry}, or cannot read it */
    void checkEntry(byte[] bytes) {
        ReadingsEntry entry;
        try {
            entry = ReadingsEntry.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("The entry is no ReadingsEntry", e);
        }
        ENTRY_FORMAT.checkVersion(entry.getFormatVersion());
        checkArgument(
                entry.getCommandCase() != ReadingsEntry.CommandCase.COMMAND_NOT_SET, "The entry has no known command");
        validator.checkEntry(entry);
        premises.checkCapacity(entry.getStagePremises());
    }

    StoredSeries getDeviceSeries() {
        return devices;
    }

    PremisesState getPremises() {
        return premises;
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

    /** Proposers check their entries, so none that is rejected here has been acknowledged. */
    private byte[] rejectEntry(long index, ReadingsEntry entry, IllegalArgumentException defect) {
        if (defect instanceof EntryValidator.OffGridException offGrid && !entry.hasStagePremises()) {
            interval.recordOffGridEntry(offGrid.intervalSeconds);
        }
        LOG.error("Rejecting the readings log entry at index={}: {}", index, defect.getMessage());
        return entry.hasResult()
                ? ResultEntryOutcome.newBuilder()
                        .setRejection(String.valueOf(defect.getMessage()))
                        .build()
                        .toByteArray()
                : NO_RESULT;
    }

    /** A repeated request must not undo a later correction. */
    private void applyCorrection(long index, CorrectionEntry correction) {
        if (!hasCorrection(correction.getRecord().getRequestId())) {
            recordCorrection(index, correction.getRecord());
            devices.storeBatch(
                    new LoggedBatch(index, true, correction.getPackedChunks().toByteArray(), Map.of()));
        }
    }

    private void commitPremises(long index, PremisesCommit commit) {
        if (commit.hasCorrection() && hasCorrection(commit.getCorrection().getRequestId())) {
            return;
        }
        if (premises.getImports().commitImport(index, commit.getImportId(), commit.getBatchCount())
                && commit.hasCorrection()) {
            recordCorrection(index, commit.getCorrection());
        }
    }

    private void recordCorrection(long index, CorrectionRecord record) {
        synchronized (correctionsByRequestId) {
            correctionsByRequestId.put(
                    record.getRequestId(), record.toBuilder().setLogIndex(index).build());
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
}
