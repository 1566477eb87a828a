package io.gridshed.cell.readings;

import static io.gridshed.cell.readings.TestBatches.GRID;
import static io.gridshed.cell.readings.TestBatches.createBatch;
import static io.gridshed.cell.readings.TestBatches.createChunk;
import static io.gridshed.cell.readings.TestBatches.toMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.proto.cell.AdoptDevices;
import io.gridshed.proto.cell.CloseOwnershipEntry;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.EnrollDevices;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.ReleaseDevices;
import io.gridshed.proto.cell.SetEpoch;
import io.gridshed.proto.cell.TransferRecord;
import io.gridshed.proto.readings.CorrectionRecord;
import io.gridshed.proto.readings.OutboxBatch;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.registry.device.OwnershipPeriods;
import io.gridshed.registry.device.OwnershipTable;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.server.readings.proto.ReadingFileBatch;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.readings.ReadingQuery;
import io.gridshed.settlement.readings.ReadingSink.Priority;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;

/** One device moves between three cells. Its reading for interval n is n Wh. */
class ReadingForwardingTest {
    private static final String DEVICE_ID = "moved";
    private static final int INTERVAL_COUNT = 8;
    private static final ReadingChunk ALL_READINGS = createChunk(0, 0, 1, 2, 3, 4, 5, 6, 7);
    private static final long OUTBOX_CAPACITY_BYTES = 1000;

    @TempDir
    Path directory;

    private final List<Cell> cells = new ArrayList<>();
    private final OwnershipTable centerTable = new OwnershipTable();
    private long lastEpoch;
    private Cell north;
    private Cell south;
    private Cell west;

    @BeforeEach
    void startCells() throws IOException {
        north = new Cell("north");
        south = new Cell("south");
        west = new Cell("west");
        // The device gets a different index in each cell.
        south.enrollDevice("resident");
        north.enrollDevice(DEVICE_ID);
    }

    @AfterEach
    void closeStores() {
        cells.forEach(Cell::close);
    }

    @Test
    void forwardsEachReadingOnceToTheOwnerAtItsStart() {
        moveDevice(north, south, 2);
        moveDevice(south, west, 4);

        west.uploadChunk(ALL_READINGS);
        assertThat(north.readValues()).isEmpty();
        west.deliverTo(north);
        west.deliverTo(south);

        assertThat(north.readValues()).containsExactly(0, 1);
        assertThat(south.readValues()).containsExactly(2, 3);
        assertThat(west.readValues()).containsExactly(4, 5, 6, 7);
        assertThat(List.of(north, south, west))
                .allMatch(cell -> cell.readings.getOutbox().getSizeBytes() == 0);
    }

    @Test
    void forwardsAReadingWithItsStatus() {
        moveDevice(north, south, 4);
        ReadingChunk chunk = createCurtailedChunk(4);
        south.uploadChunk(chunk);

        List<Reading> forwarded = new ArrayList<>();
        south.deliverOutbox(north.name, request -> {
            byte[] encoded = request.getChunks(0).getEncoded().toByteArray();
            forwarded.addAll(ReadingChunk.parseChunk(encoded, 0, encoded.length).toReadings());
            return north.receiveReadings(request);
        });

        assertThat(forwarded).isEqualTo(chunk.toReadings().subList(0, 4));
    }

    @Test
    void storesAReadingInOneRegionIfItIsSentBeforeAndAfterAReturn() {
        moveDevice(north, south, 1);
        moveDevice(south, north, 1);
        moveDevice(north, south, 2);
        north.uploadChunk(createChunk(0, 0, 1));
        south.uploadChunk(createChunk(0, 0, 1, 2));
        moveDevice(south, west, 3);
        moveDevice(west, north, 3);

        north.uploadChunk(createCurtailedChunk(4));
        north.deliverTo(south);
        north.deliverTo(west);
        south.deliverTo(north);

        assertThat(north.readValues()).containsExactly(0, 1, 3, 4, 5, 6, 7);
        assertThat(south.readValues()).containsExactly(2);
        assertThat(west.readValues()).isEmpty();
    }

    @Test
    void keepsARefusedChunkUntilTheOwnerTakesIt() throws IOException {
        moveDevice(north, south, 3);
        south.uploadChunk(ALL_READINGS);

        south.deliverTo(new Cell("north"));
        assertThat(south.readValues()).containsExactly(3, 4, 5, 6, 7);
        south.deliverTo(north);

        assertThat(north.readValues()).containsExactly(0, 1, 2);
        assertThat(south.readings.getOutbox().getSizeBytes()).isZero();
    }

    /** Earlier releases addressed a batch to the previous owner, which passed it on. */
    @Test
    void deliversABatchOfAnEarlierReleaseToItsOwners() {
        moveDevice(north, south, 2);
        moveDevice(south, west, 4);
        west.log
                .appendEntry(ReadingsStateMachine.createEntry()
                        .setFormatVersion(3)
                        .setAddToOutbox(OutboxBatch.newBuilder()
                                .setDestinationRegion(south.name)
                                .setPackedChunks(ByteString.copyFrom(
                                        createBatch(west.getDeviceIndex(), createChunk(0, 0, 1, 2, 3))
                                                .toByteArray())))
                        .build()
                        .toByteArray())
                .join();

        west.deliverTo(south);
        west.deliverTo(south);
        west.deliverTo(north);

        assertThat(north.readValues()).containsExactly(0, 1);
        assertThat(south.readValues()).containsExactly(2, 3);
        assertThat(west.readings.getOutbox().getSizeBytes()).isZero();
    }

