package io.gridshed.settlement.results;

import io.gridshed.settlement.readings.LongRow;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.readings.ReadingQuery;
import io.gridshed.settlement.verification.IntervalRange;
import io.gridshed.settlement.verification.ReadingLoader;
import io.gridshed.settlement.verification.Verifier;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Presents each group as one meter, whose device index is the group's. It has a reading only where all its members have one. */
final class GroupReadings implements ReadingLoader {
    private final List<MeterGroup> groups;
    private final int windowIntervalCount;
    private final ReadingLoader memberLoader;
    private final boolean floorsExports;
    private final BitSet overflowedGroups = new BitSet();

    GroupReadings(List<MeterGroup> groups, int windowIntervalCount, ReadingLoader memberLoader, boolean floorsExports) {
        this.groups = groups;
        this.windowIntervalCount = windowIntervalCount;
        this.memberLoader = memberLoader;
        this.floorsExports = floorsExports;
    }

    /** Returns the indexes of the groups with a loaded sum that exceeds the range of a reading. Their readings are invalid. */
    BitSet getOverflowedGroups() {
        return overflowedGroups;
    }

    @Override
    public ReadingBlock loadReadings(int firstGroupIndex, int endGroupIndex, IntervalRange range) {
        int columnCount = range.countIntervals();
        long[][] sumsWh = new long[endGroupIndex - firstGroupIndex][columnCount];
        int[][] readingCounts = new int[sumsWh.length][columnCount];
        var devices = new RoaringBitmap();
        Int2IntMap rowsByDevice = new Int2IntOpenHashMap();
        for (int row = 0; row < sumsWh.length; row++) {
            for (int deviceIndex : groups.get(firstGroupIndex + row).devices()) {
                devices.add(deviceIndex);
                rowsByDevice.put(deviceIndex, row);
            }
        }
        for (int pageIndex = 0; pageIndex < DevicePages.countPages(devices); pageIndex++) {
            long firstIndex = (long) pageIndex * Verifier.PAGE_SIZE;
            RoaringBitmap page = devices.selectRange(firstIndex, firstIndex + Verifier.PAGE_SIZE);
            ReadingBlock members =
                    page.isEmpty() ? null : memberLoader.loadReadings(page.first(), page.last() + 1, range);
            if (members != null) {
                page.forEach((int deviceIndex) -> {
                    int row = rowsByDevice.get(deviceIndex);
                    addMember(members, deviceIndex, sumsWh[row], readingCounts[row]);
                });
            }
        }
        // The verifier addresses columns only, so the block's own time axis is arbitrary.
        var block = new ReadingBlock(new ReadingQuery(0, firstGroupIndex, endGroupIndex, 0, columnCount * 1000L), 1);
        for (int row = 0; row < sumsWh.length; row++) {
            storeSums(block, firstGroupIndex + row, range, sumsWh[row], readingCounts[row]);
        }
        return block;
    }

    private void addMember(ReadingBlock members, int deviceIndex, long[] sumsWh, int[] readingCounts) {
        for (int column = 0; column < sumsWh.length; column++) {
            if (ReadingFlags.isUsable(members.getFlags(deviceIndex, column))) {
                int energyWh = members.getEnergyWattHours(deviceIndex, column);
                sumsWh[column] += floorsExports ? Math.max(0, energyWh) : energyWh;
                readingCounts[column]++;
            }
        }
    }

    private void storeSums(
            ReadingBlock block, int groupIndex, IntervalRange range, long[] sumsWh, int[] readingCounts) {
        MeterGroup group = groups.get(groupIndex);
        int memberCount = group.devices().getCardinality();
        for (int column = 0; column < sumsWh.length; column++) {
            if (readingCounts[column] == memberCount && !rejectsOffset(group, range.start() + column)) {
                block.addValue(groupIndex, column, narrowSum(groupIndex, sumsWh[column]), 0, 0);
            }
        }
        for (IntervalRange row : group.shape().longRows()) {
            if (row.countIntervalsWithin(range.start(), range.end()) == row.countIntervals()
                    && !group.shape()
                            .usableOffsets()
                            .get(Math.max(0, row.start()), row.end())
                            .isEmpty()) {
                int startColumn = row.start() - range.start();
                long rowWh = Arrays.stream(sumsWh, startColumn, startColumn + row.countIntervals())
                        .sum();
                block.setCountingRow(
                        groupIndex,
                        new LongRow(
                                startColumn,
                                row.countIntervals(),
                                narrowSum(groupIndex, rowWh),
                                ReadingFlags.PRESENT,
                                0));
            }
        }
    }

    /**
     * Returns whether the verifier uses no member's reading of a window interval, as with a faulty meter. The sum would not show that.
     * An excluded interval stays, because a pause has the adjustment periods of later dates.
     */
    private boolean rejectsOffset(MeterGroup group, int offset) {
        return offset >= 0
                && offset < windowIntervalCount
                && !group.shape().usableOffsets().get(offset)
                && group.shape().excludedIntervals().stream()
                        .noneMatch(range -> range.start() <= offset && offset < range.end());
    }

    private int narrowSum(int groupIndex, long sumWh) {
        if (sumWh != (int) sumWh) {
            overflowedGroups.set(groupIndex);
            return 0;
        }
        return (int) sumWh;
    }
}
