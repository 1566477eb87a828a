package io.gridshed.cell.observation;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.MoreExecutors;
import io.gridshed.cellstate.CellState;
import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.dispatch.PartitionReader;
import io.gridshed.dispatch.observation.NodeRanks;
import io.gridshed.dispatch.observation.QueryExecutor;
import io.gridshed.gateway.digest.DigestExchange;
import io.gridshed.gateway.digest.DigestPeers;
import io.gridshed.gateway.proto.PartitionServiceGrpc;
import io.gridshed.gateway.proto.QueryPartitionRequest;
import io.gridshed.proto.observation.ObservationAnswer;
import io.gridshed.proto.observation.ObservationQuery;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.task.Signal;
import io.grpc.BindableService;
import io.grpc.Status;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;

/**
 * Runs a query on the nodes of the cell. Thread-safe.
 *
 * <p>An attempt names a set of nodes, which determines each node's partition. Its answers count only if all arrive, and
 * those of two attempts are never combined, so each device counts exactly once. A node that does not answer is left out of
 * the next attempt, in which other nodes answer for its devices.
 */
public final class CellQueryExecutor implements QueryExecutor {
    /**
     * A second attempt runs without the slow nodes, if every device keeps a replica in it, once they have taken this much longer than
     * {@link #HEDGE_RATIO} times the others. It changes every partition, so it costs each node more than the first.
     */
    private static final Duration HEDGE_DELAY = Duration.ofMillis(40);

    private static final int HEDGE_RATIO = 2;

    /** After this long, the slow nodes are left out even if that leaves devices uncovered. */
    private static final Duration ANSWER_TIMEOUT = Duration.ofMillis(1500);

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

    /** A node that has just started or resumed waits this long to learn of a majority of synchronized nodes. */
    private static final Duration MAJORITY_TIMEOUT = Duration.ofMillis(500);

    private static final Duration MAJORITY_POLL_INTERVAL = Duration.ofMillis(50);

    private final NodeContext context;
    private final CellState state;
    private final DigestExchange exchange;
    private final PartitionReader reader;
    private final Map<NodeAddress, String> nodeIdsByAddress = new ConcurrentHashMap<>();
    private final Counter repeatedAttemptCounter;

    public CellQueryExecutor(NodeContext context, CellState state, DigestExchange exchange, DispatchSettings settings) {
        this.context = context;
        this.state = state;
        this.exchange = exchange;
        reader = new PartitionReader(state, exchange.getObservations(), settings);
        context.liveConfig()
                .addListener(config -> config.getSiteNodes(context.node().site())
                        .forEach(node -> nodeIdsByAddress.put(node.toNodeAddress(), node.id())));
        repeatedAttemptCounter = Counter.builder("gridshed.observations.repeated.queries")
                .description("Attempts of a query that leave out a slow or failed node")
                .register(context.metrics());
        Gauge.builder(
                        "gridshed.observations.missing.nodes",
                        () -> exchange.getRanks().getNodeCount()
                                - Integer.bitCount(exchange.getPeers().findSynchronizedNodes(0)))
                .description("Nodes of the cell that are down, or have not copied the observations of their devices")
                .register(context.metrics());
    }

    /** Returns the service that answers the other nodes. */
    public BindableService createService(Supplier<CompletableFuture<?>> startReadBarrier) {
        return new PartitionService(state, startReadBarrier, this, exchange);
    }

    @Override
    public List<ObservationAnswer> executeQuery(ObservationQuery query) {
        try {
            return new Execution(exchange.getPeers()).runQuery(query);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw Status.UNAVAILABLE
                    .withDescription("The query was interrupted")
                    .withCause(e)
                    .asRuntimeException();
        }
    }

    /** Without such a majority, answers miss the devices that only the other nodes observe. */
    public boolean hasSynchronizedMajority() {
        return Integer.bitCount(exchange.getPeers().findSynchronizedNodes(0)) >= getMajorityCount();
    }

    ObservationAnswer answerLocally(ObservationQuery query, DigestPeers peers, int nodeMask) {
        return reader.answerQuery(query, peers.getLocalPartition(nodeMask));
    }

