package io.gridshed.connector.ocpp.simulated;

import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridshed.connector.ocpp.CommandId;
import io.gridshed.connector.ocpp.OcppJson;
import io.gridshed.connector.ocpp.OcppMessage;
import io.gridshed.connector.ocpp.OcppVersion;
import io.gridshed.connector.ocpp.simulated.ProfileSlot.Purpose;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The profile store of a charger, which survives a reboot. Within a purpose the highest stack level prevails. A
 * transaction's profile overrides the default ones, and the station's maximum caps both.
 */
public final class ChargerProfiles {
    static final int VOLTAGE = 240;
    private static final int RATED_AMPERES = 48;
    private static final long SLOW_CONTROL_INTERVAL_MILLIS = 2000;
    private static final long MIN_BACKDATING_MILLIS = 10_000;

    private final Set<ChargerQuirk> quirks;
    private final ChargerPlatform platform;
    private final OcppVersion version;
    private final Map<ProfileSlot, StoredProfile> profilesBySlot = new HashMap<>();

    /** The slot of the profile that was set over OCPP. All such profiles have one identifier. */
    private @Nullable ProfileSlot connectorSlot;

    private long evaluatedMillis;
    private @Nullable StoredProfile applied;
    private boolean hasIgnoredLimit;

    ChargerProfiles(OcppVersion version, Set<ChargerQuirk> quirks, ChargerPlatform platform) {
        this.version = version;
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

    void installProfile(ProfileSlot slot, StoredProfile profile) {
        profilesBySlot.put(slot, profile);
    }

    void deleteTransactionProfiles() {
        profilesBySlot.keySet().removeIf(slot -> slot.purpose() == Purpose.TRANSACTION);
    }

    /**
     * Returns the result's status.
     *
     * @param transactionId 0 outside a transaction
     */
    String setProfile(OcppMessage.Call call, int transactionId, long chargerMillis) {
        StoredProfile profile = requireNonNull(parseProfile(call));
        var slot = new ProfileSlot(
                Purpose.parsePurpose(
                        call.payload().findPath("chargingProfilePurpose").asText()),
                call.payload().findPath("stackLevel").asInt());
        boolean isVersion16 = version == OcppVersion.V1_6;
        int namedId = call.payload().findPath("transactionId").asInt(isVersion16 ? transactionId : 0);
        if ((slot.purpose() == Purpose.TRANSACTION && (transactionId == 0 || namedId != transactionId))
                || (!isVersion16 && !slot.equals(connectorSlot) && profilesBySlot.containsKey(slot))) {
            return "Rejected";
        }
        boolean isInWatts = isInWatts(call.payload());
        if ((quirks.contains(ChargerQuirk.REJECTS_AMPERE_LIMITS) && !isInWatts)
                || (quirks.contains(ChargerQuirk.NEEDS_STACK_LEVEL_ZERO) && slot.stackLevel() != 0)) {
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
        profilesBySlot.remove(connectorSlot);
        connectorSlot = isIgnored ? null : slot;
        if (!isIgnored) {
            profilesBySlot.put(slot, profile);
        }
        return "Accepted";
    }

    /** Returns the result's status. */
    String clearProfile() {
        return profilesBySlot.remove(connectorSlot) == null ? "Unknown" : "Accepted";
    }

    /** Returns the result of {@code GetCompositeSchedule}. */
    ObjectNode createCompositeSchedule(JsonNode query, long chargerMillis) {
        if (quirks.contains(ChargerQuirk.NO_COMPOSITE_SCHEDULE)) {
            return OcppJson.createStatus("Rejected");
        }
        long startMillis = chargerMillis / 1000 * 1000;
        long endMillis = startMillis + 1000 * query.path("duration").asLong();
        ObjectNode result = OcppJson.createStatus("Accepted");
        ObjectNode schedule = result.putObject(version == OcppVersion.V1_6 ? "chargingSchedule" : "schedule");
        (version == OcppVersion.V1_6 ? result : schedule).put("scheduleStart", OcppJson.formatTime(startMillis));
        ArrayNode periods =
                schedule.put("chargingRateUnit", isInWatts(query) ? "W" : "A").putArray("chargingSchedulePeriod");
        LongStream.concat(LongStream.of(startMillis), streamChangeTimes(startMillis))
                .filter(millis -> millis < endMillis)
                .sorted()
                .distinct()
                .forEach(millis -> {
                    StoredProfile active = findActiveProfile(millis);
                    int limitWatts = active == null ? RATED_AMPERES * VOLTAGE : active.limitWatts();
                    periods.addObject()
                            .put("startPeriod", (millis - startMillis) / 1000)
                            .put("limit", limitWatts / (isInWatts(query) ? 1 : VOLTAGE));
                });
        return result;
    }

    void applyProfile(long chargerMillis) {
        if (quirks.contains(ChargerQuirk.SLOW_CONTROL_LOOP)
                && Math.abs(chargerMillis - evaluatedMillis) < SLOW_CONTROL_INTERVAL_MILLIS) {
            return;
        }
        evaluatedMillis = chargerMillis;
        StoredProfile active = findActiveProfile(chargerMillis);
        if (!Objects.equals(active, applied)
                && (active != null || !isPaused() || !quirks.contains(ChargerQuirk.STAYS_PAUSED))) {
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

    /** Returns the time until the limit may change, but at most {@code maxDelayMillis}. */
    long getChangeDelayMillis(long chargerMillis, long maxDelayMillis) {
        return streamChangeTimes(chargerMillis)
                .map(millis -> millis - chargerMillis)
                .reduce(
                        quirks.contains(ChargerQuirk.SLOW_CONTROL_LOOP)
                                ? Math.min(maxDelayMillis, SLOW_CONTROL_INTERVAL_MILLIS)
                                : maxDelayMillis,
                        Math::min);
    }

    private LongStream streamChangeTimes(long afterMillis) {
        return profilesBySlot.values().stream()
                .flatMapToLong(profile -> LongStream.of(profile.startMillis(), profile.endMillis()))
                .filter(millis -> millis > afterMillis);
    }

    private @Nullable StoredProfile findActiveProfile(long chargerMillis) {
        Optional<StoredProfile> outletProfile = findPrevailingProfile(Purpose.TRANSACTION, chargerMillis)
                .or(() -> findPrevailingProfile(Purpose.TRANSACTION_DEFAULT, chargerMillis));
        return Stream.concat(outletProfile.stream(), findPrevailingProfile(Purpose.STATION_MAX, chargerMillis).stream())
                .min(comparingInt(StoredProfile::limitWatts))
                .orElse(null);
    }

    private Optional<StoredProfile> findPrevailingProfile(Purpose purpose, long chargerMillis) {
        return profilesBySlot.entrySet().stream()
                .filter(entry -> entry.getKey().purpose() == purpose
                        && chargerMillis >= entry.getValue().startMillis()
                        && (chargerMillis < entry.getValue().endMillis()
                                || quirks.contains(ChargerQuirk.KEEPS_EXPIRED_PROFILE)))
                .max(comparingInt(entry -> entry.getKey().stackLevel()))
                .map(Map.Entry::getValue);
    }

    private static boolean isInWatts(JsonNode payload) {
        return payload.findPath("chargingRateUnit").asText().equals("W");
    }
}
