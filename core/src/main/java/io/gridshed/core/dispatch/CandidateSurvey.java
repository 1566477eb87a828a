package io.gridshed.core.dispatch;

import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.core.dispatch.proto.EventDesign;
import io.gridshed.core.dispatch.proto.StratumDesign;
import io.gridshed.core.format.Bitmaps;
import io.gridshed.core.region.RegionState;
import io.gridshed.core.selection.Holdout;
import io.gridshed.core.selection.SurveyCells;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;

/**
 * The candidates for an event, grouped into strata by type, metering kind, recent use and size. Immutable.
 *
 * <p>The devices that other unfinished events have used are candidates whether they are available or not. They are
 * compared with the unused members of their stratum, so the event can select them as soon as they become free.
 *
 * @param design has no order key yet
 */
record CandidateSurvey(EventDesign design, Strata strata, Holdout holdout, CandidateScan scan) {
    /** A class is split only if both parts have this many members, which keeps control groups large. */
    private static final int MINIMUM_SPLIT_COUNT = 1000;

    /** The least used class is the smallest one with this share of its type, so that it can carry an event. */
    private static final double LEAST_USED_FRACTION = 0.35;

    private static final double SMALL_SIZE_FRACTION = 0.5;

    /** The devices of one type and metering kind, and those of them that could be controls. */
    record ClassSize(int deviceCount, int unusedCount) {
        static final ClassSize ZERO = new ClassSize(0, 0);
    }

    /**
     * Groups the candidates of {@code scan}, in time linear in their number.
     *
     * @param minimum a smaller class is left out
     */
    static CandidateSurvey takeSurvey(RegionState state, CandidateScan scan, long holdoutKey, ClassSize minimum) {
        EventDesign design = new Histogram(state.getRegistry(), scan).createDesign(minimum);
        Strata strata = Strata.fromDesign(design);
        Holdout holdout = HoldoutDraw.drawHoldout(
                strata, state.getRegistry().getUnits(), scan.useCounts().findPositive(), holdoutKey);
        return new CandidateSurvey(
                design.toBuilder().setHoldout(holdout.toDesign(holdoutKey)).build(), strata, holdout, scan);
    }

    /** Counts devices in cells of (class, usage level, size level). A stratum is a union of cells of one class. */
    private static final class Histogram {
        private final CandidateScan scan;
        private final int[] deviceCounts = new int[SurveyCells.CELL_COUNT];
        private final int[] unusedCounts = new int[deviceCounts.length];
        private final long[] totalRatedWatts = new long[deviceCounts.length];
        private final int[] deviceIndexes;
        /** Parallel to {@link #deviceIndexes}. */
        private final char[] deviceCells;

        Histogram(DeviceRegistry registry, CandidateScan scan) {
            this.scan = scan;
            deviceIndexes = scan.candidates().toArray();
            deviceCells = new char[deviceIndexes.length];
            for (int i = 0; i < deviceIndexes.length; i++) {
                deviceCells[i] = (char) addDevice(registry, deviceIndexes[i]);
            }
        }

        /** Returns the device's cell. */
        private int addDevice(DeviceRegistry registry, int deviceIndex) {
            int useCount = scan.useCounts().getCount(deviceIndex);
            int cell = SurveyCells.findCell(registry, deviceIndex, useCount);
            deviceCounts[cell]++;
            unusedCounts[cell] += useCount == 0 ? 1 : 0;
            totalRatedWatts[cell] += registry.getRatedWatts(deviceIndex);
            return cell;
        }

