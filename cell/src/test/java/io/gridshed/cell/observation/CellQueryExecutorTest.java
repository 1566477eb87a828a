package io.gridshed.cell.observation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.config.Topology;
import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.dispatch.observation.CellObservations;
import io.gridshed.dispatch.observation.NodeRanks;
import io.gridshed.gateway.digest.DigestExchange;
import io.gridshed.gateway.digest.DigestStreams;
import io.gridshed.gateway.proto.PartitionServiceGrpc;
import io.gridshed.gateway.proto.QueryPartitionRequest;
import io.gridshed.proto.cell.EnrollDevices;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.SetEpoch;
import io.gridshed.proto.observation.ObservationAnswer;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.registry.time.TimeSource;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.cluster.SecretGenerator;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.node.SystemTimeSource;
import io.gridshed.server.rpc.RpcServer;
import io.grpc.Context;
import io.grpc.stub.StreamObserver;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs five nodes' digest streams and queries over real RPC, on one shared state without a log. */
class CellQueryExecutorTest {
    private static final int CELL_SIZE = 5;
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final int DEVICE_COUNT = 1000;
    private static final long HEARD_MILLIS = 1_800_000_000_000L;

    private record Node(
            NodeContext context,
            DigestExchange digests,
            DigestStreams streams,
            RpcServer server,
            CellObservations observations) {
        void stopNode() {
            server.close();
            streams.close();
            context.close();
        }
    }

    private final CellStateMachine state = new CellStateMachine();
    private final List<Node> nodes = new ArrayList<>();
    private final Set<Integer> unresponsiveNodes = ConcurrentHashMap.newKeySet();
    private final Set<Context> unansweredCalls = ConcurrentHashMap.newKeySet();

    /** The nodes' monotonic time. It advances only on request, so that a busy machine causes no timeout. */
    private final AtomicLong nowNanos = new AtomicLong();

    private volatile long delayedUntilNanos;
    private ClusterDirectory directory;

    @AfterEach
    void stopNodes() {
        nodes.forEach(Node::stopNode);
    }

    @Test
    void countsEachDeviceOnceAfterANodeIsReplacedWithoutARestart(@TempDir Path path) throws IOException {
        startCell(path);
        recordContacts();
        ClusterConfig config = directory.readConfig();
        NodeConfig replaced = nodes.get(1).context().node();
        nodes.remove(1).stopNode();
        CellObservations observations = nodes.getFirst().observations();

        applyTopology(new Topology(
                1,
                config.regions(),
                config.nodes().stream().filter(node -> !node.equals(replaced)).toList()));
        awaitReplicas();
        assertThat(observations.countHeardDevices(HEARD_MILLIS)).isEqualTo(DEVICE_COUNT);

        applyTopology(new Topology(2, config.regions(), config.nodes()));
        DigestExchange digests = nodes.getFirst().digests();
        await().atMost(TIMEOUT).until(() -> digests.getRanks().getNodeCount() == CELL_SIZE);
        for (int deviceIndex = 0; deviceIndex < DEVICE_COUNT; deviceIndex++) {
            assertThat(digests.getDeviceNodeLists()
                            .getNodeList(deviceIndex)
                            .getRankedNode(state.getRegistry().getDeviceId(deviceIndex), 0))
                    .as("the primary before the added node runs")
                    .isNotEqualTo(replaced.toNodeAddress());
        }

        nodes.add(startNode(1));
        awaitReplicas();
        assertThat(nodes.getLast().observations().countHeardDevices(HEARD_MILLIS))
                .isEqualTo(DEVICE_COUNT);
    }

    /** The removed node keeps running, and never adopts a list that lacks it. */
    @Test
    void changesNoAnswerWhileTheNodesAdoptAListOneByOne(@TempDir Path path) throws IOException {
        startCell(path);
        recordContacts();
        ClusterConfig config = directory.readConfig();
        NodeConfig removed = nodes.getLast().context().node();
        var topology = new Topology(
                1,
                config.regions(),
                config.nodes().stream().filter(node -> !node.equals(removed)).toList());
        List<Node> remainingNodes = nodes.subList(0, CELL_SIZE - 1);
        Runnable assertAnswers = () -> assertThat(remainingNodes)
                .extracting(node -> node.observations().countHeardDevices(HEARD_MILLIS))
                .containsOnly(DEVICE_COUNT);

        for (Node node : remainingNodes) {
            node.context().liveConfig().applyTopology(topology, node.context().node());
            await().pollInterval(Duration.ofMillis(1)).atMost(TIMEOUT).until(() -> {
                boolean isAdopted = node.digests().getRanks().getNodeCount() == CELL_SIZE - 1;
                assertAnswers.run();
                return isAdopted;
            });
        }
        nodes.removeLast().stopNode();
        awaitReplicas();
    }

