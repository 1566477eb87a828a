package io.gridshed.cellstate;

import static io.gridshed.cellstate.selection.CandidateTable.BLOCK_SIZE;

import com.google.common.primitives.ImmutableIntArray;
import com.google.protobuf.ByteString;
import io.gridshed.cellstate.selection.CandidateTable;
import io.gridshed.cellstate.selection.DeviceSets;
import io.gridshed.cellstate.selection.Holdout;
import io.gridshed.cellstate.selection.SurveyCells;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.registry.device.RandomizationUnits;
import io.gridshed.registry.format.Bitmaps;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import org.roaringbitmap.RoaringBitmap;

/** Computes one block of the {@link CandidateTable} from the registry, the restrictions and the events. */
final class CandidateIndexer {
    private final int blockIndex;
    private final int firstDeviceIndex;
    private final RoaringBitmap range;
    private final DeviceSets sets = DeviceSets.createEmpty();
    private final ByteString cells;
    private final ImmutableIntArray rankKeys;

    /**
     * @param blockIndex of a block that has a device
     * @param shouldScanRegistry whether cells and eligibility are computed too, instead of being taken from the table
     */
    CandidateIndexer(CellData data, int blockIndex, long timeMillis, boolean shouldScanRegistry) {
        this.blockIndex = blockIndex;
        firstDeviceIndex = blockIndex * BLOCK_SIZE;
        range = RoaringBitmap.bitmapOfRange(
                firstDeviceIndex, Math.min(firstDeviceIndex + BLOCK_SIZE, data.registry.getDeviceCount()));
        data.events.getUnfinishedEvents().forEach(this::addEvent);
        if (!shouldScanRegistry) {
            sets.eligible()
                    .or(RoaringBitmap.and(
                            range, data.candidates.getTable().sets().eligible()));
            cells = data.candidates.getTable().getCellBlock(blockIndex);
            rankKeys = data.candidates.getTable().getRankKeyBlock(blockIndex);
            return;
        }
        var useCounts = new int[range.getCardinality()];
        for (TrackedEvent tracked : data.events.getUnfinishedEvents()) {
            RoaringBitmap.and(range, tracked.event().periods().devices())
                    .forEach((int deviceIndex) -> useCounts[deviceIndex - firstDeviceIndex]++);
        }
        var eligibility = new Eligibility(data, EventSpec.getDefaultInstance(), timeMillis);
        sets.eligible().or(eligibility.filterDevices(RoaringBitmap.andNot(range, sets.used())));
        sets.eligible().or(sets.used());
        var computedCells = new char[useCounts.length];
        IntUnaryOperator getUseCount =
                deviceIndex -> deviceIndex >= firstDeviceIndex && deviceIndex - firstDeviceIndex < useCounts.length
                        ? useCounts[deviceIndex - firstDeviceIndex]
                        : countUses(data, deviceIndex);
        RandomizationUnits units = data.registry.getUnits();
        var keys = ImmutableIntArray.builder(useCounts.length);
        Bitmaps.forEachBatch(range, batch -> {
            int[] ownCells = SurveyCells.findOwnCells(data.registry, batch, getUseCount);
            int[] batchCells = SurveyCells.findCells(data.registry, batch, ownCells, getUseCount);
            for (int i = 0; i < batch.length; i++) {
                computedCells[batch[i] - firstDeviceIndex] = (char) batchCells[i];
            }
            keys.addAll(units.getRankKeys(batch));
        });
        cells = BlockPatches.encodeCells(computedCells);
        ImmutableIntArray allKeys = keys.build();
        rankKeys = allKeys.equals(ImmutableIntArray.copyOf(range.toArray())) ? ImmutableIntArray.of() : allKeys;
    }

    private static int countUses(CellData data, int deviceIndex) {
        return (int) data.events.getUnfinishedEvents().stream()
                .filter(tracked -> tracked.event().periods().devices().contains(deviceIndex))
                .count();
    }

    ImmutableIntArray getRankKeys() {
        return rankKeys;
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
        ByteString committed = table.getCellBlock(blockIndex);
        if (!committed.equals(cells) || !rankKeys.equals(table.getRankKeyBlock(blockIndex))) {
            char[] committedCells = BlockPatches.decodeCells(committed);
            char[] computedCells = BlockPatches.decodeCells(cells);
            for (int offset = 0; offset < computedCells.length; offset++) {
                int rankKey = rankKeys.isEmpty() ? firstDeviceIndex + offset : rankKeys.get(offset);
                otherCellCount += offset < committedCells.length
                                && committedCells[offset] == computedCells[offset]
                                && table.getRankKey(firstDeviceIndex + offset) == rankKey
                        ? 0
                        : 1;
            }
        }
        return new CandidateTable.Staleness(
                stale.getCardinality() + otherCellCount,
                table.sets().findDifferences(range, sets).getCardinality(),
                rankKeys.equals(table.getRankKeyBlock(blockIndex))
                        ? BlockPatches.createPatch(blockIndex, table.getCellBlock(blockIndex), cells, stale)
                        : Optional.empty());
    }

    private void addEvent(TrackedEvent tracked) {
        CellEvent event = tracked.event();
        sets.used().or(RoaringBitmap.and(range, event.periods().devices()));
        sets.assigned().or(RoaringBitmap.and(range, event.assignedDevices()));
        if (event.isRunning() && !event.selectedDevices().isEmpty()) {
            Holdout holdout = Holdout.fromDesign(event.design());
            sets.minimumHoldout().or(RoaringBitmap.and(range, holdout.minimumDevices()));
            sets.emergencyHoldout().or(RoaringBitmap.and(range, holdout.emergencyDevices()));
        }
    }
}
