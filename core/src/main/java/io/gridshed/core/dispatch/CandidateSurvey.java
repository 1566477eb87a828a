package io.gridshed.core.dispatch;

import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.core.dispatch.proto.EventDesign;
import io.gridshed.core.dispatch.proto.StratumDesign;
import io.gridshed.core.observation.PowerMeasurement;
import io.gridshed.core.region.Bitmaps;
import io.gridshed.core.region.RegionState;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.protocol.message.MeteringKind;
import java.util.ArrayList;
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
record CandidateSurvey(
        EventDesign design, Strata strata, Holdout holdout, DurationLimits durationLimits, CandidateScan scan) {
    /** A class is split only if both parts have this many members, which keeps control groups large. */
    private static final int MINIMUM_SPLIT_COUNT = 1000;

    /** The least used class is the smallest one with this share of its type, so that it can carry an event. */
    private static final double LEAST_USED_FRACTION = 0.35;

    private static final double SMALL_SIZE_FRACTION = 0.5;
    private static final int USAGE_LEVEL_COUNT = 64;
    private static final int SIZE_LEVEL_COUNT = 64;
    private static final int CELLS_PER_CLASS = USAGE_LEVEL_COUNT * SIZE_LEVEL_COUNT;
    /** Each device type has a metered and a runtime-only class. */
    private static final int CLASS_COUNT = 2 * DeviceType.ALL.size();

    /** The devices of one type and metering kind, and those of them that could be controls. */
    record ClassSize(int deviceCount, int unusedCount) {
        static final ClassSize ZERO = new ClassSize(0, 0);
    }

    /**
     * Groups the candidates of {@code scan}, in time linear in their number.
     *
     * @param minimum a smaller class is left out
     */
    static CandidateSurvey takeSurvey(
            RegionState state, DeviceReports reports, CandidateScan scan, long holdoutKey, ClassSize minimum) {
        EventDesign design = new Histogram(reports, scan).createDesign(minimum);
        Strata strata = Strata.fromDesign(design);
        Holdout holdout = Holdout.drawHoldout(strata, scan.useCounts().findPositive(), holdoutKey);
        return new CandidateSurvey(
                design.toBuilder().setHoldout(holdout.toDesign(holdoutKey)).build(),
                strata,
                holdout,
                new DurationLimits(state, strata),
                scan);
    }

    /** Counts devices in cells of (class, usage level, size level). A stratum is a union of cells of one class. */
    private static final class Histogram {
        private final DeviceReports reports;
        private final int[] deviceCounts = new int[CLASS_COUNT * CELLS_PER_CLASS];
        private final int[] unusedCounts = new int[deviceCounts.length];
        private final long[] controllableWatts = new long[deviceCounts.length];
        private final long[] totalRatedWatts = new long[deviceCounts.length];
        private final int[] deviceIndexes;
        /** Parallel to {@link #deviceIndexes}. */
        private final char[] deviceCells;

        Histogram(DeviceReports reports, CandidateScan scan) {
            this.reports = reports;
            deviceIndexes = scan.candidates().toArray();
            deviceCells = new char[deviceIndexes.length];
            for (int i = 0; i < deviceIndexes.length; i++) {
                deviceCells[i] =
                        (char) addDevice(deviceIndexes[i], scan.useCounts().getCount(deviceIndexes[i]));
            }
        }

        /** Returns the cell of a device that {@code useCount} unfinished events have used. */
        private int addDevice(int deviceIndex, int useCount) {
            DeviceRegistry registry = reports.registry();
            DeviceType type = registry.getDeviceType(deviceIndex);
            int ratedWatts = registry.getRatedWatts(deviceIndex);
            // Size classes would favor the runtime-only devices whose rating, and so whose reported shed, is
            // overstated.
            boolean isEstimated = registry.getMeteringKind(deviceIndex) == MeteringKind.RUNTIME;
            // Counting an unfinished event would put its devices in a stratum without controls.
            int eventCount = registry.getSeasonEventCount(deviceIndex) - useCount;
            int cell = (2 * type.ordinal() + (isEstimated ? 1 : 0)) * CELLS_PER_CLASS
                    + Math.clamp(eventCount, 0, USAGE_LEVEL_COUNT - 1) * SIZE_LEVEL_COUNT
                    + (isEstimated ? 0 : getSizeLevel(ratedWatts));
            deviceCounts[cell]++;
            totalRatedWatts[cell] += ratedWatts;
            if (useCount == 0) {
                unusedCounts[cell]++;
                controllableWatts[cell] += DeviceReports.getControllableWatts(
                        type, ratedWatts, PowerMeasurement.getPowerWatts(reports.getMeasurement(deviceIndex)));
            }
            return cell;
        }

        EventDesign createDesign(ClassSize minimum) {
            var design = EventDesign.newBuilder().setSurveyMillis(reports.nowMillis());
            var stratumCodes = new byte[deviceCounts.length];
            for (int classIndex = 0; classIndex < CLASS_COUNT; classIndex++) {
                int[] classCells = IntStream.range(classIndex * CELLS_PER_CLASS, (classIndex + 1) * CELLS_PER_CLASS)
                        .filter(cell -> deviceCounts[cell] > 0)
                        .toArray();
                if (sumCells(deviceCounts, classCells) < minimum.deviceCount()
                        || sumCells(unusedCounts, classCells) < minimum.unusedCount()) {
                    continue;
                }
                List<int[]> usageClasses =
                        splitCells(classCells, cell -> cell % CELLS_PER_CLASS / SIZE_LEVEL_COUNT, LEAST_USED_FRACTION);
                for (int usageClass = 0; usageClass < usageClasses.size(); usageClass++) {
                    List<int[]> sizeClasses = splitCells(
                            usageClasses.get(usageClass), cell -> cell % SIZE_LEVEL_COUNT, SMALL_SIZE_FRACTION);
                    for (int sizeClass = 0; sizeClass < sizeClasses.size(); sizeClass++) {
                        int[] cells = sizeClasses.get(sizeClass);
                        design.addStrata(StratumDesign.newBuilder()
                                .setDeviceType(
                                        DeviceType.ALL.get(classIndex / 2).name())
                                .setIsEstimated(classIndex % 2 == 1)
                                .setIsRecentlyUsed(usageClass > 0)
                                .setIsLargeSizeClass(sizeClass > 0)
                                .setRatedWatts(getMean(totalRatedWatts, deviceCounts, cells))
                                .setControllableWatts(getMean(controllableWatts, unusedCounts, cells)));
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

        private static double getMean(long[] totals, int[] counts, int[] cells) {
            return (double) IntStream.of(cells).mapToLong(cell -> totals[cell]).sum()
                    / Math.max(1, sumCells(counts, cells));
        }

        private static int sumCells(int[] counts, int[] cells) {
            return IntStream.of(cells).map(cell -> counts[cell]).sum();
        }

        /** Returns a level that rises by 4 for each doubling of {@code ratedWatts}, from 16 W. */
        private static int getSizeLevel(int ratedWatts) {
            int exponentAndTwoMantissaBits = Float.floatToRawIntBits((float) ratedWatts) >> 21;
            return Math.clamp(
                    exponentAndTwoMantissaBits - (Float.floatToRawIntBits(16) >> 21), 0, SIZE_LEVEL_COUNT - 1);
        }
    }
}
