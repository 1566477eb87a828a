package io.gridshed.settlement.verification;

import io.gridshed.registry.format.EnumNames;
import java.util.Arrays;
import java.util.List;

/** The ways to estimate what a device would have consumed without the event. */
public enum BaselineMethod {
    CONTROL_GROUP,
    AVERAGE_10,
    CAISO_10_IN_10,
    CAISO_5_IN_10,
    PJM_4_OF_5,
    NYISO_5_OF_10,
    NYISO_5_OF_10_UNADJUSTED,
    ERCOT_8_OF_10,
    /** {@link #AVERAGE_10} at a battery's inverter. It replaces every day-matching method for batteries. */
    DIRECT_METERING;

    private final String externalName = EnumNames.formatConstant(this);

    /**
     * Returns the method with {@code externalName}, in any letter case.
     *
     * @throws IllegalArgumentException if there is none
     */
    public static BaselineMethod parseName(String externalName) {
        for (BaselineMethod method : values()) {
            if (method.externalName.equalsIgnoreCase(externalName)) {
                return method;
            }
        }
        List<String> names =
                Arrays.stream(values()).map(BaselineMethod::toString).toList();
        throw new IllegalArgumentException("method=" + externalName + " is unknown; expected one of " + names);
    }

    /** Returns the name that files, the API and the command line use. */
    @Override
    public String toString() {
        return externalName;
    }
}
