package io.gridshed.region.readings.store;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.gridshed.core.readings.ReadingGrid;
import io.gridshed.protocol.wire.ByteWriter;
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
    private static final int NO_DEVICE = -1;

    private final Path path;
    private final Segment.Scope scope;
    private final long firstInterval;
    private final ZstdCompressCtx compressor;
    private final OutputStream output;
    private final BlockCodec codec = new BlockCodec();
    private final LongArrayList offsets = LongArrayList.of(0);
    private long sizeBytes;

    /** For each interval of the partition: the last device that had a value, and that device's first value. */
    private final int[] lastDeviceIndexes;

    private final long[] firstValues;

    /** Writers on one thread may share {@code compressor}. */
    SegmentWriter(Path directory, Segment.Scope scope, ReadingGrid grid, ZstdCompressCtx compressor) {
        this.scope = scope;
        this.compressor = compressor;
        path = directory.resolve(scope.getFileName());
        firstInterval = grid.getFirstInterval(scope.partition());
        lastDeviceIndexes = new int[grid.getIntervalsPerPartition()];
        Arrays.fill(lastDeviceIndexes, NO_DEVICE);
        firstValues = new long[grid.getIntervalsPerPartition()];
        try {
            // Snapshots hold hard links to segments, so an existing file must never be overwritten.
            output = new BufferedOutputStream(Files.newOutputStream(path, StandardOpenOption.CREATE_NEW), 1 << 16);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static ZstdCompressCtx createCompressor() {
        return new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL).setChecksum(true);
    }

    boolean coversInterval(long interval) {
        return interval >= firstInterval && interval < firstInterval + firstValues.length;
    }

    /** Adds a reading. Readings must be sorted by device, and those of one device by log order. */
    void addReading(StoredReading reading) {
        while (offsets.size() <= reading.deviceIndex / Segment.DEVICES_PER_BLOCK) {
            finishBlock();
        }
        if (reading.kind == StoredReading.KIND_CORRECTION || !isResent(reading)) {
            codec.encodeReading(reading);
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

    /** A value equal to an earlier one changes no answer at any cut: it is neither the first nor a new conflict. */
    private boolean isResent(StoredReading reading) {
        int slot = (int) (reading.interval - firstInterval);
        long value = (long) reading.energyWattHours << Integer.SIZE | reading.curtailedSeconds;
        if (lastDeviceIndexes[slot] == reading.deviceIndex) {
            return firstValues[slot] == value;
        }
        lastDeviceIndexes[slot] = reading.deviceIndex;
        firstValues[slot] = value;
        return false;
    }

    private void finishBlock() {
        ByteWriter block = codec.getOutput();
        if (block.getLength() > 0) {
            byte[] frame = new byte[(int) Zstd.compressBound(block.getLength())];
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
