package io.gridshed.connector.ocpp;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one call of a charger tells, in either version.
 *
 * @param outletNumber the connector of 1.6 or the EVSE of 2.0.1; 0 for the whole charger
 * @param state null if the call does not tell
 */
record ChargerReport(int outletNumber, @Nullable OutletState state, List<MeterSample> samples) {
    static final ChargerReport EMPTY = new ChargerReport(0, null, List.of());

    enum OutletState {
        CHARGING,
        SUSPENDED_BY_CHARGER,
        IDLE;

        static @Nullable OutletState parseState(JsonNode status) {
            return switch (status.asText()) {
                case "Charging" -> CHARGING;
                case "SuspendedEVSE" -> SUSPENDED_BY_CHARGER;
                case "Available",
                        "Preparing",
                        "Finishing",
                        "Reserved",
                        "Unavailable",
                        "Faulted",
                        "SuspendedEV",
                        "EVConnected",
                        "Idle" -> IDLE;
                default -> null;
            };
        }
    }
}
