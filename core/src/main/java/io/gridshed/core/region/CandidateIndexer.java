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
    private final ByteString cells;

    /**
     * @param blockIndex of a block that has a device
     * @param shouldScanRegistry whether cells and eligibility are computed too, instead of being taken from the table
     */
    CandidateIndexer(RegionData data, int blockIndex, long timeMillis, boolean shouldScanRegistry) {
        this.blockIndex = blockIndex;
        firstDeviceIndex = blockIndex * BLOCK_SIZE;
        var useCounts = new int[Math.min(BLOCK_SIZE, data.registry.getDeviceCount() - firstDeviceIndex)];
        range = RoaringBitmap.bitmapOfRange(firstDeviceIndex, (long) firstDeviceIndex + useCounts.length);
        data.events.getUnfinishedEvents().forEach(tracked -> addEvent(tracked, useCounts));
        if (!shouldScanRegistry) {
            sets.eligible()
                    .or(RoaringBitmap.and(
                            range, data.candidates.getTable().sets().eligible()));
            cells = data.candidates.getTable().getCellBlock(blockIndex);
            return;
        }
        var eligibility = new Eligibility(data, EventSpec.getDefaultInstance(), timeMillis);
        sets.eligible().or(eligibility.filterDevices(RoaringBitmap.andNot(range, sets.used())));
        sets.eligible().or(sets.used());
        ByteBuffer buffer =
                ByteBuffer.allocate(useCounts.length * Character.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        for (int offset = 0; offset < useCounts.length; offset++) {
            buffer.putChar((char) SurveyCells.findCell(data.registry, firstDeviceIndex + offset, useCounts[offset]));
        }
        cells = UnsafeByteOperations.unsafeWrap(buffer.array());
    }

    RoaringBitmap getRange() {
        return range;
    }

    DeviceSets getSets() {
        return sets;
    }

    ByteString getCells() {
        return cells;
    }

    CandidateTable.Staleness compareWith(CandidateTable table) {
        RoaringBitmap stale =
                RoaringBitmap.xor(RoaringBitmap.and(range, table.sets().eligible()), sets.eligible());
        int otherCellCount = 0;
        ByteBuffer committed = table.getCellBlock(blockIndex).asReadOnlyByteBuffer();
        for (ByteBuffer computed = cells.asReadOnlyByteBuffer(); computed.hasRemaining(); ) {
            char cell = computed.getChar();
            otherCellCount += committed.hasRemaining() && committed.getChar() == cell ? 0 : 1;
        }
        return new CandidateTable.Staleness(
                stale.getCardinality() + otherCellCount,
                table.sets().findDifferences(range, sets).getCardinality());
    }

    private void addEvent(TrackedEvent tracked, int[] useCounts) {
        RegionEvent event = tracked.event();
        RoaringBitmap used = RoaringBitmap.and(range, event.periods().devices());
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
