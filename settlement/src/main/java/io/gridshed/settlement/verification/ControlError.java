package io.gridshed.settlement.verification;

/**
 * What some controls of one randomization unit contribute to the error of the shed.
 *
 * @param controlErrorWh their part of the error of the controls' mean
 * @param treatedErrorWh their estimate of the treated devices' own deviation from that mean
 * @param leverage their weight in their stratum's baseline, from 0 to 1
 */
record ControlError(double controlErrorWh, double treatedErrorWh, double leverage, int deviceCount) {
    private static final double SOLE_UNIT_LEVERAGE = 1 - 1e-6;

    ControlError addError(ControlError other) {
        return new ControlError(
                controlErrorWh + other.controlErrorWh,
                treatedErrorWh + other.treatedErrorWh,
                leverage + other.leverage,
                deviceCount + other.deviceCount);
    }

    /** Each residual is corrected for its own leverage, but their sum shrinks by that of the whole unit. */
    ControlError correctForUnitLeverage() {
        if (deviceCount == 1) {
            return this;
        }
        double factor = leverage > SOLE_UNIT_LEVERAGE ? 0 : Math.sqrt((1 - leverage / deviceCount) / (1 - leverage));
        return new ControlError(factor * controlErrorWh, factor * treatedErrorWh, leverage, deviceCount);
    }
}
