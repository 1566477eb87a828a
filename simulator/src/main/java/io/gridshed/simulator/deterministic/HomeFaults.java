package io.gridshed.simulator.deterministic;

import io.gridshed.simulator.deterministic.HomeNetwork.Impairment;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.deterministic.runtime.SeededRandom;
import java.util.List;
import java.util.function.Consumer;

/** Injects reboots, opt-outs and link faults into homes. Every fault but an opt-out ends when faults stop. */
final class HomeFaults {
    private final SimulationContext context;
    private final SeededRandom random;
    private final List<SimulatedHome> homes;

    HomeFaults(SimulationContext context, List<SimulatedHome> homes) {
        this.context = context;
        this.homes = homes;
        random = context.random();
    }

    void startFaults() {
        List<Consumer<SimulatedHome>> faults = List.of(
                this::rebootDevice,
                SimulatedHome::toggleOptOut,
                this::disconnectHome,
                home -> impairLink(home, new Impairment(random.nextDouble(0.6), random.nextDouble(0.6), null)));
        context.repeatDuringFaults(
                0,
                context.parameters().deviceFaultGapMicros(),
                () -> random.chooseItem(faults).accept(random.chooseItem(homes)));
    }

    /** Reboots about half of the homes, as a blackout does. */
    void rebootManyDevices() {
        homes.stream().filter(_ -> random.nextBoolean()).forEach(this::rebootDevice);
    }

    /** Leaves a few homes with {@code nodeId} as the only node that they can reach. */
    void restrictHomesToNode(String nodeId) {
        homes.stream()
                .filter(_ -> random.drawBoolean(0.25))
                .forEach(home -> impairLink(home, new Impairment(0, 0, nodeId)));
    }

    void disconnectHome(SimulatedHome home) {
        impairLink(home, new Impairment(1, 0, null));
    }

    /** Gives {@code home} the {@code impairment} for {@code durationMicros}, unless its link has a fault already. */
    void impairLink(SimulatedHome home, Impairment impairment, long durationMicros) {
        if (home.getImpairment().equals(Impairment.NONE)) {
            home.setImpairment(impairment);
            context.queue()
                    .scheduleTask(
                            Math.min(durationMicros, context.getRemainingFaultMicros()),
                            () -> home.setImpairment(Impairment.NONE));
        }
    }

    private void rebootDevice(SimulatedHome home) {
        if (home.hasPower()) {
            home.cutPower();
            context.scheduleRecovery(50 * EventQueue.MILLISECOND, 20 * EventQueue.SECOND, home::bootDevice);
        }
    }

    private void impairLink(SimulatedHome home, Impairment impairment) {
        impairLink(home, impairment, random.drawLogUniform(5 * EventQueue.SECOND, context.getMaxOutageMicros()));
    }
}
