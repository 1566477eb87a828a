package io.gridshed.cell.readings.store;

import com.github.luben.zstd.ZstdCompressCtx;
import com.google.common.io.Closer;
import io.gridshed.proto.readings.EnergyRange;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.ReadingCursor;
import io.gridshed.settlement.readings.ReadingBatch;
import io.gridshed.settlement.readings.ReadingGrid;
import io.gridshed.settlement.readings.ReadingMarkers;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;

/**
 * The newest log entries, undecoded, with a linked list of chunks per device. The entries are off the heap, where they
 * would lengthen young collections and then fill the old generation. Thread-safe until it is closed.
 */
final class Memtable implements AutoCloseable {
    private static final int BATCH_OVERHEAD_BYTES = 100;

    private final ReadingGrid grid;
    private final ReadWriteLock lock = new ReentrantReadWriteLock();
    private final Arena arena = Arena.ofShared();
    private final List<StoredBatch> batches = new ArrayList<>();

    /** Per chunk: the link to the device's previous chunk, and the chunk's batch, offset and length. */
    private final IntArrayList chunks = new IntArrayList();

    /** Per device: the link to its newest chunk. A link is a chunk's position plus 1, or 0 for none. */
    private int[] newestLinks = new int[0];

    private long sizeBytes;

    /** A {@link LoggedBatch} whose chunks are in the arena. */
    private record StoredBatch(
            long logIndex,
            boolean isCorrection,
            MemorySegment packedChunks,
            Map<Integer, EnergyRange> plausibleRanges) {}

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
            batches.add(new StoredBatch(
                    batch.logIndex(),
                    batch.isCorrection(),
                    arena.allocateFrom(ValueLayout.JAVA_BYTE, batch.packedChunks()),
                    batch.plausibleRanges()));
            long linkBytes = (long) (chunks.size() - previousFieldCount) * Integer.BYTES;
            sizeBytes += batch.packedChunks().length + linkBytes + BATCH_OVERHEAD_BYTES;
        } finally {
            lock.writeLock().unlock();
        }
    }

    /**
     * Passes the runs of some devices to {@code consumer}, by device and then in log order. It may leave out those
     * that are outside the range of intervals.
     *
     * @param findNextDevice returns the first device to scan at or after its argument
     */
    void scanRuns(
            IntUnaryOperator findNextDevice,
            int endDeviceIndex,
            long firstInterval,
            long endInterval,
            Consumer<ReadingRun> consumer) {
        var run = new ReadingRun();
        var cursor = new ReadingCursor();
        byte[] chunk = new byte[ReadingChunk.MAX_ENCODED_LENGTH];
        var positions = new IntArrayList();
        lock.readLock().lock();
        try {
            for (int device = findNextDevice.applyAsInt(0);
                    device < Math.min(endDeviceIndex, newestLinks.length);
                    device = findNextDevice.applyAsInt(device + 1)) {
                run.deviceIndex = device;
                for (int link = newestLinks[device]; link != 0; link = chunks.getInt(link - 1)) {
                    positions.push(link - 1);
                }
                while (!positions.isEmpty()) {
                    int position = positions.popInt();
                    StoredBatch batch = batches.get(chunks.getInt(position + 1));
                    int length = chunks.getInt(position + 3);
                    MemorySegment.copy(
                            batch.packedChunks(), ValueLayout.JAVA_BYTE, chunks.getInt(position + 2), chunk, 0, length);
                    cursor.openChunk(chunk, 0, length);
                    scanChunk(batch, cursor, run, firstInterval, endInterval, consumer);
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
            scanRuns(IntUnaryOperator.identity(), Integer.MAX_VALUE, Long.MIN_VALUE, Long.MAX_VALUE, router);
            List<Segment> segments = new ArrayList<>();
            for (SegmentWriter writer : router.writers.values()) {
                segments.add(writer.finishSegment());
            }
            return segments;
        }
    }

    /** Frees the entries. No scan may be running. */
    @Override
    public void close() {
        arena.close();
    }

    private void scanChunk(
            StoredBatch batch,
            ReadingCursor cursor,
            ReadingRun run,
            long firstInterval,
            long endInterval,
            Consumer<ReadingRun> consumer) {
        long interval = grid.getInterval(cursor.getFirstIntervalStartMillis());
        if (interval + cursor.getReadingCount() <= firstInterval) {
            return;
        }
        EnergyRange range = batch.plausibleRanges().isEmpty()
                ? null
                : batch.plausibleRanges().get(run.deviceIndex);
        // Each reading of a device that has left its range is a run, so that it has its own kind.
        int maxRunLength = range == null ? ReadingRun.MAX_READING_COUNT : 1;
        int usualKind = batch.isCorrection() ? ReadingRun.KIND_CORRECTION : ReadingRun.KIND_PLAUSIBLE;
        run.logIndex = batch.logIndex();
        long scannedEndInterval = Math.min(endInterval, interval + cursor.getReadingCount());
        for (; interval < scannedEndInterval; interval += run.readingCount) {
            long partitionEndInterval = grid.getFirstInterval(grid.getPartition(interval) + 1);
            run.firstInterval = interval;
            run.readingCount = cursor.advanceRun(
                    run.energyWattHours, (int) Math.min(maxRunLength, partitionEndInterval - interval));
            long rowIntervalCount = ReadingMarkers.getIntervalCount(cursor.getIndex());
            boolean isImpossible = range != null
                    && (run.energyWattHours[0] < rowIntervalCount * range.getMinimumWattHours()
                            || run.energyWattHours[0] > rowIntervalCount * range.getMaximumWattHours());
            run.kind = isImpossible ? ReadingRun.KIND_IMPOSSIBLE : usualKind;
            run.curtailedSeconds = cursor.getCurtailedSeconds();
            run.appliedEpoch = cursor.getEpoch();
            run.appliedIndex = cursor.getIndex();
            consumer.accept(run);
        }
    }

    /** Sends each run to the writer of its partition. */
    private final class PartitionRouter implements Consumer<ReadingRun> {
        final Long2ObjectMap<SegmentWriter> writers = new Long2ObjectOpenHashMap<>();
        private final Path directory;
        private final ZstdCompressCtx compressor;
        private final Closer closer;

        PartitionRouter(Path directory, ZstdCompressCtx compressor, Closer closer) {
            this.directory = directory;
            this.compressor = compressor;
            this.closer = closer;
        }

        @Override
        public void accept(ReadingRun run) {
            long partition = grid.getPartition(run.firstInterval);
            SegmentWriter writer = writers.get(partition);
            if (writer == null) {
                var scope = new Segment.Scope(
                        partition,
                        batches.getFirst().logIndex(),
                        batches.getLast().logIndex());
                writer = closer.register(new SegmentWriter(directory, scope, grid, compressor));
                writers.put(partition, writer);
            }
            writer.addRun(run);
        }
    }
}
