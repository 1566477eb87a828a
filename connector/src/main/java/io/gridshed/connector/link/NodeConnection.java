package io.gridshed.connector.link;

import com.google.common.collect.Iterables;
import io.gridshed.gateway.link.ConnectorHub;
import io.gridshed.gateway.link.LinkStream;
import io.gridshed.gateway.link.proto.CellNode;
import io.gridshed.gateway.link.proto.ConnectorBatch;
import io.gridshed.gateway.link.proto.DeviceRequest;
import io.gridshed.gateway.link.proto.DeviceResponse;
import io.gridshed.gateway.link.proto.LinkFailure;
import io.gridshed.gateway.link.proto.NodeBatch;
import io.gridshed.server.upgrade.Release;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** One lane to one node: its stream, which it reopens, and a window of unanswered requests. */
final class NodeConnection {
    private static final int RECONNECT_DELAY_MILLIS = 200;
    private static final int ATTEMPT_TIMEOUT_MILLIS = 3500;
    private static final int MAX_BATCH_REQUEST_COUNT = 1024;
    private static final int MAX_QUEUED_STATUS_COUNT = 1 << 17;

    /** Keeps the requests of several connectors within the queues of a node's shards. */
    private static final int WINDOW_SIZE = 2048;

    /** The share of the window that keepalives leave to urgent requests. */
    private static final int URGENT_WINDOW_SIZE = 512;

    private final CellNode node;
    private final LinkTransport.Lane lane;
    private final CellClient cell;
    private final LinkContext context;
    private final ArrayDeque<DeviceRequest> statuses = new ArrayDeque<>();
    private final ArrayDeque<LinkRequest> urgentRequests = new ArrayDeque<>();
    private final ArrayDeque<LinkRequest> otherRequests = new ArrayDeque<>();
    private final SequencedMap<Long, LinkRequest> sentRequests = new LinkedHashMap<>();

    private @Nullable LinkStream<ConnectorBatch> stream;
    private long streamNumber;
    private long reconnectMillis = Long.MIN_VALUE;
    private long heardMillis;
    private long nextHeartbeatMillis = Long.MIN_VALUE;
    private boolean hasHeardNode;
    private boolean isServing;
    private int topologyVersion;
    private long sendFenceNumber;

    NodeConnection(CellNode node, LinkTransport.Lane lane, CellClient cell, LinkContext context) {
        this.node = node;
        this.lane = lane;
        this.cell = cell;
        this.context = context;
    }

    /** Returns a number that no other stream of this process has, or 0 unless the node is live. */
    long getLiveStreamNumber() {
        return hasHeardNode ? streamNumber : 0;
    }

    boolean isServing() {
        return hasHeardNode && isServing;
    }

    void addRequest(LinkRequest request) {
        (request.kind == LinkRequest.Kind.URGENT ? urgentRequests : otherRequests).addLast(request);
    }

    /** A status that is dropped is repeated by the device's next sync. */
    void addStatus(DeviceRequest status) {
        if (statuses.size() < MAX_QUEUED_STATUS_COUNT) {
            statuses.addLast(status);
        }
    }

    void checkTimeouts(long nowMillis) {
        if (stream == null && nowMillis >= reconnectMillis) {
            openStream(nowMillis);
        } else if (stream != null && nowMillis - heardMillis >= ConnectorHub.STREAM_TIMEOUT.toMillis()) {
            closeStream();
        }
        hasHeardNode &= nowMillis - heardMillis < ConnectorHub.LIVENESS_TIMEOUT.toMillis();
        while (!sentRequests.isEmpty()
                && (!hasHeardNode
                        || nowMillis - sentRequests.firstEntry().getValue().attemptMillis >= ATTEMPT_TIMEOUT_MILLIS)) {
            cell.retryRequest(sentRequests.pollFirstEntry().getValue());
        }
        returnRequests(urgentRequests, nowMillis);
        returnRequests(otherRequests, nowMillis);
        if (!hasHeardNode) {
            statuses.clear();
        }
    }

