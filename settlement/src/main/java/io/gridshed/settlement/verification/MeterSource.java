package io.gridshed.settlement.verification;

import java.util.Locale;

/** The meters from which a result is computed. */
public enum MeterSource {
    /** The devices' own. The result has a row per device. */
    DEVICES,
    /** The homes' revenue meters. The result has a row per home. */
    PREMISES;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
