package io.gridshed.gateway.link;

import static java.util.Objects.requireNonNull;

import io.gridshed.gateway.link.proto.ConnectorBatch;
import io.gridshed.gateway.link.proto.DeviceResponse;
import io.gridshed.gateway.link.proto.LinkCommand;
import io.gridshed.gateway.link.proto.LinkFailure;
import io.gridshed.gateway.link.proto.NodeBatch;
import io.gridshed.gateway.shard.DeviceLink;
import io.gridshed.gateway.shard.GatewayClock;
import io.gridshed.gateway.shard.GatewayCounter;
import io.gridshed.gateway.shard.GatewayCounters;
import io.gridshed.protocol.message.Command;
import io.gridshed.protocol.message.DesiredStateView;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.server.rpc.ConnectorIdentity;
import io.gridshed.server.upgrade.Release;
import io.gridshed.server.upgrade.proto.ProcessVersion;
import java.time.Duration;
import java.util.Optional;
import java.util.Queue;
import org.jctools.queues.MpscChunkedArrayQueue;
import org.jspecify.annotations.Nullable;

/** One stream of a connector process. Thread-safe. */
public final class ConnectorSession implements DeviceLink {
    private static final int MAX_BATCH_RESPONSE_COUNT = 2048;
    private static final int MAX_BATCH_BYTES = 1 << 20;
    private static final int MAX_QUEUED_RESPONSE_COUNT = 1 << 17;

    /** The two monotonic clocks may differ in rate by the inverse of this. */
    private static final int DRIFT_DIVISOR = 1000;

    /** The connector's clock had reached {@code connectorMillis} at this node's {@code nodeNanos}. */
    private record ClockSample(long connectorMillis, long nodeNanos) {
        /** Returns a value that the connector's clock reaches no later than this node's reaches {@code timeNanos}. */
        long computeLowerBoundMillis(long timeNanos) {
            long elapsedNanos = timeNanos - nodeNanos;
            return connectorMillis + Math.floorDiv(elapsedNanos - Math.abs(elapsedNanos) / DRIFT_DIVISOR, 1_000_000);
        }
    }

    private final ConnectorIdentity identity;
    private final LinkStream<NodeBatch> stream;
    private final RequestHandler requests;
    private final DeviceRegistry registry;
    private final GatewayClock clock;
    private final GatewayCounters counters;
    private final Queue<DeviceResponse> responses = new MpscChunkedArrayQueue<>(1024, MAX_QUEUED_RESPONSE_COUNT);

    private volatile @Nullable ClockSample clockSample;
    private volatile long receivedNanos;
    private volatile int topologyVersion;
    private volatile int attachedDeviceCount;
    private volatile long sendFenceNumber;
    private volatile boolean isClosed;
    private volatile boolean shouldRestart;
    private volatile @Nullable ProcessVersion version;

    ConnectorSession(
            ConnectorIdentity identity,
            LinkStream<NodeBatch> stream,
            RequestHandler requests,
            DeviceRegistry registry,
            GatewayClock clock,
            GatewayCounters counters) {
        this.identity = identity;
        this.stream = stream;
        this.requests = requests;
        this.registry = registry;
        this.clock = clock;
        this.counters = counters;
        receivedNanos = clock.getMonotonicNanos();
    }

    /** Passes the requests to the shards, without blocking. Calls must not overlap. */
    public void receiveBatch(ConnectorBatch batch) {
        long nowNanos = clock.getMonotonicNanos();
        ClockSample sample = clockSample;
        if (sample == null || batch.getConnectorTimeMs() > sample.computeLowerBoundMillis(nowNanos)) {
            clockSample = new ClockSample(batch.getConnectorTimeMs(), nowNanos);
        }
        receivedNanos = nowNanos;
        topologyVersion = batch.getTopologyVersion();
        attachedDeviceCount = batch.getAttachedDeviceCount();
        sendFenceNumber = batch.getSendFenceNumber();
        if (version == null) {
            version = batch.getMaxClusterVersion() == 0
                    ? Release.PREVIOUS_VERSION
                    : ProcessVersion.newBuilder()
                            .setRelease(batch.getRelease())
                            .setMaxClusterVersion(batch.getMaxClusterVersion())
                            .build();
        }
        batch.getRequestsList().forEach(request -> requests.handleRequest(this, request));
    }

