package io.gridshed.settlement.verification;

import static io.gridshed.settlement.verification.PageReadings.MISSING;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import io.gridshed.proto.results.TreatedSumsMessage;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Unrounded sums over the credited intervals of the treated devices, and the residuals of their controls. Not thread-safe. */
public final class TreatedSums {
    private final Positions positions;
    private final double[] baselineWh;
    private final double[] loadWh;
    private final long[] deviceCounts;
    private long expectedIntervalCount;
    private long measuredIntervalCount;
    private double squaredShedSum;
    private long noMarginDeviceCount;
    private double noMarginShedWh;

    private double sharedRowShedWh;
    private long overrunShedWh;
    private double extensionBaselineWh;
    private double extensionShedWh;
    private double squaredControlResidualSum;
    private long controlIntervalCount;

    /** By offset, the weights by which a long row's shed is divided in the window; null for equal ones. */
    private final long @Nullable [] rowWeights;

    public TreatedSums(VerificationParameters parameters) {
        this(parameters, /* rowWeights= */ null);
    }

    TreatedSums(VerificationParameters parameters, long @Nullable [] rowWeights) {
        this.rowWeights = rowWeights;
        positions = Positions.computePositions(parameters);
        baselineWh = new double[positions.measuredCount()];
        loadWh = new double[positions.measuredCount()];
        deviceCounts = new long[positions.measuredCount()];
    }

    void addExpectedIntervals(int count) {
        expectedIntervalCount += count;
    }

    void addControl(Baseline baseline, long[] readings) {
        for (int position = positions.windowStart(); position < positions.windowEnd(); position++) {
            if (readings[position] != MISSING && baseline.isDefined(position)) {
                double residualWh = (double) readings[position] - baseline.computeEnergy(position);
                squaredControlResidualSum += residualWh * residualWh;
                controlIntervalCount++;
            }
        }
    }

    void addOverrunShed(long shedWh) {
        overrunShedWh += shedWh;
    }

    /**
     * @param shed the device's shed in the window
     * @param hasVariance tests whether the standard error covers a position
     * @return the shed of the other positions
     */
    double addDevice(
            Baseline baseline,
            long[] readings,
            DeviceCredit credit,
            Baseline.Difference shed,
            IntPredicate hasVariance) {
        int noMarginIntervalCount = 0;
        double deviceNoMarginWh = 0;
        Positions periods = credit.getPositions();
        for (int position = periods.rampInStart(); position < positions.measuredCount(); position++) {
            if (readings[position] == MISSING || !baseline.isDefined(position)) {
                continue;
            }
            double share = credit.getShare(position);
            double energyWh = share * baseline.computeEnergy(position);
            double readingWh = share * (double) readings[position];

            baselineWh[position] += energyWh;
            loadWh[position] += readingWh;
            deviceCounts[position]++;
            if (position >= periods.windowStart() && position < periods.windowEnd()) {
                double shedWh = energyWh - readingWh;
                squaredShedSum += shedWh * shedWh;
                measuredIntervalCount += credit.isExpected(position) ? 1 : 0;
                if (!hasVariance.test(position)) {
                    noMarginIntervalCount++;
                    deviceNoMarginWh += shedWh;
                }
            }
        }
        for (int offset = 0; offset < credit.getHandoverMilliwattHours().length; offset++) {
            baselineWh[positions.windowStart() + offset] += (double) credit.getHandoverMilliwattHours()[offset] / 1000;
        }
        credit.getLongRows().forEach(row -> addLongRow(baseline, readings, credit.getShare(row.start()), row));
        if (noMarginIntervalCount > 0) {
            noMarginDeviceCount++;
            noMarginShedWh +=
                    noMarginIntervalCount == shed.intervalCount() ? (double) shed.roundedWh() : deviceNoMarginWh;
        }
        return deviceNoMarginWh;
    }

