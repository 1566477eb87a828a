package io.gridshed.migration.v4.region;

import static io.gridshed.migration.v4.selection.CandidateTableV4.BLOCK_SIZE;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.gridshed.migration.v4.proto.RegionModelV4.EventSpec;
import io.gridshed.migration.v4.selection.CandidateTableV4;
import io.gridshed.migration.v4.selection.DeviceSetsV4;
import io.gridshed.migration.v4.selection.HoldoutV4;
import io.gridshed.migration.v4.selection.SurveyCellsV4;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.roaringbitmap.RoaringBitmap;

/** Computes one block of the {@link CandidateTableV4} from the registry, the restrictions and the events. */
final class CandidateIndexerV4 {
    private final int firstDeviceIndex;
    private final RoaringBitmap range;
    private final DeviceSetsV4 sets = DeviceSetsV4.createEmpty();
    private final ByteString cells;

    /**
     * @param blockIndex of a block that has a device
     * @param shouldScanRegistry whether cells and eligibility are computed too, instead of being taken from the table
     */
    CandidateIndexerV4(RegionDataV4 data, int blockIndex, long timeMillis, boolean shouldScanRegistry) {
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
        var eligibility =
                new EligibilityV4(data, EventSpec.getDefaultInstance(), timeMillis, EligibilityV4.Rules.RESTORE);
        sets.eligible().or(eligibility.filterDevices(RoaringBitmap.andNot(range, sets.used())));
        sets.eligible().or(sets.used());
        ByteBuffer buffer =
                ByteBuffer.allocate(useCounts.length * Character.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        for (int offset = 0; offset < useCounts.length; offset++) {
            buffer.putChar((char) SurveyCellsV4.findCell(data.registry, firstDeviceIndex + offset, useCounts[offset]));
        }
        cells = UnsafeByteOperations.unsafeWrap(buffer.array());
    }

    RoaringBitmap getRange() {
        return range;
    }

    DeviceSetsV4 getSets() {
        return sets;
    }

    ByteString getCells() {
        return cells;
    }

    private void addEvent(TrackedEventV4 tracked, int[] useCounts) {
        RegionEventV4 event = tracked.event();
        RoaringBitmap used = RoaringBitmap.and(range, event.selectedDevices());
        used.andNot(tracked.usage().waivedDevices());
        used.forEach((int deviceIndex) -> useCounts[deviceIndex - firstDeviceIndex]++);
        sets.used().or(used);
        sets.assigned().or(RoaringBitmap.and(range, event.assignedDevices()));
        if (event.isRunning() && !event.selectedDevices().isEmpty()) {
            HoldoutV4 holdout = HoldoutV4.fromDesign(event.design());
            sets.minimumHoldout().or(RoaringBitmap.and(range, holdout.minimumDevices()));
            sets.emergencyHoldout().or(RoaringBitmap.and(range, holdout.emergencyDevices()));
        }
    }
}
