package io.gridshed.protocol.message;

/**
 * The range that a curtailment must not leave, which the device enforces above any command. The quantity depends on the
 * device type: indoor temperature (thermostat) and water temperature (water heater) in tenths of a degree Celsius;
 * reserve charge (battery) and charge at departure (EV charger) in tenths of a percent. A bound of 0 selects the
 * appliance's built-in limit. Only thermostats use the maximum.
 */
public record ComfortLimit(int minimumTenths, int maximumTenths) {
    public static final ComfortLimit APPLIANCE_DEFAULT = new ComfortLimit(0, 0);
    public static final int MAX_TENTHS = 1000;

    public ComfortLimit {
        Limits.checkRange("minimumTenths", minimumTenths, 0, MAX_TENTHS);
        Limits.checkRange("maximumTenths", maximumTenths, 0, MAX_TENTHS);
    }

    /** Returns both bounds in one int, for primitive tables. {@link #APPLIANCE_DEFAULT} is 0. */
    public int toPackedInt() {
        return maximumTenths << 16 | minimumTenths;
    }

    public static ComfortLimit fromPackedInt(int packed) {
        return packed == 0 ? APPLIANCE_DEFAULT : new ComfortLimit(unpackMinimum(packed), unpackMaximum(packed));
    }

    public static int unpackMinimum(int packed) {
        return packed & 0xFFFF;
    }

    public static int unpackMaximum(int packed) {
        return packed >>> 16;
    }
}
