package io.gridshed.region.readings.store;

import com.github.luben.zstd.ZstdCompressCtx;
import com.google.common.io.Closer;
import io.gridshed.core.readings.ReadingBatch;
import io.gridshed.core.readings.ReadingGrid;
import io.gridshed.protocol.message.ReadingCursor;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The newest log entries, undecoded, with a linked list of chunks per device. Thread-safe. */
final class Memtable {
    private static final int BATCH_OVERHEAD_BYTES = 100;

    private final ReadingGrid grid;
    private final ReadWriteLock lock = new ReentrantReadWriteLock();
    private final List<LoggedBatch> batches = new ArrayList<>();

    /** Per chunk: the link to the device's previous chunk, and the chunk's batch, offset and length. */
    private final IntArrayList chunks = new IntArrayList();

    /** Per device: the link to its newest chunk. A link is a chunk's position plus 1, or 0 for none. */
    private int[] newestLinks = new int[0];

    private long sizeBytes;

    Memtable(ReadingGrid grid) {
        this.grid = grid;
    }

    /** Returns the memory in use, without the 4 bytes per device. For the thread that adds. */
    long getSizeBytes() {
        return sizeBytes;
    }

    void addBatch(LoggedBatch batch) {
        lock.writeLock().lock();
        try {
            int previousFieldCount = chunks.size();
            ReadingBatch.forEachChunk(ByteBuffer.wrap(batch.packedChunks()), (deviceIndex, _, offset, length) -> {
                newestLinks = IntArrays.grow(newestLinks, deviceIndex + 1);
                int link = chunks.size() + 1;
                chunks.add(newestLinks[deviceIndex]);
                chunks.add(batches.size());
                chunks.add(offset);
                chunks.add(length);
                newestLinks[deviceIndex] = link;
            });
            batches.add(batch);
            long linkBytes = (long) (chunks.size() - previousFieldCount) * Integer.BYTES;
            sizeBytes += batch.packedChunks().length + linkBytes + BATCH_OVERHEAD_BYTES;
        } finally {
            lock.writeLock().unlock();
        }
    }

    /** Passes the readings in a range of devices and intervals to {@code consumer}, by device and then in log order. */
    void scanReadings(
            int firstDeviceIndex,
            int endDeviceIndex,
            long firstInterval,
            long endInterval,
            Consumer<StoredReading> consumer) {
        var reading = new StoredReading();
        var cursor = new ReadingCursor();
        var positions = new IntArrayList();
        lock.readLock().lock();
        try {
            for (int device = firstDeviceIndex; device < Math.min(endDeviceIndex, newestLinks.length); device++) {
                reading.deviceIndex = device;
                for (int link = newestLinks[device]; link != 0; link = chunks.getInt(link - 1)) {
                    positions.push(link - 1);
                }
                while (!positions.isEmpty()) {
                    int position = positions.popInt();
                    LoggedBatch batch = batches.get(chunks.getInt(position + 1));
                    cursor.reset(batch.packedChunks(), chunks.getInt(position + 2), chunks.getInt(position + 3));
                    scanChunk(batch, cursor, reading, firstInterval, endInterval, consumer);
                }
            }
        } finally {
            lock.readLock().unlock();
        }
    }

    /** Writes one segment per partition that has readings. No batch may be added afterwards. */
    List<Segment> writeSegments(Path directory) throws IOException {
        try (ZstdCompressCtx compressor = SegmentWriter.createCompressor();
                Closer closer = Closer.create()) {
            var router = new PartitionRouter(directory, compressor, closer);
            scanReadings(0, Integer.MAX_VALUE, Long.MIN_VALUE, Long.MAX_VALUE, router);
            List<Segment> segments = new ArrayList<>();
            for (SegmentWriter writer : router.writers.values()) {
                segments.add(writer.finishSegment());
            }
            return segments;
        }
    }

    private void scanChunk(
            LoggedBatch batch,
            ReadingCursor cursor,
            StoredReading reading,
            long firstInterval,
            long endInterval,
            Consumer<StoredReading> consumer) {
        long interval = grid.getInterval(cursor.getFirstIntervalStartMillis());
        if (interval + cursor.getReadingCount() <= firstInterval) {
            return;
        }
        Integer limitWattHours =
                batch.limitWattHours().isEmpty() ? null : batch.limitWattHours().get(reading.deviceIndex);
        long limit = limitWattHours == null ? Long.MAX_VALUE : limitWattHours;
        int usualKind = batch.isCorrection() ? StoredReading.KIND_CORRECTION : StoredReading.KIND_PLAUSIBLE;
        reading.logIndex = batch.logIndex();
        for (; interval < endInterval && cursor.advance(); interval++) {
            if (interval >= firstInterval) {
                reading.interval = interval;
                reading.energyWattHours = cursor.getEnergyWattHours();
                reading.kind =
                        Math.abs((long) reading.energyWattHours) > limit ? StoredReading.KIND_IMPOSSIBLE : usualKind;
                reading.curtailedSeconds = cursor.getCurtailedSeconds();
                reading.appliedEpoch = cursor.getEpoch();
                reading.appliedIndex = cursor.getIndex();
                consumer.accept(reading);
            }
        }
    }

    /** Sends each reading to the writer of its partition. */
    private final class PartitionRouter implements Consumer<StoredReading> {
        final Long2ObjectMap<SegmentWriter> writers = new Long2ObjectOpenHashMap<>();
        private final Path directory;
        private final ZstdCompressCtx compressor;
        private final Closer closer;
        private @Nullable SegmentWriter current;

        PartitionRouter(Path directory, ZstdCompressCtx compressor, Closer closer) {
            this.directory = directory;
            this.compressor = compressor;
            this.closer = closer;
        }

        @Override
        public void accept(StoredReading reading) {
            SegmentWriter writer = current;
            if (writer == null || !writer.coversInterval(reading.interval)) {
                writer = getWriter(grid.getPartition(reading.interval));
                current = writer;
            }
            writer.addReading(reading);
        }

        private SegmentWriter getWriter(long partition) {
            return writers.computeIfAbsent(partition, _ -> {
                var scope = new Segment.Scope(
                        partition,
                        batches.getFirst().logIndex(),
                        batches.getLast().logIndex());
                return closer.register(new SegmentWriter(directory, scope, grid, compressor));
            });
        }
    }
}
