package io.gridshed.simulator.fleet.truth;

import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.simulator.appliance.Appliance;
import org.jspecify.annotations.Nullable;

/**
 * An appliance whose shed is credited, each time it advances, to the event that curtailed it last. That includes the
 * rebound after a release. Not thread-safe.
 */
public final class MeteredAppliance {
    private final Appliance appliance;
    private @Nullable ShedLedger ledger;
    private @Nullable EarlierRebound earlierRebound;
    private @Nullable HomeEnergy homeEnergy;
    private boolean isCurtailed;
    private long timeMillis;
    private double creditedWattHours;
    private double creditedWatts;

    public MeteredAppliance(Appliance appliance) {
        this.appliance = appliance;
    }

    /** Returns the model for reading. Advance and command it only through this class. */
    public Appliance getAppliance() {
        return appliance;
    }

    /** Call it before the first advance. */
    public void setHomeEnergy(HomeEnergy homeEnergy) {
        this.homeEnergy = homeEnergy;
    }

    /** Adds the energy up to {@code endMillis} without advancing, since the agent may still have to meter earlier intervals. */
    public void addRemainingEnergy(HomeEnergy target, long endMillis) {
        target.advanceAppliance(appliance.copyState(), timeMillis, endMillis);
    }

    public boolean wasEverCurtailed() {
        return ledger != null;
    }

    public boolean isCurtailedBy(String eventId) {
        return isCurtailed && ledger != null && ledger.getEventId().equals(eventId);
    }

    /** Advances to {@code targetMillis}. An earlier time than the present one changes nothing. */
    public void advanceTo(long targetMillis) {
        if (targetMillis <= timeMillis) {
            return;
        }
        if (homeEnergy != null) {
            homeEnergy.advanceAppliance(appliance, timeMillis, targetMillis);
        }
        appliance.advanceTo(targetMillis);
        if (ledger != null) {
            double shedWattHours = appliance.getBaselineEnergyWattHours() - appliance.getEnergyWattHours();
            ledger.addEnergy(timeMillis, targetMillis, shedWattHours - creditedWattHours);
            creditedWattHours = shedWattHours;
            if (earlierRebound != null) {
                earlierRebound.advanceCopies(timeMillis, targetMillis, ledger);
            }
            creditPower(ledger, getShedWatts());
        }
        timeMillis = targetMillis;
    }

    /** Starts or changes the curtailment at the present time, at or before which {@code eventLedger} starts. */
    public void startCurtailment(DesiredState state, ShedLedger eventLedger) {
        if (ledger != null) {
            creditPower(ledger, 0);
            ledger.addCurtailedCount(isCurtailed ? -1 : 0);
            if (!ledger.getEventId().equals(eventLedger.getEventId())) {
                earlierRebound = earlierRebound == null ? new EarlierRebound() : earlierRebound;
                earlierRebound.addEvent(ledger.getEventId(), appliance);
            }
        }
        appliance.startCurtailment((Action.Curtailment) state.action(), state.comfortLimit());
        isCurtailed = true;
        ledger = eventLedger;
        ledger.addCurtailedCount(1);
        creditPower(ledger, getShedWatts());
    }

    public void endCurtailment() {
        if (isCurtailed && ledger != null) {
            appliance.endCurtailment();
            isCurtailed = false;
            ledger.addCurtailedCount(-1);
            creditPower(ledger, getShedWatts());
        }
    }

    private double getShedWatts() {
        double reboundWatts = earlierRebound == null || ledger == null ? 0 : earlierRebound.getWatts(ledger);
        return appliance.getBaselinePowerWatts() + reboundWatts - appliance.getPowerWatts();
    }

    private void creditPower(ShedLedger target, double shedWatts) {
        target.addPower(shedWatts - creditedWatts);
        creditedWatts = shedWatts;
    }
}
