package io.gridshed.cli.results;

import static com.google.common.base.Preconditions.checkState;

import io.gridshed.cell.readings.store.LoggedBatch;
import io.gridshed.cell.readings.store.SegmentStore;
import io.gridshed.cellstate.CellState;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.proto.cell.AdvanceTimeEntry;
import io.gridshed.proto.cell.ControlEntry;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.EnrollDevices;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.cell.SetEpoch;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.settlement.readings.ReadingBatch;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingGrid;
import io.gridshed.settlement.readings.ReadingQuery;
import io.gridshed.settlement.readings.ReadingSource;
import io.gridshed.settlement.results.ResultSettings;
import io.gridshed.settlement.verification.IntervalRange;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** A region whose feeder events have all ended, with 300 s readings of their day and of ten earlier weekdays. */
final class FeederRegion implements ReadOnlyControlPlane, ReadingSource, Closeable {
    /** Exceeds the log index of every stored reading. */
    static final long READINGS_INDEX = 100_000_000;

    static final int INTERVAL_SECONDS = 300;
    static final int WINDOW_INTERVAL_COUNT = 12;
    static final int SHED_WATT_HOURS_PER_INTERVAL = 30;

    /** From 16:00 the window and its rebound period span two partitions of the store, which is the slower case. */
    private static final Instant START = Instant.parse("2026-08-14T16:00:00Z");

    private static final Instant END = START.plusSeconds((long) WINDOW_INTERVAL_COUNT * INTERVAL_SECONDS);
    private static final IntervalRange STORED_INTERVALS = new IntervalRange(-48, 96);
    private static final List<Integer> DAYS_AGO = List.of(14, 11, 10, 9, 8, 7, 4, 3, 2, 1, 0);

    private final CellStateMachine state = new CellStateMachine();
    private final SegmentStore store;
    private volatile Instant now = START;

    /** @param readingsDirectory keeps the generated readings for the next run */
    FeederRegion(Path storeDirectory, Path readingsDirectory, int deviceCount, int feederCount, int eventCount)
            throws IOException {
        store = new SegmentStore(
                storeDirectory,
                new ReadingGrid(INTERVAL_SECONDS),
                SegmentStore.DEFAULT_MEMTABLE_BYTES,
                Throwable::printStackTrace);
        if (Files.exists(readingsDirectory)) {
            store.restoreSnapshot(readingsDirectory);
        } else {
            storeReadings(deviceCount);
            store.captureSnapshot().writeTo(Files.createDirectories(readingsDirectory));
        }
        List<RoaringBitmap> feeders = enrollFeeders(deviceCount, feederCount);
        for (int index = 0; index < eventCount; index++) {
            startEvent("E" + index, feeders.get(index));
        }
        now = END;
        applyEntry(createEntry().setAdvanceTime(AdvanceTimeEntry.getDefaultInstance()));
    }

    void advanceToProvisionalVersions() {
        now = END.plusSeconds(ResultSettings.DEFAULT.provisionalDelayS());
    }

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
    public void runBatch(RoaringBitmap devices, Runnable reads) {
        store.runBatch(devices, reads);
    }

    @Override
    public CellState getState() {
        return state;
    }

    @Override
    public long getLastChangeIndex(long startMillis, long endMillis) {
        return READINGS_INDEX;
    }

    @Override
    public long getRegionTimeMillis() {
        return now.toEpochMilli();
    }

    @Override
    public void close() throws IOException {
        store.close();
    }

    private static boolean isTreated(int deviceIndex) {
        return deviceIndex % 5 > 0;
    }

