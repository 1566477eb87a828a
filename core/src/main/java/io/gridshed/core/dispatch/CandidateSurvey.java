package io.gridshed.core.dispatch;

import io.gridshed.core.dispatch.proto.EventDesign;
import io.gridshed.core.dispatch.proto.StratumDesign;
import io.gridshed.core.observation.PowerMeasurement;
import io.gridshed.core.region.Bitmaps;
import io.gridshed.core.region.RegionEvent;
import io.gridshed.core.region.RegionState;
import io.gridshed.core.region.proto.EventPhase;
import io.gridshed.core.region.proto.EventSpec;
import io.gridshed.protocol.message.DeviceType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;

/**
 * The candidates for an event, grouped into strata by type, recent use and size. Immutable.
 *
 * @param design has no order key yet
 * @param eligibleCount the devices that would be candidates if all were reporting
 */
record CandidateSurvey(EventDesign design, Strata strata, DurationLimits durationLimits, int eligibleCount) {
    /** A class is split only if both parts have this many members, which keeps control groups large. */
    private static final int MINIMUM_SPLIT_COUNT = 1000;

    /** The least used class is the smallest one with this share of its type, so that it can carry an event. */
    private static final double LEAST_USED_FRACTION = 0.35;

    private static final double SMALL_SIZE_FRACTION = 0.5;
    private static final int USAGE_LEVEL_COUNT = 64;
    private static final int SIZE_LEVEL_COUNT = 64;
    private static final int CELLS_PER_TYPE = USAGE_LEVEL_COUNT * SIZE_LEVEL_COUNT;

    /** Scans the region once. Its cost is linear in the number of eligible devices. */
    static CandidateSurvey takeSurvey(RegionState state, DeviceReports reports, EventSpec spec) {
        RoaringBitmap eligible = state.findEligibleDevices(spec, reports.nowMillis());
        var heldByOthers = new RoaringBitmap();
        for (RegionEvent other : findUnfinishedEvents(state, spec)) {
            // What another event released is still rebounding, and has no comparable control device.
            eligible.andNot(RoaringBitmap.andNot(other.selectedDevices(), other.assignedDevices()));
            heldByOthers.or(other.assignedDevices());
        }
        var histogram = new Histogram(reports, heldByOthers, eligible.isEmpty() ? 0 : eligible.last() + 1);
        eligible.forEach((int deviceIndex) -> histogram.addDevice(deviceIndex));
        EventDesign design = histogram.createDesign();
        Strata strata = Strata.fromDesign(design);
        return new CandidateSurvey(design, strata, new DurationLimits(state, strata), eligible.getCardinality());
    }

    /** Returns the events other than {@code spec}'s that may still hold devices. */
    static List<RegionEvent> findUnfinishedEvents(RegionState state, EventSpec spec) {
        return state.getEvents().stream()
                .filter(event -> event.getPhase() != EventPhase.EVENT_PHASE_FINISHED)
                .filter(event -> !event.getEventId().equals(spec.getEventId()))
                .toList();
    }

    /** Counts devices in cells of (type, usage level, size level). A stratum is a union of cells. */
    private static final class Histogram {
        private final DeviceReports reports;
        private final RoaringBitmap heldByOthers;
        private final int[] deviceCounts = new int[DeviceType.ALL.size() * CELLS_PER_TYPE];
        private final int[] uncurtailedCounts = new int[deviceCounts.length];
        private final long[] controllableWatts = new long[deviceCounts.length];
        private final long[] totalRatedWatts = new long[deviceCounts.length];

        /** The cell index plus 1, or 0 for a device that is no candidate. */
        private final short[] cellCodes;

        Histogram(DeviceReports reports, RoaringBitmap heldByOthers, int deviceCount) {
            this.reports = reports;
            this.heldByOthers = heldByOthers;
            cellCodes = new short[deviceCount];
        }

        void addDevice(int deviceIndex) {
            long measurement = reports.observations().getMeasurement(deviceIndex);
            if (!reports.isRecent(measurement)) {
                return;
            }
            DeviceType type = reports.registry().getDeviceType(deviceIndex);
            int ratedWatts = reports.registry().getRatedWatts(deviceIndex);
            boolean isHeld = heldByOthers.contains(deviceIndex);
            // Counting a running event would put its devices in a stratum without uncurtailed members.
            int eventCount = reports.registry().getSeasonEventCount(deviceIndex) - (isHeld ? 1 : 0);
            int cell = type.ordinal() * CELLS_PER_TYPE
                    + Math.clamp(eventCount, 0, USAGE_LEVEL_COUNT - 1) * SIZE_LEVEL_COUNT
                    + getSizeLevel(ratedWatts);
            cellCodes[deviceIndex] = (short) (cell + 1);
            deviceCounts[cell]++;
            totalRatedWatts[cell] += ratedWatts;
            if (!isHeld) {
                uncurtailedCounts[cell]++;
                controllableWatts[cell] += DeviceReports.getControllableWatts(
                        type, ratedWatts, PowerMeasurement.getPowerWatts(measurement));
            }
        }

        EventDesign createDesign() {
            var design = EventDesign.newBuilder().setSurveyMillis(reports.nowMillis());
            var stratumCodes = new byte[deviceCounts.length + 1];
            for (DeviceType type : DeviceType.ALL) {
                int[] typeCells = IntStream.range(
                                type.ordinal() * CELLS_PER_TYPE, (type.ordinal() + 1) * CELLS_PER_TYPE)
                        .filter(cell -> deviceCounts[cell] > 0)
                        .toArray();
                List<int[]> usageClasses =
                        splitCells(typeCells, cell -> cell % CELLS_PER_TYPE / SIZE_LEVEL_COUNT, LEAST_USED_FRACTION);
                for (int usageClass = 0; usageClass < usageClasses.size(); usageClass++) {
                    List<int[]> sizeClasses = splitCells(
                            usageClasses.get(usageClass), cell -> cell % SIZE_LEVEL_COUNT, SMALL_SIZE_FRACTION);
                    for (int sizeClass = 0; sizeClass < sizeClasses.size(); sizeClass++) {
                        int[] cells = sizeClasses.get(sizeClass);
                        design.addStrata(StratumDesign.newBuilder()
                                .setDeviceType(type.name())
                                .setIsRecentlyUsed(usageClass > 0)
                                .setIsLargeSizeClass(sizeClass > 0)
                                .setRatedWatts(getMean(totalRatedWatts, deviceCounts, cells))
                                .setControllableWatts(getMean(controllableWatts, uncurtailedCounts, cells)));
                        for (int cell : cells) {
                            stratumCodes[cell + 1] = (byte) design.getStrataCount();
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
            var words = new long[Math.ceilDiv(cellCodes.length, Long.SIZE)];
            for (int deviceIndex = 0; deviceIndex < cellCodes.length; deviceIndex++) {
                words[deviceIndex >>> 6] |= (long) (stratumCodes[cellCodes[deviceIndex]] >> bit & 1) << deviceIndex;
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
