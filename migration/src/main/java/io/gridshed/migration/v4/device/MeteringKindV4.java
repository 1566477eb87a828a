package io.gridshed.migration.v4.device;

import java.util.List;

/** How a device knows its power and energy. Ordinals are stored, so new constants go last. */
public enum MeteringKindV4 {
    /** It has a power meter. */
    METERED,
    /** It knows only whether the appliance runs, and then reports its rated power. Its values are estimates. */
    RUNTIME,
    /** It reports neither power nor readings. */
    NONE;

    /** All constants, indexed by ordinal. */
    public static final List<MeteringKindV4> ALL = List.of(values());
}
