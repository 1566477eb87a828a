package io.gridshed.connector.ocpp;

import io.gridshed.connector.api.Directive;
import io.gridshed.protocol.message.Action;
import org.jspecify.annotations.Nullable;

/** Chooses the profile that carries out a directive. Only a qualified charger gets 0 A; the others get the minimum current. */
final class ProfilePlanner {
    private final OcppContext context;
    private final String deviceId;
    private @Nullable ExpiryProbe probe;
    private @Nullable Directive lastDirective;
    private @Nullable String pausedEventId;
    private int powerWatts;

    ProfilePlanner(OcppContext context, String deviceId) {
        this.context = context;
        this.deviceId = deviceId;
    }

    /** Returns null for no profile. A profile ends before its directive on every clock that passes verification. */
    @Nullable
    ChargingProfile planProfile(Directive directive, ChargerModel model, long nowMillis) {
        long endMillis = directive.endMillis() - ChargerClock.TOLERANCE_MILLIS;
        if (!(directive.curtailment() instanceof Action.ChargingLimit(int limitWatts))
                || endMillis / 1000 <= Math.max(nowMillis, directive.startMillis()) / 1000) {
            stopProbe(nowMillis);
            return null;
        }
        // A new directive needs a call, after which a recovery would prove nothing about the expiry.
        if (probe != null
                && !directive.equals(lastDirective)
                && !probe.getProfile().isActiveAt(nowMillis)) {
            stopProbe(nowMillis);
        }
        lastDirective = directive;
        int minWatts = context.settings().getMinChargingWatts();
        boolean isPauseDue = limitWatts < minWatts && directive.startMillis() <= nowMillis;
        if (probe != null
                && (!isPauseDue
                        || probe.getProfile().endMillis() > endMillis
                        || probe.getOutcome(nowMillis) != ExpiryProbe.Outcome.RUNNING)) {
            stopProbe(nowMillis);
        }
        if (limitWatts >= minWatts
                || directive.eventId().equals(pausedEventId)
                || context.qualifications().isQualified(model, deviceId)) {
            stopProbe(nowMillis);
            return new ChargingProfile(limitWatts >= minWatts ? limitWatts : 0, directive.startMillis(), endMillis);
        }
        if (probe == null
                && isPauseDue
                && powerWatts >= minWatts / 2
                && endMillis - nowMillis >= ExpiryProbe.MAX_DURATION_MILLIS
                && context.qualifications().tryStartProbe(model, deviceId, nowMillis)) {
            probe = new ExpiryProbe(model, minWatts, nowMillis);
        }
        return probe != null ? probe.getProfile() : new ChargingProfile(minWatts, directive.startMillis(), endMillis);
    }

    /** Returns whether no limit above 0 A is due, under {@code directive} or in a later curtailment to 0 W. */
    boolean needsOnlyPauses(@Nullable Directive directive, ChargerModel model) {
        return context.qualifications().isQualified(model, deviceId)
                && !(directive != null
                        && directive.curtailment() instanceof Action.ChargingLimit(int limitWatts)
                        && limitWatts >= context.settings().getMinChargingWatts());
    }

    /** Counts the charger as qualified for the event, because an earlier process has. */
    void continuePause(String eventId) {
        pausedEventId = eventId;
    }

    boolean isProbing() {
        return probe != null;
    }

    /** @param newPowerWatts measured or derived, or {@link MeterSample#UNKNOWN} */
    void recordSample(MeterSample sample, int newPowerWatts, @Nullable ChargingProfile heldProfile, long nowMillis) {
        if (newPowerWatts != MeterSample.UNKNOWN) {
            powerWatts = newPowerWatts;
        }
        if (probe != null && probe.getProfile().equals(heldProfile)) {
            probe.recordSample(sample, nowMillis);
        }
    }

    void stopProbe(long nowMillis) {
        if (probe != null) {
            context.qualifications().finishProbe(probe.getModel(), deviceId, probe.getOutcome(nowMillis), nowMillis);
            probe = null;
        }
    }
}
