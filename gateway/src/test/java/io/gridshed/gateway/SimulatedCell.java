package io.gridshed.gateway;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridshed.agent.AgentRuntime;
import io.gridshed.agent.AgentSettings;
import io.gridshed.agent.platform.MessageKind;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.dispatch.observation.NodeRanks;
import io.gridshed.files.format.Mappers;
import io.gridshed.gateway.coap.CoapBinding;
import io.gridshed.gateway.coap.StartupRequests;
import io.gridshed.gateway.digest.DigestExchange;
import io.gridshed.gateway.digest.SimulatedDigestStreams;
import io.gridshed.gateway.shard.GatewayCore;
import io.gridshed.gateway.shard.GatewayCounter;
import io.gridshed.gateway.shard.GatewayDependencies;
import io.gridshed.gateway.shard.GatewaySettings;
import io.gridshed.gateway.shard.Worker;
import io.gridshed.gateway.socket.DatagramInput;
import io.gridshed.gateway.socket.PeerAddress;
import io.gridshed.protocol.credential.Secret;
import io.gridshed.protocol.message.Command;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.session.FromNode;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Three gateways and real agents, on one simulated clock and a network with loss, duplication and log-normal delay. */
final class SimulatedCell {
    static final List<Secret> DEVICE_SECRETS = List.of(new Secret(new byte[Secret.LENGTH], Secret.Scope.SHARED));
    static final NodeList NODE_LIST = createNodeList("north");
    static final NodeList OTHER_NODE_LIST = createNodeList("south");

    private static final int POLL_INTERVAL_MILLIS = 5;
    private static final double MEDIAN_DELAY_MILLIS = 40;

    /** Puts the 99th percentile at 10 times the median. */
    private static final double DELAY_SIGMA = Math.log(10) / 2.326;

    /** A datagram that a node wrote and that its device could decode, recorded before loss and delay. */
    record Transmission(long timeMillis, int nodeIndex, int deviceIndex, FromNode message) {
        Command findCommand() {
            return switch (message) {
                case FromNode.Push push -> push.command();
                case FromNode.SyncResponse response
                when response.reply() instanceof SyncReply.Current current -> current.command();
                default -> null;
            };
        }

        boolean isCurtailment() {
            return findCommand() != null && findCommand().state().isCurtailment();
        }
    }

    /** A datagram that a device sent, recorded before loss and delay. */
    record Request(int deviceIndex, NodeAddress node, MessageKind kind, byte[] datagram) {}

    final SimulatedClock clock = new SimulatedClock();
    final MemoryControlLog log;
    final MemoryReadingSink readings = new MemoryReadingSink(task -> clock.scheduleTask(30, task));
    final List<Node> nodes = new ArrayList<>();
    final List<TestDevice> devices = new ArrayList<>();
    final List<Transmission> transmissions = new ArrayList<>();
    final List<Request> requests = new ArrayList<>();

    /** By device index: the source port that its router gives it, if that has changed. Others drop what they get. */
    final Map<Integer, Integer> devicePorts = new HashMap<>();

    /** The requests of devices with a lower index are lost. */
    int unreachableDeviceCount;

    /** The requests to this node are lost. */
    int unreachableNodeIndex = -1;

    /** Whether nodes that start from now on record their requests until they have caught up. */
    boolean defersStartupRequests;

    /** Gets every datagram that a node writes, without loss or delay. */
    Consumer<byte[]> datagramListener = _ -> {};

    double lossProbability;
    double duplicationProbability = 0.02;
    int addedDelayMillis;
    int barrierLatencyMillis = 10;

    private final GatewaySettings settings;
    private final SplittableRandom random = new SplittableRandom(1);
    private final AgentRuntime runtime;

