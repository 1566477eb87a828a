package io.gridshed.simulator.capacity;

import io.gridshed.registry.time.TimeSource;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.fleet.link.HomeLink;
import io.gridshed.simulator.fleet.settings.NetworkSettings;
import io.gridshed.simulator.fleet.settings.NetworkSettings.LinkClass;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The nodes and homes of one cell, on one simulated clock. */
final class ModelCell implements TimeSource {
    static final double ELECTION_SECONDS = 1.1;

    private static final double BOOT_SPREAD_SECONDS = 50;
    private static final double FLEET_DATAGRAM_MICROS = 9;
    private static final double FLEET_QUEUE_MICROS = 1e6;

    final CapacityParameters parameters;
    final int readingIntervalSeconds;
    final ModelHooks hooks;
    final EventQueue events = new EventQueue();
    final SplittableRandom random;
    final ModelControlLog log;
    final List<ModelNode> nodes = new ArrayList<>();
    final List<ModelHome> homes = new ArrayList<>();

    long deviceDatagramCount;
    long nodeDatagramCount;
    long completedSyncCount;
    long handshakeCount;
    long uploadCount;
    boolean isReadingsLogStalled;

    private final Bottleneck fleetProcessors = new Bottleneck(events, FLEET_QUEUE_MICROS);
    private final ModelDevice.Factory devices;
    private int leaderIndex;

    /** Starts the nodes, and schedules the boots of the devices. */
    ModelCell(CapacityParameters parameters, NetworkSettings network, int readingIntervalSeconds, ModelHooks hooks) {
        this.hooks = hooks;
        this.parameters = parameters;
        this.readingIntervalSeconds = readingIntervalSeconds;
        random = new SplittableRandom(parameters.seed());
        log = new ModelControlLog(this, parameters.getScaledDeviceCount());
        devices = new ModelDevice.Factory(formatNodeList(), readingIntervalSeconds, random.split(), hooks);
        for (int nodeIndex = 0; nodeIndex < parameters.nodeCount(); nodeIndex++) {
            nodes.add(new ModelNode(this, nodeIndex));
        }
        nodes.forEach(ModelNode::startProcess);
        for (int index = 0; index < parameters.getScaledDeviceCount(); index++) {
            var home =
                    new ModelHome(this, index, new HomeLink(parameters.seed(), index, network, drawLinkClass(network)));
            homes.add(home);
            scheduleAction(1 + random.nextDouble(BOOT_SPREAD_SECONDS), () -> home.bootDevice(devices));
        }
    }

    @Override
    public long getEpochMillis() {
        return events.getNowMicros() / 1000;
    }

    @Override
    public long getMonotonicNanos() {
        return 1000 * (events.getNowMicros() - EventQueue.START_MICROS);
    }

    /** Returns the time since the model's start. */
    long getNowMillis() {
        return getMonotonicNanos() / 1_000_000;
    }

    void runFor(double seconds) {
        events.runFor((long) (seconds * EventQueue.SECOND));
    }

    void scheduleAction(double delaySeconds, Runnable action) {
        events.scheduleTask((long) (delaySeconds * EventQueue.SECOND), action);
    }

    String formatNodeList() {
        return IntStream.range(0, parameters.nodeCount())
                .mapToObj(ModelNode::formatAddress)
                .collect(Collectors.joining(" "));
    }

    ModelNode getNodeAt(int port) {
        return nodes.get(ModelNode.getNodeIndex(port));
    }

    /** Returns the leader of both logs. During an election it is the node that failed. */
    ModelNode getLeader() {
        return nodes.get(leaderIndex);
    }

    void cutLeaderPower() {
        getLeader().cutPower();
        scheduleAction(ELECTION_SECONDS, () -> leaderIndex++);
    }

    void sendToHome(int serverPort, byte[] datagram) {
        nodeDatagramCount++;
        int deviceIndex = devices.readDeviceIndex(datagram);
        runOnFleetProcessors(() -> homes.get(deviceIndex).receiveDatagram(serverPort, datagram));
    }

    /** Charges one datagram to the processors that the devices share, if they share any. */
    void runOnFleetProcessors(Runnable action) {
        if (parameters.fleetCores() == 0) {
            action.run();
        } else {
            fleetProcessors.submitPacket(FLEET_DATAGRAM_MICROS * parameters.scale() / parameters.fleetCores(), action);
        }
    }

    /** Returns each of {@code candidates} with probability {@code fraction}. */
    List<ModelHome> sampleHomes(List<ModelHome> candidates, double fraction) {
        return candidates.stream().filter(_ -> random.nextDouble() < fraction).toList();
    }

    long sumOverNodes(ToLongFunction<ModelNode> counter) {
        return nodes.stream().mapToLong(counter).sum();
    }

    private LinkClass drawLinkClass(NetworkSettings network) {
        double remainder = random.nextDouble();
        for (LinkClass linkClass : network.deviceLinks()) {
            remainder -= linkClass.fraction();
            if (remainder < 0) {
                return linkClass;
            }
        }
        return network.deviceLinks().getLast();
    }
}
