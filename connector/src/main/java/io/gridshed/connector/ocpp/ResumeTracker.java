package io.gridshed.connector.ocpp;

import io.gridshed.connector.api.Directive;

/**
 * Decides when a suspended charger needs a higher limit. Some chargers stay suspended after a limit of 0 A until they get
 * one, or ignore the first. The attempts end only when the charger charges.
 */
final class ResumeTracker {
    private static final long SUSPENSION_TIMEOUT_MILLIS = 15_000;
    private static final long MAX_RETRY_DELAY_MILLIS = 600_000;

    /** About half of the power of 6 A at 240 V, and far above a standby power. */
    private static final int MIN_CHARGING_SAMPLE_WATTS = 700;

    private final OutletMeter outlet;
    /** Whether a profile of the connector can be the cause of a suspension. Nothing is known about earlier connections. */
    private boolean mayHavePaused = true;

    private boolean hasPauseEvidence;
    private boolean hasDirective;
    private long lastPausedMillis;
    private long lastEnergyWattHours = MeterSample.UNKNOWN;

    /** When the newest sample with a power and a register arrived, if it showed charging. */
    private long chargingSampleMillis = Long.MIN_VALUE;

    private long nextAttemptMillis;
    private long retryDelayMillis = SUSPENSION_TIMEOUT_MILLIS;

    ResumeTracker(OutletMeter outlet, long nowMillis) {
        this.outlet = outlet;
        lastPausedMillis = nowMillis;
    }

    boolean mayHavePaused() {
        return mayHavePaused;
    }

    /** Returns whether the charger has had a profile that may have been a pause, or was in an event before this connection. */
    boolean hasPauseEvidence() {
        return hasPauseEvidence;
    }

    /** The cell keeps a device's last event through reconnects, restarts and upgrades, so the first directive names it. */
    void recordDirective(Directive directive) {
        hasPauseEvidence |= !hasDirective && !directive.eventId().isEmpty();
        hasDirective = true;
    }

    /** Records that the charger has had a profile of the connector until {@code nowMillis} whose limit is, or may be, 0 A. */
    void recordPause(long nowMillis) {
        mayHavePaused = true;
        hasPauseEvidence = true;
        lastPausedMillis = nowMillis;
        nextAttemptMillis = 0;
        retryDelayMillis = SUSPENSION_TIMEOUT_MILLIS;
    }

    /** Takes a current sample. Its power counts only with a rise of the register, since a stale power would prevent every attempt. */
    void recordSample(MeterSample sample, long nowMillis) {
        if (sample.powerWatts() == MeterSample.UNKNOWN || sample.energyWattHours() == MeterSample.UNKNOWN) {
            return;
        }
        boolean hasRisen = lastEnergyWattHours != MeterSample.UNKNOWN && sample.energyWattHours() > lastEnergyWattHours;
        lastEnergyWattHours = sample.energyWattHours();
        chargingSampleMillis =
                hasRisen && sample.powerWatts() >= MIN_CHARGING_SAMPLE_WATTS ? nowMillis : Long.MIN_VALUE;
    }

    /**
     * Returns whether the charger has reported a suspension that no later sample contradicts. In 2.0.1 the state is queued behind
     * unacknowledged samples, while a triggered sample is not.
     */
    boolean isSuspended() {
        return outlet.isSuspended()
                && chargingSampleMillis <= Math.max(outlet.getSuspendedSinceMillis(), lastPausedMillis);
    }

    void advanceTime(long nowMillis) {
        // An earlier state may precede the pause.
        if (outlet.isCharging() && nowMillis - lastPausedMillis >= SUSPENSION_TIMEOUT_MILLIS) {
            mayHavePaused = false;
        }
    }

    boolean isAttemptDue(long nowMillis) {
        return mayHavePaused
                && isSuspended()
                && nowMillis >= nextAttemptMillis
                && Math.max(outlet.getSuspendedSinceMillis(), lastPausedMillis)
                        <= nowMillis - SUSPENSION_TIMEOUT_MILLIS;
    }

    void recordAttempt(long attemptEndMillis) {
        nextAttemptMillis = attemptEndMillis + retryDelayMillis;
        retryDelayMillis = Math.min(2 * retryDelayMillis, MAX_RETRY_DELAY_MILLIS);
    }
}
