package io.gridshed.protocol.message;

/** What a desired state asks of an appliance. */
public sealed interface Action {
    /** Return to the appliance's own schedule at once. */
    Release RELEASE = new Release(0);

    /**
     * Return to the appliance's own schedule. A release can shorten a running curtailment, but never starts or extends
     * one.
     *
     * @param releaseAtMillis the region time at which a running curtailment ends; 0 for immediately
     */
    record Release(long releaseAtMillis) implements Action {
        public Release {
            Limits.checkTime("releaseAtMillis", releaseAtMillis);
        }
    }

    /** An action that departs from the appliance's own schedule, under a lease. */
    sealed interface Curtailment extends Action {}

    /** Thermostat: move the setpoint in the direction that uses less energy (up for cooling, down for heating). */
    record SetpointOffset(int offsetTenthsCelsius) implements Curtailment {
        public SetpointOffset {
            Limits.checkRange("offsetTenthsCelsius", offsetTenthsCelsius, 0, 200);
        }
    }

    /** Thermostat: keep the compressor off for {@code offPercent} of each period. */
    record Cycling(int offPercent, int periodSeconds) implements Curtailment {
        public Cycling {
            Limits.checkRange("offPercent", offPercent, 0, 100);
            Limits.checkRange("periodSeconds", periodSeconds, 1, 86_400);
        }
    }

    /** Thermostat: before an event, move the setpoint in the direction that uses more energy, to pre-cool or pre-heat. */
    record Precondition(int offsetTenthsCelsius) implements Curtailment {
        public Precondition {
            Limits.checkRange("offsetTenthsCelsius", offsetTenthsCelsius, 0, 200);
        }
    }

    /** Water heater: heat only as far as the comfort limit requires. */
    record WaterHeaterShed() implements Curtailment {}

    /** Battery: discharge at {@code powerWatts}, or at the rated power if that is lower, down to the reserve. */
    record BatteryDischarge(int powerWatts) implements Curtailment {
        public BatteryDischarge {
            Limits.checkRange("powerWatts", powerWatts, 0, Integer.MAX_VALUE);
        }
    }

    /** EV charger: draw at most {@code limitWatts}; 0 pauses charging. */
    record ChargingLimit(int limitWatts) implements Curtailment {
        public ChargingLimit {
            Limits.checkRange("limitWatts", limitWatts, 0, Integer.MAX_VALUE);
        }
    }
}
