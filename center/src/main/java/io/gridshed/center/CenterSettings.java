package io.gridshed.center;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * The section {@code settings.center} of {@code cluster.yaml}.
 *
 * @param quoteTimeout how long a region has to answer a quote; it must outlast an election
 * @param deliveryTimeout how long a request waits for the regions before it is answered as pending
 * @param exemptionTimeout the same for exemptions, moves and removals, which wait for devices to confirm their release
 * @param rebalanceInterval time between two reviews of an event's regional shares
 * @param maxDefaultRestoreWindow caps the default restore window, which is a tenth of the event
 * @param guardCapacityFactor a target above this multiple of the quoted capacity needs confirmation
 * @param guardDuration a longer event needs confirmation
 * @param maxRampMwPerMinute the most load that all events together may return in a minute
 */
public record CenterSettings(
        Duration quoteTimeout,
        Duration deliveryTimeout,
        Duration exemptionTimeout,
        Duration rebalanceInterval,
        Duration maxDefaultRestoreWindow,
        double guardCapacityFactor,
        Duration guardDuration,
        double maxRampMwPerMinute) {
    public static final CenterSettings DEFAULT = new CenterSettings(
            Duration.ofSeconds(4),
            Duration.ofSeconds(5),
            Duration.ofSeconds(18),
            Duration.ofSeconds(10),
            Duration.ofMinutes(20),
            2,
            Duration.ofHours(8),
            1000);

    public CenterSettings {
        checkPositive("quote_timeout", quoteTimeout);
        checkPositive("delivery_timeout", deliveryTimeout);
        checkPositive("exemption_timeout", exemptionTimeout);
        checkPositive("rebalance_interval", rebalanceInterval);
        checkPositive("max_default_restore_window", maxDefaultRestoreWindow);
        checkPositive("guard_duration", guardDuration);
        checkArgument(
                maxRampMwPerMinute >= 0.001 && maxRampMwPerMinute <= 1e6,
                "max_ramp_mw_per_minute=%s must be from 0.001 to 1000000",
                maxRampMwPerMinute);
        checkArgument(guardCapacityFactor >= 1, "guard_capacity_factor=%s must be at least 1", guardCapacityFactor);
    }

    CenterSettings withDeliveryTimeout(Duration timeout) {
        return new CenterSettings(
                quoteTimeout,
                timeout,
                exemptionTimeout,
                rebalanceInterval,
                maxDefaultRestoreWindow,
                guardCapacityFactor,
                guardDuration,
                maxRampMwPerMinute);
    }

    private static void checkPositive(String name, Duration value) {
        checkArgument(
                value != null && value.isPositive() && value.toDays() < 30,
                "%s=%s must be positive and under 30 days",
                name,
                value);
    }
}
