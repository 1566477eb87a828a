package io.gridshed.region.readings.store;

import static com.google.common.base.Preconditions.checkState;
import static io.gridshed.region.readings.TestBatches.GRID;
import static io.gridshed.region.readings.TestBatches.pack;
import static io.gridshed.region.readings.TestBatches.toMillis;

import com.google.common.base.Stopwatch;
import io.gridshed.core.readings.ReadingBatch;
import io.gridshed.core.readings.ReadingBlock;
import io.gridshed.core.readings.ReadingQuery;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.ReadingCursor;
import io.gridshed.replication.DurableFiles;
import io.gridshed.replication.StateMachine;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rocksdb.Checkpoint;
import org.rocksdb.CompressionType;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** Compares {@link SegmentStore} with RocksDB at one key per chunk, without replication. */
final class StoreComparison {
    private static final int DEVICE_COUNT = 100_000;

    private StoreComparison() {}

    public static void main(String[] arguments) throws Exception {
        List<LoggedBatch> storm = createBatches(576, 288, 600);
        List<LoggedBatch> steady = createBatches(72, 1, 500);
        for (int round = 0; round < 3; round++) {
            for (boolean isRocks : new boolean[] {false, true}) {
                measure("storm ", isRocks, storm, 576);
                measure("steady", isRocks, steady, 72);
            }
        }
    }

    private static int computeWattHours(int device, int interval) {
        boolean isOn = (HashCommon.mix(device * 31 + (interval + device) / 5) & 3) == 0;
        return isOn ? 100 + device % 300 + (HashCommon.murmurHash3(device * 1021 + interval) & 15) : 0;
    }

    private static List<LoggedBatch> createBatches(int intervalCount, int chunkLength, int chunksPerBatch) {
        List<LoggedBatch> batches = new ArrayList<>();
        var builder = new ReadingChunk.Builder(300);
        var batch = new ReadingBatch();
        for (int first = 0; first < intervalCount; first += chunkLength) {
            for (int i = 1; i <= DEVICE_COUNT; i++) {
                int device = (int) (i * 2_147_483_647L % DEVICE_COUNT);
                for (int interval = first; interval < first + chunkLength; interval++) {
                    builder.tryAdd(toMillis(interval), computeWattHours(device, interval), 0, 1, 1);
                }
                byte[] encoded = builder.build().getEncoded();
                batch.add(device, encoded, 0, encoded.length);
                if (i % chunksPerBatch == 0 || i == DEVICE_COUNT) {
                    batches.add(new LoggedBatch(batches.size() + 1, false, pack(batch), Map.of()));
                    batch = new ReadingBatch();
                }
            }
        }
        return batches;
    }

    private static void measure(String load, boolean isRocks, List<LoggedBatch> batches, int intervalCount)
            throws Exception {
        Path root = Files.createTempDirectory("store-comparison");
        Duration cpuBefore = getCpuTime();
        try (ReadingStore store = isRocks
                ? new RocksStore(root.resolve("store"))
                : new SegmentStore(
                        root.resolve("store"), GRID, SegmentStore.DEFAULT_MEMTABLE_BYTES, Throwable::printStackTrace)) {
            batches.forEach(store::add);
            Path snapshot = Files.createDirectory(root.resolve("snapshot"));
            store.captureSnapshot().writeTo(snapshot);
            Duration writeCpu = getCpuTime().minus(cpuBefore);
            long sizeBytes = 0;
            for (Path path : DurableFiles.listTree(snapshot)) {
                sizeBytes += Files.size(path);
            }
            var stopwatch = Stopwatch.createStarted();
            for (int first = 0; first < DEVICE_COUNT; first += 256) {
                int end = Math.min(DEVICE_COUNT, first + 256);
                var block =
                        new ReadingBlock(new ReadingQuery(Long.MAX_VALUE, first, end, toMillis(0), toMillis(48)), 300);
                store.read(block);
                for (int device = first; device < end; device++) {
                    for (int interval = 0; interval < 48; interval++) {
                        checkState(block.getFlags(device, interval) == 1
                                && block.getEnergyWattHours(device, interval) == computeWattHours(device, interval));
                    }
                }
            }
            double readingCount = (double) DEVICE_COUNT * intervalCount;
            System.out.printf(
                    "%s %-8s write CPU %6.0f ns/reading, %5.2f bytes/reading, read %5.0f ns/reading%n",
                    load,
                    isRocks ? "RocksDB" : "segments",
                    writeCpu.toNanos() / readingCount,
                    sizeBytes / readingCount,
                    stopwatch.elapsed().toNanos() / (DEVICE_COUNT * 48.0));
        } finally {
            DurableFiles.deleteTree(root);
        }
    }

