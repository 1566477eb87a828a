package io.gridshed.connector.ocpp.simulated;

/** A behavior that has been reported of real chargers. docs/reference/ocpp.md says how the connector handles each. */
public enum ChargerQuirk {
    IGNORES_WATT_LIMITS,
    REJECTS_AMPERE_LIMITS,
    IGNORES_FIRST_LIMIT_AFTER_PAUSE,
    /** After 0 A, only a higher limit resumes charging. */
    STAYS_PAUSED,
    KEEPS_EXPIRED_PROFILE,
    IGNORES_ABSOLUTE_PROFILES,
    NEEDS_BACKDATED_START,
    NEEDS_STACK_LEVEL_ZERO,
    IGNORES_CURRENT_TIME,
    /** The clock is two hours behind until the result of a {@code Heartbeat}. */
    WRONG_TIME_AFTER_BOOT,
    INVALID_CONFIGURATION_JSON,
    /** Samples have {@code Current.Export} instead of the power. */
    REPORTS_EXPORT_CURRENT,
    REPEATS_TRANSACTION_START_REGISTER,
    /** Keeps only the 10 newest samples while offline. */
    SHORT_SAMPLE_QUEUE,
    NO_ALIGNED_SAMPLES,
    NO_COMPOSITE_SCHEDULE,
    /** Evaluates its profiles every 2 s. */
    SLOW_CONTROL_LOOP,
    /** An aligned sample has the time of the last meter read, 1 s before its boundary. */
    EARLY_ALIGNED_TIMESTAMPS,
    /** Aligned samples name the whole charger, not the outlet. */
    STATION_ALIGNED_SAMPLES
}