    private int getMajorityCount() {
        return context.config().getVoters(context.node().site()).size() / 2 + 1;
    }

    /** The attempts of one query, which all use the same node list. */
    private final class Execution {
        private final DigestPeers peers;
        private final NodeRanks ranks;

        Execution(DigestPeers peers) {
            this.peers = peers;
            ranks = peers.getRanks();
        }

        private String getNodeId(int nodeIndex) {
            return Objects.requireNonNull(
                    nodeIdsByAddress.get(ranks.getNodeList().getNodes().get(nodeIndex)));
        }

        List<ObservationAnswer> runQuery(ObservationQuery query) throws InterruptedException {
            int nodeMask = awaitMajority();
            int responsiveMask = nodeMask & ~peers.findSuspectedNodes();
            return runAttempts(
                    query, responsiveMask != 0 && hasAllReplicas(query, responsiveMask) ? responsiveMask : nodeMask);
        }

        private int awaitMajority() throws InterruptedException {
            int nodeMask = peers.findSynchronizedNodes(0);
            for (long pollCount = MAJORITY_TIMEOUT.dividedBy(MAJORITY_POLL_INTERVAL);
                    pollCount > 0 && Integer.bitCount(nodeMask) < getMajorityCount();
                    pollCount--) {
                context.runtime().getWaiter().sleepFor(MAJORITY_POLL_INTERVAL);
                nodeMask = peers.findSynchronizedNodes(0);
            }
            return nodeMask;
        }

        /** This ends, because each failed attempt excludes another peer, and this node always answers. */
        private List<ObservationAnswer> runAttempts(ObservationQuery query, int firstNodeMask)
                throws InterruptedException {
            var progress = new Signal(context.runtime().getWaiter());
            int excludedMask = 0;
            var attempt = new Attempt(query, firstNodeMask, progress);
            while (true) {
                Optional<Attempt> complete = awaitAnswers(query, attempt, excludedMask, progress);
                peers.suspectNodes(attempt.findMissingNodes());
                if (complete.isPresent()) {
                    return complete.get().getAnswers();
                }
                excludedMask |= attempt.findMissingNodes();
                repeatedAttemptCounter.increment();
                attempt = new Attempt(query, peers.findSynchronizedNodes(excludedMask), progress);
            }
        }

        /** Returns whether every queried device has a replica in {@code nodeMask}. */
        private boolean hasAllReplicas(ObservationQuery query, int nodeMask) {
            return ranks.isBestNodeAlwaysReplica(nodeMask)
                    || (query.hasDevices()
                            && Bitmaps.decodeBitmap(query.getDevices()).stream()
                                    .allMatch(deviceIndex -> (ranks.getReplicaMask(deviceIndex) & nodeMask) != 0));
        }

        /** Returns {@code attempt} or its hedge once it has all its answers, or nothing after a failure or the timeout. */
        private Optional<Attempt> awaitAnswers(
                ObservationQuery query, Attempt attempt, int excludedMask, Signal progress)
                throws InterruptedException {
            long startNanos = context.timeSource().getMonotonicNanos();
            List<Attempt> attempts = new ArrayList<>(List.of(attempt));
            Duration hedgeDelay = ANSWER_TIMEOUT;
            while (true) {
                Optional<Attempt> complete =
                        attempts.stream().filter(Attempt::isComplete).findFirst();
                Duration elapsed = Duration.ofNanos(context.timeSource().getMonotonicNanos() - startNanos);
                if (complete.isPresent()
                        || elapsed.compareTo(ANSWER_TIMEOUT) >= 0
                        || attempts.stream().allMatch(Attempt::hasFailed)) {
                    return complete;
                }
                // Each late answer leaves fewer nodes missing, and so can make a hedge possible.
                if (attempts.size() == 1
                        && hasAllReplicas(query, ranks.getAllNodesMask() & ~attempt.findMissingNodes())) {
                    int hedgeMask = peers.findSynchronizedNodes(excludedMask | attempt.findMissingNodes());
                    hedgeDelay = hasAllReplicas(query, hedgeMask)
                            ? Comparators.min(
                                    hedgeDelay,
                                    elapsed.multipliedBy(HEDGE_RATIO).plus(HEDGE_DELAY))
                            : ANSWER_TIMEOUT;
                    if (elapsed.compareTo(hedgeDelay) >= 0) {
                        repeatedAttemptCounter.increment();
                        attempts.add(new Attempt(query, hedgeMask, progress));
                        continue;
                    }
                }
                progress.awaitNotification(
                        (elapsed.compareTo(hedgeDelay) < 0 ? hedgeDelay : ANSWER_TIMEOUT).minus(elapsed));
            }
        }