    @Test
    void reportsTheConflictOfAnImportedRowWithAForwardedUpload() {
        moveDevice(north, south, 4);
        south.uploadChunk(createCurtailedChunk(4));
        south.deliverTo(north);

        assertThat(north.files.storeBatch(north.createFileBatch(3).build()).getConflictCount())
                .isOne();
    }

    @Test
    void takesACorrectionOnlyAtTheOwner() {
        moveDevice(north, south, 4);

        assertThatThrownBy(() -> north.correctReading(4)).hasMessageContaining("send the file again");
        assertThatThrownBy(() -> south.correctReading(3)).hasMessageContaining("send the file again");
        assertThat(north.correctReading(3)).isOne();
        assertThat(south.correctReading(4)).isOne();
    }

    @Test
    void takesNoRowOfAnIntervalThatHasNotBegun() {
        assertThat(north.correctReading(INTERVAL_COUNT)).isOne();
        assertThatThrownBy(() -> north.correctReading(INTERVAL_COUNT + 1)).hasMessageContaining("is in the future");
    }

    @Test
    void keepsOutboxThroughPartitionSnapshotAndLostReply() throws IOException {
        moveDevice(north, south, 3);
        south.uploadChunk(ALL_READINGS);
        south.deliverOutbox(north.name, _ -> {
            throw new LogUnavailableException("The region is cut off");
        });
        south.restartFromSnapshot();
        south.deliverOutbox(north.name, request -> {
            north.receiveReadings(request);
            throw new LogUnavailableException("The reply is lost");
        });
        assertThat(south.readings.getOutbox().getSizeBytes()).isPositive();

        south.deliverTo(north);
        assertThat(north.readValues()).containsExactly(0, 1, 2);
        assertThat(south.readings.getOutbox().getSizeBytes()).isZero();
    }

    @Test
    void takesNoFileDuringARebuild() {
        north.applyChange(
                toMillis(1),
                RegistryChange.newBuilder()
                        .setSetEpoch(SetEpoch.newBuilder()
                                .setCellId("north")
                                .setEpoch(++lastEpoch)
                                .setIsRebuild(true)));

        assertThatThrownBy(() -> north.files.storeBatch(north.createFileBatch(3).build()))
                .hasMessageContaining("being rebuilt");
        assertThat(north.readValues()).isEmpty();
    }

    @Test
    void fullOutboxDefersOnlyReadingsOfOtherRegionsUntilRetentionEmptiesIt() {
        moveDevice(north, south, 3);
        while (south.readings.getOutbox().getSizeBytes() < OUTBOX_CAPACITY_BYTES) {
            south.uploadChunk(ALL_READINGS);
        }
        assertThat(south.sink.hasCapacityFor(south.getDeviceIndex(), ALL_READINGS))
                .isFalse();
        assertThat(south.sink.hasCapacityFor(south.getDeviceIndex(), createChunk(3, 3)))
                .isTrue();
        assertThat(south.sink.hasCapacityFor(0, ALL_READINGS)).isTrue();

        south.expireReadings(toMillis(3) - 1);
        assertThat(south.sink.hasCapacityFor(south.getDeviceIndex(), ALL_READINGS))
                .isFalse();
        south.expireReadings(toMillis(3));
        assertThat(south.readings.getOutbox().getSizeBytes()).isZero();
    }

    @Test
    void takesTheReadingsOfAMovedDeviceBehindThoseOfHalfAMillionOthers() throws IOException {
        moveDevice(north, south, 3);
        long capacityBytes = OwnerRoutingSink.DEFAULT_OUTBOX_CAPACITY_BYTES;
        south.sink = new OwnerRoutingSink(
                south.localSink, south.getState(), south.log::appendEntry, () -> capacityBytes / 2, capacityBytes);

        assertThat(south.sink.hasCapacityFor(south.getDeviceIndex(), ALL_READINGS))
                .isTrue();
        south.uploadChunk(createCurtailedChunk(4));
        assertThat(south.readings.getOutbox().listBatches())
                .allMatch(batch -> batch.getPackedChunks().isEmpty());
        assertThat(south.readings.getOutbox().getSizeBytes() * 500_000).isLessThan(capacityBytes / 2);
        south.restartFromSnapshot();
        south.deliverTo(north);

        assertThat(north.readValues()).containsExactly(0, 1, 2);
        assertThat(south.readings.getOutbox().getSizeBytes()).isZero();
    }

