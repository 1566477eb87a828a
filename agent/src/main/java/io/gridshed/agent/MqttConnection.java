package io.gridshed.agent;

import io.gridshed.agent.platform.MessageKind;
import io.gridshed.agent.platform.MqttClient;
import io.gridshed.protocol.message.Confirmation;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.mqtt.Downlink;
import io.gridshed.protocol.mqtt.MqttBinding;
import io.gridshed.protocol.mqtt.Publication;
import io.gridshed.protocol.mqtt.Uplink;
import io.gridshed.protocol.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/** Keeps one MQTT connection, to the first node in rendezvous order that answers, and runs the exchanges on it. */
final class MqttConnection implements Transport {
    private enum State {
        STOPPED,
        BACKING_OFF,
        CONNECTING,
        SUBSCRIBED
    }

    private static final int CONNECT_TIMEOUT_MILLIS = 10_000;

    /** TCP repairs loss, so that a timeout means that the node is silent or has shed the request. */
    private static final int SYNC_TIMEOUT_MILLIS = 3_000;

    private static final int MAX_FAILED_ATTEMPT_COUNT = 3;

    /** A refusal with such a delay means that no other node would answer either, and is no reason for a handshake. */
    private static final int MIN_POSTPONEMENT_MILLIS = 10_000;

    private static final int INITIAL_BACKOFF_MILLIS = 500;
    private static final int MAX_BACKOFF_EXPONENT = 6;

    private final DeviceCore core;
    private final MqttClient client;
    private final MqttBinding binding;
    private final KeepaliveSchedule keepalives;
    private final RetryPolicy retries;
    private final BootstrapFallback fallback;
    private final Exchange exchange = new Exchange();
    private State state = State.STOPPED;
    private boolean hasCurrentState;
    private int nodeRank;
    private boolean isAtBootstrapNode;
    private int nextRequestId;

    MqttConnection(DeviceCore core, MqttClient client, long nowMillis) {
        this.core = core;
        this.client = client;
        this.binding = new MqttBinding(core.getCredentials().deviceId());
        this.retries = new RetryPolicy(core.shadow, nowMillis);
        this.fallback = new BootstrapFallback(core);
        this.keepalives = new KeepaliveSchedule(core.runtime);
        // The reply to a request from before a reboot may arrive on the new connection, and must not match.
        this.nextRequestId = core.runtime.random.nextInt(Integer.MAX_VALUE);
        exchange.scheduleExchange(Long.MAX_VALUE);
    }

    boolean isStarted() {
        return state != State.STOPPED;
    }

    void stopConnecting() {
        closeConnection(Long.MAX_VALUE);
        state = State.STOPPED;
    }

    @Override
    public boolean isConnected() {
        return hasCurrentState && exchange.failedAttemptCount == 0;
    }

    @Override
    public RetryPolicy getRetryPolicy() {
        return retries;
    }

    @Override
    public long getNextDeadlineMillis() {
        return exchange.deadlineMillis;
    }

    /** A connection may not have survived the outage, and a new one is faster than finding out. */
    @Override
    public void restartExchanges(long nowMillis) {
        exchange.failedNodeCount = 0;
        nodeRank = 0;
        fallback.resetTurns();
        closeConnection(nowMillis);
    }

    @Override
    public void reportStatus(long nowMillis) {
        if (state == State.SUBSCRIBED) {
            exchange.scheduleExchange(nowMillis);
        }
    }

    @Override
    public void requestSync(long nowMillis) {
        if (!exchange.isAwaitingReply()) {
            reportStatus(nowMillis);
        }
    }

    @Override
    public void sendUpload(ReadingChunk chunk, boolean isBacklog) {
        if (state == State.SUBSCRIBED) {
            publishMessage(isBacklog ? MessageKind.BACKLOG_UPLOAD : MessageKind.UPLOAD, new Uplink.Upload(chunk));
        }
    }

    @Override
    public void advanceTime(long nowMillis) {
        if (nowMillis < exchange.deadlineMillis) {
            return;
        }
        if (state == State.BACKING_OFF) {
            NodeAddress node = selectNode();
            state = State.CONNECTING;
            exchange.scheduleExchange(nowMillis + CONNECT_TIMEOUT_MILLIS);
            client.openConnection(node, core.getCredentials(), binding.getDownlinkFilter());
        } else if (state == State.CONNECTING || (exchange.isAwaitingReply() && recordFailure())) {
            reconnectToNextNode(nowMillis);
        } else {
            nextRequestId = (nextRequestId + 1) & Integer.MAX_VALUE;
            exchange.recordAttempt(nextRequestId, nowMillis);
            exchange.deadlineMillis = nowMillis + SYNC_TIMEOUT_MILLIS;
            var request = core.createSyncRequest(
                    /* isPrimary= */ true,
                    /* isHeartbeat= */ false,
                    retries.roundTrip.getSmoothedMillis(),
                    /* readings= */ null,
                    nowMillis);
            publishMessage(MessageKind.SYNC, new Uplink.Sync(nextRequestId, request));
        }
    }