        /** Returns, by node index, the query for each node that has a queried device in its partition. */
        private Map<Integer, ObservationQuery> divideQuery(ObservationQuery query, int nodeMask) {
            Map<Integer, ObservationQuery> queries = new TreeMap<>();
            if (query.hasDevices()) {
                var devicesByNode = new RoaringBitmap[ranks.getNodeCount()];
                Arrays.setAll(devicesByNode, _ -> new RoaringBitmap());
                Bitmaps.decodeBitmap(query.getDevices())
                        .forEach((int deviceIndex) ->
                                devicesByNode[ranks.findBestNode(deviceIndex, nodeMask)].add(deviceIndex));
                for (int nodeIndex = 0; nodeIndex < devicesByNode.length; nodeIndex++) {
                    if (!devicesByNode[nodeIndex].isEmpty()) {
                        queries.put(
                                nodeIndex,
                                query.toBuilder()
                                        .setDevices(Bitmaps.encodeBitmap(devicesByNode[nodeIndex]))
                                        .build());
                    }
                }
            } else {
                for (int nodeIndex : NodeRanks.listNodeIndexes(nodeMask)) {
                    queries.put(nodeIndex, query);
                }
            }
            return queries;
        }

        private final class Attempt {
            private final Map<Integer, Future<ObservationAnswer>> answersByNodeIndex = new TreeMap<>();

            /** Returns once this node has answered, by when the others should have too. */
            Attempt(ObservationQuery query, int nodeMask, Signal progress) {
                Map<Integer, ObservationQuery> queries = divideQuery(query, nodeMask);
                ObservationQuery localQuery = queries.remove(ranks.getLocalNodeIndex());
                var request = QueryPartitionRequest.newBuilder().addAllNodeHashes(ranks.listNodeHashes(nodeMask));
                queries.forEach((nodeIndex, nodeQuery) -> {
                    ListenableFuture<ObservationAnswer> answer = PartitionServiceGrpc.newFutureStub(
                                    context.channels().getChannel(getNodeId(nodeIndex), CALL_TIMEOUT))
                            .withExecutor(MoreExecutors.directExecutor())
                            .queryPartition(request.setQuery(nodeQuery).build());
                    answer.addListener(progress::notifyWaiter, MoreExecutors.directExecutor());
                    answersByNodeIndex.put(nodeIndex, answer);
                });
                if (localQuery != null) {
                    answersByNodeIndex.put(
                            ranks.getLocalNodeIndex(),
                            CompletableFuture.completedFuture(answerLocally(localQuery, peers, nodeMask)));
                }
            }

            boolean isComplete() {
                return Integer.bitCount(findNodes(Future.State.SUCCESS)) == answersByNodeIndex.size();
            }

            boolean hasFailed() {
                return findNodes(Future.State.FAILED) != 0;
            }

            /** Returns the nodes whose call has failed or, if there are none, those that have yet to answer. */
            int findMissingNodes() {
                return findNodes(hasFailed() ? Future.State.FAILED : Future.State.RUNNING);
            }

            List<ObservationAnswer> getAnswers() {
                return answersByNodeIndex.values().stream()
                        .map(Future::resultNow)
                        .toList();
            }

            private int findNodes(Future.State expectedState) {
                return answersByNodeIndex.entrySet().stream()
                        .filter(entry -> entry.getValue().state() == expectedState)
                        .mapToInt(entry -> 1 << entry.getKey())
                        .sum();
            }
        }
    }
}
