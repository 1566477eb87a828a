package io.gridshed.region.readings.store;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.gridshed.archive.FileArchive;
import io.gridshed.core.premises.PremisesGrid;
import io.gridshed.core.readings.ReadingBlock;
import io.gridshed.core.readings.ReadingGrid;
import io.gridshed.core.readings.ReadingQuery;
import io.gridshed.core.readings.proto.ArchivedPartition;
import io.gridshed.replication.LogUnavailableException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** Reads and writes the {@link Segment} files that have moved to the archive. A query fetches only the chunks of its devices. Thread-safe. */
public record ArchivedSegments(FileArchive archive, ReadingGrid grid, String directoryName) {
    public ArchivedSegments(FileArchive archive, ReadingGrid grid) {
        this(archive, grid, "partitions");
    }

    /** Returns the segments of the premises meters in the same archive. */
    public ArchivedSegments getPremisesSegments() {
        return new ArchivedSegments(archive, PremisesGrid.createGrid(grid.getIntervalSeconds()), "premises-partitions");
    }

    /** Returns the record for the log, without its range of log indexes. */
    public ArchivedPartition.Builder uploadSegments(long partition, List<Path> files) throws IOException {
        ArchivedPartition.Builder archived = ArchivedPartition.newBuilder().setPartition(partition);
        for (Path path : files) {
            FileArchive.StoredFile file = archive.uploadFile(formatDirectory(partition), path);
            archived.addSegmentsBuilder().setKey(file.key()).setSizeBytes(file.sizeBytes());
        }
        return archived;
    }

    /**
     * Adds the readings of {@code archived} that match the query of {@code block} to it.
     *
     * @throws LogUnavailableException if the archive is unreachable or damaged
     */
    public void fillBlock(ReadingBlock block, ArchivedPartition archived) {
        long firstInterval = grid.getInterval(block.getQuery().startMillis());
        scanFiles(block.getQuery(), archived, run -> SegmentStore.addToBlock(block, firstInterval, run));
    }

    /** As {@link #fillBlock}, for {@link ReadingStore#scanRuns}. */
    public void scanRuns(ReadingQuery query, ArchivedPartition archived, RunConsumer consumer) {
        scanFiles(query, archived, run -> run.passTo(consumer));
    }

    private void scanFiles(ReadingQuery query, ArchivedPartition archived, Consumer<ReadingRun> consumer) {
        try (var decompressor = new ZstdDecompressCtx()) {
            for (FileArchive.StoredFile file : listFiles(archived)) {
                Segment.scanRuns(
                        query,
                        archived.getPrecedingLogIndex(),
                        index -> Segment.decompressFrame(readFrame(file, index), decompressor),
                        consumer);
            }
        }
    }

    public void verifySegments(ArchivedPartition archived) throws IOException {
        for (FileArchive.StoredFile file : listFiles(archived)) {
            archive.verifyFile(file);
        }
    }

    public void deletePartition(long partition) throws IOException {
        archive.deleteDirectory(formatDirectory(partition));
    }

    private byte[] readFrame(FileArchive.StoredFile file, int block) {
        try {
            long trailerOffset = file.sizeBytes() - Segment.TRAILER_BYTES;
            int blockCount = Ints.fromByteArray(archive.readBytes(file, trailerOffset + 3 * Long.BYTES, Integer.BYTES));
            if (block >= blockCount) {
                return new byte[0];
            }
            ByteBuffer offsets = ByteBuffer.wrap(
                    archive.readBytes(file, trailerOffset - (blockCount + 1L - block) * Long.BYTES, 2 * Long.BYTES));
            long start = offsets.getLong();
            return archive.readBytes(file, start, Math.toIntExact(offsets.getLong() - start));
        } catch (IOException e) {
            throw new LogUnavailableException("Cannot read old readings from the archive: " + e.getMessage());
        }
    }

    private List<FileArchive.StoredFile> listFiles(ArchivedPartition archived) {
        return Lists.transform(
                archived.getSegmentsList(),
                segment -> new FileArchive.StoredFile(
                        formatDirectory(archived.getPartition()), segment.getKey(), segment.getSizeBytes()));
    }

    private String formatDirectory(long partition) {
        return directoryName + "/" + partition;
    }
}
