package io.gridshed.dispatch;

import io.gridshed.protocol.message.DeviceType;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** Collects the additions and releases of one round, and their expected effect. */
final class RoundDecision {
    private static final int BISECTION_COUNT = 30;

    /** Below 1 by less than the controller's deadband, so that a rounding error keeps no surplus device. */
    private static final double WHOLE_DEVICE_FRACTION = 0.999;

    private final DevicePools pools;
    private final SupplyCurve supply;
    private final List<StratumResponse> responses;

    private final int[] unitSizes;
    private final int[] releasableCounts;
    private final int[] releaseCounts;
    private SupplyCurve.Allocation additions;

    RoundDecision(DevicePools pools, SupplyCurve supply, List<StratumResponse> responses) {
        this.pools = pools;
        this.supply = supply;
        this.responses = responses;

        unitSizes = pools.computeUnitSizes();
        releasableCounts = new int[responses.size()];
        Arrays.setAll(releasableCounts, pools::countReleasable);
        releaseCounts = new int[responses.size()];
        additions = new SupplyCurve.Allocation(new int[responses.size()], new int[responses.size()]);
    }

    /**
     * Adds devices for {@code watts} of shed, or until their commanded load reaches {@code headroomWatts}.
     *
     * @return whether {@code headroomWatts} reduced the addition
     */
    boolean addWatts(double watts, CommandedLoad load, double headroomWatts) {
        SupplyCurve.Allocation requested = supply.allocateUnits(watts, unitSizes);
        double requestedWatts = supply.getWatts(requested);
        if (load.getAddedWatts(requested) <= headroomWatts) {
            additions = requested;
        } else if (headroomWatts > 0) {
            double lowWatts = 0;
            double highWatts = requestedWatts;
            for (int i = 0; i < BISECTION_COUNT; i++) {
                double middleWatts = (lowWatts + highWatts) / 2;
                if (load.getAddedWatts(supply.allocateUnits(middleWatts, unitSizes)) < headroomWatts) {
                    lowWatts = middleWatts;
                } else {
                    highWatts = middleWatts;
                }
            }
            // Rounding up lets a target below the load of one device select that device.
            additions = supply.allocateUnits(highWatts, unitSizes);
        }
        return supply.getWatts(additions) < requestedWatts;
    }

    /**
     * Releases the same share of every stratum's releasable devices. Additions round up to whole devices, so less than
     * one device is not released: the next round would replace it.
     */
    void releaseWatts(double watts) {
        double releasableWatts = 0;
        double smallestWatts = Double.POSITIVE_INFINITY;
        for (int i = 0; i < releaseCounts.length; i++) {
            releasableWatts += (releasableCounts[i] - releaseCounts[i]) * getReleaseWatts(i);
            if (releasableCounts[i] > releaseCounts[i]) {
                smallestWatts = Math.min(smallestWatts, getReleaseWatts(i));
            }
        }
        if (watts >= WHOLE_DEVICE_FRACTION * smallestWatts) {
            releaseFraction(watts >= releasableWatts ? 1 : watts / releasableWatts);
        }
    }

    /** Releases {@code fraction} of the devices that are still releasable. */
    void releaseFraction(double fraction) {
        for (int i = 0; i < releaseCounts.length; i++) {
            releaseDevices(i, (int) Math.round(fraction * (releasableCounts[i] - releaseCounts[i])));
        }
    }

    /** Rounds {@code deviceCount} down to whole units. */
    void releaseDevices(int stratumIndex, int deviceCount) {
        int totalCount = releaseCounts[stratumIndex] + deviceCount;
        releaseCounts[stratumIndex] = totalCount >= releasableCounts[stratumIndex]
                ? releasableCounts[stratumIndex]
                : totalCount / unitSizes[stratumIndex] * unitSizes[stratumIndex];
    }

    /** Returns the change of shed that the decision is expected to cause. */
    double getAdjustmentWatts() {
        double watts = supply.getWatts(additions);
        for (int i = 0; i < releaseCounts.length; i++) {
            watts -= (releaseCounts[i] + pools.countRotating(i)) * getReleaseWatts(i);
        }
        return watts;
    }

    /** Returns the loss of shed from this round's rotation, with each device type weighted by {@code getFraction}. */
    double getRotatingWatts(ToDoubleFunction<DeviceType> getFraction) {
        return IntStream.range(0, releaseCounts.length)
                .mapToDouble(i -> pools.countRotating(i)
                        * getReleaseWatts(i)
                        * getFraction.applyAsDouble(pools.strata().getDeviceType(i)))
                .sum();
    }

    /** Returns the expected shed of the additions that are among {@code devices}. */
    double getAddedWatts(EventIndex index, RoaringBitmap devices) {
        if (devices.isEmpty()) {
            return 0;
        }
        return getYieldWatts(RoaringBitmap.and(takeAdditions(index), devices));
    }

    /** Returns the shed that adding {@code devices} would supply. */
    double getYieldWatts(RoaringBitmap devices) {
        int[] counts = pools.strata().countMembers(devices);
        return supply.getWatts(new SupplyCurve.Allocation(counts, new int[counts.length]));
    }

    RoaringBitmap takeAdditions(EventIndex index) {
        return pools.takeAdditions(index, supply, additions);
    }

    RoaringBitmap takeReleases(EventIndex index) {
        return pools.takeReleases(index, releaseCounts);
    }

    private double getReleaseWatts(int stratumIndex) {
        return responses.get(stratumIndex).releaseWatts();
    }
}
