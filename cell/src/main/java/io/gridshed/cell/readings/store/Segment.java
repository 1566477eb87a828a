package io.gridshed.cell.readings.store;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.gridshed.settlement.readings.ReadingQuery;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.zip.CRC32C;

/**
 * An immutable, memory-mapped file with the readings that a range of log entries stored in one partition.
 *
 * <pre>
 * file   = block... footer
 * block  = a Zstandard frame with checksum, of the {@link BlockCodec} encoding of 256 devices; empty if they have none
 * footer = offset(8)... partition(8) firstLogIndex(8) lastLogIndex(8) blockCount(4) formatVersion(4) crc32c(4)
 * </pre>
 *
 * There is one more offset than blocks. The checksum covers the footer. Thread-safe until it is closed.
 */
final class Segment implements AutoCloseable {
    static final int DEVICES_PER_BLOCK = 256;
    static final int FORMAT_VERSION = 2;
    static final String SUFFIX = ".segment";
    static final int TRAILER_BYTES = 3 * Long.BYTES + 3 * Integer.BYTES;

    private static final int MAX_BLOCK_BYTES = Integer.MAX_VALUE - 8;

    /** Zstandard needs 4 bytes for every 128 KiB. */
    private static final long MAX_COMPRESSION_RATIO = 1 << 15;

    private static final ValueLayout.OfLong OFFSET_LAYOUT =
            ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

    private final Path path;
    private final Arena arena = Arena.ofShared();
    private final MemorySegment content;
    private final MemorySegment offsets;
    private final Scope scope;
    private final int blockCount;

    /** Known from the verified footer. A frame proves that its offsets are still intact, but an empty block has none. */
    private final BitSet filledBlocks = new BitSet();

    /** What a segment covers. The log indexes are inclusive. */
    record Scope(long partition, long firstLogIndex, long lastLogIndex) {
        String getFileName() {
            return partition + "-" + firstLogIndex + "-" + lastLogIndex + SUFFIX;
        }
    }

    Segment(Path path) throws IOException {
        this.path = path;
        try (var channel = FileChannel.open(path)) {
            content = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
            ByteBuffer trailer =
                    content.asSlice(content.byteSize() - TRAILER_BYTES).asByteBuffer();
            scope = new Scope(trailer.getLong(), trailer.getLong(), trailer.getLong());
            blockCount = trailer.getInt();
            int formatVersion = trailer.getInt();
            offsets = content.asSlice(content.byteSize() - TRAILER_BYTES - (blockCount + 1L) * Long.BYTES);
            byte[] footer = offsets.toArray(ValueLayout.JAVA_BYTE);
            if (formatVersion != FORMAT_VERSION || trailer.getInt() != computeChecksum(footer)) {
                throw new IOException("formatVersion=" + formatVersion + " or the footer checksum is wrong");
            }
            for (int block = 0; block < blockCount; block++) {
                filledBlocks.set(block, getOffset(block) != getOffset(block + 1));
            }
        } catch (IOException | IndexOutOfBoundsException e) {
            arena.close();
            throw new IOException("Cannot open segment " + path + ": " + e.getMessage(), e);
        }
    }

    /** Returns the checksum of {@code footer} without its last field. */
    static int computeChecksum(byte[] footer) {
        var checksum = new CRC32C();
        checksum.update(footer, 0, footer.length - Integer.BYTES);
        return (int) checksum.getValue();
    }

    Path getPath() {
        return path;
    }

    Scope getScope() {
        return scope;
    }

    long getSizeBytes() {
        return content.byteSize();
    }

    int getBlockCount() {
        return blockCount;
    }

    /** Passes the queried devices' runs after {@code precedingLogIndex} to {@code consumer}, and opens only their blocks. */
    static void scanRuns(
            ReadingQuery query, long precedingLogIndex, IntFunction<byte[]> loadBlock, Consumer<ReadingRun> consumer) {
        Consumer<ReadingRun> filter = run -> {
            if (run.logIndex > precedingLogIndex) {
                consumer.accept(run);
            }
        };
        var decoder = new BlockCodec.Decoder();
        int openBlock = -1;
        for (int device = query.findNextDevice(0);
                device < query.endDeviceIndex();
                device = query.findNextDevice(device + 1)) {
            if (device / DEVICES_PER_BLOCK != openBlock) {
                openBlock = device / DEVICES_PER_BLOCK;
                decoder.openBlock(loadBlock.apply(openBlock));
            }
            decoder.skipUntil(device);
            decoder.decodeUntil(device + 1, filter);
        }
    }

    /** Returns the decompressed {@code block}, which is empty beyond the last one. */
    byte[] readBlock(int block, ZstdDecompressCtx decompressor) {
        if (!filledBlocks.get(block)) {
            return new byte[0];
        }
        long start = getOffset(block);
        try {
            return decompressFrame(
                    content.asSlice(start, getOffset(block + 1) - start).toArray(ValueLayout.JAVA_BYTE), decompressor);
        } catch (IOException | IndexOutOfBoundsException e) {
            throw new UncheckedIOException(new IOException("Segment " + path + " is corrupt in block=" + block, e));
        }
    }

    static byte[] decompressFrame(byte[] frame, ZstdDecompressCtx decompressor) throws IOException {
        try {
            // A damaged header can announce any size.
            long contentBytes = frame.length == 0 ? -1 : Zstd.getFrameContentSize(frame);
            if (contentBytes <= 0 || contentBytes > Math.min(MAX_BLOCK_BYTES, MAX_COMPRESSION_RATIO * frame.length)) {
                throw new IOException(
                        "A frame of sizeBytes=" + frame.length + " cannot have contentBytes=" + contentBytes);
            }
            return decompressor.decompress(frame, (int) contentBytes);
        } catch (ZstdException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private long getOffset(int block) {
        return offsets.getAtIndex(OFFSET_LAYOUT, block);
    }

    @Override
    public void close() {
        arena.close();
    }
}
