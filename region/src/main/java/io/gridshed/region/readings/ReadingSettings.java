package io.gridshed.region.readings;

import io.gridshed.api.config.ClusterConfig;
import io.gridshed.api.format.InvalidInputException;

/**
 * The section {@code settings.readings} of {@code cluster.yaml}.
 *
 * @param retentionDays how long raw readings are kept, unless a published result depends on them
 */
public record ReadingSettings(int retentionDays) {
    /** Markets accept corrected meter data for up to 70 business days. */
    public static final ReadingSettings DEFAULT = new ReadingSettings(100);

    /** Devices buffer two days of readings, and a result becomes final only after that. */
    private static final int MIN_RETENTION_DAYS = 3;

    public ReadingSettings {
        if (retentionDays < MIN_RETENTION_DAYS) {
            throw new InvalidInputException("retention_days=" + retentionDays + " is below " + MIN_RETENTION_DAYS);
        }
    }

    public static ReadingSettings fromConfig(ClusterConfig config) {
        return config.getSettings("readings", ReadingSettings.class, DEFAULT);
    }
}
