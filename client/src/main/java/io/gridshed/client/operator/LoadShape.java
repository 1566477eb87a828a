package io.gridshed.client.operator;

import io.gridshed.cellstate.Precooling;
import io.gridshed.files.format.Checks;
import org.jspecify.annotations.Nullable;

/**
 * An event's own action, and its limits on the return of load.
 *
 * @param maxReboundMw the most by which the load may exceed its baseline after the end
 * @param maxRampMwPerMinute the most load that may return in a minute, also at a cancel
 * @param setpointOffsetCelsius how far thermostats move their setpoint; by default as in the cluster's settings
 * @param cyclingOffPercent makes thermostats keep the compressor off for this share of the time instead
 * @param precoolS seconds before a scheduled begin for which the selected thermostats pre-cool or pre-heat
 */
public record LoadShape(
        @Nullable Double maxReboundMw,
        @Nullable Double maxRampMwPerMinute,
        @Nullable Double setpointOffsetCelsius,
        @Nullable Integer cyclingOffPercent,
        @Nullable Long precoolS) {
    public static final LoadShape NONE = new LoadShape(null, null, null, null, null);

    void checkValues() {
        Checks.checkRange("precool_s", precoolS, 0, (double) Precooling.MAX_DURATION.toSeconds());
        Checks.checkRange("max_rebound_mw", maxReboundMw, EventRequest.MIN_TARGET_MW, EventRequest.MAX_TARGET_MW);
        Checks.checkRange(
                "max_ramp_mw_per_minute", maxRampMwPerMinute, EventRequest.MIN_TARGET_MW, EventRequest.MAX_TARGET_MW);
        Checks.checkRange("setpoint_offset_celsius", setpointOffsetCelsius, 0.1, 5);
        Checks.checkRange("cycling_off_percent", cyclingOffPercent, 1, 100);
        Checks.checkInput(
                setpointOffsetCelsius == null || cyclingOffPercent == null,
                "Give at most one of setpoint_offset_celsius and cycling_off_percent");
    }
}
