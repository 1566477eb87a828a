package io.gridshed.cli.release;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.gridshed.cell.readings.ReadingsStateMachine;
import io.gridshed.cell.readings.store.SegmentStore;
import io.gridshed.cell.results.ResultStore;
import io.gridshed.cellstate.CellInputs;
import io.gridshed.proto.readings.ReadingsEntry;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.replication.StateMachine;
import io.gridshed.server.store.RecordStorage;
import io.gridshed.settlement.premises.PremisesGrid;
import io.gridshed.settlement.readings.MeterRegister;
import io.gridshed.settlement.readings.ReadingBatch;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.readings.ReadingGrid;
import io.gridshed.settlement.readings.ReadingMarkers;
import io.gridshed.settlement.readings.ReadingQuery;
import io.gridshed.settlement.readings.RegisterSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** As {@link BoundaryEntryTest}, for the readings log. Its store fails in the background, so the test also flushes and reads it. */
class BoundaryReadingsTest {
    private static final int SEED_COUNT = Integer.getInteger("gridshed.seedCount", 6);
    private static final int ENTRY_COUNT = 600;
    private static final ReadingGrid GRID = new ReadingGrid(300);
    private static final long START_MILLIS = 1_800_000_000_000L;

    @TempDir
    Path directory;

    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    private final Random random = new Random(1);

