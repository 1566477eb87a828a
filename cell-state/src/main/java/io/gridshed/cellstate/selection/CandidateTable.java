package io.gridshed.cellstate.selection;

import com.google.common.collect.ImmutableList;
import com.google.common.primitives.ImmutableIntArray;
import com.google.protobuf.ByteString;
import io.gridshed.proto.cell.BlockPatch;
import java.util.Optional;
import org.roaringbitmap.RoaringBitmap;

/**
 * One immutable version of the committed state from which every node derives a compact round. Only a presence entry
 * creates a version, so no other entry can change what a round means. The table may lag the registry and the events;
 * a round lists the devices for which that matters.
 *
 * @param logIndex of the presence entry that created this version, or 0
 * @param cellBlocks for each {@link #BLOCK_SIZE} device indexes, their {@link SurveyCells} as 16-bit little-endian
 *     values. A block is shorter, or empty, if it was indexed before its last device was enrolled.
 * @param rankKeyBlocks likewise, the keys of their {@link KeyedOrder}. A block is empty if each key is the device's index.
 */
public record CandidateTable(
        long logIndex,
        Presence presence,
        DeviceSets sets,
        ImmutableList<ByteString> cellBlocks,
        ImmutableList<ImmutableIntArray> rankKeyBlocks) {
    public static final int BLOCK_SIZE = 1 << 16;

    public static final CandidateTable EMPTY =
            new CandidateTable(0, Presence.NONE, DeviceSets.createEmpty(), ImmutableList.of(), ImmutableList.of());

    /**
     * How far one block lags the state.
     *
     * @param registryCount the cells, rank keys and eligibilities that differ
     * @param setCount the devices that differ in one of the {@link DeviceSets}
     * @param patch corrects the cells and eligibilities, if the rank keys are current and it is small
     */
    public record Staleness(int registryCount, int setCount, Optional<BlockPatch> patch) {}

    /** Returns no bytes for a block that was never indexed. */
    public ByteString getCellBlock(int blockIndex) {
        return blockIndex < cellBlocks.size() ? cellBlocks.get(blockIndex) : ByteString.EMPTY;
    }

    public ImmutableIntArray getRankKeyBlock(int blockIndex) {
        return blockIndex < rankKeyBlocks.size() ? rankKeyBlocks.get(blockIndex) : ImmutableIntArray.of();
    }

    public int getRankKey(int deviceIndex) {
        return getRankKey(getRankKeyBlock(deviceIndex / BLOCK_SIZE), deviceIndex);
    }

    static int getRankKey(ImmutableIntArray block, int deviceIndex) {
        int offset = deviceIndex & (BLOCK_SIZE - 1);
        return offset < block.length() ? block.get(offset) : deviceIndex;
    }

    /** Returns the number of devices that have a cell. */
    int getDeviceCount() {
        return cellBlocks.stream().mapToInt(ByteString::size).sum() / Character.BYTES;
    }

    /** Returns a new bitmap of the candidates for an event of the whole region. */
    RoaringBitmap findCandidates() {
        return presence.filterMeasurable(sets.eligible());
    }
}
