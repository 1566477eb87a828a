package io.gridshed.simulator.appliance;

import io.gridshed.protocol.message.MeteringKind;
import org.jspecify.annotations.Nullable;

/** What a device reports of its appliance's power and energy. Times are wall milliseconds. */
final class Meter implements Cloneable {
    private static final double SUNRISE_HOUR = 6;
    private static final double DAYLIGHT_HOURS = 14;

    /** Scales the difference of two uniform values to a standard deviation of 1. */
    private static final double TRIANGULAR_SCALE = Math.sqrt(6);

    private Appliance appliance;
    private final MeteringClass metering;
    private final int enrolledWatts;
    private final float solarPeakWatts;
    private final float noiseSigma;
    private @Nullable FaultyMeter fault;

    private double energyWattMillis;
    private float refreshedWatts;
    private long nextRefreshMillis;

    /** @param appliance must be at its origin */
    Meter(Appliance appliance, MeteringClass metering, int enrolledWatts, double solarPeakWatts, double noiseSigma) {
        this.appliance = appliance;
        this.metering = metering;
        this.enrolledWatts = enrolledWatts;
        this.solarPeakWatts = (float) solarPeakWatts;
        this.noiseSigma = (float) noiseSigma;
        energyWattMillis = appliance.getEnergyWattHours() * ApplianceClock.MILLIS_PER_HOUR;
        refreshedWatts = (float) measurePresentPower(appliance.getPowerWatts());
        long phaseMillis = (long) (appliance.drawUniform(0, "refresh phase") * metering.refreshS() * 1000);
        nextRefreshMillis =
                metering.refreshS() == 0 ? Long.MAX_VALUE : appliance.clock.originMillis() + 1 + phaseMillis;
    }

    /** Makes the meter faulty. The appliance must still be at its origin. */
    void injectFault(MeterFault injected, TimelineStart timeline, int maximumWatts) {
        fault = new FaultyMeter(injected, timeline, maximumWatts, refreshedWatts);
        refreshedWatts = (float) readPower(appliance.clock.originMillis());
    }

    Meter copyState(Appliance applianceCopy) throws CloneNotSupportedException {
        var copy = (Meter) clone();
        copy.appliance = applianceCopy;
        copy.fault = fault == null ? null : fault.copyState();
        return copy;
    }

    boolean canReportImpossibleValues() {
        return fault != null && fault.canReportImpossibleValues();
    }

    MeteringKind getKind() {
        return metering.kind();
    }

    /** Counts a period within one step of the appliance, in which no command took effect. */
    void countPeriod(long fromMillis, long toMillis, double meanWatts) {
        double measuredWatts = measurePresentPower(meanWatts);
        energyWattMillis += fault == null
                ? measuredWatts * (double) (toMillis - fromMillis)
                : fault.countEnergy(fromMillis, toMillis, measuredWatts);
        while (nextRefreshMillis <= toMillis) {
            refreshedWatts = (float) readPower(nextRefreshMillis);
            nextRefreshMillis += metering.refreshS() * 1000L;
        }
    }

    double getPowerWatts(long nowMillis) {
        return metering.refreshS() == 0 ? readPower(nowMillis) : refreshedWatts;
    }

    double getEnergyWattHours() {
        return energyWattMillis / ApplianceClock.MILLIS_PER_HOUR;
    }

    /** Returns the mean power reported for an interval before the origin, whose true mean was {@code trueWatts}. */
    double getHistoryWatts(long startMillis, int intervalSeconds, double trueWatts) {
        ApplianceClock clock = appliance.clock;
        double stepCount = Math.max(1, intervalSeconds * 1000.0 / clock.getStepMillis());
        double relativeError = drawRelativeError(startMillis) / Math.sqrt(stepCount);
        return distortPower(
                startMillis, measurePower(trueWatts, clock.getMiddleHour(startMillis, intervalSeconds), relativeError));
    }

    private double readPower(long timeMillis) {
        return distortPower(timeMillis, measurePresentPower(appliance.getPowerWattsAt(timeMillis)));
    }

    private double distortPower(long timeMillis, double measuredWatts) {
        return fault == null ? measuredWatts : fault.distortPower(timeMillis, measuredWatts);
    }

    private double measurePresentPower(double trueWatts) {
        return measurePower(trueWatts, appliance.getStepHour(), drawRelativeError(appliance.getStepIndex()));
    }

    private double measurePower(double trueWatts, double hour, double relativeError) {
        if (metering.kind() == MeteringKind.RUNTIME) {
            return enrolledWatts * appliance.toRunningFraction(trueWatts);
        }
        return (trueWatts - getSolarWatts(hour)) * (1 + relativeError);
    }

    /** The output follows a half sine between sunrise and sunset. */
    private double getSolarWatts(double hour) {
        if (solarPeakWatts == 0) {
            return 0;
        }
        double dayFraction = (ApplianceClock.toHourOfDay(hour) - SUNRISE_HOUR) / DAYLIGHT_HOURS;
        return dayFraction > 0 && dayFraction < 1 ? solarPeakWatts * Math.sin(Math.PI * dayFraction) : 0;
    }

    private double drawRelativeError(long counter) {
        if (noiseSigma == 0) {
            return 0;
        }
        double difference = appliance.drawUniform(counter, "noise") - appliance.drawUniform(counter, "noise offset");
        return noiseSigma * TRIANGULAR_SCALE * difference;
    }
}
