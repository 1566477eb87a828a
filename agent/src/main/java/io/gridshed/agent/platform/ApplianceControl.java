package io.gridshed.agent.platform;

import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.DeviceStatus;

/**
 * The appliance and its meter. Times are the device's monotonic milliseconds, and never decrease from one call to the
 * next. After a boot the appliance runs its own schedule.
 */
public interface ApplianceControl {
    /**
     * Starts a curtailment, or replaces the running one by one with another event, action or comfort limit. A lease
     * renewal causes no call. The appliance enforces the comfort limit above the action.
     */
    void startCurtailment(long nowMillis, DesiredState state);

    /** Returns to the appliance's own schedule. */
    void endCurtailment(long nowMillis);

    /**
     * Returns the meter's running total of net consumption at {@code timeMillis}. That time may lie in the past, at the
     * end of a reading interval, unless the platform wakes the agent at each {@code getIntervalEndMillis()}.
     */
    long readEnergyJoules(long timeMillis);

    /** Returns the present net consumption, or {@link DeviceStatus#UNKNOWN_POWER}. */
    int readPowerWatts(long nowMillis);

    /** Returns false if the device knows neither its power nor its runtime. It then records no readings. */
    default boolean hasMeter() {
        return true;
    }
}
