package io.gridshed.connector.ocpp;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import java.util.List;

/**
 * The {@code settings} of an OCPP connector.
 *
 * @param voltage in volts, across one phase of the chargers' supply
 * @param qualifiedModels the models that the operator has seen resume charging when a limit of 0 A expired
 */
public record OcppSettings(Integer voltage, Integer phaseCount, List<ChargerModel> qualifiedModels) {
    public static final OcppSettings DEFAULTS = new OcppSettings(240, 1, List.of());

    /** IEC 61851 and SAE J1772 cannot signal a lower current, other than 0. */
    private static final int MIN_AMPERES = 6;

    public OcppSettings {
        voltage = voltage == null ? DEFAULTS.voltage() : voltage;
        phaseCount = phaseCount == null ? DEFAULTS.phaseCount() : phaseCount;
        qualifiedModels = requireNonNullElse(qualifiedModels, List.of());
        checkArgument(voltage >= 100 && voltage <= 480, "voltage=%s is outside [100, 480]", voltage);
        checkArgument(phaseCount == 1 || phaseCount == 3, "phase_count=%s must be 1 or 3", phaseCount);
        for (ChargerModel model : qualifiedModels) {
            checkArgument(
                    model != null && model.isComplete(),
                    "qualified_models entry=%s needs vendor, model and firmware",
                    model);
        }
    }

    int getWattsPerAmpere() {
        return voltage * phaseCount;
    }

    int getMinChargingWatts() {
        return MIN_AMPERES * getWattsPerAmpere();
    }
}
