package io.gridshed.cell.readings;

import static io.gridshed.cell.readings.TestBatches.GRID;
import static io.gridshed.cell.readings.TestBatches.createBatch;
import static io.gridshed.cell.readings.TestBatches.createChunk;
import static io.gridshed.cell.readings.TestBatches.packBatch;
import static io.gridshed.cell.readings.TestBatches.toMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import io.gridshed.cell.control.FakeControlPlane;
import io.gridshed.cell.readings.store.SegmentStore;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.SetEpoch;
import io.gridshed.proto.readings.CorrectionEntry;
import io.gridshed.proto.readings.CorrectionRecord;
import io.gridshed.proto.readings.ReadingsEntry;
import io.gridshed.proto.readings.UploadEntry;
import io.gridshed.proto.results.RegionResultEntry;
import io.gridshed.proto.results.ResultEntryOutcome;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.UploadRejection;
import io.gridshed.registry.device.MeterRange;
import io.gridshed.replication.AppliedEntry;
import io.gridshed.replication.InMemoryLog;
import io.gridshed.server.node.SystemTimeSource;
import io.gridshed.settlement.readings.MeterRegister;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.readings.ReadingGrid;
import io.gridshed.settlement.readings.ReadingQuery;
import io.gridshed.settlement.readings.ReadingSink.Priority;
import io.gridshed.settlement.readings.ReadingsExpiredException;
import io.gridshed.settlement.readings.RegisterSet;
import io.gridshed.settlement.readings.RegisterStore;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadingsLogTest {
    private static final int PARTITION = GRID.getIntervalsPerPartition();
    private static final int NOW_INTERVAL = 1000;

    @TempDir
    Path directory;

    private final List<SegmentStore> stores = new ArrayList<>();
    private final LastEntryStateMachine results = new LastEntryStateMachine();
    private long pinnedMillis = -1;
    private ReadingsStateMachine readings;
    private InMemoryLog log;
    private LogReadingSink sink;

    @BeforeEach
    void startLog() throws IOException {
        readings = createStateMachine(GRID, results);
        log = new InMemoryLog(readings);
        // Device n may export n * 12 kW.
        var validator = new ReadingValidator(
                GRID,
                ReadingSettings.DEFAULT,
                device -> new MeterRange(device * -12_000, 24_000),
                () -> toMillis(NOW_INTERVAL));
        sink = new LogReadingSink(log::appendEntry, validator, SystemTimeSource.INSTANCE, new SimpleMeterRegistry());
    }

    @AfterEach
    void closeStores() {
        stores.forEach(SegmentStore::close);
    }

    @Test
    void countsFirstValueAndFlagsLaterDifferentOneFromItsCut() {
        long firstCut = uploadChunk(0, createChunk(0, 10, 20));
        long secondCut = uploadChunk(0, createChunk(0, 10, 99, 30));

        assertThat(describeReadings(readings, firstCut, 0)).containsExactly("10", "20", "missing");
        assertThat(describeReadings(readings, secondCut, 0)).containsExactly("10", "20 conflict", "30");
    }

    @Test
    void flagsValuesOutsideTheEnrolledRangeAndSign() {
        // In 300 s, 24 kW is 2,000 Wh, and the tolerance is 5 Wh.
        uploadChunk(0, createChunk(0, 2005, 2006, -6));
        long cut = uploadChunk(3, createChunk(0, -6, -3005, -3006));

        assertThat(describeReadings(readings, cut, 0)).containsExactly("2005", "2006 impossible", "-6 impossible");
        assertThat(describeReadings(readings, cut, 3)).containsExactly("-6", "-3005", "-3006 impossible");
    }

    @Test
    void replaysTheSymmetricLimitOfFormatVersion2() {
        byte[] chunks = Zstd.compress(packBatch(createBatch(0, createChunk(0, -2000, 2001, -2001))));

        long cut = appendEntry(ReadingsEntry.newBuilder()
                .setFormatVersion(2)
                .setUpload(UploadEntry.newBuilder()
                        .setCompressedChunks(ByteString.copyFrom(chunks))
                        .putLimitWattHours(0, 2000)));

        assertThat(describeReadings(readings, cut, 0)).containsExactly("-2000", "2001 impossible", "-2001 impossible");
    }

    @Test
    void appliesEachCorrectionOnceAndKeepsEarlierCuts() {
        long uploadCut = uploadChunk(0, createChunk(0, 9999));
        correctChunk("first", createChunk(0, 11, 12));
        correctChunk("second", createChunk(0, 21));
        correctChunk("first", createChunk(0, 11, 12));
        long cut = uploadChunk(0, createChunk(0, 5, 5));

        assertThat(describeReadings(readings, uploadCut, 0)).containsExactly("9999 impossible", "missing", "missing");
        assertThat(describeReadings(readings, cut, 0)).containsExactly("21 corrected", "12 corrected", "missing");
        assertThat(readings.listCorrections())
                .extracting(CorrectionRecord::getLogIndex)
                .containsExactly(2L, 3L);
    }

    @Test
    void reportsLastChangeByInterval() {
        long first = uploadChunk(0, createChunk(0, 1, 1, 1));
        long second = uploadChunk(1, createChunk(2, 1, 1));

        assertThat(readings.getLastChangeIndex(toMillis(0), toMillis(2))).isEqualTo(first);
        assertThat(readings.getLastChangeIndex(toMillis(0), toMillis(3))).isEqualTo(second);
        assertThat(readings.getLastChangeIndex(toMillis(4), toMillis(9))).isZero();
    }

    @Test
    void refusesChunksOffGridInFutureOrBeyondRetention() {
        var offGrid = new ReadingChunk.Builder(60);
        offGrid.tryAdd(toMillis(0), 1, 0, 0, 0);
        ReadingChunk offGridChunk = offGrid.build();

        assertThat(sink.findRejection(createChunk(NOW_INTERVAL, 1))).isEqualTo(UploadRejection.NONE);
        assertThat(sink.findRejection(createChunk(NOW_INTERVAL + 1, 1))).isEqualTo(UploadRejection.FUTURE);
        assertThat(sink.findRejection(createChunk(NOW_INTERVAL - 100 * 288, 1))).isEqualTo(UploadRejection.NONE);
        assertThat(sink.findRejection(createChunk(NOW_INTERVAL - 100 * 288 - 1, 1)))
                .isEqualTo(UploadRejection.EXPIRED);
        assertThat(sink.findRejection(offGridChunk)).isEqualTo(UploadRejection.OFF_GRID);
        assertThat(sink.submitBatch(createBatch(0, offGridChunk), Priority.CURRENT))
                .isCompletedExceptionally();
        assertThat(log.getStatus().appliedIndex()).isZero();
    }

    @Test
    void expiresNothingUntilOtherSitesConfirmTheClock() {
        long cut = uploadChunk(0, createChunk(0, 5));
        var control = new FakeControlPlane() {
            @Override
            public long getRegionTimeMillis() {
                return toMillis(NOW_INTERVAL) + Duration.ofDays(500).toMillis();
            }
        };
        var validator = new ReadingValidator(
                GRID, ReadingSettings.DEFAULT, _ -> new MeterRange(0, 24_000), control::getRegionTimeMillis);

        control.isClockConfirmed = false;
        CellReadings.proposeExpiry(control, log, validator);
        assertThat(readInterval(readings, cut, 0).getEnergyWattHours(0, 0)).isEqualTo(5);

        control.isClockConfirmed = true;
        CellReadings.proposeExpiry(control, log, validator);
        assertThatThrownBy(() -> readInterval(readings, cut, 0)).isInstanceOf(ReadingsExpiredException.class);
    }

    @Test
    void keepsTheReadingsOfAnEventThatOutlastsTheRetentionPeriod() {
        long cut = uploadChunk(0, createChunk(0, 5));
        var control = new FakeControlPlane() {
            @Override
            public long getRegionTimeMillis() {
                return toMillis(0) + Duration.ofDays(403).toMillis();
            }
        };
        control.applyEntry(CellStateMachine.createEntry(toMillis(0)).setInitializeCellId("north"));
        control.applyEntry(CellStateMachine.createEntry(toMillis(0))
                .setRegistryChange(RegistryChange.newBuilder()
                        .setCenterSequence(1)
                        .setSetEpoch(SetEpoch.newBuilder().setCellId("north").setEpoch(1))));
        control.applyEntry(CellStateMachine.createEntry(toMillis(0))
                .setEventSpec(EventSpec.newBuilder()
                        .setEventId("E1")
                        .setRevision(1)
                        .setTargetWatts(1000)
                        .setStartMillis(toMillis(0))
                        .setEndMillis(toMillis(0) + Duration.ofDays(7).toMillis())));

        CellReadings.proposeExpiry(
                control,
                log,
                new ReadingValidator(
                        GRID, ReadingSettings.DEFAULT, _ -> new MeterRange(0, 24_000), control::getRegionTimeMillis));

        assertThat(readInterval(readings, cut, 0).getEnergyWattHours(0, 0)).isEqualTo(5);
    }

    @Test
    void expiresOnlyWholeUnpinnedPartitions() throws IOException {
        for (int partition = 0; partition < 3; partition++) {
            uploadChunk(0, createChunk(partition * PARTITION, 5));
        }
        readings.captureSnapshot().writeTo(Files.createDirectory(directory.resolve("flushed")));
        pinnedMillis = toMillis(1);

        long cut = appendEntry(ReadingsStateMachine.createEntry().setExpireBeforeMillis(toMillis(3 * PARTITION - 1)));

        assertThat(readInterval(readings, cut, 0).getEnergyWattHours(0, 0)).isEqualTo(5);
        assertThat(readInterval(readings, cut, 2 * PARTITION).getEnergyWattHours(0, 0))
                .isEqualTo(5);
        assertThatThrownBy(() -> readInterval(readings, cut, PARTITION)).isInstanceOf(ReadingsExpiredException.class);
        assertThat(readings.getLastChangeIndex(toMillis(PARTITION), toMillis(PARTITION + 1)))
                .isPositive();
        await().atMost(Duration.ofSeconds(60)).until(() -> stores.getFirst().getSegmentCount() == 2);
    }

    @Test
    void restoresReadingsExpiryCorrectionsAndResultsFromSnapshot() throws IOException {
        uploadChunk(0, createChunk(-1, 1, 2));
        appendEntry(ReadingsStateMachine.createEntry().setExpireBeforeMillis(toMillis(0)));
        long cut = correctChunk("first", createChunk(1, 3));
        var resultEntry = RegionResultEntry.newBuilder()
                .setReleaseEvidenceBeforeMillis(42)
                .build();
        byte[] outcome = log.appendEntry(ReadingsStateMachine.createEntry()
                        .setResult(resultEntry)
                        .build()
                        .toByteArray())
                .join()
                .result();
        assertThat(ResultEntryOutcome.parseFrom(outcome).getRejection()).isEqualTo(Long.toString(cut + 1));
        var restoredResults = new LastEntryStateMachine();
        ReadingsStateMachine restored = createStateMachine(GRID, restoredResults);
        Path snapshot = Files.createDirectory(directory.resolve("snapshot"));

        log.restoreInto(restored, snapshot);

        assertThat(describeReadings(restored, cut, 0)).containsExactly("2", "3 corrected", "missing");
        assertThatThrownBy(() -> readInterval(restored, cut, -1)).isInstanceOf(ReadingsExpiredException.class);
        assertThat(restored.getLastChangeIndex(toMillis(0), toMillis(3))).isEqualTo(cut);
        assertThat(restored.listCorrections()).isEqualTo(readings.listCorrections());
        assertThat(restoredResults.lastEntry).isEqualTo(resultEntry);
        assertThatThrownBy(
                        () -> createStateMachine(new ReadingGrid(60), results).restoreSnapshot(snapshot))
                .hasMessageContaining("reading_interval_s=300");
    }

    @Test
    void keepsTheFirstRegisterOfEachBoundaryAcrossASnapshot() throws IOException {
        RegisterStore registers = createRegisterStore(log);
        var first = new MeterRegister(toMillis(1), 60, /* isInterpolated= */ false);
        var second = new MeterRegister(toMillis(2), 70, /* isInterpolated= */ true);
        var conflicting = new MeterRegister(toMillis(2), 71, /* isInterpolated= */ true);
        registers.mergeRegisters(3, RegisterSet.fromRegisters(List.of(second))).join();
        RegisterSet expected = registers
                .mergeRegisters(3, RegisterSet.fromCompletePeriod(List.of(first, conflicting)))
                .join();
        assertThat(expected.listRegisters()).containsExactly(first, second);
        assertThat(expected.isCompleteAt(toMillis(1))).isTrue();
        ReadingsStateMachine restored = createStateMachine(GRID, new LastEntryStateMachine());

        log.restoreInto(restored, Files.createDirectory(directory.resolve("snapshot")));

        RegisterStore restoredRegisters = createRegisterStore(new InMemoryLog(restored));
        assertThat(restoredRegisters.mergeRegisters(3, RegisterSet.EMPTY).join().toBytes())
                .isEqualTo(expected.toBytes());
        assertThat(restoredRegisters.mergeRegisters(9, RegisterSet.EMPTY).join().listRegisters())
                .isEmpty();
    }

    private static RegisterStore createRegisterStore(InMemoryLog target) {
        return new LogRegisterStore(entry -> target.appendEntry(entry).thenApply(AppliedEntry::result));
    }

    private ReadingsStateMachine createStateMachine(ReadingGrid grid, ResultState resultState) throws IOException {
        stores.add(new SegmentStore(
                directory.resolve("store" + stores.size()), grid, 1 << 20, Throwable::printStackTrace));
        return new ReadingsStateMachine(
                grid, stores.getLast(), resultState, (start, end) -> start <= pinnedMillis && pinnedMillis < end);
    }

    private long uploadChunk(int device, ReadingChunk chunk) {
        sink.startCommitInterval();
        sink.submitBatch(createBatch(device, chunk), Priority.CURRENT).join();
        return log.readBarrier().join();
    }

    private long correctChunk(String requestId, ReadingChunk chunk) {
        return appendEntry(ReadingsStateMachine.createEntry()
                .setCorrection(CorrectionEntry.newBuilder()
                        .setRecord(CorrectionRecord.newBuilder().setRequestId(requestId))
                        .setPackedChunks(ByteString.copyFrom(packBatch(createBatch(0, chunk))))));
    }

    private long appendEntry(ReadingsEntry.Builder entry) {
        return log.appendEntry(entry.build().toByteArray()).join().index();
    }

    private static ReadingBlock readInterval(ReadingsStateMachine source, long cut, int interval) {
        return source.readBlock(new ReadingQuery(cut, 0, 1, toMillis(interval), toMillis(interval + 1)));
    }

    /** Describes the first three intervals of {@code device}. */
    private static List<String> describeReadings(ReadingsStateMachine source, long cut, int device) {
        ReadingBlock block = source.readBlock(new ReadingQuery(cut, device, device + 1, toMillis(0), toMillis(3)));
        List<String> descriptions = new ArrayList<>();
        for (int offset = 0; offset < block.getIntervalCount(); offset++) {
            int flags = block.getFlags(device, offset);
            descriptions.add(
                    flags == 0
                            ? "missing"
                            : block.getEnergyWattHours(device, offset)
                                    + ((flags & ReadingFlags.CONFLICT) != 0 ? " conflict" : "")
                                    + ((flags & ReadingFlags.IMPOSSIBLE) != 0 ? " impossible" : "")
                                    + ((flags & ReadingFlags.CORRECTED) != 0 ? " corrected" : ""));
        }
        return descriptions;
    }
}
