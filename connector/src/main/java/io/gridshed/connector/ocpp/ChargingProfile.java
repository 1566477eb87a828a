package io.gridshed.connector.ocpp;

import com.fasterxml.jackson.databind.node.ObjectNode;

/**
 * A limit on the first outlet's transaction, with an absolute end. All profiles have one identifier, so each replaces the last.
 * It is a {@code TxProfile}, because a profile of another purpose could replace an installer's, which 1.6 cannot list.
 *
 * @param startMillis 0 for immediately
 */
record ChargingProfile(int limitWatts, long startMillis, long endMillis) {
    static final int PROFILE_ID = 4753;

    /** Some firmware ignores a schedule that starts at the present second. */
    private static final long BACKDATING_MILLIS = 60_000;

    boolean isActiveAt(long timeMillis) {
        return timeMillis >= startMillis && timeMillis < endMillis;
    }

    /** Allows for a supply voltage above the nominal one, and for the charger's own consumption. */
    boolean isExceededBy(int powerWatts) {
        return powerWatts > 1.15 * limitWatts + 100;
    }

    /** Writes the fields that both versions share. */
    void writeFields(ObjectNode profile, ObjectNode schedule, RateUnit unit, OcppSettings settings, long nowMillis) {
        long validFromMillis = startMillis > nowMillis ? startMillis : nowMillis - BACKDATING_MILLIS;
        profile.put("chargingProfilePurpose", "TxProfile")
                .put("stackLevel", 0)
                .put("chargingProfileKind", "Absolute")
                .put("validFrom", OcppJson.formatTime(validFromMillis))
                .put("validTo", OcppJson.formatTime(endMillis));
        schedule.put("startSchedule", OcppJson.formatTime(validFromMillis))
                .put("duration", endMillis / 1000 - validFromMillis / 1000)
                .put("chargingRateUnit", unit.getSymbol())
                .putArray("chargingSchedulePeriod")
                .addObject()
                .put("startPeriod", 0)
                .put("limit", unit == RateUnit.WATTS ? limitWatts : limitWatts / settings.getWattsPerAmpere())
                .put("numberPhases", settings.phaseCount());
    }
}
