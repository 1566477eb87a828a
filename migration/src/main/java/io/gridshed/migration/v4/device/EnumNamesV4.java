package io.gridshed.migration.v4.device;

import java.util.Locale;

/** How files, the operator API and the command line spell enum constants. */
public final class EnumNamesV4 {
    private EnumNamesV4() {}

    public static String formatConstant(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
