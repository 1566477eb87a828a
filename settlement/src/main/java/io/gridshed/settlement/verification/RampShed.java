package io.gridshed.settlement.verification;

/**
 * Baseline minus metered energy while an event's devices were commanded outside its window. It is not part of the
 * window's shed.
 *
 * @param rampOutShedWh in the restore window or a cancel's ramp, net of the rebound of devices that have returned
 */
public record RampShed(long rampInShedWh, long rampOutShedWh) {
    public static final RampShed NONE = new RampShed(0, 0);

    public RampShed addShed(RampShed other) {
        return new RampShed(rampInShedWh + other.rampInShedWh, rampOutShedWh + other.rampOutShedWh);
    }
}
