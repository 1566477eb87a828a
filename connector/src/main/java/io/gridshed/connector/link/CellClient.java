package io.gridshed.connector.link;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.gridshed.agent.RegionClock;
import io.gridshed.connector.api.CellUnavailableException;
import io.gridshed.connector.api.TimeBounds;
import io.gridshed.gateway.link.proto.CellNode;
import io.gridshed.gateway.link.proto.DeviceRequest;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.NodeList;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The connections to one cell. It sends each request to the node that the device would choose by itself. */
final class CellClient {
    private static final int RETRY_DELAY_MILLIS = 200;

    private record Node(CellNode address, NodeConnection control, NodeConnection readings) {}

    private final String region;
    private final LinkContext context;
    private final Counter timeoutCounter;
    private final ArrayDeque<LinkRequest> retries = new ArrayDeque<>();

    /** The nodes of all regions, as this cell last named them. */
    private List<CellNode> topology = List.of();

    private NodeList nodeList;

    /** In the order of {@link #nodeList}. */
    private List<Node> nodes = List.of();

    /** By node index: the number of the control stream if devices may use the node, and otherwise 0. */
    private long[] usableStreamNumbers = new long[0];

    private int usableNodeMask;
    private long routeVersion;
    private boolean isDown;
    private volatile int servingNodeCount;
    private volatile long sendFenceMillis = Long.MIN_VALUE;

    /** Not modified once it is here. */
    private volatile @Nullable RegionClock clock;

    CellClient(String region, List<CellNode> initialTopology, LinkContext context) {
        this.region = region;
        this.context = context;
        timeoutCounter = context.metrics().counter("gridshed.connector.requests.failed");
        replaceNodes(initialTopology);
    }

    String getRegion() {
        return region;
    }

    /** Any thread may call this. */
    int getServingNodeCount() {
        return servingNodeCount;
    }

    /** Returns whether no process of this connector has a serving node, so that a device gains nothing by dialing another. */
    boolean isDown() {
        return isDown;
    }

    void setDown(boolean isDown) {
        this.isDown = isDown;
    }

    /** Returns a number that changes whenever {@link #findStreamNumber} may have changed for a device. */
    long getRouteVersion() {
        return routeVersion;
    }

    /** Returns the client of another region, or this one if this cell knows no node there. */
    CellClient openCell(String otherRegion) {
        return topology.stream().anyMatch(node -> node.getRegion().equals(otherRegion))
                ? context.cells().computeIfAbsent(otherRegion, _ -> new CellClient(otherRegion, topology, context))
                : this;
    }

    CompletableFuture<LinkRequest.Answer> sendRequest(
            String deviceId, LinkRequest.Kind kind, Supplier<DeviceRequest.Builder> createMessage) {
        var request =
                new LinkRequest(deviceId, kind, createMessage, context.thread().getNowMillis());
        routeRequest(request);
        return request.answer;
    }

    void sendStatus(DeviceRequest status) {
        int nodeIndex = selectNode(status.getDeviceId(), /* isStandby= */ false);
        if (nodeIndex >= 0) {
            nodes.get(nodeIndex).control().addStatus(status);
        }
    }

    /** Returns the number of the stream to the device's primary or standby, or 0 if it has none. */
    long findStreamNumber(String deviceId, boolean isStandby) {
        int nodeIndex = selectNode(deviceId, isStandby);
        return nodeIndex < 0 ? 0 : usableStreamNumbers[nodeIndex];
    }

    /** Returns the time up to which a read of a curtailment no longer permits sending it. Any thread may call this. */
    long getSendFenceMillis() {
        return sendFenceMillis;
    }

    void startSendFence() {
        sendFenceMillis = context.thread().getNowMillis();
    }

    void retryRequest(LinkRequest request) {
        request.attemptMillis = context.thread().getNowMillis();
        retries.addLast(request);
    }

    /** Any thread may call this. */
    Optional<TimeBounds> findRegionTime() {
        long nowMillis = context.thread().getNowMillis();
        return Optional.ofNullable(clock).map(present -> computeBounds(present, nowMillis));
    }

    /** Keeps the narrower bounds, unless they contradict the new ones. */
    void synchronizeClock(long regionTimeMillis, long requestSentMillis) {
        long nowMillis = context.thread().getNowMillis();
        var candidate = new RegionClock();
        candidate.synchronizeClock(regionTimeMillis, requestSentMillis, nowMillis);
        TimeBounds next = computeBounds(candidate, nowMillis);
        if (findRegionTime()
                .filter(present ->
                        present.upperMillis() - present.lowerMillis() < next.upperMillis() - next.lowerMillis()
                                && present.getMiddleMillis() >= next.lowerMillis()
                                && present.getMiddleMillis() <= next.upperMillis())
                .isEmpty()) {
            clock = candidate;
        }
    }

