package io.gridshed.dispatch;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import io.gridshed.proto.cell.ActionSettings;
import java.time.Duration;

/**
 * The {@code dispatch} section of the cluster configuration. An absent key takes its default.
 *
 * @param roundInterval time between rounds of one event
 * @param presenceTimeout a device whose last report is older is neither selected nor measured
 * @param minimumOnTime a round does not release a device that has been curtailed for less, unless the target fell
 * @param minimumOffTime a round does not add a device that the event released more recently
 * @param previewInterval length of one "hour" of a preview; shorter only when appliances are simulated faster
 * @param setpointOffsetCelsius how far thermostats move their setpoint
 * @param cyclingOffPercent if above 0, thermostats cycle the compressor off for this share of the time instead
 * @param chargingLimitWatts the power that a curtailed EV charger may still draw
 */
public record DispatchSettings(
        Duration roundInterval,
        Duration presenceTimeout,
        Duration minimumOnTime,
        Duration minimumOffTime,
        Duration previewInterval,
        Double setpointOffsetCelsius,
        int cyclingOffPercent,
        int chargingLimitWatts) {
    private static final Duration DEFAULT_ROUND_INTERVAL = Duration.ofSeconds(10);
    private static final Duration DEFAULT_PRESENCE_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration DEFAULT_MINIMUM_ON_TIME = Duration.ofMinutes(2);
    private static final Duration DEFAULT_MINIMUM_OFF_TIME = Duration.ofMinutes(5);
    private static final Duration DEFAULT_PREVIEW_INTERVAL = Duration.ofHours(1);
    private static final double DEFAULT_SETPOINT_OFFSET_CELSIUS = 2;

    public static final DispatchSettings DEFAULT = new DispatchSettings(
            DEFAULT_ROUND_INTERVAL,
            DEFAULT_PRESENCE_TIMEOUT,
            DEFAULT_MINIMUM_ON_TIME,
            DEFAULT_MINIMUM_OFF_TIME,
            DEFAULT_PREVIEW_INTERVAL,
            DEFAULT_SETPOINT_OFFSET_CELSIUS,
            0,
            0);

    public DispatchSettings {
        roundInterval = requirePositive("round_interval", requireNonNullElse(roundInterval, DEFAULT_ROUND_INTERVAL));
        presenceTimeout =
                requirePositive("presence_timeout", requireNonNullElse(presenceTimeout, DEFAULT_PRESENCE_TIMEOUT));
        minimumOnTime = requirePositive("minimum_on_time", requireNonNullElse(minimumOnTime, DEFAULT_MINIMUM_ON_TIME));
        minimumOffTime =
                requirePositive("minimum_off_time", requireNonNullElse(minimumOffTime, DEFAULT_MINIMUM_OFF_TIME));
        previewInterval =
                requirePositive("preview_interval", requireNonNullElse(previewInterval, DEFAULT_PREVIEW_INTERVAL));
        setpointOffsetCelsius = requireNonNullElse(setpointOffsetCelsius, DEFAULT_SETPOINT_OFFSET_CELSIUS);
        checkArgument(
                setpointOffsetCelsius >= 0.1 && setpointOffsetCelsius <= 5,
                "setpoint_offset_celsius=%s is outside [0.1, 5]",
                setpointOffsetCelsius);
        checkArgument(
                cyclingOffPercent >= 0 && cyclingOffPercent <= 100,
                "cycling_off_percent=%s is outside [0, 100]",
                cyclingOffPercent);
        checkArgument(chargingLimitWatts >= 0, "charging_limit_watts=%s must not be negative", chargingLimitWatts);
    }

    /** Returns these settings for appliances that run {@code timeFactor} times faster than the wall clock. */
    public DispatchSettings scaleByTimeFactor(double timeFactor) {
        checkArgument(timeFactor > 0, "timeFactor=%s must be positive", timeFactor);
        return new DispatchSettings(
                roundInterval,
                presenceTimeout,
                divideDuration(minimumOnTime, timeFactor),
                divideDuration(minimumOffTime, timeFactor),
                divideDuration(previewInterval, timeFactor),
                setpointOffsetCelsius,
                cyclingOffPercent,
                chargingLimitWatts);
    }

    /** Returns these settings with another {@code roundInterval}. */
    public DispatchSettings withRoundInterval(Duration interval) {
        return new DispatchSettings(
                interval,
                presenceTimeout,
                minimumOnTime,
                minimumOffTime,
                previewInterval,
                setpointOffsetCelsius,
                cyclingOffPercent,
                chargingLimitWatts);
    }

    /** Returns the actions of an event that names none. */
    public ActionSettings createDefaultActions() {
        var actions = ActionSettings.newBuilder().setEvChargingLimitWatts(chargingLimitWatts);
        return cyclingOffPercent > 0
                ? actions.setCyclingOffPercent(cyclingOffPercent).build()
                : actions.setSetpointOffsetTenthsCelsius((int) Math.round(setpointOffsetCelsius * 10))
                        .build();
    }

    private static Duration divideDuration(Duration duration, double divisor) {
        return Duration.ofMillis(Math.round(duration.toMillis() / divisor));
    }

    private static Duration requirePositive(String key, Duration duration) {
        checkArgument(duration.toMillis() > 0, "%s=%s must be at least 1 ms", key, duration);
        return duration;
    }
}
