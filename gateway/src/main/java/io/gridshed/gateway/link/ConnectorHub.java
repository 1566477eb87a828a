package io.gridshed.gateway.link;

import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.config.NodePort;
import io.gridshed.gateway.link.proto.CellNode;
import io.gridshed.gateway.link.proto.NodeBatch;
import io.gridshed.gateway.shard.BarrierScheduler;
import io.gridshed.gateway.shard.BarrierWait;
import io.gridshed.gateway.shard.ControlReplica;
import io.gridshed.gateway.shard.GatewayClock;
import io.gridshed.gateway.shard.GatewayCore;
import io.gridshed.gateway.shard.GatewayCounters;
import io.gridshed.gateway.shard.Worker;
import io.gridshed.protocol.credential.Secret;
import io.gridshed.server.rpc.ConnectorIdentity;
import io.gridshed.server.upgrade.Release;
import io.gridshed.server.upgrade.proto.ProcessVersion;
import io.gridshed.settlement.readings.RegisterStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The sessions of the connectors at one node. It has no sockets or threads: one thread calls {@link #runOnce}. */
public final class ConnectorHub implements Worker {
    /** Each side of a stream sends a batch at least this often. */
    public static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(250);

    /** A peer that has been silent for this long counts as down. */
    public static final Duration LIVENESS_TIMEOUT = Duration.ofSeconds(2);

    /** A stream that has been silent for this long is closed. */
    public static final Duration STREAM_TIMEOUT = Duration.ofSeconds(10);

    private static final int BARRIER_INTERVAL_MILLIS = 500;

    private final ControlReplica control;
    private final BarrierScheduler barriers;
    private final GatewayClock clock;
    private final GatewayCounters counters;
    private final RequestHandler requests;
    private final BooleanSupplier isNodeListed;
    private final Supplier<List<NodeConfig>> getNodes;
    private final List<ConnectorSession> sessions = new CopyOnWriteArrayList<>();

    private final SendFences fences = new SendFences();

    private long sentFenceNumber;
    private List<CellNode> cellNodes = List.of();
    private int topologyVersion;
    private @Nullable BarrierWait barrier;
    private boolean hasCompletedBarrier;
    private long nextBarrierMillis;
    private long nextHeartbeatMillis;

    /** @param getNodes returns the present nodes of all sites */
    public ConnectorHub(
            GatewayCore core,
            List<Secret> deviceSecrets,
            RegisterStore registers,
            Supplier<List<NodeConfig>> getNodes) {
        control = core.getControl();
        barriers = core.getBarriers();
        clock = core.getClock();
        counters = core.getCounters();
        isNodeListed = core::isNodeListed;
        requests = new RequestHandler(core, deviceSecrets, registers);
        this.getNodes = getNodes;
    }

    /** Returns the nodes of the regions, in the form in which a connector gets them. */
    public static List<CellNode> listCellNodes(List<NodeConfig> nodes) {
        return nodes.stream()
                .filter(node -> !node.isCenter())
                .map(node -> CellNode.newBuilder()
                        .setNodeId(node.id())
                        .setRegion(node.site())
                        .setZone(Strings.nullToEmpty(node.zone()))
                        .setHost(node.host())
                        .setRpcPort(node.getPort(NodePort.RPC))
                        .setDeviceAddress(node.toNodeAddress().toString())
                        .build())
                .toList();
    }

    /** Any thread may call this. The caller has authenticated {@code identity}. */
    public ConnectorSession openSession(ConnectorIdentity identity, LinkStream<NodeBatch> stream) {
        var session = new ConnectorSession(
                identity, stream, requests, control.getState().getRegistry(), clock, counters);
        sessions.add(session);
        return session;
    }

    /** Returns the number of attached devices of each process that is connected, by its identifier. */
    public Map<String, Integer> countAttachedDevices() {
        return sessions.stream()
                .filter(session -> session.isLive(LIVENESS_TIMEOUT))
                .collect(Collectors.toMap(
                        session -> session.getIdentity().processId(),
                        ConnectorSession::getAttachedDeviceCount,
                        Math::max));
    }

    /** Asks a connected process to exit. Its next process has other sessions, and so is not asked. */
    public void requestRestart(String processId) {
        sessions.stream()
                .filter(session -> session.getIdentity().processId().equals(processId))
                .forEach(ConnectorSession::requestRestart);
    }

    /** Returns the version of each process that is connected, by its identifier. */
    public Map<String, ProcessVersion> listProcessVersions() {
        Map<String, ProcessVersion> versions = new TreeMap<>();
        for (ConnectorSession session : sessions) {
            if (session.isLive(LIVENESS_TIMEOUT)) {
                session.findVersion()
                        .ifPresent(version -> versions.merge(
                                session.getIdentity().processId(), version, Release::selectOlderVersion));
            }
        }
        return versions;
    }

    /**
     * Completes when no process of {@code connector} can send a curtailment that it has read from {@code region} before this call. Any
     * thread may call this.
     */
    public CompletableFuture<Void> awaitSendFence(ConnectorConfig connector, String region) {
        return fences.startFence(connector, region, clock.getMonotonicMillis());
    }

    public boolean hasSessions() {
        return !sessions.isEmpty();
    }

    /** Sends all that is due, so that it never has work left. */
    @Override
    public boolean runOnce() {
        requests.runDeferredRequests();
        fences.completeDueWaits(sessions, clock.getMonotonicMillis());
        if (sessions.isEmpty()) {
            hasCompletedBarrier = false;
            return false;
        }
        long nowMillis = clock.getMonotonicMillis();
        pollBarrier(nowMillis);
        long fenceNumber = fences.getLastNumber();
        boolean isHeartbeatDue = nowMillis >= nextHeartbeatMillis || fenceNumber != sentFenceNumber;
        sentFenceNumber = fenceNumber;
        if (isHeartbeatDue) {
            nextHeartbeatMillis = nowMillis + HEARTBEAT_INTERVAL.toMillis();
            cellNodes = listCellNodes(getNodes.get());
            topologyVersion = Hashing.crc32()
                    .hashBytes(NodeBatch.newBuilder()
                            .addAllNodes(cellNodes)
                            .build()
                            .toByteArray())
                    .asInt();
        }
        long headerNanos = clock.getMonotonicNanos();
        NodeBatch header = NodeBatch.newBuilder()
                .setIsServing(hasCompletedBarrier && control.isClockValid() && isNodeListed.getAsBoolean())
                .setRegionTimeMs(control.getRegionTimeMillis())
                .setTopologyVersion(topologyVersion)
                .setSendFenceNumber(fenceNumber)
                .build();
        for (ConnectorSession session : List.copyOf(sessions)) {
            if (!session.isLive(STREAM_TIMEOUT)) {
                sessions.remove(session);
                session.releaseStream();
            } else if (isHeartbeatDue && session.getTopologyVersion() != topologyVersion) {
                session.sendBatches(header.toBuilder().addAllNodes(cellNodes).build(), headerNanos, isHeartbeatDue);
            } else {
                session.sendBatches(header, headerNanos, isHeartbeatDue);
            }
        }
        return false;
    }

    private void pollBarrier(long nowMillis) {
        if (barrier == null && nowMillis >= nextBarrierMillis) {
            barrier = barriers.startWait();
        }
        BarrierWait.State state = barrier == null ? BarrierWait.State.PENDING : barrier.pollState();
        if (state != BarrierWait.State.PENDING) {
            hasCompletedBarrier = state == BarrierWait.State.COMPLETED;
            barrier = null;
            nextBarrierMillis = hasCompletedBarrier ? nowMillis + BARRIER_INTERVAL_MILLIS : nowMillis;
        }
    }
}
