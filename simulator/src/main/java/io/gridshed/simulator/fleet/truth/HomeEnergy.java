package io.gridshed.simulator.fleet.truth;

import io.gridshed.simulator.appliance.Appliance;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.Arrays;
import java.util.List;

/** The true energy of one home's devices in each interval of its premises meter, from the one that contains the origin. Not thread-safe. */
public final class HomeEnergy {
    private final long originMillis;
    private final long intervalMillis;
    private final DoubleArrayList wattHours = new DoubleArrayList(0);

    public HomeEnergy(long originMillis, int intervalSeconds) {
        this.originMillis = originMillis;
        intervalMillis = 1000L * intervalSeconds;
    }

    public HomeEnergy copyEnergy() {
        var copy = new HomeEnergy(originMillis, (int) (intervalMillis / 1000));
        copy.wattHours.addAll(wattHours);
        return copy;
    }

    /** Returns the intervals that end by {@code endMillis}, to which every device must have advanced. */
    public List<Double> listWattHours(long endMillis) {
        return DoubleArrayList.wrap(Arrays.copyOf(wattHours.elements(), Math.max(0, getOffset(endMillis))));
    }

    /** Advances {@code appliance}, which is at {@code startMillis} or at the origin, and adds its energy. */
    void advanceAppliance(Appliance appliance, long startMillis, long endMillis) {
        long timeMillis = Math.max(startMillis, originMillis);
        while (timeMillis < endMillis) {
            int offset = getOffset(timeMillis);
            double previousWattHours = appliance.getEnergyWattHours();
            timeMillis = Math.min(endMillis, (timeMillis / intervalMillis + 1) * intervalMillis);
            appliance.advanceTo(timeMillis);
            wattHours.size(Math.max(wattHours.size(), offset + 1));
            wattHours.set(offset, wattHours.getDouble(offset) + appliance.getEnergyWattHours() - previousWattHours);
        }
    }

    private int getOffset(long timeMillis) {
        return (int) (timeMillis / intervalMillis - originMillis / intervalMillis);
    }
}
