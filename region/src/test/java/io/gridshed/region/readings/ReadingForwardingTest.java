package io.gridshed.region.readings;

import static io.gridshed.region.readings.TestBatches.GRID;
import static io.gridshed.region.readings.TestBatches.createBatch;
import static io.gridshed.region.readings.TestBatches.createChunk;
import static io.gridshed.region.readings.TestBatches.toMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.gridshed.core.device.MeterRange;
import io.gridshed.core.format.Bitmaps;
import io.gridshed.core.readings.MovedReadings;
import io.gridshed.core.readings.ReadingBatch;
import io.gridshed.core.readings.ReadingBlock;
import io.gridshed.core.readings.ReadingFlags;
import io.gridshed.core.readings.ReadingQuery;
import io.gridshed.core.readings.ReadingSink;
import io.gridshed.core.readings.ReadingSink.Priority;
import io.gridshed.core.readings.proto.CorrectionRecord;
import io.gridshed.core.region.RegionStateMachine;
import io.gridshed.core.region.proto.AdoptDevices;
import io.gridshed.core.region.proto.ControlResult;
import io.gridshed.core.region.proto.DeviceRecord;
import io.gridshed.core.region.proto.EarlierResults;
import io.gridshed.core.region.proto.EnrollDevices;
import io.gridshed.core.region.proto.EventSpec;
import io.gridshed.core.region.proto.FinishRebuild;
import io.gridshed.core.region.proto.OwnershipHistory;
import io.gridshed.core.region.proto.RegistryChange;
import io.gridshed.core.region.proto.ReleaseDevices;
import io.gridshed.core.region.proto.RestoreOwnership;
import io.gridshed.core.region.proto.SetEpoch;
import io.gridshed.core.region.proto.TimePeriod;
import io.gridshed.core.region.proto.TransferRecord;
import io.gridshed.core.region.proto.UsageWaiverEntry;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.region.control.ControlMessages;
import io.gridshed.region.control.FakeControlPlane;
import io.gridshed.region.readings.store.SegmentStore;
import io.gridshed.replication.InMemoryLog;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.server.node.SystemTimeSource;
import io.gridshed.server.readings.proto.ForwardedReadings;
import io.gridshed.server.readings.proto.ForwardingReply;
import io.gridshed.server.readings.proto.ReadingFileBatch;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.roaringbitmap.RoaringBitmap;

/** One device moves between three cells. Its reading for interval n is n Wh. */
class ReadingForwardingTest {
    private static final String DEVICE_ID = "moved";
    private static final int INTERVAL_COUNT = 8;
    private static final ReadingChunk ALL_READINGS = createChunk(0, 0, 1, 2, 3, 4, 5, 6, 7);
    private static final long OUTBOX_CAPACITY_BYTES = 1000;

    @TempDir
    Path directory;

