package io.gridshed.cell.readings.store;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import io.gridshed.settlement.readings.ReadingGrid;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Size-tiered merging of the segments of one partition. */
final class Compaction {
    /** While a partition is being written, merging waits for this many segments, which limits rewriting and outlasts a storm. */
    private static final int MIN_ACTIVE_SEGMENT_COUNT = 32;

    private Compaction() {}

    /**
     * Returns the newest segments that are worth merging, or none. A segment is rewritten only with newer ones that
     * together have half its size, so a few late readings never cause a rewrite of the whole partition.
     *
     * @param segments in log order
     */
    static List<Segment> selectInputs(List<Segment> segments, boolean isPartitionActive) {
        int first = segments.size();
        long newerBytes = 0;
        for (int i = segments.size() - 1; i >= 0; i--) {
            if (segments.get(i).getSizeBytes() <= 2 * newerBytes) {
                first = i;
            }
            newerBytes += segments.get(i).getSizeBytes();
        }
        int minimumCount = isPartitionActive ? MIN_ACTIVE_SEGMENT_COUNT : 2;
        return segments.size() - first >= minimumCount ? segments.subList(first, segments.size()) : List.of();
    }

    /** Writes the readings of {@code inputs}, which are consecutive in log order, to one new segment. */
    static Segment mergeSegments(List<Segment> inputs, Path directory, ReadingGrid grid) throws IOException {
        Segment.Scope first = inputs.getFirst().getScope();
        var scope = new Segment.Scope(
                first.partition(),
                first.firstLogIndex(),
                inputs.getLast().getScope().lastLogIndex());
        int blockCount = inputs.stream().mapToInt(Segment::getBlockCount).max().orElseThrow();
        try (ZstdCompressCtx compressor = SegmentWriter.createCompressor();
                var decompressor = new ZstdDecompressCtx();
                var writer = new SegmentWriter(directory, scope, grid, compressor)) {
            Consumer<ReadingRun> consumer = writer::addRun;
            var decoders = new BlockCodec.Decoder[inputs.size()];
            Arrays.setAll(decoders, _ -> new BlockCodec.Decoder());
            for (int block = 0; block < blockCount; block++) {
                if (Thread.currentThread().isInterrupted()) {
                    throw new InterruptedIOException("The store is closing");
                }
                for (int i = 0; i < decoders.length; i++) {
                    decoders[i].openBlock(inputs.get(i).readBlock(block, decompressor));
                }
                for (int offset = 1; offset <= Segment.DEVICES_PER_BLOCK; offset++) {
                    for (BlockCodec.Decoder decoder : decoders) {
                        decoder.decodeUntil(block * Segment.DEVICES_PER_BLOCK + offset, consumer);
                    }
                }
            }
            return writer.finishSegment();
        }
    }
}
