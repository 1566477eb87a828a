package io.gridshed.simulator.fleet.settings;

import static io.gridshed.simulator.fleet.settings.SettingChecks.checkFraction;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkFractionSum;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkNonNegative;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkPresent;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Objects;

/** The scenario key {@code clocks}. An absent key means exact clocks. */
public record ClockSettings(
        double deviceDriftPpmMax,
        List<OffsetClass> deviceOffsets,
        @JsonProperty("server_offset_ms_max") double serverOffsetMillisMax) {
    public static final ClockSettings DEFAULT = new ClockSettings(0, List.of(OffsetClass.EXACT), 0);

    public ClockSettings {
        checkNonNegative("device_drift_ppm_max", deviceDriftPpmMax);
        deviceOffsets = List.copyOf(Objects.requireNonNullElse(deviceOffsets, List.of(OffsetClass.EXACT)));
        checkFractionSum(
                "device_offsets",
                deviceOffsets.stream().mapToDouble(OffsetClass::fraction).sum());
        checkNonNegative("server_offset_ms_max", serverOffsetMillisMax);
    }

    /** The initial clock offset of a fraction of the devices. */
    public record OffsetClass(
            double fraction, @JsonProperty("offset_s") Distribution offsetSeconds) {
        static final OffsetClass EXACT = new OffsetClass(1, Distribution.ofConstant(0));

        public OffsetClass {
            checkFraction("fraction", fraction);
            checkPresent("offset_s", offsetSeconds);
        }
    }
}