    void sendBatch(long nowMillis) {
        if (stream == null || !stream.isReady()) {
            return;
        }
        ConnectorBatch.Builder batch = ConnectorBatch.newBuilder();
        while (!statuses.isEmpty() && batch.getRequestsCount() < MAX_BATCH_REQUEST_COUNT) {
            batch.addRequests(statuses.removeFirst());
        }
        addRequests(batch, urgentRequests, WINDOW_SIZE, nowMillis);
        addRequests(batch, otherRequests, WINDOW_SIZE - URGENT_WINDOW_SIZE, nowMillis);
        if (batch.getRequestsCount() > 0 || nowMillis >= nextHeartbeatMillis) {
            nextHeartbeatMillis = nowMillis + ConnectorHub.HEARTBEAT_INTERVAL.toMillis();
            stream.sendBatch(batch.setConnectorTimeMs(context.thread().getNowMillis())
                    .setTopologyVersion(topologyVersion)
                    .setSendFenceNumber(sendFenceNumber)
                    .setRelease(Release.THIS_VERSION.getRelease())
                    .setMaxClusterVersion(Release.THIS_VERSION.getMaxClusterVersion())
                    .setAttachedDeviceCount(context.attachments().size())
                    .build());
        }
    }

    /** Closes the stream, and returns every request to the cell for another node. */
    void closeStream() {
        if (stream != null) {
            stream.closeStream();
        }
        stream = null;
        streamNumber = 0;
        hasHeardNode = false;
        reconnectMillis = context.thread().getNowMillis() + RECONNECT_DELAY_MILLIS;
        Iterables.concat(sentRequests.values(), urgentRequests, otherRequests).forEach(cell::retryRequest);
        sentRequests.clear();
        urgentRequests.clear();
        otherRequests.clear();
    }

    private void returnRequests(ArrayDeque<LinkRequest> requests, long nowMillis) {
        while (!requests.isEmpty() && (!hasHeardNode || nowMillis >= requests.getFirst().deadlineMillis)) {
            cell.retryRequest(requests.removeFirst());
        }
    }

    private void addRequests(
            ConnectorBatch.Builder batch, ArrayDeque<LinkRequest> requests, int windowSize, long nowMillis) {
        while (!requests.isEmpty()
                && sentRequests.size() < windowSize
                && batch.getRequestsCount() < MAX_BATCH_REQUEST_COUNT) {
            LinkRequest request = requests.removeFirst();
            long requestId = context.numbers().incrementAndGet();
            request.attemptMillis = nowMillis;
            sentRequests.put(requestId, request);
            batch.addRequests(
                    request.createMessage.get().setRequestId(requestId).setDeviceId(request.deviceId));
        }
    }

    private void openStream(long nowMillis) {
        long number = context.numbers().incrementAndGet();
        streamNumber = number;
        heardMillis = nowMillis;
        topologyVersion = 0;
        sendFenceNumber = 0;
        stream = context.transport()
                .openStream(
                        node,
                        lane,
                        batch -> runIfCurrent(number, () -> receiveBatch(batch)),
                        () -> runIfCurrent(number, this::closeStream));
    }

    private void runIfCurrent(long number, Runnable task) {
        context.thread().submitTask(() -> {
            if (number == streamNumber) {
                task.run();
            }
        });
    }

    private void receiveBatch(NodeBatch batch) {
        heardMillis = context.thread().getNowMillis();
        hasHeardNode = true;
        isServing = batch.getIsServing();
        if (isServing) {
            cell.synchronizeClock(batch.getRegionTimeMs(), batch.getConnectorTimeMs());
        }
        if (batch.getSendFenceNumber() > sendFenceNumber) {
            cell.startSendFence();
            sendFenceNumber = batch.getSendFenceNumber();
            nextHeartbeatMillis = Long.MIN_VALUE;
        }
        if (batch.getShouldRestart()) {
            context.restartRequest().complete(null);
        }
        batch.getResponsesList().forEach(this::receiveResponse);
        if (batch.getNodesCount() > 0 && isServing) {
            topologyVersion = batch.getTopologyVersion();
            cell.handleTopology(batch.getNodesList());
        }
    }

    private void receiveResponse(DeviceResponse response) {
        if (response.getRequestId() == 0) {
            Attachment attachment = context.attachments().get(response.getDeviceId());
            if (attachment != null) {
                attachment.receivePush(cell, response);
            }
            return;
        }
        LinkRequest request = sentRequests.remove(response.getRequestId());
        if (request == null) {
            return;
        }
        if (response.hasCurrent()) {
            cell.synchronizeClock(response.getCurrent().getRegionTimeMs(), request.attemptMillis);
        }
        if (response.hasFailure() && response.getFailure() == LinkFailure.LINK_FAILURE_UNAVAILABLE) {
            cell.retryRequest(request);
        } else {
            request.answer.complete(new LinkRequest.Answer(response, request.attemptMillis, streamNumber));
        }
    }
}
