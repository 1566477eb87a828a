package io.gridshed.connector.ocpp.simulated;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridshed.connector.ocpp.CommandId;
import io.gridshed.connector.ocpp.OcppJson;
import io.gridshed.connector.ocpp.OcppMessage;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The profile store of a charger, which survives a reboot. */
public final class ChargerProfiles {
    static final int VOLTAGE = 240;
    private static final long MIN_BACKDATING_MILLIS = 10_000;

    private final Set<ChargerQuirk> quirks;
    private final ChargerPlatform platform;
    private @Nullable StoredProfile stored;
    private @Nullable StoredProfile applied;
    private boolean hasIgnoredLimit;

    ChargerProfiles(Set<ChargerQuirk> quirks, ChargerPlatform platform) {
        this.quirks = quirks;
        this.platform = platform;
    }

    /** Returns the profile of a {@code SetChargingProfile} call, and null for any other call. */
    public static @Nullable StoredProfile parseProfile(OcppMessage.Call call) {
        if (!call.action().equals("SetChargingProfile")) {
            return null;
        }
        JsonNode payload = call.payload();
        long startMillis = OcppJson.parseTime(payload.findPath("startSchedule"));
        return new StoredProfile(
                CommandId.parseMessageId(call.messageId()),
                payload.findPath("limit").asInt() * (isInWatts(payload) ? 1 : VOLTAGE),
                startMillis,
                // Chargers honor one of the two ends, so the model takes the later.
                Math.max(
                        OcppJson.parseTime(payload.findPath("validTo")),
                        startMillis + 1000 * payload.findPath("duration").asLong()));
    }

    /** Returns the result's status. */
    String setProfile(OcppMessage.Call call, long chargerMillis) {
        StoredProfile profile = requireNonNull(parseProfile(call));
        boolean isInWatts = isInWatts(call.payload());
        if ((quirks.contains(ChargerQuirk.REJECTS_AMPERE_LIMITS) && !isInWatts)
                || (quirks.contains(ChargerQuirk.NEEDS_STACK_LEVEL_ZERO)
                        && call.payload().findPath("stackLevel").asInt() != 0)) {
            return "Rejected";
        }
        if (quirks.contains(ChargerQuirk.IGNORES_FIRST_LIMIT_AFTER_PAUSE)
                && isPaused()
                && profile.limitWatts() > 0
                && !hasIgnoredLimit) {
            hasIgnoredLimit = true;
            return "Accepted";
        }
        hasIgnoredLimit = false;
        boolean isIgnored = quirks.contains(ChargerQuirk.IGNORES_ABSOLUTE_PROFILES)
                || (quirks.contains(ChargerQuirk.IGNORES_WATT_LIMITS) && isInWatts)
                || (quirks.contains(ChargerQuirk.NEEDS_BACKDATED_START)
                        && Math.abs(chargerMillis - profile.startMillis()) < MIN_BACKDATING_MILLIS);
        stored = isIgnored ? null : profile;
        return "Accepted";
    }

    /** Returns the result's status. */
    String clearProfile() {
        String status = stored == null ? "Unknown" : "Accepted";
        stored = null;
        return status;
    }

    void applyProfile(long chargerMillis) {
        boolean isActive = stored != null
                && chargerMillis >= stored.startMillis()
                && (chargerMillis < stored.endMillis() || quirks.contains(ChargerQuirk.KEEPS_EXPIRED_PROFILE));
        StoredProfile active = isActive ? stored : null;
        if (!Objects.equals(active, applied)
                && (isActive || !isPaused() || !quirks.contains(ChargerQuirk.STAYS_PAUSED))) {
            applied = active;
            platform.applyLimit(active);
        }
    }

    void cutPower() {
        applied = null;
    }

    boolean isPaused() {
        return applied != null && applied.limitWatts() == 0;
    }

    /** Returns the time until the stored profile starts or ends, but at most {@code maxDelayMillis}. */
    long getChangeDelayMillis(long chargerMillis, long maxDelayMillis) {
        if (stored == null || chargerMillis >= stored.endMillis()) {
            return maxDelayMillis;
        }
        return Math.min(
                maxDelayMillis,
                (chargerMillis < stored.startMillis() ? stored.startMillis() : stored.endMillis()) - chargerMillis);
    }

    private static boolean isInWatts(JsonNode payload) {
        return payload.findPath("chargingRateUnit").asText().equals("W");
    }
}
