package io.gridshed.migration.v4.device;

import java.util.List;

/** The kinds of controllable appliance. Ordinals are stored, so new constants go last. */
public enum DeviceTypeV4 {
    THERMOSTAT,
    WATER_HEATER,
    BATTERY,
    EV_CHARGER;

    /** All constants, indexed by ordinal. */
    public static final List<DeviceTypeV4> ALL = List.of(values());
}
