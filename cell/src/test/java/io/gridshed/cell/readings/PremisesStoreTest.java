package io.gridshed.cell.readings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.gridshed.archive.DirectoryStore;
import io.gridshed.archive.FileArchive;
import io.gridshed.cell.readings.store.ArchivedSegments;
import io.gridshed.cell.readings.store.SegmentStore;
import io.gridshed.proto.premises.MeterReadings;
import io.gridshed.proto.premises.PremisesBatch;
import io.gridshed.proto.readings.PremisesCommit;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.replication.InMemoryLog;
import io.gridshed.settlement.premises.Channel;
import io.gridshed.settlement.premises.ValueStatus;
import io.gridshed.settlement.readings.LongRow;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingGrid;
import io.gridshed.settlement.readings.ReadingQuery;
import io.gridshed.settlement.readings.ReadingSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Compares the premises store with a map, across interleaved, repeated and abandoned imports, snapshots and archiving. */
class PremisesStoreTest {
    private static final ReadingGrid DEVICE_GRID = new ReadingGrid(300);
    private static final ReadingGrid GRID = new ReadingGrid(900);
    private static final long FIRST_INTERVAL = 2_000_016;
    private static final int INTERVAL_COUNT = 72;
    private static final int HOME_COUNT = 6;
    private static final long END_MILLIS = GRID.getStartMillis(FIRST_INTERVAL + INTERVAL_COUNT);

    @TempDir
    Path directory;

    private final List<SegmentStore> stores = new ArrayList<>();

    private record Replica(
            ReadingsStateMachine readings, InMemoryLog log, PremisesService service, PartitionArchiver archiver) {}

    private record Cell(int home, Channel channel, int offset) {}

    private record Value(int wattHours, int quality, long revision, boolean isCorrection) {
        boolean replacesValue(Value stored) {
            return isCorrection
                    || (!stored.isCorrection
                            && (revision > stored.revision
                                    || (revision == stored.revision && quality > stored.quality)));
        }
    }

    private record Import(String id, boolean isCorrection, Map<Cell, Value> values, List<PremisesBatch> batches) {}