    private void applyTopology(Topology topology) throws IOException {
        for (Node node : nodes) {
            node.context().liveConfig().applyTopology(topology, node.context().node());
        }
    }

    /** Waits until each node lists exactly the running ones, and has the observation of each device of which it is a replica. */
    private void awaitReplicas() {
        await().atMost(TIMEOUT)
                .until(() -> nodes.stream()
                        .map(Node::digests)
                        .allMatch(digests -> digests.getRanks().getNodeCount() == nodes.size()
                                && Integer.bitCount(digests.getPeers().findSynchronizedNodes(0)) == nodes.size()
                                && IntStream.range(0, DEVICE_COUNT)
                                        .filter(digests.getRanks()::isLocalReplica)
                                        .allMatch(deviceIndex ->
                                                digests.getObservations().getLastHeardMillis(deviceIndex)
                                                        == HEARD_MILLIS)));
    }

    private void recordContacts() {
        startRecordingContacts();
        awaitRowCount(NodeRanks.REPLICA_COUNT * DEVICE_COUNT);
    }

    private void startRecordingContacts() {
        awaitRowCount(0);
        for (Node node : nodes) {
            int[] deviceIndexes = node.digests()
                    .getRanks()
                    .getLocalPartition(NodeList.ALL_NODES)
                    .findDevices()
                    .get()
                    .toArray();
            IntStream.of(deviceIndexes)
                    .forEach(deviceIndex -> node.digests().getObservations().recordContact(deviceIndex, HEARD_MILLIS));
            node.digests().addHeardDevices(IntArrayList.wrap(deviceIndexes), true);
        }
    }

    @Test
    void answersWithoutASilentZoneBeforeTheAnswerTimeout(@TempDir Path path) throws IOException {
        startCell(path, config -> config.withZones(List.of("a", "b", "c")));
        startRecordingContacts();
        awaitReplicas();
        CellObservations observations = nodes.getFirst().observations();
        assertThat(observations.countHeardDevices(HEARD_MILLIS)).isEqualTo(DEVICE_COUNT);

        unresponsiveNodes.addAll(List.of(1, 4));

        assertThat(runWithAdvancingTime(Duration.ofMillis(1400), () -> observations.countHeardDevices(HEARD_MILLIS)))
                .isEqualTo(DEVICE_COUNT);
        await().atMost(TIMEOUT).until(() -> unansweredCalls.size() >= 2);
        assertThat(unansweredCalls).noneMatch(call -> call.getDeadline().timeRemaining(TimeUnit.SECONDS) < 1);
    }

    @Test
    void countsEachDeviceOnceThroughSlowStoppedAndRestartedNodes(@TempDir Path path) throws IOException {
        startCell(path);
        recordContacts();
        CellObservations observations = nodes.getFirst().observations();
        assertThat(observations.countHeardDevices(HEARD_MILLIS)).isEqualTo(DEVICE_COUNT);

        // A second node answers only after the first chance to hedge.
        delayedUntilNanos = nowNanos.get() + Duration.ofMillis(300).toNanos();
        unresponsiveNodes.add(1);
        assertThat(runWithAdvancingTime(Duration.ofSeconds(1), () -> observations.countHeardDevices(HEARD_MILLIS)))
                .isEqualTo(DEVICE_COUNT);

        unresponsiveNodes.add(2);
        assertThat(runWithAdvancingTime(TIMEOUT, () -> observations.countHeardDevices(0)))
                .isEqualTo(DEVICE_COUNT);
        int sharedDeviceIndex = nodes.get(1)
                .digests()
                .getObservations()
                .findObservedDevices(nodes.get(2).digests().getRanks()::isLocalReplica)
                .first();
        assertThat(runWithAdvancingTime(TIMEOUT, () -> observations.getObservation(sharedDeviceIndex, HEARD_MILLIS))
                        .getIsCovered())
                .isFalse();
        unresponsiveNodes.clear();
        awaitRowCount(NodeRanks.REPLICA_COUNT * DEVICE_COUNT);

        for (int position : List.of(1, 2)) {
            nodes.get(position).stopNode();
            assertThat(observations.countHeardDevices(HEARD_MILLIS)).isEqualTo(DEVICE_COUNT);
            nodes.set(position, startNode(position));
            assertThat(observations.countHeardDevices(HEARD_MILLIS)).isEqualTo(DEVICE_COUNT);
            awaitRowCount(NodeRanks.REPLICA_COUNT * DEVICE_COUNT);
        }
        assertThat(observations.getObservation(sharedDeviceIndex, HEARD_MILLIS).getHeardMillis())
                .isEqualTo(HEARD_MILLIS);
    }

