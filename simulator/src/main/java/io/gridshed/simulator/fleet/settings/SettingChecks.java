package io.gridshed.simulator.fleet.settings;

import static com.google.common.base.Preconditions.checkArgument;

import org.jspecify.annotations.Nullable;

/** Range checks for scenario values. Each throws an IllegalArgumentException that names the key and the value. */
public final class SettingChecks {
    private static final double FRACTION_SUM_TOLERANCE = 0.001;

    private SettingChecks() {}

    public static void checkFraction(String key, @Nullable Double value) {
        checkArgument(value == null || (value >= 0 && value <= 1), "%s=%s must be between 0 and 1", key, value);
    }

    public static void checkNonNegative(String key, double value) {
        checkArgument(value >= 0 && Double.isFinite(value), "%s=%s must be a finite number, 0 or greater", key, value);
    }

    public static void checkFractionSum(String key, double sum) {
        checkArgument(Math.abs(sum - 1) <= FRACTION_SUM_TOLERANCE, "The fractions of %s sum to %s, not 1", key, sum);
    }

    public static <T> T checkPresent(String key, @Nullable T value) {
        if (value == null) {
            throw new IllegalArgumentException("The required key " + key + " is missing");
        }
        return value;
    }
}
