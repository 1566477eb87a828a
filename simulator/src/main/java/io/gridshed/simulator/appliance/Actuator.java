package io.gridshed.simulator.appliance;

import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.simulator.fleet.settings.Distribution;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides when an appliance obeys a command, and ramps its power. It holds one command: a newer one replaces a command
 * that has not taken effect. Times are wall milliseconds.
 */
final class Actuator implements Cloneable {
    static final long NEVER = Long.MAX_VALUE;

    private final int startDelayMillis;
    private final int releaseDelayMillis;
    private final int rampMillis;
    private final int minimumOnMillis;
    private final int minimumOffMillis;

    private Action.@Nullable Curtailment action;
    private ComfortLimit comfortLimit = ComfortLimit.APPLIANCE_DEFAULT;
    private long delayEndMillis = NEVER;

    private boolean isRunning;
    private long switchedMillis = Long.MIN_VALUE;

    private float rampOffsetWatts;
    private long rampEndMillis = Long.MIN_VALUE;

    Actuator(ResponseClass response, ApplianceClock clock, RandomGenerator random) {
        startDelayMillis = drawMillis(response.startDelayS(), clock, random);
        releaseDelayMillis = drawMillis(response.releaseDelayS(), clock, random);
        rampMillis = drawMillis(response.rampS(), clock, random);
        minimumOnMillis = drawMillis(response.minimumOnS(), clock, random);
        minimumOffMillis = drawMillis(response.minimumOffS(), clock, random);
    }

    /** @param curtailment null for a release */
    void submitCommand(long nowMillis, Action.@Nullable Curtailment curtailment, ComfortLimit limit) {
        action = curtailment;
        comfortLimit = limit;
        delayEndMillis = nowMillis + (curtailment == null ? releaseDelayMillis : startDelayMillis);
    }

    /** Returns the earliest time at which the pending command may take effect, or {@link #NEVER} if there is none. */
    long getDueMillis() {
        if (action == null) {
            return isRunning ? delayEndMillis : Math.max(delayEndMillis, switchedMillis + minimumOffMillis);
        }
        return isRunning ? Math.max(delayEndMillis, switchedMillis + minimumOnMillis) : delayEndMillis;
    }

    /** Returns the action of the newest command, which is null for a release. */
    Action.@Nullable Curtailment getAction() {
        return action;
    }

    ComfortLimit getComfortLimit() {
        return comfortLimit;
    }

    int getRampMillis() {
        return rampMillis;
    }

    /** Marks the command as obeyed, and starts a ramp at {@code offsetWatts} above the appliance's new power. */
    void completeCommand(long nowMillis, double offsetWatts) {
        delayEndMillis = NEVER;
        rampOffsetWatts = (float) offsetWatts;
        rampEndMillis = nowMillis + rampMillis;
    }

    /** Tracks when the appliance switched on or off, from which the minimum times count. */
    void recordPower(long nowMillis, double powerWatts) {
        if (isRunning != (powerWatts != 0)) {
            isRunning = !isRunning;
            switchedMillis = nowMillis;
            // The remainder of a ramp toward the former power would overshoot the new one.
            rampEndMillis = nowMillis;
        }
    }

    /** Returns the power by which the ramp still differs from its final value. */
    double getRampOffsetWatts(long timeMillis) {
        return timeMillis >= rampEndMillis ? 0 : rampOffsetWatts * (double) (rampEndMillis - timeMillis) / rampMillis;
    }

    long getRampEndMillis() {
        return rampEndMillis;
    }

    Actuator copyState() throws CloneNotSupportedException {
        return (Actuator) clone();
    }

    private static int drawMillis(Distribution seconds, ApplianceClock clock, RandomGenerator random) {
        return (int) (seconds.drawValue(random) * 1000 / clock.timeFactor());
    }
}
