package io.gridshed.migration.v4.selection;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import org.roaringbitmap.RoaringBitmap;

/**
 * One immutable version of the committed state from which every node derives a compact round. Only a presence entry
 * creates a version, so no other entry can change what a round means. The table may lag the registry and the events;
 * a round lists the devices for which that matters.
 *
 * @param logIndex of the presence entry that created this version, or 0
 * @param cellBlocks for each {@link #BLOCK_SIZE} device indexes, their {@link SurveyCellsV4} as 16-bit little-endian
 *     values. A block is shorter, or empty, if it was indexed before its last device was enrolled.
 */
public record CandidateTableV4(
        long logIndex, PresenceV4 presence, DeviceSetsV4 sets, ImmutableList<ByteString> cellBlocks) {
    public static final int BLOCK_SIZE = 1 << 16;

    public static final CandidateTableV4 EMPTY =
            new CandidateTableV4(0, PresenceV4.NONE, DeviceSetsV4.createEmpty(), ImmutableList.of());

    /** Returns no bytes for a block that was never indexed. */
    public ByteString getCellBlock(int blockIndex) {
        return blockIndex < cellBlocks.size() ? cellBlocks.get(blockIndex) : ByteString.EMPTY;
    }

    /** Returns a new bitmap of the candidates for an event of the whole region. */
    RoaringBitmap findCandidates() {
        return presence.filterMeasurable(sets.eligible());
    }
}
