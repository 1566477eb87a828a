package io.gridshed.cell.readings.store;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.gridshed.protocol.wire.ByteWriter;
import io.gridshed.settlement.readings.ReadingGrid;
import io.gridshed.settlement.readings.ReadingMarkers;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;

/** Writes one {@link Segment}, and leaves out resent readings. Not thread-safe. */
final class SegmentWriter implements Closeable {
    private static final int COMPRESSION_LEVEL = 1;

    /** Building entropy tables would cost more than the rest of a small block's flush. A merge compresses it later. */
    private static final int MIN_COMPRESSED_BLOCK_BYTES = 4096;

    /** Copies nearly every byte as it is. */
    private static final int SMALL_BLOCK_COMPRESSION_LEVEL = -1000;

    private static final int NO_VALUE = -1;

    private final Path path;
    private final Segment.Scope scope;
    private final long firstInterval;
    private final ZstdCompressCtx compressor;
    private final OutputStream output;
    private final BlockCodec codec = new BlockCodec();
    private final LongArrayList offsets = LongArrayList.of(0);
    private byte[] frame = new byte[0];
    private long sizeBytes;

    // The first value of the current device in each interval of the partition. Slots outside the range have none.
    private final int[] firstWattHours;
    private final int[] firstCurtailedSeconds;
    private int deviceIndex = NO_VALUE;
    private int startSlot;
    private int endSlot;

    /** Writers on one thread may share {@code compressor}. */
    SegmentWriter(Path directory, Segment.Scope scope, ReadingGrid grid, ZstdCompressCtx compressor) {
        this.scope = scope;
        this.compressor = compressor;
        path = directory.resolve(scope.getFileName());
        firstInterval = grid.getFirstInterval(scope.partition());
        firstWattHours = new int[grid.getIntervalsPerPartition()];
        firstCurtailedSeconds = new int[grid.getIntervalsPerPartition()];
        Arrays.fill(firstCurtailedSeconds, NO_VALUE);
        try {
            // Snapshots hold hard links to segments, so an existing file must never be overwritten.
            output = new BufferedOutputStream(Files.newOutputStream(path, StandardOpenOption.CREATE_NEW), 1 << 16);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static ZstdCompressCtx createCompressor() {
        return new ZstdCompressCtx().setChecksum(true);
    }

    /** Adds a run. Runs must be sorted by device, and those of one device by log order. */
    void addRun(ReadingRun run) {
        while (offsets.size() <= run.deviceIndex / Segment.DEVICES_PER_BLOCK) {
            finishBlock();
        }
        // An actual value that equals an estimate or a long row is not a resent one.
        int resentCount = run.kind == ReadingRun.KIND_CORRECTION
                        || ReadingMarkers.isEstimate(run.appliedIndex)
                        || ReadingMarkers.getIntervalCount(run.appliedIndex) > 1
                ? 0
                : recordFirstValues(run);
        if (resentCount < run.readingCount) {
            codec.encodeRun(run, resentCount);
        }
    }

    /** Completes the file and opens it for reading. */
    Segment finishSegment() throws IOException {
        finishBlock();
        ByteBuffer footer = ByteBuffer.allocate(offsets.size() * Long.BYTES + Segment.TRAILER_BYTES);
        offsets.forEach(footer::putLong);
        footer.putLong(scope.partition())
                .putLong(scope.firstLogIndex())
                .putLong(scope.lastLogIndex())
                .putInt(offsets.size() - 1)
                .putInt(Segment.FORMAT_VERSION);
        output.write(footer.putInt(Segment.computeChecksum(footer.array())).array());
        output.close();
        return new Segment(path);
    }

    @Override
    public void close() throws IOException {
        output.close();
    }

    /**
     * Returns how many readings at the start of {@code run} are resent. A value equal to an earlier one changes no answer
     * at any cut: it is neither the first nor a new conflict.
     */
    private int recordFirstValues(ReadingRun run) {
        if (run.deviceIndex != deviceIndex) {
            deviceIndex = run.deviceIndex;
            Arrays.fill(firstCurtailedSeconds, startSlot, Math.max(startSlot, endSlot), NO_VALUE);
            startSlot = firstWattHours.length;
            endSlot = 0;
        }
        int firstSlot = (int) (run.firstInterval - firstInterval);
        boolean mayOverlap = firstSlot < endSlot && firstSlot + run.readingCount > startSlot;
        startSlot = Math.min(startSlot, firstSlot);
        endSlot = Math.max(endSlot, firstSlot + run.readingCount);
        if (!mayOverlap) {
            System.arraycopy(run.energyWattHours, 0, firstWattHours, firstSlot, run.readingCount);
            Arrays.fill(firstCurtailedSeconds, firstSlot, firstSlot + run.readingCount, run.curtailedSeconds);
            return 0;
        }
        int resentCount = 0;
        for (int offset = 0; offset < run.readingCount; offset++) {
            int slot = firstSlot + offset;
            if (firstCurtailedSeconds[slot] == NO_VALUE) {
                firstCurtailedSeconds[slot] = run.curtailedSeconds;
                firstWattHours[slot] = run.energyWattHours[offset];
            } else if (resentCount == offset
                    && firstCurtailedSeconds[slot] == run.curtailedSeconds
                    && firstWattHours[slot] == run.energyWattHours[offset]) {
                resentCount++;
            }
        }
        return resentCount;
    }

    private void finishBlock() {
        ByteWriter block = codec.getOutput();
        if (block.getLength() > 0) {
            frame = ByteArrays.grow(frame, (int) Zstd.compressBound(block.getLength()), 0);
            compressor.setLevel(
                    block.getLength() < MIN_COMPRESSED_BLOCK_BYTES ? SMALL_BLOCK_COMPRESSION_LEVEL : COMPRESSION_LEVEL);
            int length = compressor.compressByteArray(frame, 0, frame.length, block.getArray(), 0, block.getLength());
            try {
                output.write(frame, 0, length);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            sizeBytes += length;
            codec.startBlock();
        }
        offsets.add(sizeBytes);
    }
}
