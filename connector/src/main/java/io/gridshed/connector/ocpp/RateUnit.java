package io.gridshed.connector.ocpp;

enum RateUnit {
    AMPERES,
    WATTS;

    String getSymbol() {
        return this == WATTS ? "W" : "A";
    }

    /** Selects watts only if {@code allowedUnits} has nothing else: some chargers accept a limit in watts without effect. */
    static RateUnit selectUnit(String allowedUnits) {
        return allowedUnits.strip().matches("(?i)W|Power") ? WATTS : AMPERES;
    }
}
