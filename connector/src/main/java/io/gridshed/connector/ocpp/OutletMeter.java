package io.gridshed.connector.ocpp;

import com.google.common.primitives.Ints;
import org.jspecify.annotations.Nullable;

/** The present power, state and transaction of a charger's outlet. */
final class OutletMeter {
    /** A register has whole Wh, so a power derived over this time is within 360 W. */
    private static final long MIN_DERIVATION_MILLIS = 10_000;

    private static final long MAX_DERIVATION_MILLIS = 120_000;
    private static final int MAX_STANDBY_WATTS = 100;
    private static final long MILLIS_PER_HOUR = 3_600_000;

    /** Within this time of a sample with the power, no power is derived. */
    private static final long MEASURED_POWER_TIMEOUT_MILLIS = 50_000;

    /** @param id null if the charger has not named it on this connection */
    record Transaction(@Nullable String id) {}

    private @Nullable Transaction transaction;
    private long measuredPowerMillis;
    private int lastPowerWatts;
    private ChargerReport.@Nullable OutletState state;
    private long stateSinceMillis;

    /** A recent sample of the outlet with a register. */
    private @Nullable MeterSample reference;

    void recordReport(ChargerReport report, long nowMillis) {
        if (report.state() != null && report.state() != state) {
            state = report.state();
            stateSinceMillis = nowMillis;
        }
        if (report.endsTransaction()) {
            if (transaction == null
                    || transaction.id() == null
                    || report.transactionId() == null
                    || report.transactionId().equals(transaction.id())) {
                transaction = null;
                lastPowerWatts = 0;
            }
        } else if (report.transactionId() != null) {
            transaction = new Transaction(report.transactionId());
        } else if (transaction == null && report.state() != null && state != ChargerReport.OutletState.IDLE) {
            transaction = new Transaction(null);
        }
    }

    /** Returns null unless the charger's reports show a transaction. */
    @Nullable
    Transaction getTransaction() {
        return transaction;
    }

    /** Returns 0 before the first sample. */
    int getPowerWatts() {
        return isStopped() ? 0 : lastPowerWatts;
    }

    boolean isDrawingPower() {
        return getPowerWatts() > MAX_STANDBY_WATTS;
    }

    boolean isCharging() {
        return state == ChargerReport.OutletState.CHARGING;
    }

    boolean isSuspended() {
        return state == ChargerReport.OutletState.SUSPENDED_BY_CHARGER;
    }

    /** In 2.0.1 a charger need not report that it has left the idle state. */
    void recordPower(int powerWatts) {
        lastPowerWatts = powerWatts;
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
        return isSuspended() ? stateSinceMillis : Long.MAX_VALUE;
    }

    /**
     * Returns the power of a current sample, or else the register's mean rate, or {@link MeterSample#UNKNOWN}. Currents
     * are never used, because some firmware reports their direction wrongly.
     */
    int measurePower(MeterSample sample) {
        if (sample.powerWatts() != MeterSample.UNKNOWN) {
            measuredPowerMillis = sample.timeMillis();
        }
        MeterSample previous = reference;
        long elapsedMillis = previous == null ? Long.MAX_VALUE : sample.timeMillis() - previous.timeMillis();
        if (sample.energyWattHours() == MeterSample.UNKNOWN || elapsedMillis < MIN_DERIVATION_MILLIS) {
            return sample.powerWatts();
        }
        reference = sample;
        if (sample.timeMillis() - measuredPowerMillis <= MEASURED_POWER_TIMEOUT_MILLIS
                || previous == null
                || elapsedMillis > MAX_DERIVATION_MILLIS
                || sample.energyWattHours() < previous.energyWattHours()) {
            return sample.powerWatts();
        }
        return Ints.saturatedCast(
                (sample.energyWattHours() - previous.energyWattHours()) * MILLIS_PER_HOUR / elapsedMillis);
    }
}
