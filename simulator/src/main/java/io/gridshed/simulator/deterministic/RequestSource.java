package io.gridshed.simulator.deterministic;

import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.operator.Outcome;
import io.gridshed.simulator.deterministic.model.ReferenceModel;
import io.gridshed.simulator.deterministic.runtime.Coverage;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.deterministic.runtime.SeededRandom;
import java.util.List;

/** The base of the classes that draw one family of the operator's requests. */
abstract class RequestSource {
    static final String CENTER = ClusterConfig.CENTER;

    /** @param homes the first few are the preferred subjects of requests */
    record Dependencies(
            SimulationContext context,
            SimulatedCluster cluster,
            SimulatedOperator operator,
            List<SimulatedHome> homes,
            List<String> eventIds) {}

    final SimulationContext context;
    final SeededRandom random;
    final ReferenceModel model;
    final SimulatedCluster cluster;
    final SimulatedOperator operator;
    final List<SimulatedHome> homes;
    final List<String> eventIds;

    RequestSource(Dependencies dependencies) {
        context = dependencies.context();
        random = context.random();
        model = context.model();
        cluster = dependencies.cluster();
        operator = dependencies.operator();
        homes = dependencies.homes();
        eventIds = dependencies.eventIds();
    }

    /** Prefers the first few devices, so that different requests for one device race each other. */
    final List<SimulatedHome> chooseHomes(List<SimulatedHome> eligible) {
        if (context.parameters().hasOneBusyDevice() && random.drawBoolean(0.7)) {
            return List.of(homes.get(1));
        }
        List<SimulatedHome> candidates = random.nextBoolean() ? eligible.subList(0, 3) : eligible;
        return random.shuffleItems(candidates).subList(0, random.drawBoolean(0.7) ? 1 : 2);
    }

    final List<String> chooseDeviceIds(List<SimulatedHome> eligible, Coverage curtailedCase) {
        List<SimulatedHome> chosen = chooseHomes(eligible);
        chosen.forEach(home -> context.observer().countCaseIf(home.isCurtailed(), curtailedCase));
        return chosen.stream().map(home -> home.deviceId).toList();
    }

    /** Returns one of the homes in which the preferred devices are first enrolled. */
    final String chooseHomeId() {
        return "home-" + random.nextInt(3);
    }

    final String chooseRecentEventId() {
        return random.chooseItem(eventIds.subList(Math.max(0, eventIds.size() - 3), eventIds.size()));
    }

    final String chooseSite(double regionProbability) {
        return random.drawBoolean(regionProbability) ? random.chooseItem(SimulatedCluster.REGIONS) : CENTER;
    }

    final double drawTargetMegawatts() {
        return random.nextDouble(0.1, 0.8) * homes.size() * HomeHardware.RATED_WATTS / 1e6;
    }

    final long drawDurationSeconds() {
        return random.nextLong(25, context.parameters().faultMicros() / EventQueue.SECOND);
    }

    final void countIfAcknowledged(SimulatedOperator.Change change, Coverage situation) {
        change.addCompletionListener(
                response -> context.observer().countCaseIf(response.outcome() == Outcome.ACKNOWLEDGED, situation));
    }
}
