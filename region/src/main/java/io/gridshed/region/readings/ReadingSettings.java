package io.gridshed.region.readings;

import io.gridshed.api.config.ClusterConfig;
import io.gridshed.api.format.InvalidInputException;

/**
 * The section {@code settings.readings} of {@code cluster.yaml}.
 *
 * @param retentionDays how long raw readings are kept, unless a published result depends on them
 * @param maxRatedPowerFactor a reading is impossible if its mean power exceeds both this multiple of the device's
 *     rated power and {@code alwaysPossibleKw}
 * @param alwaysPossibleKw keeps a wrong rated power from invalidating true readings; the default is 100 A at 240 V
 */
public record ReadingSettings(int retentionDays, double maxRatedPowerFactor, double alwaysPossibleKw) {
    public static final ReadingSettings DEFAULT = new ReadingSettings(45, 4, 24);

    /** Devices buffer two days of readings, and a result becomes final only after that. */
    private static final int MIN_RETENTION_DAYS = 3;

    public ReadingSettings {
        if (retentionDays < MIN_RETENTION_DAYS) {
            throw new InvalidInputException("retention_days=" + retentionDays + " is below " + MIN_RETENTION_DAYS);
        }
        if (!(maxRatedPowerFactor >= 1) || !(alwaysPossibleKw >= 0)) {
            throw new InvalidInputException("max_rated_power_factor=" + maxRatedPowerFactor
                    + " must be at least 1, and always_possible_kw=" + alwaysPossibleKw + " at least 0");
        }
    }

    public static ReadingSettings fromConfig(ClusterConfig config) {
        return config.getSettings("readings", ReadingSettings.class, DEFAULT);
    }
}