    private final List<SegmentStore> stores = new ArrayList<>();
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
        stores.forEach(SegmentStore::close);
    }

    @Test
    void storesEachReadingOnlyWhereDeviceWasAtIntervalStart() {
        moveDevice(north, south, toMillis(2) + 1);
        south.uploadChunk(ALL_READINGS);
        assertThat(north.readValues()).isEmpty();

        south.deliverTo(north);
        assertThat(north.readValues()).containsExactly(0, 1, 2);
        assertThat(south.readValues()).containsExactly(3, 4, 5, 6, 7);
        assertThat(south.readings.getOutbox().getSizeBytes()).isZero();
    }

    @Test
    void followsEveryMoveBackToOwner() {
        moveDevice(north, south, toMillis(2));
        moveDevice(south, west, toMillis(4));
        moveDevice(west, north, toMillis(6));
        north.uploadChunk(ALL_READINGS);
        north.deliverTo(west);
        west.deliverTo(south);
        assertThat(north.readValues()).containsExactly(0, 1, 6, 7);
        assertThat(south.readValues()).containsExactly(2, 3);
        assertThat(west.readValues()).containsExactly(4, 5);
    }

    @Test
    void forwardsTheReadingsInWhichAMovedDeviceObeyedItsFormerRegion() {
        moveDevice(north, south, toMillis(2) + 1);
        south.uploadChunk(createCurtailedChunk(4));
        south.deliverTo(north);

        assertThat(north.readValues()).containsExactly(0, 1, 2, 3);
        assertThat(south.readValues()).containsExactly(4, 5, 6, 7);
    }

    @Test
    void refusesACorrectionThatWouldMissAForwardedReading() {
        moveCurtailedDevice(toMillis(2));
        south.uploadChunk(createCurtailedChunk(4));
        south.deliverTo(north);

        assertThatThrownBy(() -> south.correctReading(3)).hasMessageContaining("may still have obeyed region north");
        assertThat(north.correctReading(3)).isOne();
        assertThatThrownBy(() -> south.correctReadingAsNamedOwner(3)).hasMessageContaining("obeyed region north");
        assertThatThrownBy(() -> north.correctReading(4)).hasMessageContaining("did not own");
        assertThat(south.correctReadingAsNamedOwner(4)).isOne();
    }

    @Test
    void refusesACorrectionThatWouldMissAForwardedImport() {
        importBeforeUncurtailedUpload(3);

        assertThatThrownBy(() -> south.correctReading(3))
                .hasMessageContaining("obeyed region north")
                .hasMessageContaining("Only if they refuse the row, name region south");
        assertThat(north.correctReading(3)).isOne();
    }

    @Test
    @ExpectedToFail(
            value = "The new region keeps no record of the rows that it has forwarded",
            withExceptions = AssertionError.class)
    void refusesACorrectionThatNamesTheNewRegionAndWouldMissAForwardedImport() {
        importBeforeUncurtailedUpload(3);

        assertThatThrownBy(() -> south.correctReadingAsNamedOwner(3)).hasMessageContaining("obeyed region north");
    }

    @Test
    void refusesACorrectionThatWouldMissAForwardedReadingWithoutHandover() {
        moveCurtailedDeviceWithoutHandover(toMillis(2));
        south.uploadChunk(createCurtailedChunk(4));
        south.deliverTo(north);

        assertThatThrownBy(() -> south.correctReading(3)).hasMessageContaining("obeyed region north");
        assertThat(north.correctReading(3)).isOne();
        assertThat(south.correctReading(4)).isOne();
    }

    @Test
    @ExpectedToFail(value = "An adoption of format version 3 records no lease", withExceptions = AssertionError.class)
    void forwardsReadingsWithoutStatusAfterAMoveWithoutHandover() {
        moveCurtailedDeviceWithoutHandover(toMillis(2));
        south.uploadChunk(ALL_READINGS);
        south.deliverTo(north);

        assertThat(north.readValues()).contains(3);
    }

    /** The lost entries may have selected the device, and a lost result may have paid for the interval. */
    @Test
    void forwardsNoImportedRowAfterALogGap() {
        moveCurtailedDevice(toMillis(2));
        recordLogGapInSouth(EarlierResults.getDefaultInstance());
        south.files.storeBatch(south.createFileBatch(3).build());
        south.deliverTo(north);

        assertThat(north.readValues()).isEmpty();
        assertThat(south.readValues()).containsExactly(77);
        assertThat(south.correctReadingAsNamedOwner(3)).isOne();
    }

    /** The device stays offline, and obeys north. */
    @Test
    @ExpectedToFail(value = "The lost entries may have selected the device", withExceptions = AssertionError.class)
    void forwardsReadingsWithoutStatusAfterALogGap() {
        moveCurtailedDevice(toMillis(2));
        recordLogGapInSouth(EarlierResults.getDefaultInstance());
        south.uploadChunk(ALL_READINGS);
        south.deliverTo(north);

        assertThat(north.readValues()).contains(3);
    }

    /** The lost result has no row of the device, which stays offline and obeys north. */
    @Test
    @ExpectedToFail(
            value = "The center does not know the devices of a lost result",
            withExceptions = AssertionError.class)
    void forwardsACurtailedReadingThatALostResultDidNotCredit() {
        uploadCurtailedReadingsAfterLostResult();

        assertThat(north.readValues()).contains(3, 4);
    }

    @Test
    void forwardsNoCurtailedReadingThatALostResultCovers() {
        uploadCurtailedReadingsAfterLostResult();

        assertThat(north.readValues()).containsExactly(0, 1, 2);
        assertThat(south.readValues()).containsExactly(3, 4, 5, 6, 7);
    }

    private void uploadCurtailedReadingsAfterLostResult() {
        moveCurtailedDevice(toMillis(2));
        TimePeriod period = TimePeriod.newBuilder()
                .setStartMillis(toMillis(3))
                .setEndMillis(toMillis(5))
                .build();
        recordLogGapInSouth(
                EarlierResults.newBuilder().putListedPeriods("E1", period).build());
        south.uploadChunk(createCurtailedChunk(5));
        south.deliverTo(north);
    }

    /** The source's event has the device in its restore window, or in its ramp-in, throughout interval 2. */
    @ParameterizedTest
    @CsvSource({"1, 2", "3, 6"})
    void keepsTheIntervalOfAMoveThatLiesOutsideTheWindowOfTheSource(int startInterval, int endInterval) {
        north.selectDevice(
                toMillis(1),
                ControlMessages.createSpec("E1", toMillis(startInterval)).toBuilder()
                        .setEndMillis(toMillis(endInterval))
                        .setRampInMillis(toMillis(startInterval) - toMillis(1))
                        .setRestoreWindowMillis(600_000)
                        .build());
        moveDevice(north, south, toMillis(2) + 1);
        south.selectDevice(toMillis(2) + 2);
        south.uploadChunk(ALL_READINGS);
        south.deliverTo(north);

        assertThat(north.readValues()).containsExactly(0, 1);
        assertThat(south.readValues()).containsExactly(2, 3, 4, 5, 6, 7);
    }

    @Test
    void forwardsAnImportAtTheSourceOfAnIntervalThatWasTakenOver() {
        moveDevice(north, south, toMillis(2) + 1);
        south.selectDevice(toMillis(2) + 2);
        north.files.storeBatch(north.createFileBatch(2).build());
        north.deliverTo(south);

        assertThat(south.readValues()).containsExactly(77);
    }

    @Test
    void forwardsAnIntervalThatWasTakenOverAfterTheDeviceHasReturned() {
        moveDevice(north, south, toMillis(2) + 1);
        south.selectDevice(toMillis(2) + 2);
        moveDevice(south, north, toMillis(4));
        north.uploadChunk(createCurtailedChunk(4));
        north.deliverTo(south);

        assertThat(south.readValues()).containsExactly(2, 3);
    }

    @Test
    void forwardsAnUploadAtTheSourceOfAnIntervalThatWasTakenOver() {
        moveDevice(north, south, toMillis(2) + 1);
        south.selectDevice(toMillis(2) + 2);
        north.uploadChunk(createChunk(0, 0, 1, 2));
        north.deliverTo(south);

        assertThat(south.readValues()).containsExactly(2);
        assertThat(south.readings.getOutbox().getSizeBytes()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void leavesACededIntervalAtTheSourceUnlessItWasTakenOver(boolean hasReturned) {
        moveDevice(north, south, toMillis(2) + 1);
        if (hasReturned) {
            moveDevice(south, north, toMillis(4));
        }
        north.uploadChunk(createChunk(0, 0, 1, 2));
        north.deliverTo(south);

        assertThat(north.readValues()).containsExactly(0, 1, 2);
        assertThat(south.readValues()).isEmpty();
        assertThat(north.readings.getOutbox().getSizeBytes()).isZero();
        assertThat(south.readings.getOutbox().getSizeBytes()).isZero();
    }

    @Test
    void returnsNoForwardedReadingOfACededInterval() {
        moveDevice(north, south, toMillis(2) + 1);
        south.uploadChunk(ALL_READINGS);
        south.deliverTo(north);

        assertThat(north.readings.getOutbox().getSizeBytes()).isZero();
    }

    @Test
    @ExpectedToFail(
            value = "An adoption erases the destination of the earlier move",
            withExceptions = AssertionError.class)
    void forwardsAnIntervalThatWasTakenOverAfterAReturnThroughAThirdRegion() {
        moveDevice(north, south, toMillis(2) + 1);
        south.selectDevice(toMillis(2) + 2);
        moveDevice(south, west, toMillis(4));
        moveDevice(west, north, toMillis(5));
        north.uploadChunk(createChunk(0, 0, 1, 2));
        north.deliverTo(west);
        north.deliverTo(south);
        west.deliverTo(south);

        assertThat(south.readValues()).containsExactly(2);
    }

    @Test
    void storesNoCopyOfACededIntervalThatArrivesBeforeTheAdoption() {
        moveDevice(north, south, toMillis(1));
        releaseDevice(south, north, toMillis(2) + 1);
        south.files.storeBatch(south.createFileBatch(2).build());
        south.deliverTo(north);

        assertThat(south.readValues()).containsExactly(77);
        assertThat(north.readValues()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "The new region splits a row without the values that it has forwarded",
            withExceptions = AssertionError.class)
    void sharesTheRestOfARowOfWhichOneIntervalWasForwarded() {
        moveCurtailedDevice(toMillis(2));
        importRow(south, 3, 0);
        south.deliverTo(north);
        importRow(south, 3, 4, 4, 4);
        south.deliverTo(north);

        assertThat(north.readBlock().getEnergyWattHours(north.getDeviceIndex(), 4))
                .isEqualTo(6);
    }

    @Test
    @ExpectedToFail(value = "One region must own every interval of a row", withExceptions = RuntimeException.class)
    void importsARowThatSpansAMove() {
        moveDevice(north, south, toMillis(2));
        importRow(south, 1, 4, 4, 4);
        south.deliverTo(north);

        assertThat(north.readValues()).containsExactly(4);
        assertThat(south.readValues()).containsExactly(4, 4);
    }

    private static void importRow(Cell cell, int firstInterval, int... partWattHours) {
        ReadingFileBatch.Builder request = cell.createFileBatch(firstInterval);
        request.getRunsBuilder(0)
                .setChunk(ByteString.copyFrom(
                        createChunk(firstInterval, partWattHours).getEncoded()))
                .setReadingsPerRow(partWattHours.length);
        cell.files.storeBatch(request.build());
    }

    @Test
    void refusesACorrectionOfACededIntervalAfterTheDeviceHasReturned() {
        moveDevice(north, south, toMillis(2) + 1);
        south.selectDevice(toMillis(2) + 2);
        moveDevice(south, north, toMillis(4));

        assertThatThrownBy(() -> north.correctReading(2)).hasMessageContaining("region south may credit");
        assertThat(south.correctReadingAsNamedOwner(2)).isOne();
        assertThat(north.correctReading(1)).isOne();
    }

    @Test
    void correctsACededIntervalAtTheSourceUnlessItWasTakenOver() {
        moveDevice(north, south, toMillis(2) + 1);
        moveDevice(south, north, toMillis(4));

        assertThatThrownBy(() -> south.correctReadingAsNamedOwner(2)).hasMessageContaining("did not own");
        assertThat(north.correctReadingAsNamedOwner(2)).isOne();
    }

    @Test
    void refusesACorrectionThatWouldMissTheForwardedReadingOfAnIntervalWithTwoMoves() {
        moveDevice(north, south, toMillis(2) - 1);
        moveDevice(south, north, toMillis(2) + 1);
        north.selectDevice(toMillis(2) + 2);
        moveDevice(north, south, toMillis(2) + 20_000);
        south.uploadChunk(createCurtailedChunk(3));
        south.deliverTo(north);

        assertThat(north.readValues()).containsExactly(0, 1, 2);
        assertThatThrownBy(() -> south.correctReading(2)).hasMessageContaining("obeyed region north");
        assertThat(north.correctReadingAsNamedOwner(2)).isOne();
    }

    @Test
    void forwardsAnIntervalThatWasTakenOverFromARebuiltSource() throws IOException {
        uploadAfterLostMove(new Cell("north"));

        assertThat(south.readValues()).containsExactly(2);
    }

    /** The backup lacks the cancel that let the lost cell cede the interval, so a copy would be paid twice. */
    @Test
    void forwardsNoIntervalThatAnEventOfARestoredSourceClaims() throws IOException {
        Cell restored = restoreNorthWithRunningEvent();
        uploadAfterLostMove(restored);

        assertThat(restored.readValues()).containsExactly(0, 1, 2);
        assertThat(south.readValues()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "The claim of a release is lost with the source's log",
            withExceptions = AssertionError.class)
    void cedesAnIntervalThatWasTakenOverAlthoughARestoredEventCoversIt() throws IOException {
        Cell restored = restoreNorthWithRunningEvent();
        uploadAfterLostMove(restored);

        assertThat(MovedReadings.isCeded(
                        restored.getState().getRegistry(), restored.getDeviceIndex(), toMillis(2), toMillis(3)))
                .isTrue();
    }

    private Cell restoreNorthWithRunningEvent() throws IOException {
        var restored = new Cell("north");
        restored.enrollDevice(DEVICE_ID);
        restored.selectDevice(toMillis(1));
        releaseDevice(restored, south, toMillis(5));
        return restored;
    }

    /** South takes over interval 2 from north, whose {@code replacement} then gets that reading. */
    private void uploadAfterLostMove(Cell replacement) {
        moveDevice(north, south, toMillis(2) + 1);
        south.selectDevice(toMillis(2) + 2);
        OwnershipHistory.Builder history = OwnershipHistory.newBuilder()
                .setDevice(DeviceRecord.newBuilder().setDeviceId(DEVICE_ID))
                .setFirstMoveMillis(toMillis(2) + 1)
                .addBoundaryMillis(0)
                .addBoundaryMillis(toMillis(2) + 1)
                .addSourceRegions("")
                .setDestinationRegion(south.name)
                .setIsFirstSource(true);
        replacement.applyChange(
                toMillis(5),
                RegistryChange.newBuilder()
                        .setRestoreOwnership(RestoreOwnership.newBuilder().addHistories(history)));
        replacement.uploadChunk(createChunk(0, 0, 1, 2));
        replacement.deliverTo(south);
    }

    @Test
    void takesACorrectionThatPrecedesTheUploadOnlyWhereItCounts() {
        moveCurtailedDevice(toMillis(2));
        assertThatThrownBy(() -> south.correctReading(3)).hasMessageContaining("import the row first");
        assertThatThrownBy(() -> north.correctReading(3)).hasMessageContaining("did not own");

        south.files.storeBatch(south.createFileBatch(3).build());
        south.deliverTo(north);
        assertThat(north.correctReading(3)).isOne();
    }

    @Test
    void forwardsAnImportedReadingOfADeviceWhoseMoveEndedACurtailment() {
        moveCurtailedDevice(toMillis(2));
        south.files.storeBatch(south.createFileBatch(3).build());
        south.deliverTo(north);

        assertThat(north.readValues()).containsExactly(77);
    }

    @Test
    void keepsTheSplitFlagOfAForwardedImport() {
        moveCurtailedDevice(toMillis(2));
        ReadingFileBatch.Builder request = south.createFileBatch(3);
        request.getRunsBuilder(0)
                .setReadingsPerRow(2)
                .setChunk(ByteString.copyFrom(createChunk(3, 5, 5).getEncoded()));
        south.files.storeBatch(request.build());
        south.deliverTo(north);

        assertThat(north.readBlock().getFlags(north.getDeviceIndex(), 4))
                .isEqualTo(ReadingFlags.PRESENT | ReadingFlags.SPLIT);
    }

    @Test
    void forwardsNoImportedRowThatConflictsWithALocalUpload() {
        moveCurtailedDevice(toMillis(2));
        south.uploadChunk(createCurtailedChunk(3));

        assertThat(south.files.storeBatch(south.createFileBatch(3).build()).getConflictCount())
                .isOne();
        south.deliverTo(north);
        assertThat(north.readValues()).containsExactly(0, 1, 2);
    }

    @Test
    void forwardsReadingsWithoutStatusOnlyUpToTheConfirmationAtTheSource() {
        long timeMillis = toMillis(2) + 1;
        TransferRecord.Builder record = releaseDevice(north, south, timeMillis).toBuilder()
                .setLastReleaseMillis(timeMillis)
                .setReleaseConfirmedMillis(timeMillis + 1000);
        adoptDevice(north, south, record.build(), timeMillis);
        south.uploadChunk(ALL_READINGS);
        south.deliverTo(north);

        assertThat(north.readValues()).containsExactly(0, 1, 2);
        assertThat(south.readValues()).containsExactly(3, 4, 5, 6, 7);
        assertThat(south.correctReading(3)).isOne();
    }

    @Test
    void forwardsReadingsWithoutStatusOnlyUpToTheConfirmationAtTheDestination() {
        moveCurtailedDevice(toMillis(2));
        long timeMillis = toMillis(3) + 1;
        RoaringBitmap unconfirmed = south.getState().findUnconfirmedReleases(timeMillis);
        south.applyEntry(RegionStateMachine.createEntry(timeMillis)
                .setUsageWaiver(UsageWaiverEntry.newBuilder()
                        .setObservedLogIndex(south.getState().getAppliedIndex())
                        .setObservedMillis(timeMillis)
                        .setReturnedDevices(Bitmaps.encodeBitmap(unconfirmed))));
        south.getState().restoreSnapshot(south.getState().captureSnapshot().iterator());
        south.uploadChunk(ALL_READINGS);
        south.deliverTo(north);

        assertThat(north.readValues()).containsExactly(0, 1, 2, 3);
        assertThat(south.readValues()).containsExactly(4, 5, 6, 7);
        assertThat(south.getState().findUnconfirmedReleases(timeMillis)).isEmpty();
    }

    @Test
    void keepsAndCorrectsTheIntervalOfAMoveInWhichTheNewRegionSelectsTheDevice() {
        moveDevice(north, south, toMillis(2) + 1);
        south.selectDevice(toMillis(2) + 2);
        south.uploadChunk(ALL_READINGS);
        south.deliverTo(north);

        assertThat(north.readValues()).containsExactly(0, 1);
        assertThat(south.readValues()).containsExactly(2, 3, 4, 5, 6, 7);
        assertThat(south.correctReading(2)).isOne();
    }

    @Test
    @ExpectedToFail(
            value = "The source does not know that the destination has taken the interval over",
            withExceptions = AssertionError.class)
    void refusesACorrectionAtTheSourceOfAnIntervalThatWasTakenOver() {
        moveDevice(north, south, toMillis(2) + 1);
        south.selectDevice(toMillis(2) + 2);

        assertThatThrownBy(() -> north.correctReading(2)).hasMessageContaining("name the region");
    }

    @Test
    @ExpectedToFail(
            value = "The new region does not know the former one's values",
            withExceptions = AssertionError.class)
    void reportsTheConflictOfAnImportedRowWithAForwardedUpload() {
        moveCurtailedDevice(toMillis(2));
        south.uploadChunk(createCurtailedChunk(4));
        south.deliverTo(north);

        assertThat(south.files.storeBatch(south.createFileBatch(3).build()).getConflictCount())
                .isOne();
    }

    @Test
    void forwardsTheIntervalOfAMoveInWhichBothRegionsCurtail() {
        north.selectDevice(toMillis(1));
        moveDevice(north, south, toMillis(2) + 1);
        south.selectDevice(toMillis(2) + 2);
        south.uploadChunk(ALL_READINGS);
        south.deliverTo(north);

        assertThat(north.readValues()).containsExactly(0, 1, 2);
        assertThat(south.readValues()).containsExactly(3, 4, 5, 6, 7);
    }

    @Test
    void correctsAMissingReadingOfADeviceThatWasNotCurtailedBeforeItsMove() {
        moveDevice(north, south, toMillis(2));

        assertThat(south.correctReading(3)).isOne();
    }

    @Test
    void forwardsCurtailedReadingsThroughEveryMoveWithinOneLease() {
        moveDevice(north, south, toMillis(1));
        moveDevice(south, west, toMillis(2));
        moveDevice(west, north, toMillis(3));
        north.uploadChunk(createCurtailedChunk(4));
        north.deliverTo(west);
        west.deliverTo(south);
        south.deliverTo(north);

        assertThat(north.readValues()).containsExactly(0, 1, 2, 3, 4, 5, 6, 7);
        assertThat(south.readValues()).isEmpty();
        assertThat(west.readValues()).isEmpty();
        assertThat(north.readings.getOutbox().getSizeBytes()).isZero();
    }

    @Test
    void keepsOutboxThroughPartitionSnapshotAndLostReply() throws IOException {
        moveDevice(north, south, toMillis(3));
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
    void storesReadingsLocallyIfRebuiltOwnerLacksDevice() throws IOException {
        moveDevice(north, south, toMillis(3));
        south.uploadChunk(ALL_READINGS);
        south.deliverTo(new Cell("north"));
        assertThat(south.readValues()).containsExactly(0, 1, 2, 3, 4, 5, 6, 7);
        assertThat(south.readings.getOutbox().getSizeBytes()).isZero();
    }

    @Test
    void endsForwardingAtRebuiltOwnerToWhichDeviceHasReturned() throws IOException {
        moveDevice(north, south, toMillis(2));
        var rebuilt = new Cell("north");
        moveDevice(south, rebuilt, toMillis(5));
        rebuilt.uploadChunk(ALL_READINGS);
        rebuilt.deliverTo(south);
        south.deliverTo(rebuilt);

        assertThat(rebuilt.readings.getOutbox().getSizeBytes()).isZero();
        assertThat(south.readings.getOutbox().getSizeBytes()).isZero();
        assertThat(south.readValues()).containsExactly(0, 1, 2, 3, 4);
        assertThat(rebuilt.readValues()).containsExactly(5, 6, 7);
    }

    @Test
    void endsForwardingAtRebuiltOwnerThatEnrollsRemovedDeviceAgain() throws IOException {
        var rebuilt = new Cell("north");
        moveDevice(north, rebuilt, toMillis(3));
        rebuilt.uploadChunk(ALL_READINGS);
        var callCount = new AtomicInteger();

        rebuilt.deliverOutbox(rebuilt.name, request -> {
            assertThat(callCount.incrementAndGet()).isEqualTo(1);
            return rebuilt.receiveReadings(request);
        });

        assertThat(rebuilt.readValues()).containsExactly(0, 1, 2, 3, 4, 5, 6, 7);
    }

    @Test
    void keepsOwnReadingsAfterRepeatedAdoptionWithEarlierTransferTime() {
        TransferRecord record = moveDevice(north, south, toMillis(2));
        moveDevice(south, west, toMillis(5));
        adoptDevice(north, south, record, toMillis(5));

        south.uploadChunk(ALL_READINGS);

        assertThat(south.readValues()).containsExactly(2, 3, 4, 5, 6, 7);
        assertThat(south.getState().getRegistry().listFormerRegions(south.getDeviceIndex()))
                .containsExactly("north");
    }

    @Test
    void passesReadingsOnThroughIntermediateOwner() {
        moveDevice(north, south, toMillis(2));
        moveDevice(south, west, toMillis(4));
        west.uploadChunk(ALL_READINGS);
        west.deliverTo(south);
        south.deliverTo(north);

        assertThat(north.readValues()).containsExactly(0, 1);
        assertThat(south.readValues()).containsExactly(2, 3);
        assertThat(west.readValues()).containsExactly(4, 5, 6, 7);
    }

    @Test
    void fullOutboxDefersOnlyReadingsOfOtherRegionsUntilRetentionEmptiesIt() {
        moveDevice(north, south, toMillis(3));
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
        moveDevice(north, south, toMillis(3));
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

        assertThat(north.readValues()).containsExactly(0, 1, 2, 3);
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

    private void recordLogGapInSouth(EarlierResults results) {
        south.applyChange(
                toMillis(5),
                RegistryChange.newBuilder()
                        .setSetEpoch(SetEpoch.newBuilder()
                                .setCellId("south")
                                .setEpoch(++lastEpoch)
                                .setIsRebuild(true)));
        south.applyChange(
                toMillis(5),
                RegistryChange.newBuilder()
                        .setFinishRebuild(FinishRebuild.newBuilder().setEarlierResults(results)));
    }

    private void importBeforeUncurtailedUpload(int interval) {
        moveCurtailedDevice(toMillis(2));
        south.files.storeBatch(south.createFileBatch(interval).build());
        south.uploadChunk(createCurtailedChunk(0));
        south.deliverTo(north);
    }

    /** Applies the adoption at the format version of 0.2.0. */
    private void moveCurtailedDeviceWithoutHandover(long timeMillis) {
        TransferRecord.Builder record = releaseDevice(north, south, timeMillis).toBuilder()
                .clearHandover()
                .setLastReleaseMillis(timeMillis)
                .setSourceRegion(north.name);
        south.applyEntry(RegionStateMachine.createEntry(timeMillis)
                .setFormatVersion(3)
                .setRegistryChange(RegistryChange.newBuilder()
                        .setCenterSequence(south.getState().getAppliedIndex())
                        .setAdoptDevices(
                                AdoptDevices.newBuilder().setEpoch(++lastEpoch).addRecords(record))));
    }

    private void moveCurtailedDevice(long timeMillis) {
        TransferRecord record = releaseDevice(north, south, timeMillis);
        adoptDevice(
                north,
                south,
                record.toBuilder().setLastReleaseMillis(timeMillis).build(),
                timeMillis);
    }

    private TransferRecord moveDevice(Cell source, Cell destination, long timeMillis) {
        TransferRecord record = releaseDevice(source, destination, timeMillis);
        adoptDevice(source, destination, record, timeMillis);
        return record;
    }

    private static TransferRecord releaseDevice(Cell source, Cell destination, long timeMillis) {
        return source.applyChange(
                        timeMillis,
                        RegistryChange.newBuilder()
                                .setReleaseDevices(ReleaseDevices.newBuilder()
                                        .addDeviceIds(DEVICE_ID)
                                        .setDestinationRegion(destination.name)))
                .getTransferRecords(0);
    }

    private void adoptDevice(Cell source, Cell destination, TransferRecord record, long timeMillis) {
        destination.applyChange(
                timeMillis,
                RegistryChange.newBuilder()
                        .setAdoptDevices(AdoptDevices.newBuilder()
                                .setEpoch(++lastEpoch)
                                .addRecords(record.toBuilder().setSourceRegion(source.name))));
    }

    /** The real control and readings state machines of one region, on logs in memory. */
    private final class Cell extends FakeControlPlane {
        final String name;

        ReadingsStateMachine readings;
        InMemoryLog log;
        ReadingSink localSink;
        OwnerRoutingSink sink;
        ReadingFileService files;

        Cell(String name) throws IOException {
            this.name = name;
            applyEntry(RegionStateMachine.createEntry(toMillis(0)).setInitializeCellId(name));
            applyChange(
                    toMillis(0),
                    RegistryChange.newBuilder()
                            .setSetEpoch(SetEpoch.newBuilder().setCellId(name).setEpoch(++lastEpoch)));
            startLog(createStateMachine());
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
            return applyEntry(RegionStateMachine.createEntry(timeMillis)
                    .setRegistryChange(change.setCenterSequence(state.getAppliedIndex())));
        }

        int getDeviceIndex() {
            return state.getRegistry().findDeviceIndex(DEVICE_ID);
        }

        void selectDevice(long timeMillis) {
            selectDevice(timeMillis, ControlMessages.createSpec("E1", timeMillis));
        }

        void selectDevice(long timeMillis, EventSpec spec) {
            applyEntry(RegionStateMachine.createEntry(timeMillis).setEventSpec(spec));
            ControlResult result = applyEntry(RegionStateMachine.createEntry(timeMillis)
                    .setRound(ControlMessages.createFirstRound("E1", getDeviceIndex())));
            assertThat(result.getAddedCount()).isOne();
        }

        void uploadChunk(ReadingChunk chunk) {
            assertThat(sink.submitBatch(createBatch(getDeviceIndex(), chunk), Priority.BACKLOG))
                    .isCompleted();
        }

        /** Returns the number of counted rows. */
        long correctReading(int interval) {
            return storeCorrection(createFileBatch(interval), interval);
        }

        long correctReadingAsNamedOwner(int interval) {
            return storeCorrection(createFileBatch(interval).setIsRegionNamed(true), interval);
        }

        private long storeCorrection(ReadingFileBatch.Builder request, int interval) {
            request.setCorrection(CorrectionRecord.newBuilder().setRequestId("r" + interval));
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

        void deliverTo(Cell destination) {
            deliverOutbox(destination.name, destination::receiveReadings);
        }

        void deliverOutbox(String region, Function<ForwardedReadings, ForwardingReply> call) {
            new ReadingForwarder(name, region, call, this, log, readings, localSink).deliverOutbox();
        }

        ForwardingReply receiveReadings(ForwardedReadings request) {
            return new ForwardedReadingService(this, sink).storeReadings(request);
        }

        void expireReadings(long timeMillis) {
            log.appendEntry(ReadingsStateMachine.createEntry()
                            .setExpireBeforeMillis(timeMillis)
                            .build()
                            .toByteArray())
                    .join();
        }

        void restartFromSnapshot() throws IOException {
            ReadingsStateMachine restored = createStateMachine();
            log.restoreInto(restored, Files.createDirectory(directory.resolve("snapshot")));
            startLog(restored);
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

        @Override
        public long getRegionTimeMillis() {
            return toMillis(INTERVAL_COUNT);
        }

        private ReadingsStateMachine createStateMachine() throws IOException {
            stores.add(new SegmentStore(
                    directory.resolve("store" + stores.size()), GRID, 1 << 20, Throwable::printStackTrace));
            return new ReadingsStateMachine(GRID, stores.getLast(), new LastEntryStateMachine(), (_, _) -> false);
        }

        private void startLog(ReadingsStateMachine stateMachine) {
            readings = stateMachine;
            log = new InMemoryLog(readings);
            var validator = new ReadingValidator(
                    GRID, ReadingSettings.DEFAULT, _ -> new MeterRange(-24_000, 24_000), this::getRegionTimeMillis);
            var logSink = new LogReadingSink(
                    log::appendEntry, validator, SystemTimeSource.INSTANCE, new SimpleMeterRegistry());
            // No timer runs here, so each batch starts its own commit interval.
            localSink = new ReadingSink() {
                @Override
                public CompletableFuture<Void> submitBatch(ReadingBatch batch, Priority priority) {
                    logSink.startCommitInterval();
                    return logSink.submitBatch(batch, priority);
                }

                @Override
                public long getBacklogCreditBytes() {
                    return logSink.getBacklogCreditBytes();
                }
            };
            sink = new OwnerRoutingSink(
                    localSink, state, log::appendEntry, readings.getOutbox()::getSizeBytes, OUTBOX_CAPACITY_BYTES);
            files = new ReadingFileService(this, new UploadPipeline(sink, validator, logSink), log, readings);
        }
    }
}
