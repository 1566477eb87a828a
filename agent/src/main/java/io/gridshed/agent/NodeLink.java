package io.gridshed.agent;

import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.session.DeviceSession;
import org.jspecify.annotations.Nullable;

/** A device's CoAP session with one node. Its outstanding request is a hello or a sync. */
final class NodeLink extends Exchange {
    NodeAddress node;
    int sessionNumber;

    /** Null until the node's challenge arrives. */
    @Nullable
    DeviceSession session;

    /** The probe that the last sync asked for, or 0. */
    int probeDelayMillis;

    /** Whether the scheduled attempt is a routine keepalive, for whose reply nothing waits. */
    boolean isKeepaliveScheduled;

    /** The keepalives that may still be heartbeats before one must be answered. */
    int remainingHeartbeatCount;

    /** Whether an upload took the place of the last keepalive. */
    boolean wasKeepaliveSkipped;

    NodeLink(NodeAddress node, int remainingHeartbeatCount) {
        this.node = node;
        this.remainingHeartbeatCount = remainingHeartbeatCount;
    }

    /** Returns whether the last exchange succeeded, so that the link can take over as the primary. */
    boolean isHealthy() {
        return session != null && session.isEstablished() && failedAttemptCount == 0 && failedNodeCount == 0;
    }

    @Override
    void scheduleExchange(long startMillis) {
        super.scheduleExchange(startMillis);
        probeDelayMillis = 0;
        isKeepaliveScheduled = false;
    }
}