    /** Moves the shed of a row's positions outside the window to those inside, so that the window's intervals sum to the total. */
    private void addLongRow(Baseline baseline, long[] readings, double share, IntervalRange row) {
        int windowCount = row.countIntervalsWithin(positions.windowStart(), positions.windowEnd());
        if (windowCount == 0 || readings[row.start()] == MISSING) {
            return;
        }
        double rowShedWh = 0;
        double rowBaselineWh = 0;
        for (int position = row.start(); position < row.end(); position++) {
            rowBaselineWh += share * Math.abs(baseline.computeEnergy(position));
            double shedWh = share * (baseline.computeEnergy(position) - (double) readings[position]);
            baselineWh[position] -= shedWh;
            rowShedWh += shedWh;
        }
        int firstPosition = Math.max(row.start(), positions.windowStart());
        int firstOffset = firstPosition - positions.windowStart();
        long[] weights = rowWeights == null
                ? new long[0]
                : Arrays.copyOfRange(rowWeights, firstOffset, firstOffset + windowCount);
        long weightSum = Arrays.stream(weights).sum();
        for (int index = 0; index < windowCount; index++) {
            baselineWh[firstPosition + index] +=
                    weightSum == 0 ? rowShedWh / windowCount : rowShedWh * (double) weights[index] / (double) weightSum;
        }
        sharedRowShedWh += (1 - share) * rowShedWh;
        // A rebound returns at most what the window and its ramps have shed.
        double extensionFraction = (double)
                        Math.min(row.countIntervals() - windowCount, positions.reboundStart() - positions.rampInStart())
                / row.countIntervals();
        extensionBaselineWh += extensionFraction * rowBaselineWh;
        extensionShedWh += extensionFraction * rowShedWh;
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
        sharedRowShedWh += other.sharedRowShedWh;
        overrunShedWh += other.overrunShedWh;
        extensionBaselineWh += other.extensionBaselineWh;
        extensionShedWh += other.extensionShedWh;
        squaredControlResidualSum += other.squaredControlResidualSum;
        controlIntervalCount += other.controlIntervalCount;
    }

    /** @param position counts intervals from the start of the ramp-in */
    public double getBaselineWh(int position) {
        return baselineWh[positions.rampInStart() + position];
    }

    public long getLoadWh(int position) {
        return Math.round(loadWh[positions.rampInStart() + position]);
    }

    public long getDeviceCount(int position) {
        return deviceCounts[positions.rampInStart() + position];
    }

    /** Returns the shed of the window's long rows, each multiplied by the other events' share of it. */
    public double getSharedRowShedWh() {
        return sharedRowShedWh;
    }

    /** Returns how much shed or rebound the long rows can have outside the window: their baseline there, plus their mean shed. */
    public double computeExtensionBoundWh() {
        return extensionBaselineWh + Math.abs(extensionShedWh);
    }

    /** Returns the mean square of a control's residual in one interval of the window. */
    public double computeControlMeanSquare() {
        return squaredControlResidualSum / (double) Math.max(1, controlIntervalCount);
    }

    public long getOverrunShedWh() {
        return overrunShedWh;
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

    public double getNoMarginShedWh() {
        return noMarginShedWh;
    }

    public TreatedSumsMessage toProto() {
        return TreatedSumsMessage.newBuilder()
                .addAllBaselineWh(Doubles.asList(baselineWh))
                .addAllLoadWh(Doubles.asList(loadWh))
                .addAllDeviceCounts(Longs.asList(deviceCounts))
                .setExpectedIntervalCount(expectedIntervalCount)
                .setMeasuredIntervalCount(measuredIntervalCount)
                .setSquaredShedSum(squaredShedSum)
                .setNoMarginDeviceCount(noMarginDeviceCount)
                .setNoMarginShedWh(noMarginShedWh)
                .setSharedRowShedWh(sharedRowShedWh)
                .setOverrunShedWh(overrunShedWh)
                .setExtensionBaselineWh(extensionBaselineWh)
                .setExtensionShedWh(extensionShedWh)
                .setSquaredControlResidualSum(squaredControlResidualSum)
                .setControlIntervalCount(controlIntervalCount)
                .build();
    }

    public static TreatedSums fromProto(TreatedSumsMessage message, VerificationParameters parameters) {
        var decoded = new TreatedSums(parameters);
        Arrays.setAll(decoded.baselineWh, message::getBaselineWh);
        Arrays.setAll(decoded.loadWh, message::getLoadWh);
        Arrays.setAll(decoded.deviceCounts, message::getDeviceCounts);
        decoded.expectedIntervalCount = message.getExpectedIntervalCount();
        decoded.measuredIntervalCount = message.getMeasuredIntervalCount();
        decoded.squaredShedSum = message.getSquaredShedSum();
        decoded.noMarginDeviceCount = message.getNoMarginDeviceCount();
        decoded.noMarginShedWh = message.getNoMarginShedWh();
        decoded.sharedRowShedWh = message.getSharedRowShedWh();
        decoded.overrunShedWh = message.getOverrunShedWh();
        decoded.extensionBaselineWh = message.getExtensionBaselineWh();
        decoded.extensionShedWh = message.getExtensionShedWh();
        decoded.squaredControlResidualSum = message.getSquaredControlResidualSum();
        decoded.controlIntervalCount = message.getControlIntervalCount();
        return decoded;
    }
}
