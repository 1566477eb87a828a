package io.gridshed.simulator.fleet.population;

import io.gridshed.simulator.fleet.settings.FleetDefinition;
import io.gridshed.simulator.fleet.settings.FleetSettings;
import io.gridshed.simulator.random.RandomStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/**
 * A distribution feeder.
 *
 * @param fleetFraction the expected share of all homes
 */
public record Feeder(String feederId, String substation, String region, double fleetFraction) {
    private static final int FEEDERS_PER_SUBSTATION = 8;

    /** Divides the feeders among the regions by their fractions, and draws log-normal sizes. */
    public static List<Feeder> generateAll(FleetDefinition definition) {
        FleetSettings settings = definition.fleet();
        List<Feeder> feeders = new ArrayList<>();
        for (FleetSettings.HotFeeder hot : settings.hotFeeders()) {
            feeders.add(new Feeder(hot.feederId(), hot.feederId() + "-substation", hot.region(), hot.fleetFraction()));
        }
        int spareCount = definition.feederCount()
                - feeders.size()
                - settings.regionFractions().size();
        double cumulativeFraction = 0;
        int assignedCount = 0;
        for (var entry : settings.regionFractions().entrySet()) {
            cumulativeFraction += entry.getValue();
            int extraCount = (int) Math.round(spareCount * Math.min(1, cumulativeFraction)) - assignedCount;
            assignedCount += extraCount;
            String region = entry.getKey();
            addRegion(definition, region, 1 + extraCount, entry.getValue() - settings.sumHotFractions(region), feeders);
        }
        return List.copyOf(feeders);
    }

    private static void addRegion(
            FleetDefinition definition, String region, int feederCount, double fleetFraction, List<Feeder> feeders) {
        double[] sizes = new double[feederCount];
        for (int index = 0; index < feederCount; index++) {
            var random = new RandomStream(definition.seed(), feeders.size() + index, "feeder_size");
            sizes[index] = Math.exp(definition.fleet().feederSizeSigma() * random.nextGaussian());
        }
        double totalSize = Arrays.stream(sizes).sum();
        for (int index = 0; index < feederCount; index++) {
            feeders.add(new Feeder(
                    String.format(Locale.ROOT, "%s-f%d", region, index + 1),
                    String.format(Locale.ROOT, "%s-s%d", region, index / FEEDERS_PER_SUBSTATION + 1),
                    region,
                    fleetFraction * sizes[index] / totalSize));
        }
    }
}
