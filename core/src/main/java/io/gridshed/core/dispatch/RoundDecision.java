package io.gridshed.core.dispatch;

import io.gridshed.core.dispatch.proto.StratumGains;
import io.gridshed.core.observation.PowerMeasurement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Collects the additions and releases of one round, and their expected effect. */
final class RoundDecision {
    private final DevicePools pools;
    private final SupplyCurve supply;
    private final List<StratumResponse> responses;

    private final int[] releasableCounts;
    private final int[] releaseCounts;
    private SupplyCurve.Allocation additions;

    RoundDecision(DevicePools pools, SupplyCurve supply, List<StratumResponse> responses) {
        this.pools = pools;
        this.supply = supply;
        this.responses = responses;

        releasableCounts = new int[responses.size()];
        Arrays.setAll(releasableCounts, pools::countReleasable);
        releaseCounts = new int[responses.size()];
        additions = new SupplyCurve.Allocation(new int[responses.size()], new int[responses.size()]);
    }

    void addWatts(double watts) {
        additions = supply.allocateWatts(watts);
    }

    /** Releases the same share of every stratum's releasable devices. */
    void releaseWatts(double watts) {
        double releasableWatts = 0;
        for (int i = 0; i < releaseCounts.length; i++) {
            releasableWatts += (releasableCounts[i] - releaseCounts[i]) * getReleaseWatts(i);
        }
        double fraction = watts >= releasableWatts ? 1 : watts / releasableWatts;
        for (int i = 0; i < releaseCounts.length; i++) {
            releaseDevices(i, (int) Math.round(fraction * (releasableCounts[i] - releaseCounts[i])));
        }
    }

    void releaseDevices(int stratumIndex, int deviceCount) {
        releaseCounts[stratumIndex] =
                Math.min(releasableCounts[stratumIndex], releaseCounts[stratumIndex] + deviceCount);
    }

    /** Returns the change of shed that the decision is expected to cause. */
    double getAdjustmentWatts() {
        double watts = supply.getWatts(additions);
        for (int i = 0; i < releaseCounts.length; i++) {
            watts -= (releaseCounts[i] + pools.countRotating(i)) * getReleaseWatts(i);
        }
        return watts;
    }

    RoaringBitmap takeAdditions(EventIndex index) {
        return pools.takeAdditions(index, additions);
    }

    RoaringBitmap takeReleases(EventIndex index) {
        return pools.takeReleases(index, releaseCounts);
    }

    /** Returns each stratum's gains with the power of its {@code released} devices, for the next round to compare. */
    List<StratumGains> createGains(RoaringBitmap released, DeviceReports reports) {
        var allGains = new ArrayList<StratumGains>();
        for (int i = 0; i < responses.size(); i++) {
            var power = new Moments();
            RoaringBitmap.and(released, pools.strata().getMembers(i)).forEach((int deviceIndex) -> {
                long measurement = reports.observations().getMeasurement(deviceIndex);
                if (PowerMeasurement.isCurtailed(measurement)) {
                    power.addValue(PowerMeasurement.getPowerWatts(measurement));
                }
            });
            StratumGains gains = responses.get(i).gains();
            allGains.add(
                    power.getCount() > 0
                            ? gains.toBuilder()
                                    .setReleasedPowerWatts(power.getMean())
                                    .build()
                            : gains);
        }
        return allGains;
    }

    private double getReleaseWatts(int stratumIndex) {
        return responses.get(stratumIndex).releaseWatts();
    }
}
