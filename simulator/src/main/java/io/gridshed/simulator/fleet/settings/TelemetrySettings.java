package io.gridshed.simulator.fleet.settings;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The scenario key {@code telemetry}.
 *
 * @param intervalSeconds the length of a reading's interval; equal to the cluster's interval grid
 * @param historyHours hours of readings that each device uploads before the run
 */
public record TelemetrySettings(int intervalSeconds, double historyHours) {
    public static final TelemetrySettings DEFAULT = new TelemetrySettings(300, 0);

    public TelemetrySettings {
        checkArgument(
                intervalSeconds > 0 && 3600 % intervalSeconds == 0, "interval_s=%s must divide 3600", intervalSeconds);
        SettingChecks.checkNonNegative("history_h", historyHours);
    }

    @JsonCreator
    static TelemetrySettings parseKeys(
            @JsonProperty("interval_s") @Nullable Integer intervalSeconds,
            @JsonProperty("history_h") double historyHours) {
        return new TelemetrySettings(
                Objects.requireNonNullElse(intervalSeconds, DEFAULT.intervalSeconds()), historyHours);
    }
}
