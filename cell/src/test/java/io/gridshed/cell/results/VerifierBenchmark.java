package io.gridshed.cell.results;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import com.sun.management.OperatingSystemMXBean;
import io.gridshed.cell.readings.store.LoggedBatch;
import io.gridshed.cell.readings.store.SegmentStore;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.proto.cell.ControlEntry;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.EnrollDevices;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.cell.SetEpoch;
import io.gridshed.proto.dispatch.EventDesign;
import io.gridshed.proto.dispatch.StratumDesign;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.replication.DurableFiles;
import io.gridshed.server.node.BackgroundWorkers;
import io.gridshed.settlement.readings.ReadingBatch;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingGrid;
import io.gridshed.settlement.readings.ReadingQuery;
import io.gridshed.settlement.readings.ReadingSource;
import io.gridshed.settlement.results.EventParticipants;
import io.gridshed.settlement.results.ResultTotals;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.VerificationParameters;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.roaringbitmap.RoaringBitmap;

/**
 * Times the computation of one region's version from the segment store: an event at 16:00 and its rebound, with 300 s readings
 * from noon to midnight of the event day and ten earlier weekdays. Two of every seven devices are treated. The commit of the rows
 * to the log is not included. Arguments: device count, thread count, and the event's length in intervals, up to 36.
 */
final class VerifierBenchmark {
    /** At 16:00 the event and its rebound span two partitions of the store, which is the slower case. */
    private static final Instant START = Instant.parse("2026-08-14T16:00:00Z");

    private static final int INTERVAL_SECONDS = 300;
    private static final int FIRST_STORED_OFFSET = -48;
    private static final int END_STORED_OFFSET = 96;
    private static final int SHED_WATT_HOURS_PER_INTERVAL = 30;
    private static final List<Integer> DAYS_AGO = List.of(14, 11, 10, 9, 8, 7, 4, 3, 2, 1, 0);

    private record StoreSource(SegmentStore store) implements ReadingSource {
        @Override
        public int getIntervalSeconds() {
            return INTERVAL_SECONDS;
        }

        @Override
        public ReadingBlock readBlock(ReadingQuery query) {
            var block = new ReadingBlock(query, INTERVAL_SECONDS);
            store.fillBlock(block);
            return block;
        }

        @Override
        public long getLastChangeIndex(long startMillis, long endMillis) {
            return 1;
        }
    }

