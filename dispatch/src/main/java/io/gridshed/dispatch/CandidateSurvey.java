package io.gridshed.dispatch;

import io.gridshed.cellstate.CellState;
import io.gridshed.cellstate.selection.Holdout;
import io.gridshed.cellstate.selection.KeyedOrder;
import io.gridshed.cellstate.selection.LevelRange;
import io.gridshed.cellstate.selection.Strata;
import io.gridshed.cellstate.selection.SurveyCells;
import io.gridshed.proto.dispatch.EventDesign;
import io.gridshed.proto.dispatch.StratumDesign;
import io.gridshed.registry.device.DeviceField;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.device.RandomizationUnits;
import io.gridshed.registry.format.Bitmaps;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;

/**
 * The candidates for an event, grouped into strata by type, metering kind, recent use and size. Shared homes are grouped
 * into blocks by recent use and mix of devices, and each block has a stratum per type and metering kind. Immutable.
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

    static CandidateSurvey takeSurvey(CellState state, CandidateScan scan, long holdoutKey) {
        return takeLateSurvey(
                state, scan, holdoutKey, ClassSize.ZERO, Strata.fromDesign(EventDesign.getDefaultInstance()));
    }

    /**
     * Groups the candidates of {@code scan}, in time linear in their number.
     *
     * @param minimum a smaller class is left out
     * @param earlier the strata that the event has from its earlier surveys
     */
    static CandidateSurvey takeLateSurvey(
            CellState state, CandidateScan scan, long holdoutKey, ClassSize minimum, Strata earlier) {
        EventDesign design = new Histogram(state.getRegistry(), scan).createDesign(minimum, earlier.listHomeBlocks());
        Strata strata = Strata.fromDesign(design);
        RandomizationUnits units = state.getRegistry().getUnits();
        // The draw of a home's first survey decides whether it is held out.
        Strata undrawn = earlier.getStratumCount() == 0 || !strata.hasSharedHomes()
                ? strata
                : Strata.fromDesign(
                        design,
                        Bitmaps.filterBitmap(
                                strata.getCandidates(),
                                units.getHomes()
                                        .createMemberFilter(earlier.getCandidates())
                                        .negate()));
        Holdout holdout =
                HoldoutDraw.drawHoldout(undrawn, units, scan.useCounts().findPositive(), holdoutKey);
        return new CandidateSurvey(
                design.toBuilder().setHoldout(holdout.toDesign(holdoutKey)).build(), strata, holdout, scan);
    }

    /** Counts devices in cells of (class, usage level, size level). A stratum is a union of cells of one class. */
    private static final class Histogram {
        private static final int BATCH_SIZE = 1024;

        private final CandidateScan scan;
        private final int[] deviceCounts = new int[SurveyCells.CELL_COUNT];
        private final int[] unusedCounts = new int[deviceCounts.length];
        private final long[] totalRatedWatts = new long[deviceCounts.length];
        private final double[] totalControllableWatts = new double[deviceCounts.length];
        private final double[] ratiosByOwnCell = new double[SurveyCells.FIRST_HOME_CELL];
        private final byte[] stratumCodes = new byte[deviceCounts.length];
        private final EventDesign.Builder design = EventDesign.newBuilder();
        private final IntList occupiedCells = new IntArrayList();
        private final PowerRatios ratios;
        private final int[] deviceIndexes;
        /** Parallel to {@link #deviceIndexes}. */
        private final char[] deviceCells;

        Histogram(DeviceRegistry registry, CandidateScan scan) {
            this.scan = scan;
            ratios = new PowerRatios(scan.power());
            Arrays.fill(ratiosByOwnCell, Double.NaN);
            deviceIndexes = scan.candidates().toArray();
            deviceCells = new char[deviceIndexes.length];
            IntUnaryOperator getUseCount = scan.useCounts().createLookup();
            var ownCells = new char[deviceIndexes.length];
            var ratedWatts = new int[deviceIndexes.length];
            streamTasks(Math.ceilDiv(deviceIndexes.length, BATCH_SIZE)).forEach(batchIndex -> {
                int start = batchIndex * BATCH_SIZE;
                int[] batch =
                        Arrays.copyOfRange(deviceIndexes, start, Math.min(deviceIndexes.length, start + BATCH_SIZE));
                int[] batchOwnCells = SurveyCells.findOwnCells(registry, batch, getUseCount);
                int[] batchCells = SurveyCells.findCells(registry, batch, batchOwnCells, getUseCount);
                System.arraycopy(
                        registry.getValues(DeviceField.RATED_WATTS, batch), 0, ratedWatts, start, batch.length);
                for (int i = 0; i < batch.length; i++) {
                    ownCells[start + i] = (char) batchOwnCells[i];
                    deviceCells[start + i] = (char) batchCells[i];
                }
            });
            for (int i = 0; i < deviceIndexes.length; i++) {
                addDevice(ownCells[i], deviceCells[i], ratedWatts[i], getUseCount.applyAsInt(deviceIndexes[i]));
            }
        }

        private IntStream streamTasks(int taskCount) {
            IntStream tasks = IntStream.range(0, taskCount);
            return deviceIndexes.length > KeyedOrder.MAX_SEQUENTIAL_COUNT ? tasks.parallel() : tasks;
        }

        private void addDevice(int ownCell, int cell, int ratedWatts, int useCount) {
            if (Double.isNaN(ratiosByOwnCell[ownCell])) {
                ratiosByOwnCell[ownCell] = ratios.getRatio(ownCell);
            }
            totalControllableWatts[cell] += ratiosByOwnCell[ownCell] * ratedWatts;
            if (deviceCounts[cell]++ == 0) {
                occupiedCells.add(cell);
            }
            unusedCounts[cell] += useCount == 0 ? 1 : 0;
            totalRatedWatts[cell] += ratedWatts;
        }

        /** @param earlierBlocks if there are any, the devices of shared homes join them */
        EventDesign createDesign(ClassSize minimum, List<LevelRange> earlierBlocks) {
            design.setSurveyMillis(scan.timeMillis());
            List<LevelRange> homeBlocks = earlierBlocks.isEmpty() ? divideHomes() : earlierBlocks;
            for (int classIndex = 0; classIndex < SurveyCells.CLASS_COUNT; classIndex++) {
                int firstCell = SurveyCells.toCell(classIndex, 0, 0);
                int[] classCells = listCells(firstCell, SurveyCells.toCell(classIndex + 1, 0, 0));
                if (firstCell >= SurveyCells.FIRST_HOME_CELL) {
                    for (LevelRange block : homeBlocks) {
                        int[] cells = IntStream.of(classCells)
                                .filter(block::containsCell)
                                .toArray();
                        if (hasSize(cells, minimum)) {
                            addStratum(cells, block, block.firstUsageLevel() > 0, /* isLargeSizeClass= */ false);
                        }
                    }
                } else if (hasSize(classCells, minimum)) {
                    divideClass(classCells);
                }
            }
            return design.addAllStratumBitPlanes(
                            streamTasks(Integer.SIZE - Integer.numberOfLeadingZeros(design.getStrataCount()))
                                    .mapToObj(bit -> Bitmaps.encodeBitmap(createBitPlane(bit)))
                                    .toList())
                    .build();
        }

        private int[] listCells(int firstCell, int endCell) {
            return occupiedCells
                    .intStream()
                    .filter(cell -> cell >= firstCell && cell < endCell)
                    .sorted()
                    .toArray();
        }

        private boolean hasSize(int[] cells, ClassSize minimum) {
            return cells.length > 0
                    && sumCells(deviceCounts, cells) >= minimum.deviceCount()
                    && sumCells(unusedCounts, cells) >= minimum.unusedCount();
        }

        private void divideClass(int[] classCells) {
            List<int[]> usageClasses = splitCells(classCells, SurveyCells::getUsageLevel, LEAST_USED_FRACTION);
            for (int usageClass = 0; usageClass < usageClasses.size(); usageClass++) {
                List<int[]> sizeClasses = splitBySize(usageClasses.get(usageClass));
                for (int sizeClass = 0; sizeClass < sizeClasses.size(); sizeClass++) {
                    int[] cells = sizeClasses.get(sizeClass);
                    addStratum(cells, findLevels(cells), usageClass > 0, sizeClass > 0);
                }
            }
        }

        /** Returns up to two ranges of usage with up to four of mixes each. They cover all levels, for the homes that join later. */
        private List<LevelRange> divideHomes() {
            var blocks = new ArrayList<LevelRange>();
            List<int[]> usageClasses = splitCells(
                    listCells(SurveyCells.FIRST_HOME_CELL, SurveyCells.CELL_COUNT),
                    SurveyCells::getUsageLevel,
                    LEAST_USED_FRACTION);
            int firstUsageLevel = 0;
            for (int usageClass = 0; usageClass < usageClasses.size(); usageClass++) {
                int lastUsageLevel = usageClass == usageClasses.size() - 1
                        ? SurveyCells.LEVEL_COUNT - 1
                        : findLevels(usageClasses.get(usageClass)).lastUsageLevel();
                List<int[]> mixClasses = splitBySize(usageClasses.get(usageClass)).stream()
                        .flatMap(half -> splitBySize(half).stream())
                        .toList();
                int firstMix = 0;
                for (int mixClass = 0; mixClass < mixClasses.size(); mixClass++) {
                    int lastMix = mixClass == mixClasses.size() - 1
                            ? SurveyCells.MIX_COUNT - 1
                            : findLevels(mixClasses.get(mixClass)).lastSizeLevel();
                    blocks.add(new LevelRange(firstUsageLevel, lastUsageLevel, firstMix, lastMix));
                    firstMix = lastMix + 1;
                }
                firstUsageLevel = lastUsageLevel + 1;
            }
            return blocks;
        }

        private List<int[]> splitBySize(int[] cells) {
            return splitCells(cells, SurveyCells::getSizeLevel, SMALL_SIZE_FRACTION);
        }

        private RoaringBitmap createBitPlane(int bit) {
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

        private static LevelRange findLevels(int[] cells) {
            IntSummaryStatistics usageLevels =
                    IntStream.of(cells).map(SurveyCells::getUsageLevel).summaryStatistics();
            IntSummaryStatistics sizeLevels =
                    IntStream.of(cells).map(SurveyCells::getSizeLevel).summaryStatistics();
            return new LevelRange(usageLevels.getMin(), usageLevels.getMax(), sizeLevels.getMin(), sizeLevels.getMax());
        }

        private void addStratum(int[] cells, LevelRange levels, boolean isRecentlyUsed, boolean isLargeSizeClass) {
            int classIndex = SurveyCells.getClassIndex(cells[0]);
            double deviceCount = sumCells(deviceCounts, cells);
            design.addStrata(StratumDesign.newBuilder()
                    .setIsRecentlyUsed(isRecentlyUsed)
                    .setIsLargeSizeClass(isLargeSizeClass)
                    .setDeviceType(SurveyCells.getDeviceType(classIndex).name())
                    .setIsEstimated(SurveyCells.isEstimated(classIndex))
                    .setFirstCell(SurveyCells.toCell(classIndex, levels.firstUsageLevel(), levels.firstSizeLevel()))
                    .setLastCell(SurveyCells.toCell(classIndex, levels.lastUsageLevel(), levels.lastSizeLevel()))
                    .setRatedWatts(IntStream.of(cells)
                                    .mapToDouble(cell -> (double) totalRatedWatts[cell])
                                    .sum()
                            / deviceCount)
                    .setControllableWatts(IntStream.of(cells)
                                    .mapToDouble(cell -> totalControllableWatts[cell])
                                    .sum()
                            / deviceCount));
            for (int cell : cells) {
                stratumCodes[cell] = (byte) design.getStrataCount();
            }
        }

        private static int sumCells(int[] counts, int[] cells) {
            return IntStream.of(cells).map(cell -> counts[cell]).sum();
        }
    }
}
