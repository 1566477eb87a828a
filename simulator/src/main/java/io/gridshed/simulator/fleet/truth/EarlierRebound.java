package io.gridshed.simulator.fleet.truth;

import io.gridshed.simulator.appliance.Appliance;
import java.util.ArrayList;
import java.util.List;

/**
 * The rebound that earlier events would still cause in one appliance if no later event had curtailed it. Each of them has
 * a copy of the appliance that the later commands do not reach. Not thread-safe.
 */
final class EarlierRebound {
    /** Bounds the memory of a long run. The rebound of an older event counts with that of the oldest copy. */
    private static final int MAX_COPY_COUNT = 3;

    private static final class Copy {
        private final String eventId;
        private final Appliance appliance;
        private double reboundWattHours;

        Copy(String eventId, Appliance appliance) {
            this.eventId = eventId;
            this.appliance = appliance;
            reboundWattHours = appliance.getEnergyWattHours() - appliance.getBaselineEnergyWattHours();
        }

        /** Returns the load above the baseline since the previous call. */
        double advanceTo(long targetMillis) {
            appliance.advanceTo(targetMillis);
            double previousWattHours = reboundWattHours;
            reboundWattHours = appliance.getEnergyWattHours() - appliance.getBaselineEnergyWattHours();
            return reboundWattHours - previousWattHours;
        }
    }

    private final List<Copy> copies = new ArrayList<>(1);

    /** Call this just before another event than {@code eventId} curtails {@code appliance}. */
    void addEvent(String eventId, Appliance appliance) {
        if (copies.size() == MAX_COPY_COUNT) {
            copies.removeFirst();
        }
        Appliance copy = appliance.copyState();
        copy.endCurtailment();
        copies.add(new Copy(eventId, copy));
    }

    /** Returns the present rebound of the events that had finished when {@code ledger} was opened. */
    double getWatts(ShedLedger ledger) {
        for (Copy copy : copies.reversed()) {
            if (ledger.followsEvent(copy.eventId)) {
                return copy.appliance.getPowerWatts() - copy.appliance.getBaselinePowerWatts();
            }
        }
        return 0;
    }

    /** Records in {@code ledger} what each earlier event would have added to the rebound of those before it. */
    void advanceCopies(long fromMillis, long toMillis, ShedLedger ledger) {
        double recordedWattHours = 0;
        for (Copy copy : copies) {
            double wattHours = copy.advanceTo(toMillis);
            ledger.addEarlierRebound(copy.eventId, fromMillis, toMillis, wattHours - recordedWattHours);
            recordedWattHours = wattHours;
        }
    }
}
