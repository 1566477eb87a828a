package io.gridshed.connector.ocpp;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one call of a charger tells, in either version.
 *
 * @param outletNumber the connector of 1.6 or the EVSE of 2.0.1; 0 for the whole charger; or {@link #UNNAMED_OUTLET}
 * @param state null if the call does not tell
 * @param transactionId null if the call names none
 * @param endsTransaction whether the outlet has no transaction afterwards
 */
record ChargerReport(
        int outletNumber,
        @Nullable OutletState state,
        List<MeterSample> samples,
        @Nullable String transactionId,
        boolean endsTransaction) {
    static final int UNNAMED_OUTLET = -1;
    static final ChargerReport EMPTY = new ChargerReport(0, null, List.of(), null, /* endsTransaction= */ false);

    static ChargerReport fromStatus(int outletNumber, JsonNode status) {
        return new ChargerReport(
                outletNumber,
                OutletState.parseState(status),
                List.of(),
                null,
                status.asText().equals("Available"));
    }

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
