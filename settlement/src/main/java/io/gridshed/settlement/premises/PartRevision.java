package io.gridshed.settlement.premises;

import com.google.protobuf.ByteString;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.ReadingCursor;
import io.gridshed.settlement.readings.ReadingGrid;
import java.util.List;

/**
 * The revision of a part of one interval of the grid. A sum of shorter values whose revisions differ is stored with these, as further
 * values of its series that have no energy and never count.
 *
 * @param startSeconds from the start of the interval, as is {@code endSeconds}
 */
public record PartRevision(int startSeconds, int endSeconds, long revision) {
    /** Bounds the size of a chunk. It permits a revision for each minute. */
    public static final int MAX_COUNT_PER_INTERVAL = 15;

    private static final int START_SHIFT = 10;
    private static final int MAX_END_SECONDS = (1 << START_SHIFT) - 1;

    /** Returns the part that covers an interval of any grid. */
    static PartRevision createWhole(long revision) {
        return new PartRevision(0, MAX_END_SECONDS, revision);
    }

    /** @param value what the store has in place of an energy */
    static PartRevision decodeValue(int value, long revision) {
        return new PartRevision(value >>> START_SHIFT, value & MAX_END_SECONDS, revision);
    }

    public static PartRevision decodeChunk(ByteString chunk) {
        ReadingCursor cursor = openChunk(chunk);
        cursor.advanceReading();
        return decodeValue(cursor.getEnergyWattHours(), cursor.getEpoch());
    }

    public static long getIntervalStartMillis(ByteString chunk) {
        return openChunk(chunk).getFirstIntervalStartMillis();
    }

    /** Returns a chunk of one value. */
    public ByteString encodeChunk(ReadingGrid grid, long interval) {
        var chunk = new ReadingChunk.Builder(grid.getIntervalSeconds());
        chunk.tryAdd(
                grid.getStartMillis(interval),
                startSeconds << START_SHIFT | endSeconds,
                0,
                revision,
                ValueStatus.PART_REVISION);
        return ByteString.copyFrom(chunk.build().getEncoded());
    }

    /** Returns whether {@code parts} has several revisions, or leaves some of {@code intervalSeconds} without one. */
    public static boolean isMixed(List<PartRevision> parts, int intervalSeconds) {
        return !parts.isEmpty() && parts.getFirst().endSeconds - parts.getFirst().startSeconds < intervalSeconds;
    }

    boolean containsSecond(int second) {
        return startSeconds <= second && second < endSeconds;
    }

    private static ReadingCursor openChunk(ByteString chunk) {
        return new ReadingCursor().openChunk(chunk.toByteArray(), 0, chunk.size());
    }
}