    /** {@code settingsOverrides} are keys of {@code settings.gateway}. */
    SimulatedCell(int deviceCount, AgentSettings agentSettings, Map<String, Object> settingsOverrides) {
        Map<String, Object> values = new HashMap<>(Map.of("shard_count", 2, "backlog_thread_count", 2));
        values.putAll(settingsOverrides);
        var tree = Mappers.JSON.<ObjectNode>valueToTree(GatewaySettings.DEFAULTS);
        values.forEach((key, value) -> tree.set(key, Mappers.JSON.valueToTree(value)));
        settings = Mappers.JSON.convertValue(tree, GatewaySettings.class);
        log = new MemoryControlLog(clock, deviceCount);
        runtime = new AgentRuntime(agentSettings, random);
        IntStream.range(0, 3).forEach(nodeIndex -> nodes.add(new Node(nodeIndex)));
        IntStream.range(0, deviceCount).forEach(deviceIndex -> devices.add(createDevice(deviceIndex, 0)));
    }

    /** Returns a cell in which every device has both sessions, with nothing recorded yet. */
    static SimulatedCell connectDevices(int deviceCount, Map<String, Object> settingsOverrides) {
        var cell = new SimulatedCell(deviceCount, AgentSettings.DEFAULTS, settingsOverrides);
        cell.runFor(10_000);
        cell.transmissions.clear();
        cell.requests.clear();
        return cell;
    }

    TestDevice createDevice(int deviceIndex, int keyGeneration) {
        return new TestDevice(
                runtime,
                deviceIndex,
                DEVICE_SECRETS,
                keyGeneration,
                NODE_LIST,
                (node, kind, datagram) -> sendRequest(new Request(deviceIndex, node, kind, datagram.toByteArray())),
                clock.getElapsedMillis());
    }

    void runFor(long durationMillis) {
        for (long elapsed = 0; elapsed < durationMillis; elapsed += POLL_INTERVAL_MILLIS) {
            clock.advanceBy(POLL_INTERVAL_MILLIS);
            for (TestDevice device : devices) {
                if (device.agent.getNextDeadlineMillis() <= clock.getElapsedMillis()) {
                    device.agent.advanceTime(clock.getElapsedMillis());
                }
            }
            nodes.forEach(Node::runWorkers);
        }
    }

    /** Replaces a node by a new process, without sessions or observations. */
    void restartNode(int nodeIndex) {
        nodes.set(nodeIndex, new Node(nodeIndex));
    }

    long countCurtailingDevices() {
        return devices.stream().filter(device -> device.agent.isCurtailing()).count();
    }

    long sumCounter(GatewayCounter counter) {
        return nodes.stream()
                .mapToLong(node -> node.core.getCounters().getCount(counter))
                .sum();
    }

    InetSocketAddress getDeviceAddress(int deviceIndex) {
        return new InetSocketAddress(InetAddress.getLoopbackAddress(), devicePorts.getOrDefault(deviceIndex, 5683));
    }

    private void sendRequest(Request request) {
        requests.add(request);
        int nodeIndex = NODE_LIST.getNodes().indexOf(request.node());
        InetSocketAddress sender = getDeviceAddress(request.deviceIndex());
        if (nodeIndex >= 0 && nodeIndex != unreachableNodeIndex && request.deviceIndex() >= unreachableDeviceCount) {
            scheduleDelivery(() -> {
                Node node = nodes.get(nodeIndex);
                (request.kind() == MessageKind.BACKLOG_UPLOAD ? node.backlogInput : node.deviceInput)
                        .receiveDatagram(
                                request.datagram(), request.datagram().length, PeerAddress.fromSocketAddress(sender));
            });
        }
    }

    private void scheduleDelivery(Runnable delivery) {
        int copyCount =
                random.nextDouble() < lossProbability ? 0 : random.nextDouble() < duplicationProbability ? 2 : 1;
        for (int copy = 0; copy < copyCount; copy++) {
            clock.scheduleTask(
                    addedDelayMillis + Math.round(MEDIAN_DELAY_MILLIS * Math.exp(DELAY_SIGMA * random.nextGaussian())),
                    delivery);
        }
    }