    /** Returns {@link #ALL_READINGS} with a status that reports a curtailment in the first {@code curtailedCount}. */
    private static ReadingChunk createCurtailedChunk(int curtailedCount) {
        var chunk = new ReadingChunk.Builder(GRID.getIntervalSeconds());
        for (int interval = 0; interval < INTERVAL_COUNT; interval++) {
            chunk.tryAdd(toMillis(interval), interval, interval < curtailedCount ? 10 : 0, 1, 5);
        }
        return chunk.build();
    }

    /** The destination's period starts with {@code firstInterval}. */
    private void moveDevice(Cell source, Cell destination, int firstInterval) {
        source.applyChange(
                toMillis(0),
                RegistryChange.newBuilder()
                        .setReleaseDevices(ReleaseDevices.newBuilder()
                                .addDeviceIds(DEVICE_ID)
                                .setDestinationRegion(destination.name)));
        source.applyEntry(CellStateMachine.createEntry(toMillis(0))
                .setCloseOwnership(CloseOwnershipEntry.newBuilder()
                        .setObservedLogIndex(source.getState().getAppliedIndex())
                        .addCohorts(CloseOwnershipEntry.Cohort.newBuilder()
                                .setEndMillis(toMillis(firstInterval))
                                .setDevices(Bitmaps.encodeBitmap(RoaringBitmap.bitmapOf(source.getDeviceIndex()))))));
        TransferRecord record = source.getState()
                .getRegistry()
                .findTransferRecord(source.getDeviceIndex())
                .orElseThrow();
        centerTable.closePeriod(0, source.name, record.getTransferMillis());
        centerTable.openPeriod(0, destination.name, ++lastEpoch);
        OwnershipPeriods periods = centerTable.getPeriods(0, source.name).toCellCopy(destination.name);
        destination.applyChange(
                toMillis(0),
                RegistryChange.newBuilder()
                        .setAdoptDevices(AdoptDevices.newBuilder()
                                .setEpoch(lastEpoch)
                                .addRecords(record.toBuilder().setOwnership(periods.list()))));
    }

    private final class Cell extends InMemoryCell {
        Cell(String name) throws IOException {
            super(name, directory, GRID, () -> toMillis(INTERVAL_COUNT), OUTBOX_CAPACITY_BYTES);
            cells.add(this);
            applyEntry(CellStateMachine.createEntry(toMillis(0)).setInitializeCellId(name));
            applyChange(
                    toMillis(0),
                    RegistryChange.newBuilder()
                            .setSetEpoch(SetEpoch.newBuilder().setCellId(name).setEpoch(++lastEpoch)));
        }

        void enrollDevice(String deviceId) {
            applyChange(
                    toMillis(0),
                    RegistryChange.newBuilder()
                            .setEnrollDevices(EnrollDevices.newBuilder()
                                    .addDevices(DeviceRecord.newBuilder()
                                            .setDeviceId(deviceId)
                                            .setRatedWatts(3000))));
        }

        ControlResult applyChange(long timeMillis, RegistryChange.Builder change) {
            return applyEntry(CellStateMachine.createEntry(timeMillis)
                    .setRegistryChange(change.setCenterSequence(state.getAppliedIndex())));
        }

        int getDeviceIndex() {
            return state.getRegistry().findDeviceIndex(DEVICE_ID);
        }

        void uploadChunk(ReadingChunk chunk) {
            assertThat(sink.submitBatch(createBatch(getDeviceIndex(), chunk), Priority.BACKLOG))
                    .isCompleted();
        }

        /** Returns the number of counted rows. */
        long correctReading(int interval) {
            ReadingFileBatch.Builder request = createFileBatch(interval)
                    .setCorrection(CorrectionRecord.newBuilder().setRequestId("r" + interval));
            return files.storeBatch(request.build()).getCountedCount();
        }

        /** Returns a batch with one row of 77 Wh. */
        ReadingFileBatch.Builder createFileBatch(int interval) {
            var request = ReadingFileBatch.newBuilder().setRegion(name);
            request.addRunsBuilder()
                    .setDeviceId(DEVICE_ID)
                    .setChunk(ByteString.copyFrom(createChunk(interval, 77).getEncoded()));
            return request;
        }

        void expireReadings(long timeMillis) {
            log.appendEntry(ReadingsStateMachine.createEntry()
                            .setExpireBeforeMillis(timeMillis)
                            .build()
                            .toByteArray())
                    .join();
        }

        ReadingBlock readBlock() {
            int device = getDeviceIndex();
            return readings.readBlock(new ReadingQuery(
                    log.readBarrier().join(), device, device + 1, toMillis(0), toMillis(INTERVAL_COUNT)));
        }

        /** Returns the values that count, in time order, and checks that none has a conflict. */
        List<Integer> readValues() {
            int device = getDeviceIndex();
            ReadingBlock block = readBlock();
            List<Integer> values = new ArrayList<>();
            for (int offset = 0; offset < INTERVAL_COUNT; offset++) {
                if (block.getFlags(device, offset) != 0) {
                    assertThat(block.getFlags(device, offset)).isEqualTo(ReadingFlags.PRESENT);
                    values.add(block.getEnergyWattHours(device, offset));
                }
            }
            return values;
        }
    }
}
