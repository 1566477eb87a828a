package io.gridshed.cell.readings.store;

import static io.gridshed.cell.readings.TestBatches.GRID;
import static io.gridshed.cell.readings.TestBatches.createBatch;
import static io.gridshed.cell.readings.TestBatches.createChunk;
import static io.gridshed.cell.readings.TestBatches.packBatch;
import static io.gridshed.cell.readings.TestBatches.toMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import io.gridshed.proto.readings.EnergyRange;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.replication.DurableFiles;
import io.gridshed.replication.StateMachine;
import io.gridshed.replication.StoredFiles;
import io.gridshed.settlement.readings.ReadingBatch;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.readings.ReadingMarkers;
import io.gridshed.settlement.readings.ReadingQuery;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

class SegmentStoreTest {
    /** Both sides of block boundaries, and a gap of empty blocks. */
    private static final int[] DEVICES = {0, 1, 255, 256, 257, 1500};

    private static final int[] WATT_HOURS = {0, 7, 7, 7, -40, 5000, Integer.MAX_VALUE, Integer.MIN_VALUE};
    private static final int INTERVAL_COUNT = 200;
    private static final int LIMIT_WATT_HOURS = 1000;

    @TempDir
    Path directory;

    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();

    private record Key(int device, int interval) {}

    private record Value(int wattHours, int curtailedSeconds, int flags) {}

    private record Write(
            long logIndex, Key key, int wattHours, int curtailedSeconds, boolean isCorrection, boolean isEstimate) {}

