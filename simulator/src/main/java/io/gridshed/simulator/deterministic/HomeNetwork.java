package io.gridshed.simulator.deterministic;

import io.gridshed.agent.platform.MessageKind;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.deterministic.runtime.Host;
import io.gridshed.simulator.deterministic.runtime.SeededRandom;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Carries datagrams between homes and gateways, with loss, duplication and delays that reorder them. */
final class HomeNetwork {
    private static final long MIN_DELAY_MICROS = 5 * EventQueue.MILLISECOND;
    private static final long MAX_DELAY_MICROS = 300 * EventQueue.MILLISECOND;
    /** Several times the limit after which a device discards a curtailment. */
    private static final long MAX_LONG_DELAY_MICROS = 40 * EventQueue.SECOND;

    /**
     * A fault of one home's link, on top of the run's rates.
     *
     * @param reachableNodeId the only node that the home can reach, or null for all
     */
    record Impairment(
            double lossProbability,
            double longDelayProbability,
            @Nullable String reachableNodeId) {
        static final Impairment NONE = new Impairment(0, 0, null);
    }

    private final SimulationContext context;
    private final List<SimulatedHome> homes = new ArrayList<>();

    HomeNetwork(SimulationContext context) {
        this.context = context;
    }

    /** Returns the address of the new home. Its port identifies it. */
    InetSocketAddress addHome(SimulatedHome home) {
        homes.add(home);
        return new InetSocketAddress(InetAddress.getLoopbackAddress(), homes.size());
    }

    List<SimulatedHome> getHomes() {
        return homes;
    }

    /** The datagram goes to whichever process runs on the node when it arrives. */
    void sendToNode(SimulatedHome home, String nodeId, Supplier<CellProgram> node, MessageKind kind, byte[] datagram) {
        transmitDatagram(home, nodeId, () -> {
            CellProgram program = node.get();
            program.getProcess()
                    .scheduleTask(0, () -> program.getGateway().receiveDatagram(kind, datagram, home.address));
        });
    }

    void sendToHome(Host sender, byte[] array, int length, InetSocketAddress destination) {
        SimulatedHome home = homes.get(destination.getPort() - 1);
        byte[] datagram = Arrays.copyOf(array, length);
        home.recordTransmission(sender, datagram);
        transmitDatagram(home, sender.getId(), () -> home.receiveDatagram(sender, datagram));
    }

    private void transmitDatagram(SimulatedHome home, String nodeId, Runnable delivery) {
        SimulationParameters parameters = context.parameters();
        SeededRandom random = context.random();
        Impairment impairment = home.getImpairment();
        if (impairment.reachableNodeId() != null
                && !impairment.reachableNodeId().equals(nodeId)) {
            return;
        }
        double faultFactor = context.hasFaults() ? 1 : 0;
        int copyCount = random.drawBoolean(faultFactor * parameters.duplicationProbability()) ? 2 : 1;
        for (int copy = 0; copy < copyCount; copy++) {
            if (!random.drawBoolean(faultFactor * parameters.lossProbability() + impairment.lossProbability())) {
                boolean isLong = random.drawBoolean(
                        faultFactor * parameters.longDelayProbability() + impairment.longDelayProbability());
                long delayMicros = isLong
                        ? random.drawLogUniform(EventQueue.SECOND, MAX_LONG_DELAY_MICROS)
                        : random.drawLogUniform(MIN_DELAY_MICROS, MAX_DELAY_MICROS);
                context.queue().scheduleTask(delayMicros, delivery);
            }
        }
    }
}
