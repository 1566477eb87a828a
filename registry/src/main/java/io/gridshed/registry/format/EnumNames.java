package io.gridshed.registry.format;

import java.util.Locale;

/** How files, the operator API and the command line spell enum constants. */
public final class EnumNames {
    private EnumNames() {}

    public static String formatConstant(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
