package io.gridshed.agent;

import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.session.DeviceSession;
import org.jspecify.annotations.Nullable;

/** The state of a device's CoAP session with one node, and of its one outstanding hello or sync. */
final class NodeLink {
    private static final int NO_ATTEMPT = -1;

    NodeAddress node;
    int sessionNumber;

    /** Null until the node's challenge arrives. */
    @Nullable
    DeviceSession session;

    /** When the next attempt is sent: a keepalive, or the retransmission of an outstanding attempt. */
    long deadlineMillis;

    /** Consecutive timeouts and refusals at this node. */
    int failedAttemptCount;

    /** Consecutive nodes that this link has given up on. */
    int failedNodeCount;

    /** The probe that the last sync asked for, or 0. */
    int probeDelayMillis;

    // The reply to the attempt before the last is still accepted, so that a spurious timeout delays nothing.
    private int lastNumber = NO_ATTEMPT;
    private int previousNumber = NO_ATTEMPT;
    private long lastSentMillis;
    private long previousSentMillis;

    NodeLink(NodeAddress node) {
        this.node = node;
    }

    /** Returns whether the last exchange succeeded, so that the link can take over as the primary. */
    boolean isHealthy() {
        return session != null && session.isEstablished() && failedAttemptCount == 0 && failedNodeCount == 0;
    }

    boolean isAwaitingReply() {
        return lastNumber != NO_ATTEMPT;
    }

    void recordAttempt(int number, long nowMillis) {
        previousNumber = lastNumber;
        previousSentMillis = lastSentMillis;
        lastNumber = number;
        lastSentMillis = nowMillis;
    }

    /** Returns when the outstanding attempt with this number was sent, or {@link DeviceAgent#NOT_OUTSTANDING}. */
    long findSentMillis(int number) {
        if (number == lastNumber) {
            return lastSentMillis;
        }
        return number == previousNumber ? previousSentMillis : DeviceAgent.NOT_OUTSTANDING;
    }

    long getLastSentMillis() {
        return lastSentMillis;
    }

    /** Ends the exchange, so that no further reply to it is accepted, and schedules the next. */
    void scheduleExchange(long startMillis) {
        lastNumber = NO_ATTEMPT;
        previousNumber = NO_ATTEMPT;
        probeDelayMillis = 0;
        deadlineMillis = startMillis;
    }
}