    @AfterEach
    void closeStores() {
        stores.forEach(SegmentStore::close);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void answersEveryIndexWithTheImportsThatHadCommitted(int seed) throws IOException {
        var random = new Random(seed);
        Replica replica = startReplica(null);
        Map<Cell, Value> committed = new HashMap<>();
        var expectedByIndex = new TreeMap<Long, Map<Integer, Integer>>(Map.of(0L, Map.of()));
        List<Import> open = new ArrayList<>();
        for (int step = 0; step < 150; step++) {
            if (open.size() < 3) {
                open.add(new Import("import-" + step, random.nextInt(6) == 0, new HashMap<>(), new ArrayList<>()));
            }
            Import selected = open.get(random.nextInt(open.size()));
            if (selected.batches.size() < 3) {
                addRandomBatch(selected, random);
                replica.service.processBatch(selected.batches.getLast(), /* isStored= */ true);
            } else {
                open.remove(selected);
                if (random.nextInt(4) > 0) {
                    replica.service.appendCommit(createCommit(selected.id, 3).build());
                    selected.values.forEach((cell, value) ->
                            committed.merge(cell, value, (stored, _) -> value.replacesValue(stored) ? value : stored));
                    expectedByIndex.put(replica.log.readBarrier().join(), sumChannels(committed));
                }
            }
            replica.service.processBatch(
                    selected.batches.get(random.nextInt(selected.batches.size())), /* isStored= */ true);
            if (random.nextInt(6) == 0) {
                replica = startReplica(replica);
                replica.archiver.archivePartitions(
                        GRID.getStartMillis(FIRST_INTERVAL + random.nextInt(2 * INTERVAL_COUNT)));
            }
            long lastIndex = replica.log.readBarrier().join();
            for (long index : List.of(lastIndex, random.nextLong(lastIndex))) {
                assertThat(readHomes(replica, index))
                        .as("step=%d index=%d", step, index)
                        .isEqualTo(expectedByIndex.floorEntry(index).getValue());
            }
            assertThat(expectedByIndex).containsKey(createSource(replica).getLastChangeIndex(0, END_MILLIS));
        }
        assertThat(replica.readings.getPremises().series.archivedPartitions.listRecords())
                .hasSizeGreaterThan(3);
    }

    @Test
    void refusesToCommitAnImportThatHasLostABatch() throws IOException {
        Replica replica = startReplica(null);
        var file = new Import("file", false, new HashMap<>(), new ArrayList<>());
        IntStream.range(0, 3).forEach(seed -> addRandomBatch(file, new Random(seed)));
        replica.service.processBatch(file.batches.get(0), /* isStored= */ true);
        replica.service.processBatch(file.batches.get(2), /* isStored= */ true);

        assertThatThrownBy(() ->
                        replica.service.appendCommit(createCommit("file", 3).build()))
                .hasMessageContaining("lacks a batch");
        assertThat(readHomes(replica, replica.log.readBarrier().join())).isEmpty();
    }

    @Test
    void refusesMetersBeyondTheCapacityOfItsTables() throws IOException {
        Replica replica = startReplica(null);
        replica.readings.getPremises().maxIdCount = 3;
        var file = new Import("file", false, new HashMap<>(), new ArrayList<>());
        IntStream.range(0, 2).forEach(seed -> addRandomBatch(file, new Random(seed)));
        replica.service.processBatch(file.batches.get(0), /* isStored= */ true);

        assertThatThrownBy(() -> replica.service.processBatch(file.batches.get(1), /* isStored= */ true))
                .hasMessageContaining("more than 3 meters or homes");
        // Two proposers can both pass that check.
        replica.log
                .appendEntry(ReadingsStateMachine.createEntry()
                        .setStagePremises(file.batches.get(1))
                        .build()
                        .toByteArray())
                .join();
        assertThatThrownBy(() ->
                        replica.service.appendCommit(createCommit("file", 2).build()))
                .hasMessageContaining("lacks a batch");
    }

    @Test
    void withholdsASharedReadingFromResults() throws IOException {
        Replica replica = startReplica(null);
        var batch = PremisesBatch.newBuilder().setImportId("file");
        MeterReadings.Builder meter = batch.addMetersBuilder().setMeterId("m0");
        meter.getHomesBuilder().addPeriodsBuilder().setHomeId("h0").setEndMillis(Long.MAX_VALUE);
        int status = ValueStatus.createStatus(ValueStatus.ACTUAL, 0, 1);
        var chunk = new ReadingChunk.Builder(GRID.getIntervalSeconds());
        for (int offset = 0; offset < 2; offset++) {
            chunk.tryAdd(
                    GRID.getStartMillis(FIRST_INTERVAL + offset),
                    7,
                    0,
                    0,
                    offset == 0 ? status : ValueStatus.markShared(status));
        }
        meter.addChunksBuilder().setChunk(ByteString.copyFrom(chunk.build().getEncoded()));
        replica.service.processBatch(batch.build(), /* isStored= */ true);
        replica.service.appendCommit(createCommit("file", 1).build());
        long index = replica.log.readBarrier().join();

        assertThat(readHomes(replica, index)).isEqualTo(Map.of(0, 7));
        PremisesState premises = replica.readings.getPremises();
        long sharedMillis = GRID.getStartMillis(FIRST_INTERVAL + 1);
        assertThat(premises.findSharedHomes(List.of("h1", "h0"), index, sharedMillis, END_MILLIS))
                .containsExactly("h0");
        assertThat(premises.findSharedHomes(List.of("h0"), index, GRID.getStartMillis(FIRST_INTERVAL), sharedMillis))
                .isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "A replaced meter looks like one whose readings are late",
            withExceptions = AssertionError.class)
    void measuresAHomeWhoseReplacedMeterHasNoEnd() throws IOException {
        Replica replica = startReplica(null);
        importReading(replica, "first", 0, 0, 500);

        assertThat(importReading(replica, "second", 1, 1, 70)).isEqualTo(Map.of(0, 500, 1, 70));
    }

    @Test
    void measuresAHomeWithASecondMeterOnlyOnceBothHaveReadings() throws IOException {
        Replica replica = startReplica(null);
        importReading(replica, "first", 0, 0, 500);

        assertThat(importReading(replica, "second", 1, 1, 70)).isEqualTo(Map.of(0, 500));
        assertThat(importReading(replica, "first", 0, 1, 500)).isEqualTo(Map.of(0, 500, 1, 570));
    }

    /** The meter is in home h0 from {@code periodOffset} on. Returns the home's energy by offset. */
    private static Map<Integer, Integer> importReading(
            Replica replica, String meterId, int periodOffset, int readingOffset, int wattHours) {
        var batch = PremisesBatch.newBuilder().setImportId(meterId + readingOffset);
        MeterReadings.Builder meter = batch.addMetersBuilder().setMeterId(meterId);
        meter.getHomesBuilder()
                .addPeriodsBuilder()
                .setHomeId("h0")
                .setStartMillis(GRID.getStartMillis(FIRST_INTERVAL + periodOffset))
                .setEndMillis(Long.MAX_VALUE);
        var chunk = new ReadingChunk.Builder(GRID.getIntervalSeconds());
        chunk.tryAdd(
                GRID.getStartMillis(FIRST_INTERVAL + readingOffset),
                wattHours,
                0,
                0,
                ValueStatus.createStatus(ValueStatus.ACTUAL, 0, 1));
        meter.addChunksBuilder().setChunk(ByteString.copyFrom(chunk.build().getEncoded()));
        replica.service.processBatch(batch.build(), /* isStored= */ true);
        replica.service.appendCommit(createCommit(batch.getImportId(), 1).build());
        return readHomes(replica, replica.log.readBarrier().join());
    }

    private static PremisesCommit.Builder createCommit(String importId, int batchCount) {
        return PremisesCommit.newBuilder().setImportId(importId).setBatchCount(batchCount);
    }

    /** Each batch of a file has other homes. */
    private static void addRandomBatch(Import file, Random random) {
        var batch = PremisesBatch.newBuilder()
                .setImportId(file.id)
                .setIsCorrection(file.isCorrection)
                .setBatchNumber(file.batches.size());
        for (int home = file.batches.size(); home < HOME_COUNT; home += 3) {
            MeterReadings.Builder meter = batch.addMetersBuilder().setMeterId("m" + home);
            meter.getHomesBuilder().addPeriodsBuilder().setHomeId("h" + home).setEndMillis(Long.MAX_VALUE);
            Channel channel = random.nextBoolean() ? Channel.IMPORT : Channel.EXPORT;
            var chunk = new ReadingChunk.Builder(GRID.getIntervalSeconds());
            int start = random.nextInt(INTERVAL_COUNT);
            for (int offset = start; offset < Math.min(INTERVAL_COUNT, start + 30); offset++) {
                var value = new Value(
                        random.nextInt(3),
                        random.nextInt(ValueStatus.ESTIMATED, ValueStatus.ACTUAL + 1),
                        random.nextInt(3),
                        file.isCorrection);
                file.values.put(new Cell(home, channel, offset), value);
                chunk.tryAdd(
                        GRID.getStartMillis(FIRST_INTERVAL + offset),
                        value.wattHours,
                        0,
                        value.revision,
                        ValueStatus.createStatus(value.quality, 0, 1));
            }
            meter.addChunksBuilder()
                    .setSeriesCode(channel.getSeriesCode(0))
                    .setChunk(ByteString.copyFrom(chunk.build().getEncoded()));
        }
        file.batches.add(batch.build());
    }

    private static Map<Integer, Integer> sumChannels(Map<Cell, Value> values) {
        Map<Integer, Integer> sums = new HashMap<>();
        values.forEach((cell, value) -> sums.merge(
                cell.home * INTERVAL_COUNT + cell.offset,
                cell.channel == Channel.IMPORT ? value.wattHours : -value.wattHours,
                Integer::sum));
        return sums;
    }

    private static ReadingSource createSource(Replica replica) {
        return replica.readings.getPremises().createHomeSource(DEVICE_GRID.getIntervalSeconds(), home -> "h" + home);
    }

    private static Map<Integer, Integer> readHomes(Replica replica, long index) {
        ReadingBlock block = createSource(replica)
                .readBlock(new ReadingQuery(index, 0, HOME_COUNT, GRID.getStartMillis(FIRST_INTERVAL), END_MILLIS));
        Map<Integer, Integer> values = new HashMap<>();
        for (int cell = 0; cell < HOME_COUNT * INTERVAL_COUNT; cell++) {
            LongRow row = block.findCountingRow(cell / INTERVAL_COUNT, cell % INTERVAL_COUNT * 3);
            if (row != null) {
                values.put(cell, row.wattHours());
            }
        }
        return values;
    }

    private Replica startReplica(@Nullable Replica snapshotSource) throws IOException {
        stores.add(new SegmentStore(
                directory.resolve("store-" + stores.size()), DEVICE_GRID, 2000, Throwable::printStackTrace));
        var segments = new ArchivedSegments(
                new FileArchive(new DirectoryStore(directory.resolve("archive")), List.of(new byte[1]), "north"),
                DEVICE_GRID);
        var readings = new ReadingsStateMachine(
                DEVICE_GRID, stores.getLast(), new LastEntryStateMachine(), (_, _) -> false, () -> segments);
        InMemoryLog log = snapshotSource == null
                ? new InMemoryLog(readings)
                : snapshotSource.log.restoreInto(readings, Files.createTempDirectory(directory, "snapshot"));
        var validator = new ReadingValidator(
                DEVICE_GRID,
                ReadingSettings.DEFAULT,
                _ -> {
                    throw new AssertionError("No device has readings");
                },
                () -> END_MILLIS);
        return new Replica(
                readings,
                log,
                new PremisesService(() -> true, validator, log, readings),
                new PartitionArchiver(
                        log,
                        readings.getPremises().series,
                        PartitionArchiver.EntryEncoder.PREMISES,
                        segments.getPremisesSegments(),
                        new ArchiveMarker(log, readings, segments.archive()),
                        directory.resolve("staging")));
    }
}
