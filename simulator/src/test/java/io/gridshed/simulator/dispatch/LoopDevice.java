package io.gridshed.simulator.dispatch;

import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.simulator.appliance.Appliance;
import org.jspecify.annotations.Nullable;

/** An appliance that follows its desired state on an exact clock. It stands in for the agent and its sessions. */
final class LoopDevice {
    final int ratedWatts;
    Appliance appliance;
    long appliedIndex;
    boolean isOnline = true;
    boolean isCurtailed;
    boolean isOptedOut;
    int optOutCounter;
    int startCount;
    long curtailedMillis;

    @Nullable
    LoopCloud cloud;

    private @Nullable DesiredState curtailment;
    private long endMillis;
    private long timeMillis;

    LoopDevice(Appliance appliance, int ratedWatts) {
        this.appliance = appliance;
        this.ratedWatts = ratedWatts;
    }

    void applyState(DesiredState state, long nowMillis) {
        advanceTo(nowMillis);
        appliedIndex = state.sequenceNumber().index();
        if (state.action() instanceof Action.Release release) {
            endMillis = Math.min(endMillis, release.releaseAtMillis());
        } else {
            if (isCurtailed && isPostponedBy(state, nowMillis)) {
                appliance.endCurtailment();
                isCurtailed = false;
            }
            curtailment = state;
            endMillis = state.expiresAtMillis();
        }
        advanceTo(nowMillis);
    }

    void meterInterval(long nowMillis) {
        if (cloud != null) {
            advanceTo(nowMillis);
            cloud.meterInterval(appliance, nowMillis);
        }
    }

    void advanceTo(long nowMillis) {
        if (curtailment != null) {
            long beginMillis = Math.max(timeMillis, curtailment.notBeforeMillis());
            if (!isCurtailed && !isOptedOut && beginMillis <= nowMillis && beginMillis < endMillis) {
                advanceAppliance(beginMillis);
                if (cloud == null || cloud.isResponsive) {
                    appliance.startCurtailment((Action.Curtailment) curtailment.action(), curtailment.comfortLimit());
                }
                isCurtailed = true;
                startCount++;
            }
            if (endMillis <= nowMillis || isOptedOut) {
                advanceAppliance(isOptedOut ? timeMillis : Math.max(timeMillis, endMillis));
                appliance.endCurtailment();
                isCurtailed = false;
                curtailment = null;
            }
        }
        advanceAppliance(nowMillis);
    }

    private boolean isPostponedBy(DesiredState state, long nowMillis) {
        return curtailment != null
                && curtailment.eventId().equals(state.eventId())
                && state.notBeforeMillis() > nowMillis;
    }

    private void advanceAppliance(long untilMillis) {
        curtailedMillis += isCurtailed ? untilMillis - timeMillis : 0;
        appliance.advanceTo(untilMillis);
        timeMillis = untilMillis;
    }
}
