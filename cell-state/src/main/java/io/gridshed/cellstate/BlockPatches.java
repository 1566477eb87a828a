package io.gridshed.cellstate;

import static io.gridshed.cellstate.selection.CandidateTable.BLOCK_SIZE;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.gridshed.proto.cell.BlockPatch;
import io.gridshed.registry.format.Bitmaps;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.Optional;
import org.roaringbitmap.RoaringBitmap;

/**
 * Encodes the change of a block of the candidate table, so that only the leader scans the registry. An event changes a
 * quarter of all cells, but by few distinct differences.
 */
final class BlockPatches {
    /** Three dense bitmaps. */
    private static final int MAX_PATCH_BYTES = 25_000;

    private BlockPatches() {}

    /** Returns nothing if the block has grown, or the patch would exceed {@link #MAX_PATCH_BYTES}. */
    static Optional<BlockPatch> createPatch(
            int blockIndex, ByteString oldCells, ByteString newCells, RoaringBitmap toggledDevices) {
        if (oldCells.size() != newCells.size()) {
            return Optional.empty();
        }
        char[] before = decodeCells(oldCells);
        char[] after = decodeCells(newCells);
        BlockPatch.Builder patch = BlockPatch.newBuilder()
                .setBlockIndex(blockIndex)
                .setToggledDevices(Bitmaps.encodeBitmap(toggledDevices));
        RoaringBitmap changed = Bitmaps.filterBitmap(
                RoaringBitmap.bitmapOfRange(0, Arrays.equals(before, after) ? 0 : after.length),
                offset -> after[offset] != before[offset]);
        Bitmaps.groupBitmap(changed, offset -> after[offset] - (long) before[offset])
                .forEach((difference, offsets) -> patch.addCellShiftsBuilder()
                        .setDifference(difference.intValue())
                        .setOffsets(Bitmaps.encodeBitmap(offsets)));
        return Optional.of(patch.build()).filter(built -> built.getSerializedSize() <= MAX_PATCH_BYTES);
    }

    /** A patch of another version of the block gives wrong cells. Like stale ones, those change no selection. */
    static ByteString shiftCells(ByteString oldCells, BlockPatch patch) {
        char[] cells = decodeCells(oldCells);
        for (BlockPatch.CellShift shift : patch.getCellShiftsList()) {
            Bitmaps.decodeBitmap(shift.getOffsets())
                    .selectRange(0, cells.length)
                    .forEach((int offset) -> cells[offset] = (char) (cells[offset] + shift.getDifference()));
        }
        return encodeCells(cells);
    }

    static RoaringBitmap getToggledDevices(BlockPatch patch) {
        long firstDeviceIndex = (long) patch.getBlockIndex() * BLOCK_SIZE;
        return Bitmaps.decodeBitmap(patch.getToggledDevices())
                .selectRange(firstDeviceIndex, firstDeviceIndex + BLOCK_SIZE);
    }

    static char[] decodeCells(ByteString block) {
        var cells = new char[block.size() / Character.BYTES];
        viewCells(block.asReadOnlyByteBuffer()).get(cells);
        return cells;
    }

    static ByteString encodeCells(char[] cells) {
        ByteBuffer bytes = ByteBuffer.allocate(cells.length * Character.BYTES);
        viewCells(bytes).put(cells);
        return UnsafeByteOperations.unsafeWrap(bytes.array());
    }

    private static CharBuffer viewCells(ByteBuffer bytes) {
        return bytes.order(ByteOrder.LITTLE_ENDIAN).asCharBuffer();
    }
}