    private static Duration getCpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }

    /** The write and read paths only. The key is (day, device, log index, offset), and the Raft log is the WAL. */
    private static final class RocksStore implements ReadingStore {
        private static final int INTERVALS_PER_DAY = 288;

        private final Options options;
        private final WriteOptions writeOptions;
        private final RocksDB database;

        RocksStore(Path directory) throws RocksDBException {
            RocksDB.loadLibrary();
            options = new Options()
                    .setCreateIfMissing(true)
                    .setWriteBufferSize(128L << 20)
                    .setMaxWriteBufferNumber(4)
                    .setMaxBackgroundJobs(6)
                    .setCompressionType(CompressionType.LZ4_COMPRESSION)
                    .setBottommostCompressionType(CompressionType.ZSTD_COMPRESSION);
            writeOptions = new WriteOptions().setDisableWAL(true);
            database = RocksDB.open(options, directory.toString());
        }

        @Override
        public void add(LoggedBatch batch) {
            var cursor = new ReadingCursor();
            try (var writes = new WriteBatch()) {
                ReadingBatch.forEachChunk(ByteBuffer.wrap(batch.packedChunks()), (device, bytes, offset, length) -> {
                    long interval =
                            GRID.getInterval(cursor.reset(bytes, offset, length).getFirstIntervalStartMillis());
                    byte[] key = ByteBuffer.allocate(20)
                            .putInt((int) (interval / INTERVALS_PER_DAY))
                            .putInt(device)
                            .putLong(batch.logIndex())
                            .putInt(offset)
                            .array();
                    try {
                        writes.put(key, java.util.Arrays.copyOfRange(bytes, offset, offset + length));
                    } catch (RocksDBException e) {
                        throw new IllegalStateException(e);
                    }
                });
                database.write(writeOptions, writes);
            } catch (RocksDBException e) {
                throw new IllegalStateException(e);
            }
        }

        /** The workload has no chunk or query that crosses a day. */
        @Override
        public void read(ReadingBlock block) {
            ReadingQuery query = block.getQuery();
            long firstInterval = GRID.getInterval(query.startMillis());
            int day = (int) (firstInterval / INTERVALS_PER_DAY);
            var cursor = new ReadingCursor();
            try (RocksIterator iterator = database.newIterator()) {
                iterator.seek(ByteBuffer.allocate(8)
                        .putInt(day)
                        .putInt(query.firstDeviceIndex())
                        .array());
                for (; iterator.isValid(); iterator.next()) {
                    ByteBuffer key = ByteBuffer.wrap(iterator.key());
                    if (key.getInt(0) != day || key.getInt(4) >= query.endDeviceIndex()) {
                        break;
                    }
                    byte[] chunk = iterator.value();
                    long offset = GRID.getInterval(
                                    cursor.reset(chunk, 0, chunk.length).getFirstIntervalStartMillis())
                            - firstInterval;
                    for (; offset < block.getIntervalCount() && cursor.advance(); offset++) {
                        if (offset >= 0 && key.getLong(8) <= query.readingsIndex()) {
                            block.addReading(
                                    key.getInt(4),
                                    (int) offset,
                                    cursor.getEnergyWattHours(),
                                    cursor.getCurtailedSeconds(),
                                    false);
                        }
                    }
                }
            }
        }

        @Override
        public StateMachine.Snapshot captureSnapshot() {
            return directory -> {
                try (Checkpoint checkpoint = Checkpoint.create(database)) {
                    checkpoint.createCheckpoint(directory.resolve("checkpoint").toString());
                } catch (RocksDBException e) {
                    throw new IllegalStateException(e);
                }
            };
        }

        @Override
        public void deletePartitions(Set<Long> partitions) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void restoreSnapshot(Path directory) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void close() {
            database.close();
            writeOptions.close();
            options.close();
        }
    }
}