    private <T> T runWithAdvancingTime(Duration maxDuration, Supplier<T> query) {
        long endNanos = nowNanos.get() + maxDuration.toNanos();
        CompletableFuture<T> result = CompletableFuture.supplyAsync(query);
        await().pollInterval(Duration.ofMillis(50)).atMost(TIMEOUT).until(() -> {
            nowNanos.updateAndGet(
                    nanos -> Math.min(endNanos, nanos + Duration.ofMillis(50).toNanos()));
            return result.isDone();
        });
        return result.join();
    }

    private void awaitRowCount(int rowCount) {
        await().atMost(TIMEOUT)
                .until(() -> nodes.stream()
                                .allMatch(node -> Integer.bitCount(
                                                node.digests().getPeers().findSynchronizedNodes(0))
                                        == CELL_SIZE)
                        && nodes.stream()
                                        .mapToInt(node -> node.digests()
                                                .getObservations()
                                                .findObservedDevices(_ -> true)
                                                .getCardinality())
                                        .sum()
                                == rowCount);
    }

    private void startCell(Path path) throws IOException {
        startCell(path, UnaryOperator.identity());
    }

    private void startCell(Path path, UnaryOperator<ClusterConfig> editConfig) throws IOException {
        var enrollment = EnrollDevices.newBuilder();
        IntStream.range(0, DEVICE_COUNT)
                .forEach(index ->
                        enrollment.addDevicesBuilder().setDeviceId("d" + index).setRatedWatts(1000));
        state.applyEntry(
                1,
                CellStateMachine.createEntry(HEARD_MILLIS)
                        .setInitializeCellId("cell")
                        .build());
        applyChange(RegistryChange.newBuilder()
                .setCenterSequence(1)
                .setSetEpoch(SetEpoch.newBuilder().setCellId("cell").setEpoch(1)));
        applyChange(RegistryChange.newBuilder().setCenterSequence(2).setEnrollDevices(enrollment));
        directory = ClusterDirectory.locateCluster(path);
        ClusterConfig config = editConfig.apply(
                new ClusterLayout(List.of("north"), ZoneOffset.UTC, 1, CELL_SIZE, 0, 300).createConfigOnFreePorts());
        SecretGenerator.generateSecrets(
                directory.getSecrets(), config, Instant.ofEpochMilli(SystemTimeSource.INSTANCE.getEpochMillis()));
        directory.writeConfig(config);
        for (int position = 0; position < CELL_SIZE; position++) {
            nodes.add(startNode(position));
        }
    }

    private void applyChange(RegistryChange.Builder change) {
        state.applyEntry(
                state.getAppliedIndex() + 1,
                CellStateMachine.createEntry(HEARD_MILLIS)
                        .setRegistryChange(change)
                        .build());
    }

    private Node startNode(int position) throws IOException {
        NodeContext context = NodeContext.openContext(directory, "north-" + (position + 1), new TimeSource() {
            @Override
            public long getEpochMillis() {
                return HEARD_MILLIS;
            }

            @Override
            public long getMonotonicNanos() {
                return nowNanos.get();
            }
        });
        DigestExchange digests = DigestExchange.createExchange(context, state.getRegistry());
        var executor = new CellQueryExecutor(context, state, digests, DispatchSettings.DEFAULT);
        Supplier<CompletableFuture<?>> startReadBarrier = () -> CompletableFuture.completedFuture(null);
        DigestStreams streams = DigestStreams.startStreams(context, digests, startReadBarrier);
        var service = new PartitionService(state, startReadBarrier, executor, digests);
        var faultyService = new PartitionServiceGrpc.PartitionServiceImplBase() {
            @Override
            public void queryPartition(QueryPartitionRequest request, StreamObserver<ObservationAnswer> observer) {
                if (position == CELL_SIZE - 1) {
                    await().atMost(TIMEOUT).until(() -> nowNanos.get() >= delayedUntilNanos);
                }
                if (unresponsiveNodes.contains(position)) {
                    unansweredCalls.add(Context.current());
                } else {
                    service.queryPartition(request, observer);
                }
            }
        };
        return new Node(
                context,
                digests,
                streams,
                RpcServer.startServer(context.node(), context.secrets(), List.of(streams, faultyService)),
                new CellObservations(state, digests.getObservations(), executor));
    }
}