    private VerifierBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        int deviceCount = Integer.parseInt(arguments[0]);
        int windowIntervalCount = Integer.parseInt(arguments[2]);
        var parameters = new VerificationParameters(
                BaselineMethod.CONTROL_GROUP,
                START,
                START.plusSeconds((long) windowIntervalCount * INTERVAL_SECONDS),
                INTERVAL_SECONDS,
                ZoneOffset.UTC,
                List.of(),
                List.of(),
                VerificationParameters.MAX_LOOK_BACK_DAYS,
                VerificationParameters.DEFAULT_MINIMUM_CONTROL_COUNT);
        EventParticipants participants = createParticipants(deviceCount, parameters);
        var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        Path directory = Files.createTempDirectory("verifier-benchmark");
        try (var store = new SegmentStore(
                directory.resolve("store"),
                new ReadingGrid(INTERVAL_SECONDS),
                SegmentStore.DEFAULT_MEMTABLE_BYTES,
                Throwable::printStackTrace)) {
            var workers = BackgroundWorkers.createPool(Integer.parseInt(arguments[1]));
            storeReadings(store, deviceCount, windowIntervalCount);
            store.captureSnapshot().writeTo(Files.createDirectory(directory.resolve("snapshot")));
            var readings = new StoredReadings(new StoreSource(store), /* premises= */ null, Long.MAX_VALUE, parameters);
            for (int run = 1; run <= 3; run++) {
                long startCpuNanos = system.getProcessCpuTime();
                Stopwatch stopwatch = Stopwatch.createStarted();
                var computation =
                        new VersionComputation(new LocalPages(participants, readings, null), workers, List.of());
                computation.sumControls(() -> {});
                long contentBytes = 0;
                for (int pageIndex = 0; pageIndex < participants.countPages(); pageIndex++) {
                    contentBytes += computation.takePage().content().size();
                }
                ComputedVersion version = computation.getVersion();
                ResultTotals totals = version.summary().computeTotals();
                long trueShedWh = totals.treatedCount() * windowIntervalCount * SHED_WATT_HOURS_PER_INTERVAL;
                checkState(Math.abs(totals.shedWh() - trueShedWh) < 4 * totals.standardErrorWh(), "totals=%s", totals);
                System.out.printf(
                        "run %d: %s, %.1f s of CPU, %d bytes per row, error %+.3f%%, root %.16s%n",
                        run,
                        stopwatch,
                        (system.getProcessCpuTime() - startCpuNanos) / 1e9,
                        contentBytes / deviceCount,
                        100.0 * (totals.shedWh() - trueShedWh) / trueShedWh,
                        version.computeRowsRoot());
            }
        } finally {
            DurableFiles.deleteTree(directory);
        }
    }

    private static boolean isTreated(int deviceIndex) {
        return deviceIndex % 7 < 2;
    }

    private static EventParticipants createParticipants(int deviceCount, VerificationParameters parameters) {
        var enrollment = EnrollDevices.newBuilder();
        var treated = new RoaringBitmap();
        for (int index = 0; index < deviceCount; index++) {
            enrollment.addDevices(DeviceRecord.newBuilder()
                    .setDeviceId("device-" + index)
                    .setHomeId("home-" + index / 2)
                    .setFeeder("feeder-" + index % 1000)
                    .setRatedWatts(3000));
            if (isTreated(index)) {
                treated.add(index);
            }
        }
        long startMillis = START.toEpochMilli();
        var state = new CellStateMachine();
        for (ControlEntry.Builder entry : List.of(
                CellStateMachine.createEntry(startMillis).setInitializeCellId("cell"),
                CellStateMachine.createEntry(startMillis)
                        .setRegistryChange(RegistryChange.newBuilder()
                                .setCenterSequence(1)
                                .setSetEpoch(
                                        SetEpoch.newBuilder().setCellId("cell").setEpoch(1))),
                CellStateMachine.createEntry(startMillis)
                        .setRegistryChange(
                                RegistryChange.newBuilder().setCenterSequence(2).setEnrollDevices(enrollment)),
                CellStateMachine.createEntry(startMillis)
                        .setEventSpec(EventSpec.newBuilder()
                                .setEventId("E1")
                                .setRevision(1)
                                .setStartMillis(startMillis)
                                .setEndMillis(parameters.windowEnd().toEpochMilli())),
                CellStateMachine.createEntry(startMillis)
                        .setRound(RoundEntry.newBuilder()
                                .setEventId("E1")
                                .setEventRevision(1)
                                .setAddedDevices(Bitmaps.encodeBitmap(treated))
                                .setDesign(EventDesign.newBuilder()
                                        .addStrata(StratumDesign.newBuilder().setDeviceType("THERMOSTAT"))
                                        .addStratumBitPlanes(
                                                Bitmaps.encodeBitmap(RoaringBitmap.bitmapOfRange(0, deviceCount))))))) {
            state.applyEntry(state.getAppliedIndex() + 1, entry.build());
        }
        return new EventParticipants(state.findEvent("E1").orElseThrow(), List.of(), state.getRegistry(), parameters);
    }

    private static void storeReadings(SegmentStore store, int deviceCount, int windowIntervalCount) {
        var random = new SplittableRandom(1);
        long logIndex = 0;
        for (int daysAgo : DAYS_AGO) {
            var batch = new ReadingBatch();
            for (int index = 0; index < deviceCount; index++) {
                var chunk = new ReadingChunk.Builder(INTERVAL_SECONDS);
                long startMillis = START.minus(Duration.ofDays(daysAgo)).toEpochMilli();
                for (int offset = FIRST_STORED_OFFSET; offset < END_STORED_OFFSET; offset++) {
                    boolean isCurtailed =
                            daysAgo == 0 && offset >= 0 && offset < windowIntervalCount && isTreated(index);
                    int wattHours =
                            60 + index % 100 + random.nextInt(80) - (isCurtailed ? SHED_WATT_HOURS_PER_INTERVAL : 0);
                    checkState(chunk.tryAdd(startMillis + offset * 1000L * INTERVAL_SECONDS, wattHours, 0, 0, 0));
                }
                byte[] encoded = chunk.build().getEncoded();
                batch.addChunk(index, encoded, 0, encoded.length);
                if (!batch.hasRoomFor(ReadingChunk.MAX_ENCODED_LENGTH) || index == deviceCount - 1) {
                    ByteBuffer packed = ByteBuffer.allocate(batch.getSizeBytes());
                    batch.writeTo(packed);
                    store.addBatch(new LoggedBatch(++logIndex, false, packed.array(), Map.of()));
                    batch = new ReadingBatch();
                }
            }
        }
    }
}
