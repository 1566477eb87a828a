package io.gridshed.connector.ocpp;

import com.google.common.primitives.Ints;
import org.jspecify.annotations.Nullable;

/** The present power and state of a charger's outlet. */
final class OutletMeter {
    /** A register has whole Wh, so a power derived over this time is within 360 W. */
    private static final long MIN_DERIVATION_MILLIS = 10_000;

    private static final long MAX_DERIVATION_MILLIS = 120_000;
    private static final int MAX_STANDBY_WATTS = 100;
    private static final long MILLIS_PER_HOUR = 3_600_000;

    private final int ratedWatts;
    private ChargerReport.@Nullable OutletState state;
    private long stateSinceMillis;

    /** A recent sample of the outlet with a register. */
    private @Nullable MeterSample reference;

    OutletMeter(int ratedWatts) {
        this.ratedWatts = ratedWatts;
    }

    void setState(ChargerReport.OutletState newState, long nowMillis) {
        if (state != newState) {
            state = newState;
            stateSinceMillis = nowMillis;
        }
    }

    /** In 2.0.1 a charger need not report that it has left the idle state. */
    void recordPower(int powerWatts) {
        if (state == ChargerReport.OutletState.IDLE && powerWatts > MAX_STANDBY_WATTS) {
            state = null;
        }
    }

    /** Returns whether the charger has said that it draws no power. */
    boolean isStopped() {
        return state != null && state != ChargerReport.OutletState.CHARGING;
    }

    /** Returns since when the charger has withheld power from a vehicle, or {@link Long#MAX_VALUE}. */
    long getSuspendedSinceMillis() {
        return state == ChargerReport.OutletState.SUSPENDED_BY_CHARGER ? stateSinceMillis : Long.MAX_VALUE;
    }

    /**
     * Returns the power of a current sample, or else the register's mean rate, or {@link MeterSample#UNKNOWN}. Currents
     * are never used, because some firmware reports their direction wrongly.
     */
    int measurePower(MeterSample sample) {
        MeterSample previous = reference;
        long elapsedMillis = previous == null ? Long.MAX_VALUE : sample.timeMillis() - previous.timeMillis();
        if (sample.energyWattHours() == MeterSample.UNKNOWN || elapsedMillis < MIN_DERIVATION_MILLIS) {
            return sample.powerWatts();
        }
        reference = sample;
        if (sample.powerWatts() != MeterSample.UNKNOWN
                || previous == null
                || elapsedMillis > MAX_DERIVATION_MILLIS
                || sample.energyWattHours() < previous.energyWattHours()) {
            return sample.powerWatts();
        }
        return Ints.saturatedCast(
                (sample.energyWattHours() - previous.energyWattHours()) * MILLIS_PER_HOUR / elapsedMillis);
    }

    /** Returns whether a register of the whole charger continues the outlet's. Otherwise it is another meter, such as the home's. */
    boolean isSameMeter(MeterSample sample) {
        if (reference == null) {
            return false;
        }
        long elapsedMillis = Math.abs(sample.timeMillis() - reference.timeMillis()) + 1000;
        return Math.abs(sample.energyWattHours() - reference.energyWattHours())
                <= 1 + 2.0 * ratedWatts * elapsedMillis / MILLIS_PER_HOUR;
    }
}
