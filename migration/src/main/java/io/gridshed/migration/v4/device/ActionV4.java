package io.gridshed.migration.v4.device;

/** What a desired state asks of an appliance. */
public sealed interface ActionV4 {

    /** An action that reduces the load drawn from the grid. */
    sealed interface Curtailment extends ActionV4 {}

    /** Thermostat: move the setpoint in the direction that uses less energy (up for cooling, down for heating). */
    record SetpointOffset(int offsetTenthsCelsius) implements Curtailment {
        public SetpointOffset {
            LimitsV4.checkRange("offsetTenthsCelsius", offsetTenthsCelsius, 0, 200);
        }
    }

    /** Thermostat: keep the compressor off for {@code offPercent} of each period. */
    record Cycling(int offPercent, int periodSeconds) implements Curtailment {
        public Cycling {
            LimitsV4.checkRange("offPercent", offPercent, 0, 100);
            LimitsV4.checkRange("periodSeconds", periodSeconds, 1, 86_400);
        }
    }

    /** Water heater: heat only as far as the comfort limit requires. */
    record WaterHeaterShed() implements Curtailment {}

    /** Battery: discharge at {@code powerWatts}, or at the rated power if that is lower, down to the reserve. */
    record BatteryDischarge(int powerWatts) implements Curtailment {
        public BatteryDischarge {
            LimitsV4.checkRange("powerWatts", powerWatts, 0, Integer.MAX_VALUE);
        }
    }

    /** EV charger: draw at most {@code limitWatts}; 0 pauses charging. */
    record ChargingLimit(int limitWatts) implements Curtailment {
        public ChargingLimit {
            LimitsV4.checkRange("limitWatts", limitWatts, 0, Integer.MAX_VALUE);
        }
    }
}