        EventDesign createDesign(ClassSize minimum) {
            var ratios = new PowerRatios(scan.power());
            var design = EventDesign.newBuilder().setSurveyMillis(scan.timeMillis());
            var stratumCodes = new byte[deviceCounts.length];
            for (int classIndex = 0; classIndex < SurveyCells.CLASS_COUNT; classIndex++) {
                int[] classCells = IntStream.range(
                                SurveyCells.toCell(classIndex, 0, 0), SurveyCells.toCell(classIndex + 1, 0, 0))
                        .filter(cell -> deviceCounts[cell] > 0)
                        .toArray();
                if (sumCells(deviceCounts, classCells) < minimum.deviceCount()
                        || sumCells(unusedCounts, classCells) < minimum.unusedCount()) {
                    continue;
                }
                List<int[]> usageClasses = splitCells(classCells, SurveyCells::getUsageLevel, LEAST_USED_FRACTION);
                for (int usageClass = 0; usageClass < usageClasses.size(); usageClass++) {
                    List<int[]> sizeClasses =
                            splitCells(usageClasses.get(usageClass), SurveyCells::getSizeLevel, SMALL_SIZE_FRACTION);
                    for (int sizeClass = 0; sizeClass < sizeClasses.size(); sizeClass++) {
                        int[] cells = sizeClasses.get(sizeClass);
                        design.addStrata(describeCells(classIndex, cells, ratios)
                                .setIsRecentlyUsed(usageClass > 0)
                                .setIsLargeSizeClass(sizeClass > 0));
                        for (int cell : cells) {
                            stratumCodes[cell] = (byte) design.getStrataCount();
                        }
                    }
                }
            }
            for (int bit = 0; design.getStrataCount() >> bit > 0; bit++) {
                design.addStratumBitPlanes(Bitmaps.encodeBitmap(createBitPlane(stratumCodes, bit)));
            }
            return design.build();
        }

        private RoaringBitmap createBitPlane(byte[] stratumCodes, int bit) {
            var words = new long[deviceIndexes[deviceIndexes.length - 1] / Long.SIZE + 1];
            for (int i = 0; i < deviceIndexes.length; i++) {
                words[deviceIndexes[i] >>> 6] |= (long) (stratumCodes[deviceCells[i]] >> bit & 1) << deviceIndexes[i];
            }
            return BitSetUtil.bitmapOf(words);
        }

        /** Splits after the lowest level at which the lower part holds {@code lowerFraction} of the devices. */
        private List<int[]> splitCells(int[] cells, IntUnaryOperator getLevel, double lowerFraction) {
            var parts = new ArrayList<int[]>();
            int totalCount = sumCells(deviceCounts, cells);
            for (int level :
                    IntStream.of(cells).map(getLevel).distinct().sorted().toArray()) {
                int[] lowerCells = IntStream.of(cells)
                        .filter(cell -> getLevel.applyAsInt(cell) <= level)
                        .toArray();
                int lowerCount = sumCells(deviceCounts, lowerCells);
                if (Math.min(lowerCount, totalCount - lowerCount) >= MINIMUM_SPLIT_COUNT) {
                    parts.clear();
                    parts.add(lowerCells);
                    parts.add(IntStream.of(cells)
                            .filter(cell -> getLevel.applyAsInt(cell) > level)
                            .toArray());
                    if (lowerCount >= lowerFraction * totalCount) {
                        break;
                    }
                }
            }
            return parts.isEmpty() && totalCount > 0 ? List.of(cells) : parts;
        }

        private StratumDesign.Builder describeCells(int classIndex, int[] cells, PowerRatios ratios) {
            IntSummaryStatistics usageLevels =
                    IntStream.of(cells).map(SurveyCells::getUsageLevel).summaryStatistics();
            IntSummaryStatistics sizeLevels =
                    IntStream.of(cells).map(SurveyCells::getSizeLevel).summaryStatistics();
            double deviceCount = sumCells(deviceCounts, cells);
            return StratumDesign.newBuilder()
                    .setDeviceType(SurveyCells.getDeviceType(classIndex).name())
                    .setIsEstimated(SurveyCells.isEstimated(classIndex))
                    .setFirstCell(SurveyCells.toCell(classIndex, usageLevels.getMin(), sizeLevels.getMin()))
                    .setLastCell(SurveyCells.toCell(classIndex, usageLevels.getMax(), sizeLevels.getMax()))
                    .setRatedWatts(IntStream.of(cells)
                                    .mapToDouble(cell -> (double) totalRatedWatts[cell])
                                    .sum()
                            / deviceCount)
                    .setControllableWatts(IntStream.of(cells)
                                    .mapToDouble(cell -> totalRatedWatts[cell] * ratios.getRatio(cell))
                                    .sum()
                            / deviceCount);
        }

        private static int sumCells(int[] counts, int[] cells) {
            return IntStream.of(cells).map(cell -> counts[cell]).sum();
        }
    }
}