    private static NodeList createNodeList(String region) {
        return new NodeList(IntStream.range(0, 3)
                .mapToObj(nodeIndex -> new NodeAddress(region + nodeIndex, 1, 2, 3))
                .toList());
    }

    /** One gateway process. */
    final class Node {
        final MemoryControlLog.Replica control;
        final DigestExchange digests;
        final DeviceObservations observations;
        final GatewayCore core;
        final DatagramInput deviceInput;
        final DatagramInput backlogInput;

        /** A paused node does nothing, and its queues fill. */
        boolean isPaused;
        /** Whether all that it sends to devices is lost. */
        boolean dropsDatagrams;

        private final int nodeIndex;
        private final List<? extends Worker> shards;
        private final SimulatedDigestStreams digestStreams;

        private Node(int nodeIndex) {
            this.nodeIndex = nodeIndex;
            control = log.addReplica(task -> clock.scheduleTask(barrierLatencyMillis, task));
            Map<String, NodeList> nodeLists = Map.of("north", NODE_LIST, "south", OTHER_NODE_LIST);
            digests = new DigestExchange(
                    new NodeRanks(
                            NODE_LIST,
                            NODE_LIST.getNodes().get(nodeIndex),
                            control.getState().getRegistry()),
                    clock);
            observations = digests.getObservations();
            digestStreams = new SimulatedDigestStreams(digests);
            core = GatewayCore.createCore(
                    settings, 1, new GatewayDependencies(control, digests, readings, clock, "north", nodeLists));
            var binding =
                    new CoapBinding(core, DEVICE_SECRETS, random, _ -> this::sendDatagram, _ -> this::sendDatagram);
            shards = defersStartupRequests
                    ? binding.deferStartupRequests(new StartupRequests())
                    : core.getShards().workers();
            deviceInput = binding.createDeviceInput();
            backlogInput = binding.createBacklogInput();
        }

        /** Lets each shard start one batch of exchanges, also while the node is paused. */
        void runOnePass() {
            deviceInput.flushDatagrams();
            shards.forEach(Worker::runOnce);
        }

        private void runWorkers() {
            if (!isPaused) {
                deviceInput.flushDatagrams();
                backlogInput.flushDatagrams();
                exchangeDigests();
                shards.forEach(Node::runUntilIdle);
                core.getBacklogWorkers().workers().forEach(Node::runUntilIdle);
            }
        }

        private static void runUntilIdle(Worker worker) {
            boolean hasWork = true;
            while (hasWork) {
                hasWork = worker.runOnce();
            }
        }

        private void exchangeDigests() {
            for (Node peer : nodes) {
                digestStreams.renewSubscription(peer.digests, (_, delivery) -> {
                    if (!peer.control.isCutOff && !control.isCutOff) {
                        clock.scheduleTask(10, delivery);
                    }
                });
            }
            digestStreams.sendDigestsIfDue(clock.getElapsedMillis());
        }

        /** It ignores the write deadline, so that tests observe what the core itself decides to send. */
        private void sendDatagram(byte[] array, int length, PeerAddress destination, long writeDeadlineNanos) {
            datagramListener.accept(Arrays.copyOf(array, length));
            long connectionId = runtime.readConnectionId(array, 0, length);
            if (dropsDatagrams
                    || connectionId < 0
                    || connectionId >= devices.size()
                    || !destination.toSocketAddress().equals(getDeviceAddress((int) connectionId))) {
                return;
            }
            TestDevice device = devices.get((int) connectionId);
            FromNode message = device.agent.decodeDatagram(Arrays.copyOf(array, length), 0, length);
            if (message != null) {
                transmissions.add(new Transmission(clock.getElapsedMillis(), nodeIndex, device.deviceIndex, message));
                scheduleDelivery(() -> device.agent.receiveMessage(message, clock.getElapsedMillis()));
            }
        }
    }
}
