package io.gridshed.core.verification;

import static io.gridshed.core.verification.PageReadings.MISSING;

import java.util.function.IntPredicate;

/** Unrounded sums over the credited intervals of the treated devices. Not thread-safe. */
public final class TreatedSums {
    private final Positions positions;
    private final double[] baselineWh;
    private final long[] loadWh;
    private final long[] deviceCounts;
    private long expectedIntervalCount;
    private long measuredIntervalCount;
    private double squaredShedSum;
    private long noMarginDeviceCount;
    private double noMarginShedWh;
    private double squaredNoMarginShedSum;

    public TreatedSums(VerificationParameters parameters) {
        positions = Positions.computePositions(parameters);
        baselineWh = new double[positions.measuredCount()];
        loadWh = new long[positions.measuredCount()];
        deviceCounts = new long[positions.measuredCount()];
    }

    void addExpectedIntervals(int count) {
        expectedIntervalCount += count;
    }

    /**
     * @param shed the device's shed in the window
     * @param hasVariance tests whether the standard error covers a position
     */
    void addDevice(Baseline baseline, long[] readings, Baseline.Difference shed, IntPredicate hasVariance) {
        int noMarginIntervalCount = 0;
        double deviceNoMarginWh = 0;
        for (int position = 0; position < positions.measuredCount(); position++) {
            if (readings[position] == MISSING || !baseline.isDefined(position)) {
                continue;
            }
            double energyWh = baseline.computeEnergy(position);
            baselineWh[position] += energyWh;
            loadWh[position] += readings[position];
            deviceCounts[position]++;
            if (position >= positions.windowStart() && position < positions.windowEnd()) {
                double shedWh = energyWh - (double) readings[position];
                squaredShedSum += shedWh * shedWh;
                if (!hasVariance.test(position)) {
                    noMarginIntervalCount++;
                    deviceNoMarginWh += shedWh;
                }
            }
        }
        measuredIntervalCount += shed.intervalCount();
        if (noMarginIntervalCount > 0) {
            noMarginDeviceCount++;
            squaredNoMarginShedSum += deviceNoMarginWh * deviceNoMarginWh;
            noMarginShedWh +=
                    noMarginIntervalCount == shed.intervalCount() ? (double) shed.roundedWh() : deviceNoMarginWh;
        }
    }

    /** Adds {@code other}. Floating-point sums depend on their order, so add pages in ascending order. */
    public void addSums(TreatedSums other) {
        for (int position = 0; position < positions.measuredCount(); position++) {
            baselineWh[position] += other.baselineWh[position];
            loadWh[position] += other.loadWh[position];
            deviceCounts[position] += other.deviceCounts[position];
        }
        expectedIntervalCount += other.expectedIntervalCount;
        measuredIntervalCount += other.measuredIntervalCount;
        squaredShedSum += other.squaredShedSum;
        noMarginDeviceCount += other.noMarginDeviceCount;
        noMarginShedWh += other.noMarginShedWh;
        squaredNoMarginShedSum += other.squaredNoMarginShedSum;
    }

    /** @param position counts intervals from the start of the ramp-in */
    public double getBaselineWh(int position) {
        return baselineWh[position];
    }

    public long getLoadWh(int position) {
        return loadWh[position];
    }

    public long getDeviceCount(int position) {
        return deviceCounts[position];
    }

    /** Returns the intervals of the window that belong to this event, summed over the treated devices. */
    public long getExpectedIntervalCount() {
        return expectedIntervalCount;
    }

    /** Returns how many of the expected intervals have a usable reading and a baseline. */
    public long getMeasuredIntervalCount() {
        return measuredIntervalCount;
    }

    /** Returns the sum of the squared shed of the measured intervals. */
    public double getSquaredShedSum() {
        return squaredShedSum;
    }

    public long getNoMarginDeviceCount() {
        return noMarginDeviceCount;
    }

    /** Returns the sum over the devices of the square of their part of {@link #getNoMarginShedWh}. */
    public double getSquaredNoMarginShedSum() {
        return squaredNoMarginShedSum;
    }

    public double getNoMarginShedWh() {
        return noMarginShedWh;
    }
}