    void handleTopology(List<CellNode> newTopology) {
        if (!newTopology.equals(topology)
                && newTopology.stream().anyMatch(node -> node.getRegion().equals(region))) {
            replaceNodes(newTopology);
        }
    }

    void runOnce(long nowMillis) {
        for (Node node : nodes) {
            node.control().checkTimeouts(nowMillis);
            node.readings().checkTimeouts(nowMillis);
        }
        updateUsableNodes();
        while (!retries.isEmpty() && nowMillis - retries.getFirst().attemptMillis >= RETRY_DELAY_MILLIS) {
            LinkRequest request = retries.removeFirst();
            if (nowMillis < request.deadlineMillis) {
                routeRequest(request);
            } else {
                timeoutCounter.increment();
                request.answer.completeExceptionally(
                        new CellUnavailableException("No node of region=" + region + " has answered"));
            }
        }
        for (Node node : nodes) {
            node.control().sendBatch(nowMillis);
            node.readings().sendBatch(nowMillis);
        }
    }

    private static TimeBounds computeBounds(RegionClock clock, long nowMillis) {
        return new TimeBounds(clock.getLowerBoundMillis(nowMillis), clock.getUpperBoundMillis(nowMillis));
    }

    private void routeRequest(LinkRequest request) {
        int nodeIndex = selectNode(request.deviceId, request.kind == LinkRequest.Kind.STANDBY_KEEPALIVE);
        if (nodeIndex < 0) {
            retryRequest(request);
        } else {
            Node node = nodes.get(nodeIndex);
            (request.kind == LinkRequest.Kind.READINGS ? node.readings() : node.control()).addRequest(request);
        }
    }

    /** Returns the index of the device's best usable node or, for its standby, of the best one in another zone; or -1. */
    private int selectNode(String deviceId, boolean isStandby) {
        int primaryIndex = findBestNode(deviceId, usableNodeMask);
        if (!isStandby || primaryIndex < 0) {
            return primaryIndex;
        }
        String zone = nodes.get(primaryIndex).address().getZone();
        int otherNodeMask = usableNodeMask & ~(1 << primaryIndex);
        int otherZoneMask = 0;
        for (int nodeIndex = 0; nodeIndex < nodes.size(); nodeIndex++) {
            otherZoneMask |=
                    nodes.get(nodeIndex).address().getZone().equals(zone) ? 0 : otherNodeMask & (1 << nodeIndex);
        }
        return findBestNode(deviceId, otherZoneMask == 0 ? otherNodeMask : otherZoneMask);
    }

    private int findBestNode(String deviceId, int nodeMask) {
        return nodeMask == 0 ? -1 : nodeList.rankNodes(deviceId, nodeMask, 1)[0];
    }

    /** While no node serves, as in a long election, devices stay with the live ones, which can still push releases. */
    private void updateUsableNodes() {
        servingNodeCount =
                (int) nodes.stream().filter(node -> node.control().isServing()).count();
        long[] streamNumbers = nodes.stream()
                .map(Node::control)
                .mapToLong(control -> control.isServing() || servingNodeCount == 0 ? control.getLiveStreamNumber() : 0)
                .toArray();
        if (!Arrays.equals(streamNumbers, usableStreamNumbers)) {
            usableStreamNumbers = streamNumbers;
            usableNodeMask = IntStream.range(0, streamNumbers.length)
                    .map(index -> streamNumbers[index] == 0 ? 0 : 1 << index)
                    .sum();
            routeVersion = context.numbers().incrementAndGet();
        }
    }

    private void replaceNodes(List<CellNode> newTopology) {
        topology = newTopology;
        Map<NodeAddress, CellNode> addresses = Maps.uniqueIndex(
                Iterables.filter(newTopology, node -> node.getRegion().equals(region)),
                node -> NodeAddress.parseAddress(node.getDeviceAddress()));
        nodeList = new NodeList(List.copyOf(addresses.keySet()));
        Map<CellNode, Node> formerNodes = new LinkedHashMap<>(Maps.uniqueIndex(nodes, Node::address));
        nodes = nodeList.getNodes().stream()
                .map(address -> requireNonNull(addresses.get(address)))
                .map(address -> Objects.requireNonNullElseGet(
                        formerNodes.remove(address),
                        () -> new Node(
                                address,
                                new NodeConnection(address, LinkTransport.Lane.CONTROL, this, context),
                                new NodeConnection(address, LinkTransport.Lane.READINGS, this, context))))
                .toList();
        for (Node node : formerNodes.values()) {
            node.control().closeStream();
            node.readings().closeStream();
        }
        updateUsableNodes();
    }
}