    @Test
    void replicasAgree() throws IOException {
        Set<FieldDescriptor> changedKinds = new HashSet<>();
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            random.setSeed(seed);
            var values = new BoundaryValues(random);
            try (Closer closer = Closer.create()) {
                ReadingsStateMachine leader = createReplica(closer);
                ReadingsStateMachine follower = createReplica(closer);
                for (long index = 1; index <= ENTRY_COUNT; index++) {
                    ReadingsEntry entry = createEntry(index);
                    values.learnValues(entry);
                    if (index > 1 && random.nextBoolean()) {
                        entry = (ReadingsEntry) values.changeField(entry);
                        changedKinds.addAll(entry.getAllFields().keySet());
                    }
                    assertThat(follower.applyEntry(index, entry.toByteArray()))
                            .as("seed=%d index=%d", seed, index)
                            .isEqualTo(leader.applyEntry(index, entry.toByteArray()));
                    if (index % (ENTRY_COUNT / 3) == ENTRY_COUNT / 6) {
                        follower = createReplica(closer);
                        follower.restoreSnapshot(writeSnapshot(leader));
                    }
                }
                assertThat(writeSnapshot(follower).resolve("state"))
                        .hasSameBinaryContentAs(writeSnapshot(leader).resolve("state"));
                assertThat(readValues(follower)).as("seed=%d", seed).isEqualTo(readValues(leader));
            }
        }
        assertThat(fatalErrors).isEmpty();
        assertThat(changedKinds)
                .containsAll(
                        ReadingsEntry.getDescriptor().getOneofs().getFirst().getFields());
    }

    private ReadingsStateMachine createReplica(Closer closer) throws IOException {
        var store = new SegmentStore(Files.createTempDirectory(directory, "store"), GRID, 1 << 20, fatalErrors::add);
        closer.register(store::close);
        // Nothing expires, so that the final read has values.
        return new ReadingsStateMachine(GRID, store, new ResultStore(RecordStorage.IN_MEMORY), (_, _) -> true);
    }

    private Path writeSnapshot(StateMachine replica) throws IOException {
        Path snapshotDirectory = Files.createTempDirectory(directory, "snapshot");
        replica.captureSnapshot().writeTo(snapshotDirectory);
        return snapshotDirectory;
    }

    private static List<Integer> readValues(ReadingsStateMachine replica) {
        ReadingBlock block =
                replica.readBlock(new ReadingQuery(ENTRY_COUNT, 0, 1, START_MILLIS, START_MILLIS + 1_800_000));
        assertThat(ReadingFlags.isUsable(block.getFlags(0, 0))).isTrue();
        return IntStream.range(0, block.getIntervalCount())
                .flatMap(offset -> IntStream.of(block.getFlags(0, offset), block.getEnergyWattHours(0, offset)))
                .boxed()
                .toList();
    }

    private ReadingsEntry createEntry(long index) {
        ReadingsEntry.Builder entry = ReadingsStateMachine.createEntry();
        switch (index == 1 ? -1 : random.nextInt(7)) {
            case -1 -> entry.setIntervalSeconds(GRID.getIntervalSeconds());
            case 0 -> entry.getUploadBuilder().setCompressedChunks(ByteString.copyFrom(Zstd.compress(packChunk())));
            case 1 ->
                entry.getCorrectionBuilder()
                        .setPackedChunks(ByteString.copyFrom(packChunk()))
                        .getRecordBuilder()
                        .setRequestId("key-" + index);
            case 2 ->
                entry.getAddToOutboxBuilder()
                        .setDestinationRegion("south")
                        .setPackedChunks(ByteString.copyFrom(packChunk()));
            case 3 -> {
                var meter = entry.getStagePremisesBuilder()
                        .setImportId("import-" + index / 10)
                        .addMetersBuilder()
                        .setMeterId("m1");
                meter.addChunksBuilder()
                        .setChunk(ByteString.copyFrom(createChunk(PremisesGrid.createGrid(GRID.getIntervalSeconds()))));
                meter.getHomesBuilder()
                        .setHomeVersion(index)
                        .addPeriodsBuilder()
                        .setHomeId("h1")
                        .setEndMillis(Long.MAX_VALUE);
            }
            case 4 ->
                entry.getCommitPremisesBuilder()
                        .setImportId("import-" + index / 10)
                        .setBatchCount(1);
            case 5 ->
                entry.getRegistersBuilder()
                        .addRegistersBuilder()
                        .setRegisters(RegisterSet.fromRegisters(List.of(new MeterRegister(
                                        selectValue(START_MILLIS + index, 1L, Long.MAX_VALUE),
                                        selectValue(index, Long.MIN_VALUE, Long.MAX_VALUE),
                                        random.nextBoolean())))
                                .toBytes());
            default ->
                entry.getResultBuilder()
                        .getBeginAttemptBuilder()
                        .addInputRangesBuilder()
                        .setStartMillis(START_MILLIS)
                        .setEndMillis(START_MILLIS + index);
        }
        return entry.build();
    }

    private byte[] packChunk() {
        byte[] chunk = createChunk(GRID);
        return ByteBuffer.allocate(ReadingBatch.CHUNK_HEADER_BYTES + chunk.length)
                .putInt(selectValue(0, -1, 256, Integer.MAX_VALUE))
                .putShort((short) (int) selectValue(chunk.length, 0, -1, chunk.length + 1))
                .put(chunk)
                .array();
    }

    private byte[] createChunk(ReadingGrid grid) {
        int intervalSeconds = selectValue(grid.getIntervalSeconds(), 1, 60, 3600);
        long startMillis = selectValue(START_MILLIS, 0L, START_MILLIS + 1000, CellInputs.MAX_TIME_MILLIS);
        var chunk = new ReadingChunk.Builder(intervalSeconds);
        for (int offset = 0; offset < 3; offset++) {
            chunk.tryAdd(
                    startMillis + 1000L * intervalSeconds * offset,
                    selectValue(random.nextInt(500), Integer.MIN_VALUE, Integer.MAX_VALUE),
                    selectValue(0, intervalSeconds),
                    selectValue(0L, Long.MAX_VALUE),
                    selectValue(0L, ReadingMarkers.SPLIT_ROW_INDEX - 1, ReadingMarkers.ESTIMATE_INDEX));
        }
        byte[] encoded = chunk.build().getEncoded();
        return Arrays.copyOf(encoded, selectValue(encoded.length, encoded.length - 1, encoded.length + 1));
    }

    /** Returns {@code usualValue} in five of six calls. */
    @SafeVarargs
    private <T> T selectValue(T usualValue, T... boundaryValues) {
        return random.nextInt(6) > 0 ? usualValue : boundaryValues[random.nextInt(boundaryValues.length)];
    }
}
