package io.gridshed.simulator.fleet.settings;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridshed.protocol.message.Limits;

/**
 * The scenario key {@code fleet.premises_meters}.
 *
 * @param delaySeconds how long after its end an interval can be exported
 */
public record PremisesMeterSettings(
        @JsonProperty("interval_s") int intervalSeconds,
        @JsonProperty("delay_s") double delaySeconds,
        double otherLoadKwMean,
        double solarFraction) {
    public PremisesMeterSettings {
        intervalSeconds = intervalSeconds == 0 ? 900 : intervalSeconds;
        Limits.checkRange("interval_s", intervalSeconds, 1, 3600);
        SettingChecks.checkNonNegative("delay_s", delaySeconds);
        SettingChecks.checkNonNegative("other_load_kw_mean", otherLoadKwMean);
        SettingChecks.checkFraction("solar_fraction", solarFraction);
    }
}