    /** Reads race flushes and merges, and must agree with a list of all writes at every cut. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void agreesWithModelAtEveryCutThroughFlushMergeAndRestore(long seed) throws IOException {
        var random = new Random(seed);
        List<Write> writes = new ArrayList<>();
        Path snapshotDirectory = Files.createDirectory(directory.resolve("snapshot"));
        try (SegmentStore store = openStore("store", 1500);
                SegmentStore replica = openStore("replica", 1500)) {
            StateMachine.Snapshot snapshot = null;
            for (long index = 1; index <= 300; index++) {
                LoggedBatch batch = createRandomBatch(index, random, writes);
                store.addBatch(batch);
                if (index == 50) {
                    replica.addBatch(batch);
                } else if (index == 200) {
                    snapshot = store.captureSnapshot();
                }
                ReadingQuery query = createRandomQuery(1 + random.nextLong(index), random);
                assertThat(readStore(store, query)).as("%s", query).isEqualTo(readModel(writes, query));
            }
            snapshot.writeTo(snapshotDirectory);

            replica.restoreSnapshot(snapshotDirectory);
            DurableFiles.deleteTree(snapshotDirectory);

            assertThat(readStore(replica, createFullQuery(300))).isEqualTo(readModel(writes, createFullQuery(200)));
            assertThat(readStore(replica, createFullQuery(99))).isEqualTo(readModel(writes, createFullQuery(99)));
        }
        assertThat(fatalErrors).isEmpty();
    }

    @Test
    void mergesSegmentsAndStoresResentReadingsOnce() throws IOException {
        try (SegmentStore store = openStore("store", 1)) {
            int[] wattHours = new Random(1).ints(72, 0, 100_000).toArray();
            byte[] packed = packBatch(createBatch(0, createChunk(0, wattHours)));
            store.addBatch(new LoggedBatch(1, false, packed, Map.of()));
            writeSnapshot(store, "first");
            long singleCopyBytes = store.getDiskBytes();

            for (int index = 2; index <= 40; index++) {
                store.addBatch(new LoggedBatch(index, false, packed, Map.of()));
            }
            writeSnapshot(store, "second");

            await().atMost(Duration.ofSeconds(60)).until(() -> store.getSegmentCount() == 1);
            assertThat(store.getDiskBytes()).isEqualTo(singleCopyBytes);
        }
    }

    @Test
    void snapshotsShareUnchangedFiles() throws IOException {
        try (SegmentStore store = openStore("store", 1 << 20)) {
            store.addBatch(new LoggedBatch(1, false, packBatch(createBatch(0, createChunk(0, 5))), Map.of()));
            Path firstFile = Iterables.getOnlyElement(MoreFiles.listFiles(writeSnapshot(store, "first")));
            store.addBatch(new LoggedBatch(2, false, packBatch(createBatch(0, createChunk(100, 5))), Map.of()));

            Path secondFile = writeSnapshot(store, "second").resolve(firstFile.getFileName());

            assertThat(Files.isSameFile(firstFile, secondFile)).isTrue();
        }
    }

    @Test
    void neverAnswersWronglyFromCorruptSegment() throws IOException {
        Path file;
        Map<Key, Value> expected;
        try (SegmentStore store = openStore("store", 1 << 20)) {
            store.addBatch(new LoggedBatch(1, false, packBatch(createBatch(300, createChunk(0, 5, 6, 7))), Map.of()));
            file = Iterables.getOnlyElement(MoreFiles.listFiles(writeSnapshot(store, "snapshot")));
            expected = readStore(store, createFullQuery(1));
        }
        byte[] content = Files.readAllBytes(file);
        for (int position = 0; position < content.length; position++) {
            byte[] corrupt = content.clone();
            corrupt[position] ^= 2;
            Files.write(file, corrupt);
            try (SegmentStore store = openStore("store", 1 << 20)) {
                store.restoreSnapshot(file.getParent());
                assertThat(readStore(store, createFullQuery(1))).isEqualTo(expected);
            } catch (RuntimeException e) {
                assertThat(e).hasMessageContaining(file.getFileName().toString());
            }
        }
    }

    /** The footer of an open segment is mapped too, and a merge would copy what a read returns. */
    @Test
    void everyFlippedBitOfAnOpenSegmentIsReportedOrChangesNoAnswer() throws IOException {
        try (SegmentStore store = openStore("store", 1 << 20)) {
            store.addBatch(new LoggedBatch(1, false, packBatch(createBatch(300, createChunk(0, 5, 6, 7))), Map.of()));
            Path file = Iterables.getOnlyElement(MoreFiles.listFiles(writeSnapshot(store, "snapshot")));
            Map<Key, Value> expected = readStore(store, createFullQuery(1));
            byte[] content = Files.readAllBytes(file);
            for (int bit = 0; bit < Byte.SIZE * content.length; bit++) {
                byte[] corrupt = content.clone();
                corrupt[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
                Files.write(file, corrupt, StandardOpenOption.WRITE);
                fatalErrors.clear();
                try {
                    assertThat(readStore(store, createFullQuery(1)))
                            .as("bit=%d", bit)
                            .isEqualTo(expected);
                } catch (UncheckedIOException _) {
                    assertThat(fatalErrors).hasSize(1);
                    assertThatThrownBy(() -> StoredFiles.verifyFile(file)).hasMessageContaining(file + " is corrupt");
                }
            }
        }
    }

    @Test
    void reportsCorruptBlockAsFatal() throws IOException {
        Path file;
        try (SegmentStore store = openStore("store", 1 << 20)) {
            store.addBatch(new LoggedBatch(1, false, packBatch(createBatch(0, createChunk(0, 5, 6, 7))), Map.of()));
            file = Iterables.getOnlyElement(MoreFiles.listFiles(writeSnapshot(store, "snapshot")));
        }
        byte[] content = Files.readAllBytes(file);
        content[0] ^= 2;
        Files.write(file, content);

        try (SegmentStore store = openStore("store", 1 << 20)) {
            store.restoreSnapshot(file.getParent());
            assertThatThrownBy(() -> readStore(store, createFullQuery(1))).hasMessageContaining("is corrupt");
        }

        assertThat(fatalErrors)
                .singleElement()
                .asString()
                .contains(file.getFileName().toString());
    }

    @Test
    void failsSnapshotsAfterFailedFlush() throws IOException {
        try (SegmentStore store = openStore("store", 1)) {
            Files.delete(directory.resolve("store"));
            store.addBatch(new LoggedBatch(1, false, packBatch(createBatch(0, createChunk(0, 5))), Map.of()));
            await().atMost(Duration.ofSeconds(60)).until(() -> !fatalErrors.isEmpty());
            Files.createDirectory(directory.resolve("store"));

            assertThatThrownBy(() -> writeSnapshot(store, "snapshot")).hasMessageContaining(".segment");
        }
    }

    private SegmentStore openStore(String name, long memtableBytes) throws IOException {
        return new SegmentStore(directory.resolve(name), GRID, memtableBytes, fatalErrors::add);
    }

    private Path writeSnapshot(SegmentStore store, String name) throws IOException {
        Path target = Files.createDirectory(directory.resolve(name));
        store.captureSnapshot().writeTo(target);
        return target;
    }

    private static LoggedBatch createRandomBatch(long logIndex, Random random, List<Write> writes) {
        boolean isCorrection = random.nextInt(15) == 0;
        var batch = new ReadingBatch();
        Map<Integer, EnergyRange> limits = new HashMap<>();
        for (int chunkCount = 1 + random.nextInt(3); chunkCount > 0; chunkCount--) {
            int device = DEVICES[random.nextInt(DEVICES.length)];
            int firstInterval = random.nextInt(INTERVAL_COUNT);
            int endInterval =
                    Math.min(INTERVAL_COUNT, firstInterval + 1 + random.nextInt(random.nextBoolean() ? 2 : 30));
            var chunk = new ReadingChunk.Builder(GRID.getIntervalSeconds());
            for (int interval = firstInterval; interval < endInterval; interval++) {
                int wattHours = WATT_HOURS[random.nextInt(WATT_HOURS.length)];
                int seconds = random.nextInt(8) == 0 ? 300 : 0;
                int status = random.nextInt(9);
                boolean isEstimate = !isCorrection && status < 2;
                chunk.tryAdd(
                        toMillis(interval),
                        wattHours,
                        seconds,
                        1,
                        isEstimate ? ReadingMarkers.ESTIMATE_INDEX : status / 8);
                writes.add(
                        new Write(logIndex, new Key(device, interval), wattHours, seconds, isCorrection, isEstimate));
            }
            byte[] encoded = chunk.build().getEncoded();
            batch.addChunk(device, encoded, 0, encoded.length);
            if (!isCorrection) {
                limits.put(
                        device,
                        EnergyRange.newBuilder()
                                .setMinimumWattHours(-LIMIT_WATT_HOURS)
                                .setMaximumWattHours(LIMIT_WATT_HOURS)
                                .build());
            }
        }
        return new LoggedBatch(logIndex, isCorrection, packBatch(batch), limits);
    }

    private static ReadingQuery createRandomQuery(long cut, Random random) {
        int firstDevice = DEVICES[random.nextInt(DEVICES.length)];
        int firstInterval = random.nextInt(INTERVAL_COUNT);
        int endDevice = firstDevice + random.nextInt(random.nextBoolean() ? 3 : 300);
        RoaringBitmap selected = RoaringBitmap.bitmapOf(IntStream.range(firstDevice, endDevice)
                .filter(_ -> random.nextBoolean())
                .toArray());
        return new ReadingQuery(
                cut,
                firstDevice,
                endDevice,
                toMillis(firstInterval),
                toMillis(firstInterval + random.nextInt(100)),
                random.nextBoolean() ? selected : null,
                /* includesAppliedIndexes= */ false,
                /* comparesCurtailedSeconds= */ cut % 2 == 0);
    }

    private static ReadingQuery createFullQuery(long cut) {
        return new ReadingQuery(cut, 0, 2000, toMillis(0), toMillis(INTERVAL_COUNT));
    }

    /** Reads without a batch, then with one that has no extracts yet, and then from its extracts. */
    private static Map<Key, Value> readStore(SegmentStore store, ReadingQuery query) {
        Map<Key, Value> values = readValues(store, query);
        RoaringBitmap selected = query.selectedDevices();
        if (selected != null) {
            store.runBatch(
                    RoaringBitmap.or(selected, RoaringBitmap.bitmapOf(DEVICES[0])),
                    () -> assertThat(List.of(readValues(store, query), readValues(store, query)))
                            .isEqualTo(List.of(values, values)));
        }
        return values;
    }

    private static Map<Key, Value> readValues(SegmentStore store, ReadingQuery query) {
        var block = new ReadingBlock(query, GRID.getIntervalSeconds());
        store.fillBlock(block);
        int firstInterval = (int) (GRID.getInterval(query.startMillis()) - GRID.getInterval(toMillis(0)));
        Map<Key, Value> values = new HashMap<>();
        for (int device = query.firstDeviceIndex(); device < query.endDeviceIndex(); device++) {
            for (int offset = 0; query.containsDevice(device) && offset < block.getIntervalCount(); offset++) {
                if (block.getFlags(device, offset) != 0) {
                    values.put(
                            new Key(device, firstInterval + offset),
                            new Value(
                                    block.getEnergyWattHours(device, offset),
                                    block.getCurtailedSeconds(device, offset),
                                    block.getFlags(device, offset)));
                }
            }
        }
        return values;
    }

    private static Map<Key, Value> readModel(List<Write> writes, ReadingQuery query) {
        Map<Key, Value> values = new HashMap<>();
        for (Write write : writes) {
            long startMillis = toMillis(write.key().interval());
            if (write.logIndex() <= query.readingsIndex()
                    && query.containsDevice(write.key().device())
                    && startMillis >= query.startMillis()
                    && startMillis < query.endMillis()) {
                values.put(write.key(), applyWrite(values.get(write.key()), write, query.comparesCurtailedSeconds()));
            }
        }
        return values;
    }

    private static Value applyWrite(Value old, Write write, boolean comparesCurtailedSeconds) {
        if (write.isCorrection()) {
            int seconds = old == null ? 0 : old.curtailedSeconds();
            return new Value(write.wattHours(), seconds, ReadingFlags.PRESENT | ReadingFlags.CORRECTED);
        }
        boolean isOldEstimate = old != null && (old.flags() & ReadingFlags.ESTIMATED) != 0;
        if (old == null || (isOldEstimate && !write.isEstimate())) {
            int flag = Math.abs((long) write.wattHours()) > LIMIT_WATT_HOURS ? ReadingFlags.IMPOSSIBLE : 0;
            return new Value(
                    write.wattHours(),
                    write.curtailedSeconds(),
                    ReadingFlags.PRESENT | flag | (write.isEstimate() ? ReadingFlags.ESTIMATED : 0));
        }
        boolean isEqual = old.wattHours() == write.wattHours()
                && (!comparesCurtailedSeconds || old.curtailedSeconds() == write.curtailedSeconds());
        return isEqual || write.isEstimate() != isOldEstimate || (old.flags() & ReadingFlags.CORRECTED) != 0
                ? old
                : new Value(old.wattHours(), old.curtailedSeconds(), old.flags() | ReadingFlags.CONFLICT);
    }
}
