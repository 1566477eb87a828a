package io.gridshed.connector.ocpp;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The limit that all profiles of an outlet give together, over time on the charger's clock. */
final class CompositeSchedule {
    private static final int UNLIMITED_WATTS = Integer.MAX_VALUE;

    private final NavigableMap<Long, Integer> wattsByStartMillis = new TreeMap<>();

    private CompositeSchedule() {
        wattsByStartMillis.put(Long.MIN_VALUE, UNLIMITED_WATTS);
    }

    /** Parses the result of {@code GetCompositeSchedule} in either version. Returns null unless it has a valid schedule or none. */
    static @Nullable CompositeSchedule parseResult(JsonNode result, OcppSettings settings, long nowMillis) {
        if (!result.path("status").asText().equals("Accepted")) {
            return null;
        }
        long startMillis = OcppJson.parseTime(
                result.findPath(result.findPath("scheduleStart").isTextual() ? "scheduleStart" : "startSchedule"));
        int wattsPerUnit = result.findPath("chargingRateUnit").asText().equals("W") ? 1 : settings.getWattsPerAmpere();
        var schedule = new CompositeSchedule();
        for (JsonNode period : result.findPath("chargingSchedulePeriod")) {
            double limit = period.path("limit").asDouble(Double.NaN);
            int offsetSeconds = period.path("startPeriod").asInt(-1);
            if (Double.isNaN(limit) || offsetSeconds < 0) {
                return null;
            }
            // Some firmware reports the absence of a limit as -1.
            schedule.wattsByStartMillis.put(
                    offsetSeconds == 0
                            ? Long.MIN_VALUE
                            : (startMillis > 0 ? startMillis : nowMillis) + 1000L * offsetSeconds,
                    limit < 0 ? UNLIMITED_WATTS : (int) (limit * wattsPerUnit));
        }
        return schedule;
    }

    int findMinWatts(long startMillis, long endMillis) {
        return listPeriods(startMillis, endMillis).values().stream().reduce(UNLIMITED_WATTS, Math::min);
    }

    /** Returns the first part of {@code profile} from {@code nowMillis} in which this schedule allows {@code requiredWatts}, or null. */
    @Nullable
    ChargingProfile restrictProfile(ChargingProfile profile, int requiredWatts, long nowMillis) {
        long fromMillis = Math.max(nowMillis, profile.startMillis());
        ChargingProfile part = null;
        for (Map.Entry<Long, Integer> period :
                listPeriods(fromMillis, profile.endMillis()).entrySet()) {
            boolean isAllowed = period.getValue() >= requiredWatts;
            if (part == null && isAllowed) {
                long startMillis = period.getKey() > fromMillis ? period.getKey() : profile.startMillis();
                part = new ChargingProfile(profile.limitWatts(), startMillis, profile.endMillis());
            } else if (part != null && !isAllowed) {
                return new ChargingProfile(part.limitWatts(), part.startMillis(), period.getKey());
            }
        }
        return part;
    }

    private NavigableMap<Long, Integer> listPeriods(long startMillis, long endMillis) {
        return wattsByStartMillis.subMap(
                wattsByStartMillis.floorKey(startMillis), true, Math.max(startMillis + 1, endMillis), false);
    }
}
