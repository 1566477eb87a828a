package io.gridshed.dispatch;

import io.gridshed.cellstate.CellState;
import io.gridshed.cellstate.ReturnLimitShares;
import io.gridshed.dispatch.plan.ReturnModel;
import io.gridshed.proto.cell.EventScope;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.plan.FeederExcess;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.device.DeviceRegistry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * A feeder that has a rebound limit, and its part of an event's rebound. The order of return is random, so a feeder that
 * returns over some window has that fraction of what the whole region would have.
 *
 * @param devices the event's devices on the feeder
 * @param limitWatts the event's part of the feeder's limit
 * @param noiseWatts by how much the rebound of these few devices can exceed its expectation
 */
record FeederShare(String feeder, RoaringBitmap devices, double fraction, double limitWatts, double noiseWatts) {
    /** In rated powers: 2.5 standard deviations of the difference of two loads that are each on half of the time. */
    private static final double NOISE_RATIO = 1.75;

    /** The noise counts up to this multiple of the expected rebound, so devices that do not rebound have no excess. */
    private static final double MAX_NOISE_RATIO = 4;

    /**
     * Returns the limited feeders that have some of the selection.
     *
     * @param getSelection called only if a feeder has a limit
     * @param model the devices at the end of {@code spec}
     */
    static List<FeederShare> listShares(
            CellState state,
            DispatchSettings settings,
            String eventId,
            EventSpec spec,
            Supplier<ExpectedSelection> getSelection,
            ReturnModel model) {
        Map<String, Long> limits = state.getFeederLimits();
        if (limits.isEmpty()) {
            return List.of();
        }
        DeviceRegistry registry = state.getRegistry();
        ExpectedSelection selection = getSelection.get();
        RoaringBitmap devices = selection.devices();
        IntToDoubleFunction getWeight = selection.getWeight();
        var totalRatedWatts = new double[DeviceType.ALL.size()];
        devices.forEach((int deviceIndex) ->
                totalRatedWatts[registry.getDeviceType(deviceIndex).ordinal()] +=
                        getWeight.applyAsDouble(deviceIndex) * registry.getRatedWatts(deviceIndex));
        double[] usedRatedWatts = DeviceType.ALL.stream()
                .mapToDouble(model::getReturningRatedWatts)
                .toArray();
        double[] typeFractions =
                DeviceType.ALL.stream().mapToDouble(model::getDeferredFraction).toArray();
        var others = new OverlappingReturns(state, settings, eventId, spec, model);
        List<FeederShare> shares = new ArrayList<>();
        limits.forEach((feeder, limitWatts) -> {
            RoaringBitmap all = state.findDevicesInScope(
                    EventScope.newBuilder().addFeeders(feeder).build(), new RoaringBitmap());
            RoaringBitmap members = RoaringBitmap.and(all, devices);
            double fraction = 0;
            double usedCount = 0;
            double variance = 0;
            for (int deviceIndex : members.toArray()) {
                int type = registry.getDeviceType(deviceIndex).ordinal();
                double ratedWatts = registry.getRatedWatts(deviceIndex);
                double weightPerWatt =
                        getWeight.applyAsDouble(deviceIndex) / Math.max(Double.MIN_NORMAL, totalRatedWatts[type]);
                double probability = Math.min(1, usedRatedWatts[type] * weightPerWatt);
                fraction += typeFractions[type] * ratedWatts * weightPerWatt;
                usedCount += probability;
                variance += probability * ratedWatts * ratedWatts;
            }
            if (fraction > 0) {
                double regionWatts =
                        ReturnLimitShares.getFeederFraction(spec.getFeederFractions(), feeder) * limitWatts;
                shares.add(new FeederShare(
                        feeder,
                        members,
                        fraction,
                        others.divideLimit(regionWatts, all, usedCount),
                        NOISE_RATIO * Math.sqrt(variance)));
            }
        });
        return shares;
    }

    /**
     * Returns the excesses of {@code feeders}, in descending order.
     *
     * @param regionPeakWatts the peak at the region's own rate of return, which no feeder exceeds
     */
    static List<FeederExcess> listExcesses(
            List<FeederShare> feeders, EventSpec spec, WindowPeaks peaks, double regionPeakWatts) {
        return selectLargest(feeders.stream().map(feeder -> {
            double peakWatts = Math.min(
                    regionPeakWatts,
                    peaks.getPeakWatts(Math.min(spec.getRestoreWindowMillis(), feeder.findWindowMillis(peaks))));
            return FeederExcess.newBuilder()
                    .setFeeder(feeder.feeder)
                    .setExcessWatts((long) (feeder.fraction * peakWatts
                            + Math.min(MAX_NOISE_RATIO * feeder.fraction * peakWatts, feeder.noiseWatts)
                            - feeder.limitWatts))
                    .build();
        }));
    }

    /** Keeps the largest excess of each feeder. */
    static List<FeederExcess> selectLargest(Stream<FeederExcess> excesses) {
        Set<String> feeders = new HashSet<>();
        return excesses.filter(excess -> excess.getExcessWatts() > 0)
                .sorted(Comparator.comparingLong(FeederExcess::getExcessWatts).reversed())
                .filter(excess -> feeders.add(excess.getFeeder()))
                .toList();
    }

    /** Returns the window over which the feeder's devices have to return. */
    long findWindowMillis(WindowPeaks peaks) {
        return peaks.findWindowMillis(getRegionLimitWatts());
    }

    /** Returns the rebound of the whole region at which the feeder reaches its limit. */
    double getRegionLimitWatts() {
        return Math.max(limitWatts / 2, limitWatts - noiseWatts) / fraction;
    }
}
