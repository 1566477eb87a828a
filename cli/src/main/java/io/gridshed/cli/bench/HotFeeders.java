package io.gridshed.cli.bench;

import io.gridshed.simulator.fleet.population.Feeder;
import io.gridshed.simulator.fleet.population.Population;
import io.gridshed.simulator.random.RandomStream;
import io.gridshed.simulator.random.WeightedChoice;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The largest feeders of a fleet. Requests choose among them by Zipf's law, so the largest is the busiest. Thread-safe. */
final class HotFeeders {
    private final List<Feeder> feeders;
    private final WeightedChoice<Integer> rankChoice;
    private final Map<Feeder, List<Integer>> devicesByFeeder;

    HotFeeders(Population population, int feederCount) {
        devicesByFeeder = IntStream.range(0, population.getDeviceCount())
                .filter(HotFeeders::canOptOut)
                .boxed()
                .collect(Collectors.groupingBy(population::getFeeder));
        feeders = devicesByFeeder.keySet().stream()
                .sorted(Comparator.comparingDouble(Feeder::fleetFraction).reversed())
                .limit(feederCount)
                .toList();
        rankChoice =
                new WeightedChoice<>(IntStream.range(0, feeders.size()).boxed().toList(), rank -> 1.0 / (rank + 1));
    }

    /** Half of the devices are left for medical exemptions, whose release no opt-out may anticipate. */
    static boolean canOptOut(int device) {
        return RandomStream.drawUniform(0, device, "can_opt_out") < 0.5;
    }

    List<Feeder> getFeeders() {
        return feeders;
    }

    Feeder chooseFeeder() {
        return feeders.get(rankChoice.chooseItem(ThreadLocalRandom.current().nextDouble()));
    }

    String chooseDeviceId() {
        List<Integer> devices = Objects.requireNonNull(devicesByFeeder.get(chooseFeeder()));
        return Population.formatDeviceId(devices.get(ThreadLocalRandom.current().nextInt(devices.size())));
    }
}
