package io.gridshed.migration.v4.device;

/**
 * The range that a curtailment must not leave, which the device enforces above any command. The quantity depends on the
 * device type: indoor temperature (thermostat) and water temperature (water heater) in tenths of a degree Celsius;
 * reserve charge (battery) and charge at departure (EV charger) in tenths of a percent. A bound of 0 selects the
 * appliance's built-in limit. Only thermostats use the maximum.
 */
public record ComfortLimitV4(int minimumTenths, int maximumTenths) {
    public static final ComfortLimitV4 APPLIANCE_DEFAULT = new ComfortLimitV4(0, 0);
    public static final int MAX_TENTHS = 1000;

    public ComfortLimitV4 {
        LimitsV4.checkRange("minimumTenths", minimumTenths, 0, MAX_TENTHS);
        LimitsV4.checkRange("maximumTenths", maximumTenths, 0, MAX_TENTHS);
    }

    /** Returns both bounds in one int, for primitive tables. {@link #APPLIANCE_DEFAULT} is 0. */
    public int toPackedInt() {
        return maximumTenths << 16 | minimumTenths;
    }

    public static ComfortLimitV4 fromPackedInt(int packed) {
        return packed == 0 ? APPLIANCE_DEFAULT : new ComfortLimitV4(unpackMinimum(packed), unpackMaximum(packed));
    }

    public static int unpackMinimum(int packed) {
        return packed & 0xFFFF;
    }

    public static int unpackMaximum(int packed) {
        return packed >>> 16;
    }
}