    void markSubscribed(long nowMillis) {
        if (state == State.CONNECTING) {
            state = State.SUBSCRIBED;
            exchange.scheduleExchange(nowMillis);
        }
    }

    void reconnectToNextNode(long nowMillis) {
        if (state == State.CONNECTING || state == State.SUBSCRIBED) {
            nodeRank += isAtBootstrapNode ? 0 : 1;
            reconnectWithBackoff(nowMillis);
        }
    }

    @Nullable
    Downlink decodePublication(Publication publication) {
        try {
            return binding.decodeDownlink(publication);
        } catch (MalformedMessageException e) {
            return null;
        }
    }

    long findRequestSentMillis(Downlink.SyncResponse response) {
        return exchange.findSentMillis((int) response.requestId());
    }

    void receiveMessage(Downlink message, long nowMillis) {
        if (state != State.SUBSCRIBED) {
            return;
        }
        switch (message) {
            case Downlink.Push push -> {
                boolean needsSync = core.applyPush(push.command(), nowMillis);
                var confirmation = new Confirmation(core.readStatus(nowMillis));
                publishMessage(MessageKind.CONFIRMATION, new Uplink.PushResponse(confirmation));
                if (needsSync) {
                    requestSync(nowMillis);
                }
            }
            case Downlink.SyncResponse response -> receiveSyncReply(response, nowMillis);
            case Downlink.UploadResponse response -> core.uploader.receiveReply(response.reply(), nowMillis);
            // The refused request times out.
            case Downlink.ErrorReport _ -> {}
        }
    }

    private void receiveSyncReply(Downlink.SyncResponse response, long nowMillis) {
        long sentMillis = findRequestSentMillis(response);
        if (sentMillis == DeviceAgent.NOT_OUTSTANDING) {
            return;
        }
        switch (response.reply()) {
            case SyncReply.Current current -> {
                retries.roundTrip.addSample(nowMillis - sentMillis);
                hasCurrentState = true;
                exchange.clearFailures();
                fallback.resetTurns();
                boolean needsSync = core.applySyncReply(current, sentMillis, nowMillis);
                exchange.scheduleExchange(
                        needsSync
                                ? nowMillis
                                : keepalives.getNextTurnMillis(
                                        0, 1, core.runtime.settings.keepaliveMillis(), nowMillis));
                core.uploader.grantCredit(current.uploadCredit(), nowMillis);
            }
            case SyncReply.Redirect redirect -> {
                core.setNodeList(redirect.nodeList());
                nodeRank = 0;
                fallback.resetTurns();
                reconnectWithBackoff(nowMillis);
            }
            case SyncReply.Unavailable unavailable -> {
                if (unavailable.retryAfterMillis() < MIN_POSTPONEMENT_MILLIS && recordFailure()) {
                    reconnectToNextNode(nowMillis);
                } else {
                    long delayMillis = Math.max(unavailable.retryAfterMillis(), INITIAL_BACKOFF_MILLIS);
                    exchange.scheduleExchange(nowMillis + core.runtime.addJitter(delayMillis));
                }
            }
            // It does not answer a primary sync, which therefore times out.
            case SyncReply.KeepaliveAck _ -> {}
        }
    }

    private NodeAddress selectNode() {
        NodeAddress bootstrapNode = fallback.selectNode();
        isAtBootstrapNode = bootstrapNode != null;
        NodeList nodeList = core.getNodeList();
        nodeRank %= nodeList.getNodes().size();
        return bootstrapNode != null
                ? bootstrapNode
                : nodeList.getRankedNode(core.getCredentials().deviceId(), nodeRank);
    }

    /** Returns whether the node has failed too often. */
    private boolean recordFailure() {
        exchange.failedAttemptCount++;
        return exchange.failedAttemptCount >= MAX_FAILED_ATTEMPT_COUNT;
    }

    /** The delay is spread widely, because TLS handshakes are expensive and a failed node's devices move together. */
    private void reconnectWithBackoff(long nowMillis) {
        exchange.failedNodeCount++;
        int maxDelayMillis = INITIAL_BACKOFF_MILLIS << Math.min(exchange.failedNodeCount, MAX_BACKOFF_EXPONENT);
        if (core.shadow.holdsCurtailment()) {
            // A cancel may be waiting (P4). After a timeout, the attempts are already further apart than that interval.
            boolean hasTimedOut = nowMillis >= exchange.deadlineMillis;
            maxDelayMillis = Math.min(
                    maxDelayMillis, hasTimedOut ? 2 * INITIAL_BACKOFF_MILLIS : RetryPolicy.CURTAILED_INTERVAL_MILLIS);
        }
        closeConnection(nowMillis + core.runtime.random.nextInt(1, maxDelayMillis));
    }

    private void closeConnection(long reconnectMillis) {
        if (state == State.CONNECTING || state == State.SUBSCRIBED) {
            client.closeConnection();
        }
        state = State.BACKING_OFF;
        hasCurrentState = false;
        exchange.failedAttemptCount = 0;
        exchange.scheduleExchange(reconnectMillis);
    }

    private void publishMessage(MessageKind kind, Uplink message) {
        client.publishMessage(kind, binding.encodeUplink(message));
    }
}
