package io.gridshed.replication.raft;

import com.google.common.io.MoreFiles;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes what a power loss left of an unfinished write to the open log segment, which Ratis reports as corruption.
 *
 * <p>A segment is a header, then records of a varint length, an entry and a CRC32C of both, then preallocated zeros. A
 * disk persists the sectors of an unsynced write in any order, so a torn record has a sector that is still zero or
 * beyond the file's end, and intact records may follow it. No such record was acknowledged.
 */
final class TornTail {
    private static final Logger LOG = LoggerFactory.getLogger(TornTail.class);
    private static final String OPEN_SEGMENT_PREFIX = "log_inprogress_";
    private static final int HEADER_BYTES = "RaftLog1".length();
    private static final int SECTOR_BYTES = 512;

    /** An entry starts with its term, which is field 1 and never 0. */
    private static final byte TERM_TAG = 0x08;

    private final byte[] segment;

    /** The offsets that a record's length prefix implies. {@code end} is exclusive, and may exceed the file's size. */
    private record Frame(int entryStart, long end) {}

    private TornTail(byte[] segment) {
        this.segment = segment;
    }

    /**
     * Truncates the open segment before a torn record. Other damage stays, and Ratis then refuses to start.
     *
     * @param hasOtherVoters also discards a last record with any damage. If that record was acknowledged, the disk has
     *     merely been rolled back, which the restart rule covers.
     */
    static void discardTornTail(Path segmentDirectory, boolean hasOtherVoters) throws IOException {
        for (Path file : MoreFiles.listFiles(segmentDirectory)) {
            if (file.getFileName().toString().startsWith(OPEN_SEGMENT_PREFIX)) {
                new TornTail(Files.readAllBytes(file)).truncateIfTorn(file, hasOtherVoters);
            }
        }
    }

    /** Returns the number of records in {@code file} before the first that is damaged or unwritten. */
    static int countIntactRecords(Path file) throws IOException {
        var tail = new TornTail(Files.readAllBytes(file));
        int recordCount = 0;
        for (int start = HEADER_BYTES;
                tail.isIntactRecord(start);
                start = (int) tail.readFrame(start).end()) {
            recordCount++;
        }
        return recordCount;
    }

    private void truncateIfTorn(Path file, boolean hasOtherVoters) throws IOException {
        int intactBytes = HEADER_BYTES;
        while (isIntactRecord(intactBytes)) {
            intactBytes = (int) readFrame(intactBytes).end();
        }
        if (isZero(intactBytes, segment.length)) {
            return;
        }
        int nextRecordStart = IntStream.range(intactBytes, segment.length)
                .filter(this::isIntactRecord)
                .findFirst()
                .orElse(Integer.MAX_VALUE);
        boolean isLastRecord = nextRecordStart == Integer.MAX_VALUE;
        if ((hasOtherVoters && isLastRecord)
                || hasUnwrittenSector(
                        intactBytes, Math.min(readFrame(intactBytes).end(), nextRecordStart))) {
            LOG.warn("Discarding an unfinished write at offset={} of file={}", intactBytes, file);
            try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                channel.truncate(intactBytes).force(true);
            }
        }
    }

    private boolean isIntactRecord(int start) {
        if (start >= segment.length || segment[start] == 0) {
            return false;
        }
        Frame frame = readFrame(start);
        if (frame.end() > segment.length || segment[frame.entryStart()] != TERM_TAG) {
            return false;
        }
        int checksumStart = (int) frame.end() - Integer.BYTES;
        var checksum = new CRC32C();
        checksum.update(segment, start, checksumStart - start);
        return ByteBuffer.wrap(segment).getInt(checksumStart) == (int) checksum.getValue();
    }

    private Frame readFrame(int start) {
        var input = CodedInputStream.newInstance(segment, start, segment.length - start);
        try {
            long entryBytes = Integer.toUnsignedLong(input.readRawVarint32());
            int entryStart = start + input.getTotalBytesRead();
            return new Frame(entryStart, entryStart + entryBytes + Integer.BYTES);
        } catch (IOException _) {
            // The length prefix is malformed, or the file ends inside it.
            return new Frame(start, Long.MAX_VALUE);
        }
    }

    private boolean hasUnwrittenSector(int start, long end) {
        for (int offset = start; offset < end; offset = getSectorEnd(offset)) {
            if (isZero(offset, Math.min(getSectorEnd(offset), segment.length))) {
                return true;
            }
        }
        return end > segment.length;
    }

    private static int getSectorEnd(int offset) {
        return (offset / SECTOR_BYTES + 1) * SECTOR_BYTES;
    }

    private boolean isZero(int start, int end) {
        return IntStream.range(start, end).allMatch(offset -> segment[offset] == 0);
    }
}
