package io.gridshed.core.region;

import static io.gridshed.core.selection.CandidateTable.BLOCK_SIZE;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.gridshed.core.region.proto.EventSpec;
import io.gridshed.core.selection.CandidateTable;
import io.gridshed.core.selection.DeviceSets;
import io.gridshed.core.selection.Holdout;
import io.gridshed.core.selection.SurveyCells;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.roaringbitmap.RoaringBitmap;

/** Computes one block of the {@link CandidateTable} from the registry, the restrictions and the events. */
final class CandidateIndexer {
    private final int blockIndex;
    private final int firstDeviceIndex;
    private final RoaringBitmap range;
    private final DeviceSets sets = DeviceSets.createEmpty();
    private final ByteBuffer cells;

    /** @param blockIndex of a block that has a device */
    CandidateIndexer(RegionData data, int blockIndex, long timeMillis) {
        this.blockIndex = blockIndex;
        firstDeviceIndex = blockIndex * BLOCK_SIZE;
        var useCounts = new int[Math.min(BLOCK_SIZE, data.registry.getDeviceCount() - firstDeviceIndex)];
        range = RoaringBitmap.bitmapOfRange(firstDeviceIndex, (long) firstDeviceIndex + useCounts.length);
        data.events.getUnfinishedEvents().forEach(tracked -> addEvent(tracked, useCounts));
        var eligibility =
                new Eligibility(data, EventSpec.getDefaultInstance(), timeMillis, /* hasRestoreRules= */ true);
        sets.eligible().or(eligibility.filterDevices(RoaringBitmap.andNot(range, sets.used())));
        sets.eligible().or(sets.used());
        cells = ByteBuffer.allocate(useCounts.length * Character.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        for (int offset = 0; offset < useCounts.length; offset++) {
            cells.putChar((char) SurveyCells.findCell(data.registry, firstDeviceIndex + offset, useCounts[offset]));
        }
    }

    RoaringBitmap getRange() {
        return range;
    }

    DeviceSets getSets() {
        return sets;
    }

    ByteString getCells() {
        return UnsafeByteOperations.unsafeWrap(cells.array());
    }

    /** Returns for how many devices of the block {@code table} has other values. */
    int countStaleDevices(CandidateTable table) {
        RoaringBitmap stale = table.sets().findDifferences(range, sets);
        ByteBuffer committed =
                table.getCellBlock(blockIndex).asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
        for (int position = 0; position < cells.capacity(); position += Character.BYTES) {
            if (!committed.hasRemaining() || committed.getChar() != cells.getChar(position)) {
                stale.add(firstDeviceIndex + position / Character.BYTES);
            }
        }
        return stale.getCardinality();
    }

    private void addEvent(TrackedEvent tracked, int[] useCounts) {
        RegionEvent event = tracked.event();
        RoaringBitmap used = RoaringBitmap.and(range, event.selectedDevices());
        used.andNot(tracked.usage().waivedDevices());
        used.forEach((int deviceIndex) -> useCounts[deviceIndex - firstDeviceIndex]++);
        sets.used().or(used);
        sets.assigned().or(RoaringBitmap.and(range, event.assignedDevices()));
        if (event.isRunning() && !event.selectedDevices().isEmpty()) {
            Holdout holdout = Holdout.fromDesign(event.design());
            sets.minimumHoldout().or(RoaringBitmap.and(range, holdout.minimumDevices()));
            sets.emergencyHoldout().or(RoaringBitmap.and(range, holdout.emergencyDevices()));
        }
    }
}
