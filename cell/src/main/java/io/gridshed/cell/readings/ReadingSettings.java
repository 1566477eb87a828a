package io.gridshed.cell.readings;

import io.gridshed.client.config.ClusterConfig;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.device.MeterRange;
import io.gridshed.registry.device.UnknownRangeLimits;

/**
 * The section {@code settings.readings} of {@code cluster.yaml}.
 *
 * @param retentionDays how long readings are accepted, and stay on the nodes
 * @param archiveRetentionDays the age at which the archive deletes those that no published result depends on
 * @param maxRatedPowerFactor with {@code alwaysPossibleKw}, the {@link UnknownRangeLimits} of readings
 */
public record ReadingSettings(
        int retentionDays, int archiveRetentionDays, double maxRatedPowerFactor, double alwaysPossibleKw) {
    /** Markets accept corrected meter data for up to 70 business days. */
    public static final ReadingSettings DEFAULT = new ReadingSettings(
            100, 400, UnknownRangeLimits.DEFAULT.maxRatedPowerFactor(), UnknownRangeLimits.DEFAULT.alwaysPossibleKw());

    /** Devices buffer two days of readings, and a result becomes final only after that. */
    private static final int MIN_RETENTION_DAYS = 3;

    public ReadingSettings {
        if (retentionDays < MIN_RETENTION_DAYS) {
            throw new InvalidInputException("retention_days=" + retentionDays + " is below " + MIN_RETENTION_DAYS);
        }
        if (archiveRetentionDays < 0) {
            throw new InvalidInputException("archive_retention_days=" + archiveRetentionDays + " is negative");
        }
        archiveRetentionDays = Math.max(archiveRetentionDays, retentionDays);
        if (!(maxRatedPowerFactor >= 1) || !(alwaysPossibleKw >= 0)) {
            throw new InvalidInputException("max_rated_power_factor=" + maxRatedPowerFactor
                    + " must be at least 1, and always_possible_kw=" + alwaysPossibleKw + " at least 0");
        }
    }

    /** Returns the range outside which a reading of the device is impossible. */
    MeterRange resolveRange(DeviceRegistry registry, int deviceIndex) {
        return registry.isMeterRangeKnown(deviceIndex)
                ? registry.getMeterRange(deviceIndex)
                : new UnknownRangeLimits(maxRatedPowerFactor, alwaysPossibleKw)
                        .computeRange(registry.getRatedWatts(deviceIndex));
    }

    public static ReadingSettings fromConfig(ClusterConfig config) {
        return config.getSettings("readings", ReadingSettings.class, DEFAULT);
    }
}
