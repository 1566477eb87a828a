package io.gridshed.cell.readings;

import static io.gridshed.cell.readings.TestBatches.GRID;
import static io.gridshed.cell.readings.TestBatches.createChunk;
import static io.gridshed.cell.readings.TestBatches.packBatch;
import static io.gridshed.cell.readings.TestBatches.toMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.github.luben.zstd.Zstd;
import com.google.common.collect.ImmutableList;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.gridshed.archive.DamagedArchiveException;
import io.gridshed.archive.DirectoryStore;
import io.gridshed.archive.FileArchive;
import io.gridshed.cell.readings.store.ArchivedSegments;
import io.gridshed.cell.readings.store.SegmentStore;
import io.gridshed.proto.readings.ArchivedPartition;
import io.gridshed.proto.readings.ReadingsEntry;
import io.gridshed.replication.CorruptFileException;
import io.gridshed.replication.InMemoryLog;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingQuery;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionArchiverTest {
    private static final int PARTITION_INTERVAL_COUNT = GRID.getIntervalsPerPartition();
    private static final long END_MILLIS = toMillis(3 * PARTITION_INTERVAL_COUNT);

    @TempDir
    Path directory;

    private final List<SegmentStore> stores = new ArrayList<>();
    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    private final Random random = new Random(1);
    private int deviceCount = 300;
    private long pinnedMillis = -1;

    private record Replica(
            SegmentStore store, ReadingsStateMachine readings, InMemoryLog log, PartitionArchiver archiver) {}

    @AfterEach
    void closeStores() {
        stores.forEach(SegmentStore::close);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void answersEveryCutLikeAReplicaThatArchivesNothing(int seed) throws IOException {
        random.setSeed(seed);
        Replica replica = startReplica(null);
        ReadingsStateMachine reference = startReplica(null).readings;
        for (int step = 0; step < 80; step++) {
            byte[] entry = createEntry(/* chunkCount= */ 200);
            long logIndex = replica.log.appendEntry(entry).join().index();
            reference.applyEntry(logIndex, entry);
            if (random.nextInt(3) == 0) {
                replica.store.flushReadings();
            }
            replica.archiver.archivePartitions(toMillis(random.nextInt(4 * PARTITION_INTERVAL_COUNT)));
            if (random.nextInt(10) == 0) {
                replica = startReplica(replica);
            }
            for (long cut : List.of(logIndex, random.nextLong(logIndex))) {
                assertThat(readValues(replica.readings, cut))
                        .as("step=%d cut=%d", step, cut)
                        .isEqualTo(readValues(reference, cut));
            }
        }
        assertThat(replica.readings.getDeviceSeries().archivedPartitions.listRecords())
                .hasSizeGreaterThan(10);
    }

    @Test
    void readsSegmentsOfManyChunksAfterTheNodeHasDeletedThem() throws IOException {
        deviceCount = 5000;
        Replica replica = startReplica(null);
        long cut = replica.log.appendEntry(createEntry(60_000)).join().index();
        long[] expectedValues = readValues(replica.readings, cut);

        archiveAllPartitions(replica);

        Replica restarted = startReplica(replica);
        await().until(() -> replica.store.getSegmentCount() + restarted.store.getSegmentCount() == 0);
        assertThat(listObjects()).hasSizeGreaterThan(6);
        assertThat(readValues(restarted.readings, cut)).isEqualTo(expectedValues);
    }

    @Test
    void ignoresAnUploadThatLacksALaterReading() throws IOException {
        Replica leader = startReplica(null);
        Replica successor = startReplica(null);
        byte[] entry = createEntry(200);
        leader.log.appendEntry(entry).join();
        successor.log.appendEntry(entry).join();
        archiveAllPartitions(leader);
        long cut = successor.log.appendEntry(createEntry(200)).join().index();
        long[] expectedValues = readValues(successor.readings, cut);

        successor
                .log
                .appendEntry(ReadingsStateMachine.createEntry()
                        .setArchivePartition(
                                leader
                                        .readings
                                        .getDeviceSeries()
                                        .archivedPartitions
                                        .listRecords()
                                        .getFirst()
                                        .toBuilder()
                                        .setLastLogIndex(cut - 1))
                        .build()
                        .toByteArray())
                .join();

        assertThat(readValues(successor.readings, cut)).isEqualTo(expectedValues);
    }

    @Test
    void keepsTheReadingsWhileTheArchiveFails() throws IOException {
        Replica replica = startReplica(null);
        long cut = replica.log.appendEntry(createEntry(200)).join().index();
        long[] expectedValues = readValues(replica.readings, cut);
        Files.createFile(directory.resolve("archive"));

        assertThatThrownBy(() -> archiveAllPartitions(replica)).hasMessageContaining("stay on the nodes");

        assertThat(readValues(replica.readings, cut)).isEqualTo(expectedValues);
    }

    @Test
    void reportsADamagedPartitionUntilItIsRepairedAndReadsNothingFromIt() throws IOException {
        Replica replica = startReplica(null);
        long cut = replica.log.appendEntry(createEntry(200)).join().index();
        archiveAllPartitions(replica);
        Path object = listObjects().getFirst();
        byte[] content = Files.readAllBytes(object);
        Files.write(object, new byte[content.length]);

        for (int period = 0; period < 3; period++) {
            replica.archiver.verifyPartitions(period * PartitionArchiver.VERIFICATION_PERIOD.toMillis());
        }

        assertThat(replica.archiver.countDamagedPartitions()).isOne();
        assertThatThrownBy(() -> readValues(replica.readings, cut)).hasMessageContaining("is corrupt");
        Files.write(object, content);
        replica.archiver.verifyPartitions(0);
        assertThat(replica.archiver.countDamagedPartitions()).isZero();
    }

    @Test
    void reportsDamageThatAReadFindsAlsoOnAFollower() throws IOException {
        Replica replica = startReplica(null);
        long cut = replica.log.appendEntry(createEntry(200)).join().index();
        archiveAllPartitions(replica);
        replica.log.setLeader(false);
        Files.delete(listObjects().getFirst());

        assertThatThrownBy(() -> readValues(replica.readings, cut)).isInstanceOf(LogUnavailableException.class);

        replica.archiver.verifyPartitions(0);
        assertThat(replica.archiver.countDamagedPartitions()).isOne();
    }

    @Test
    void stopsInsteadOfArchivingACorruptSegment() throws IOException {
        Replica replica = startReplica(null);
        replica.log.appendEntry(createEntry(200)).join();
        replica.store.flushReadings();
        Path file = ImmutableList.sortedCopyOf(MoreFiles.listFiles(directory.resolve("store-0")))
                .getFirst();
        try (var segment = new RandomAccessFile(file.toFile(), "rw")) {
            segment.seek(segment.length() / 2);
            int original = segment.read();
            segment.seek(segment.length() / 2);
            segment.write(original ^ 1);
        }

        assertThatThrownBy(() -> archiveAllPartitions(replica)).hasMessageContaining("stay on the nodes");

        assertThat(fatalErrors).singleElement().asString().contains(file.getFileName() + " is corrupt");
        assertThat(replica.readings.getDeviceSeries().archivedPartitions.listRecords())
                .isEmpty();
    }

    @Test
    void uploadAndVerificationFindAFlippedBitInEveryByte() throws IOException {
        Replica replica = startReplica(null);
        replica.log.appendEntry(createEntry(3)).join();
        replica.store.flushReadings();
        byte[] content =
                Files.readAllBytes(ImmutableList.sortedCopyOf(MoreFiles.listFiles(directory.resolve("store-0")))
                        .getFirst());
        var archive = new FileArchive(new DirectoryStore(directory.resolve("archive")), List.of(new byte[1]), "north");
        var segments = new ArchivedSegments(archive, GRID);
        for (int position = 0; position < content.length; position++) {
            byte[] corrupt = content.clone();
            corrupt[position] ^= 2;
            Path file = Files.write(directory.resolve("copy.segment"), corrupt);
            assertThatThrownBy(() -> segments.uploadSegments(0, List.of(file)), "position=%d", position)
                    .isInstanceOf(CorruptFileException.class);

            // Earlier releases archived such files.
            FileArchive.StoredFile stored = archive.uploadFile("partitions/0", file);
            var archived = ArchivedPartition.newBuilder();
            archived.addSegmentsBuilder().setKey(stored.key()).setSizeBytes(stored.sizeBytes());
            assertThatThrownBy(() -> segments.verifySegments(archived.build()), "position=%d", position)
                    .isInstanceOf(DamagedArchiveException.class);
        }
    }

    @Test
    void deletesTheObjectsOfExpiredPartitionsOnceTheExpiryIsArchived() throws IOException {
        Replica replica = startReplica(null);
        replica.log.appendEntry(createEntry(200)).join();
        archiveAllPartitions(replica);
        pinnedMillis = toMillis(PARTITION_INTERVAL_COUNT);
        replica.log
                .appendEntry(ReadingsStateMachine.createEntry()
                        .setExpireBeforeMillis(END_MILLIS)
                        .build()
                        .toByteArray())
                .join();

        replica.log.setArchiveAvailable(false);
        assertThatThrownBy(() -> archiveAllPartitions(replica)).hasCauseInstanceOf(LogUnavailableException.class);
        assertThat(listObjects()).hasSize(3);
        replica.log.setArchiveAvailable(true);
        archiveAllPartitions(replica);

        assertThat(listObjects())
                .singleElement()
                .asString()
                .contains("/" + GRID.getPartition(GRID.getInterval(pinnedMillis)) + "/");
        assertThat(replica.readings.getDeviceSeries().archivedPartitions.listRecords())
                .hasSize(1);
    }

    @Test
    void movesNoReadingToAnEmptyLocationThatTakesThePlaceOfTheArchive() throws IOException {
        Replica replica = startReplica(null);
        archiveAllPartitions(replica);
        long cut = replica.log.appendEntry(createEntry(200)).join().index();
        long[] expectedValues = readValues(replica.readings, cut);
        Path unmounted = Files.move(directory.resolve("archive"), directory.resolve("unmounted"));
        Replica restarted = startReplica(replica);

        assertThatThrownBy(() -> archiveAllPartitions(restarted))
                .rootCause()
                .hasMessageContaining("lacks this site's marker");

        Files.move(unmounted, directory.resolve("archive"));
        archiveAllPartitions(restarted);
        assertThat(restarted.readings.listOldReadings().files()).hasSize(3);
        assertThat(readValues(startReplica(restarted).readings, cut)).isEqualTo(expectedValues);
    }

    @Test
    void marksTheLocationOfAnEarlierReleaseOnlyIfItHasTheFiles() throws IOException {
        Replica origin = startReplica(null);
        Replica upgraded = startReplica(null);
        byte[] entry = createEntry(200);
        origin.log.appendEntry(entry).join();
        long index = upgraded.log.appendEntry(entry).join().index();
        archiveAllPartitions(origin);
        for (var archived : origin.readings.getDeviceSeries().archivedPartitions.listRecords()) {
            upgraded.log
                    .appendEntry(ReadingsStateMachine.createEntry()
                            .setArchivePartition(archived.toBuilder().setLastLogIndex(index))
                            .build()
                            .toByteArray())
                    .join();
        }
        Files.delete(directory.resolve("archive/north/partitions/marker"));
        Path unmounted = Files.move(directory.resolve("archive"), directory.resolve("unmounted"));

        archiveAllPartitions(upgraded);
        assertThat(upgraded.readings.isArchiveMarked()).isFalse();

        Files.move(unmounted, directory.resolve("archive"));
        archiveAllPartitions(upgraded);
        assertThat(upgraded.readings.isArchiveMarked()).isTrue();
    }

    /** Each replica has another backup secret, as after a rotation. */
    private Replica startReplica(@Nullable Replica snapshotSource) throws IOException {
        var store = new SegmentStore(directory.resolve("store-" + stores.size()), GRID, 64 << 20, fatalErrors::add);
        stores.add(store);
        var segments = new ArchivedSegments(
                new FileArchive(
                        new DirectoryStore(directory.resolve("archive")),
                        List.of(Ints.toByteArray(stores.size())),
                        "north"),
                GRID);
        var readings = new ReadingsStateMachine(
                GRID,
                store,
                new LastEntryStateMachine(),
                (start, end) -> start <= pinnedMillis && pinnedMillis < end,
                () -> segments);
        InMemoryLog log = snapshotSource == null
                ? new InMemoryLog(readings)
                : snapshotSource.log.restoreInto(readings, Files.createTempDirectory(directory, "snapshot"));
        return new Replica(
                store,
                readings,
                log,
                new PartitionArchiver(
                        log,
                        readings.getDeviceSeries(),
                        PartitionArchiver.EntryEncoder.DEVICES,
                        segments,
                        new ArchiveMarker(log, readings, segments.archive()),
                        directory.resolve("staging")));
    }

    private static void archiveAllPartitions(Replica replica) {
        replica.store.flushReadings();
        replica.archiver.archivePartitions(END_MILLIS);
    }

    /** Returns an upload or a correction of random chunks, some of which span two partitions. */
    private byte[] createEntry(int chunkCount) {
        var chunks = new ByteArrayOutputStream();
        for (int index = 0; index < chunkCount; index++) {
            int[] values = random.ints(12, 0, 100_000).toArray();
            chunks.writeBytes(packBatch(TestBatches.createBatch(
                    random.nextInt(deviceCount),
                    createChunk(random.nextInt(3 * PARTITION_INTERVAL_COUNT - values.length), values))));
        }
        ReadingsEntry.Builder entry = ReadingsStateMachine.createEntry();
        if (random.nextBoolean()) {
            entry.getUploadBuilder().setCompressedChunks(ByteString.copyFrom(Zstd.compress(chunks.toByteArray())));
        } else {
            entry.getCorrectionBuilder()
                    .setPackedChunks(ByteString.copyFrom(chunks.toByteArray()))
                    .getRecordBuilder()
                    .setRequestId("key-" + random.nextLong());
        }
        return entry.build().toByteArray();
    }

    /** Returns the flags and the energy of each device and interval. */
    private long[] readValues(ReadingsStateMachine readings, long cut) {
        ReadingBlock block = readings.readBlock(new ReadingQuery(cut, 0, deviceCount, toMillis(0), END_MILLIS));
        return IntStream.range(0, deviceCount * block.getIntervalCount())
                .mapToLong(index -> (long) block.getFlags(index % deviceCount, index / deviceCount) << Integer.SIZE
                        | block.getEnergyWattHours(index % deviceCount, index / deviceCount))
                .toArray();
    }

    private List<Path> listObjects() throws IOException {
        try (Stream<Path> paths = Files.walk(directory.resolve("archive"))) {
            return paths.filter(path -> Files.isRegularFile(path) && !path.endsWith("marker"))
                    .sorted()
                    .toList();
        }
    }
}