    /** As in the simulated fleet, each home of 1.5 devices draws its feeder, so a feeder's device indexes are scattered. */
    private List<RoaringBitmap> enrollFeeders(int deviceCount, int feederCount) {
        List<RoaringBitmap> feeders =
                Stream.generate(RoaringBitmap::new).limit(feederCount).toList();
        var random = new SplittableRandom(1);
        var enrollment = EnrollDevices.newBuilder();
        int feeder = 0;
        for (int index = 0; index < deviceCount; index++) {
            feeder = random.nextInt(3) == 0 ? feeder : random.nextInt(feeders.size());
            feeders.get(feeder).add(index);
            enrollment.addDevices(DeviceRecord.newBuilder()
                    .setDeviceId("device-" + index)
                    .setFeeder("feeder-" + feeder)
                    .setRatedWatts(3000));
        }
        applyEntry(createEntry().setInitializeCellId("cell"));
        RegistryChange.Builder change = RegistryChange.newBuilder();
        applyEntry(createEntry()
                .setRegistryChange(change.setCenterSequence(1)
                        .setSetEpoch(SetEpoch.newBuilder().setCellId("cell").setEpoch(1))));
        applyEntry(createEntry().setRegistryChange(change.setCenterSequence(2).setEnrollDevices(enrollment)));
        return feeders;
    }

    private void startEvent(String eventId, RoaringBitmap candidates) {
        applyEntry(createEntry()
                .setEventSpec(EventSpec.newBuilder()
                        .setEventId(eventId)
                        .setRevision(1)
                        .setStartMillis(START.toEpochMilli())
                        .setEndMillis(END.toEpochMilli())));
        RoaringBitmap treated = RoaringBitmap.bitmapOf(
                candidates.stream().filter(FeederRegion::isTreated).toArray());
        RoundEntry.Builder round = RoundEntry.newBuilder()
                .setEventId(eventId)
                .setEventRevision(1)
                .setAddedDevices(Bitmaps.encodeBitmap(treated));
        round.getDesignBuilder()
                .addStratumBitPlanes(Bitmaps.encodeBitmap(candidates))
                .addStrataBuilder()
                .setDeviceType("THERMOSTAT");
        applyEntry(createEntry().setRound(round));
    }

    private ControlEntry.Builder createEntry() {
        return CellStateMachine.createEntry(now.toEpochMilli());
    }

    private void applyEntry(ControlEntry.Builder entry) {
        ControlResult result = state.applyEntry(state.getAppliedIndex() + 1, entry.build());
        checkState(result.getRejection() == Rejection.REJECTION_NONE, "%s", result);
    }

    private void storeReadings(int deviceCount) {
        long logIndex = 0;
        for (int daysAgo : DAYS_AGO) {
            System.out.println("Generating the readings of days_ago=" + daysAgo);
            List<byte[]> chunks = IntStream.range(0, deviceCount)
                    .parallel()
                    .mapToObj(index -> encodeChunk(index, daysAgo))
                    .toList();
            for (int index = 0; index < deviceCount; ) {
                var batch = new ReadingBatch();
                for (; index < deviceCount && batch.hasRoomFor(ReadingChunk.MAX_ENCODED_LENGTH); index++) {
                    batch.addChunk(index, chunks.get(index), 0, chunks.get(index).length);
                }
                ByteBuffer packed = ByteBuffer.allocate(batch.getSizeBytes());
                batch.writeTo(packed);
                store.addBatch(new LoggedBatch(++logIndex, false, packed.array(), Map.of()));
            }
        }
    }

    private static byte[] encodeChunk(int deviceIndex, int daysAgo) {
        var random = new SplittableRandom(100L * deviceIndex + daysAgo);
        var chunk = new ReadingChunk.Builder(INTERVAL_SECONDS);
        long startMillis = START.minus(Duration.ofDays(daysAgo)).toEpochMilli();
        for (int offset = STORED_INTERVALS.start(); offset < STORED_INTERVALS.end(); offset++) {
            boolean isCurtailed =
                    daysAgo == 0 && offset >= 0 && offset < WINDOW_INTERVAL_COUNT && isTreated(deviceIndex);
            int wattHours =
                    60 + deviceIndex % 97 + random.nextInt(80) - (isCurtailed ? SHED_WATT_HOURS_PER_INTERVAL : 0);
            checkState(chunk.tryAdd(startMillis + offset * 1000L * INTERVAL_SECONDS, wattHours, 0, 0, 0));
        }
        return chunk.build().getEncoded();
    }
}
