package io.gridshed.cell.readings.store;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.gridshed.archive.DamagedArchiveException;
import io.gridshed.archive.FileArchive;
import io.gridshed.proto.readings.ArchivedPartition;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.replication.StoredFiles;
import io.gridshed.settlement.premises.PremisesGrid;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingGrid;
import io.gridshed.settlement.readings.ReadingQuery;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and writes the {@link Segment} files that have moved to the archive. A query fetches only the chunks of its devices. Thread-safe. */
public record ArchivedSegments(
        FileArchive archive,
        ReadingGrid grid,
        String directoryName,
        ConcurrentMap<String, Set<ArchivedPartition>> damagedRecordsByDirectory) {
    public static final String DEVICE_DIRECTORY = "partitions";
    public static final String PREMISES_DIRECTORY = "premises-partitions";

    private static final Logger LOG = LoggerFactory.getLogger(ArchivedSegments.class);

    public ArchivedSegments(FileArchive archive, ReadingGrid grid) {
        this(archive, grid, DEVICE_DIRECTORY, new ConcurrentHashMap<>());
    }

    /** Returns the segments of the premises meters in the same archive. */
    public ArchivedSegments getPremisesSegments() {
        return new ArchivedSegments(
                archive,
                PremisesGrid.createGrid(grid.getIntervalSeconds()),
                PREMISES_DIRECTORY,
                damagedRecordsByDirectory);
    }

    /** Returns the record for the log, without its range of log indexes. Every copy is then known to be intact. */
    public ArchivedPartition.Builder uploadSegments(long partition, List<Path> files) throws IOException {
        ArchivedPartition.Builder archived = ArchivedPartition.newBuilder().setPartition(partition);
        for (Path path : files) {
            FileArchive.StoredFile file = archive.uploadFile(formatDirectory(directoryName, partition), path);
            // The upload has compared the copy only with this file.
            StoredFiles.verifyFile(path);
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
            for (FileArchive.StoredFile file : listFiles(directoryName, archived)) {
                Segment.scanRuns(
                        query,
                        archived.getPrecedingLogIndex(),
                        index -> loadBlock(archived, file, index, decompressor),
                        consumer);
            }
        }
    }

    /** Authenticates every chunk, and checks the footer and every block of each segment. */
    public void verifySegments(ArchivedPartition archived) throws IOException {
        for (FileArchive.StoredFile file : listFiles(directoryName, archived)) {
            archive.verifyFile(file);
            verifyBlocks(file);
        }
    }

    /** Checks the footer and every block of one segment, of either series. */
    public void verifyBlocks(FileArchive.StoredFile file) throws IOException {
        try (var decompressor = new ZstdDecompressCtx()) {
            int blockCount = readBlockCount(archive, file);
            int footerBytes = (blockCount + 1) * Long.BYTES + Segment.TRAILER_BYTES;
            ByteBuffer footer = ByteBuffer.wrap(archive.readBytes(file, file.sizeBytes() - footerBytes, footerBytes));
            if (Segment.computeChecksum(footer.array()) != footer.getInt(footerBytes - Integer.BYTES)) {
                throw describeDamage(file, "its footer");
            }
            for (int block = 0; block < blockCount; block++) {
                var _ = readBlock(archive, file, block, decompressor);
            }
        }
    }

    /** Returns the modifiable set of the records that {@link #reportDamage} has received. */
    public Set<ArchivedPartition> getDamagedRecords() {
        return damagedRecordsByDirectory.computeIfAbsent(directoryName, _ -> ConcurrentHashMap.newKeySet());
    }

    public void reportDamage(ArchivedPartition archived, DamagedArchiveException damage) {
        if (getDamagedRecords().add(archived)) {
            LOG.error("The only copy of partition={} is damaged: {}", archived.getPartition(), damage.getMessage());
        }
    }

    public void deletePartition(long partition) throws IOException {
        archive.deleteDirectory(formatDirectory(directoryName, partition));
    }

    private byte[] loadBlock(
            ArchivedPartition archived, FileArchive.StoredFile file, int block, ZstdDecompressCtx decompressor) {
        try {
            return readBlock(archive, file, block, decompressor);
        } catch (IOException e) {
            if (e instanceof DamagedArchiveException damage) {
                reportDamage(archived, damage);
            }
            throw new LogUnavailableException("Cannot read old readings from the archive: " + e.getMessage());
        }
    }

    private static byte[] readBlock(
            FileArchive source, FileArchive.StoredFile file, int block, ZstdDecompressCtx decompressor)
            throws IOException {
        int blockCount = readBlockCount(source, file);
        if (block >= blockCount) {
            return new byte[0];
        }
        ByteBuffer offsets = ByteBuffer.wrap(source.readBytes(
                file,
                file.sizeBytes() - Segment.TRAILER_BYTES - (blockCount + 1L - block) * Long.BYTES,
                2 * Long.BYTES));
        long start = offsets.getLong();
        long end = offsets.getLong();
        if (start < 0 || end < start || end > Math.min(file.sizeBytes(), start + Integer.MAX_VALUE)) {
            throw describeDamage(file, "its footer");
        }
        byte[] frame = source.readBytes(file, start, (int) (end - start));
        try {
            return frame.length == 0 ? frame : Segment.decompressFrame(frame, decompressor);
        } catch (IOException e) {
            throw describeDamage(file, "block=" + block + ": " + e.getMessage());
        }
    }

    private static int readBlockCount(FileArchive source, FileArchive.StoredFile file) throws IOException {
        long trailerOffset = file.sizeBytes() - Segment.TRAILER_BYTES;
        int blockCount = Ints.fromByteArray(source.readBytes(file, trailerOffset + 3 * Long.BYTES, Integer.BYTES));
        if (blockCount < 0 || (blockCount + 1L) * Long.BYTES > Math.min(trailerOffset, Integer.MAX_VALUE / 2)) {
            throw describeDamage(file, "its footer");
        }
        return blockCount;
    }

    private static DamagedArchiveException describeDamage(FileArchive.StoredFile file, String part) {
        return new DamagedArchiveException("A segment in directory=" + file.directory() + " is corrupt in " + part);
    }

    public static List<FileArchive.StoredFile> listFiles(String directoryName, ArchivedPartition archived) {
        return Lists.transform(
                archived.getSegmentsList(),
                segment -> new FileArchive.StoredFile(
                        formatDirectory(directoryName, archived.getPartition()),
                        segment.getKey(),
                        segment.getSizeBytes()));
    }

    private static String formatDirectory(String directoryName, long partition) {
        return directoryName + "/" + partition;
    }
}