    /** Reports that the stream has ended. */
    public void closeSession() {
        isClosed = true;
    }

    @Override
    public void sendPush(int deviceIndex, DesiredStateView state, long deliverByMillis, long writeDeadlineNanos) {
        DeviceResponse.Builder response = DeviceResponse.newBuilder().setDeviceId(registry.getDeviceId(deviceIndex));
        queueResponse(
                coversDevice(deviceIndex)
                        ? response.setPush(encodeCommand(
                                deviceIndex, new Command(state.toState(), deliverByMillis), writeDeadlineNanos))
                        : response.setFailure(LinkFailure.LINK_FAILURE_REFUSED));
    }

    @Override
    public boolean isReliable() {
        return true;
    }

    @Override
    public boolean isDirect() {
        return false;
    }

    void requestRestart() {
        shouldRestart = true;
    }

    ConnectorIdentity getIdentity() {
        return identity;
    }

    /** Returns nothing before the first batch. */
    Optional<ProcessVersion> findVersion() {
        return Optional.ofNullable(version);
    }

    int getTopologyVersion() {
        return topologyVersion;
    }

    long getSendFenceNumber() {
        return sendFenceNumber;
    }

    int getAttachedDeviceCount() {
        return attachedDeviceCount;
    }

    boolean coversDevice(int deviceIndex) {
        return deviceIndex != DeviceIdTable.NOT_FOUND
                && registry.getConnector(deviceIndex).equals(identity.connectorName());
    }

    /** Returns whether the stream is open, and has carried a batch within {@code maxSilence}. */
    boolean isLive(Duration maxSilence) {
        return !isClosed && clock.getMonotonicNanos() - receivedNanos < maxSilence.toNanos();
    }

    LinkCommand.Builder encodeCommand(int deviceIndex, Command command, long writeDeadlineNanos) {
        return LinkCommands.encodeCommand(command)
                .setWriteByMs(requireNonNull(clockSample).computeLowerBoundMillis(writeDeadlineNanos))
                .setVendorGroup(registry.getVendorGroup(deviceIndex))
                .setVendorGroupSize(requests.getEquipment().getGroupSize(deviceIndex))
                .setKeyGeneration(registry.getKeyGeneration(deviceIndex));
    }

    void queueResponse(DeviceResponse.Builder response) {
        if (isClosed || !responses.offer(response.build())) {
            counters.incrementCount(GatewayCounter.WRITES_DROPPED);
        }
    }

    /**
     * Sends the queued responses while the stream takes them. Only the hub's thread calls this.
     *
     * @param header has a region time that was read at or after {@code headerNanos}
     */
    void sendBatches(NodeBatch header, long headerNanos, boolean isHeartbeatDue) {
        ClockSample sample = clockSample;
        for (boolean isDue = isHeartbeatDue;
                sample != null && (isDue || !responses.isEmpty()) && stream.isReady();
                isDue = false) {
            NodeBatch.Builder batch = header.toBuilder()
                    .setShouldRestart(shouldRestart)
                    .setConnectorTimeMs(sample.computeLowerBoundMillis(headerNanos));
            for (int byteCount = 0;
                    batch.getResponsesCount() < MAX_BATCH_RESPONSE_COUNT
                            && byteCount < MAX_BATCH_BYTES
                            && !responses.isEmpty(); ) {
                DeviceResponse response = responses.remove();
                batch.addResponses(response);
                byteCount += response.getSerializedSize();
            }
            stream.sendBatch(batch.build());
        }
    }

    /** Only the hub's thread calls this. A shard keeps the session until each of its devices syncs again. */
    void releaseStream() {
        isClosed = true;
        responses.clear();
        stream.closeStream();
    }
}
