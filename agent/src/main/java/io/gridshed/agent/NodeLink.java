package io.gridshed.agent;

import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.session.DeviceSession;
import org.jspecify.annotations.Nullable;

/** A device's CoAP session with one node. Its outstanding request is a hello or a sync. */
final class NodeLink extends Exchange {
    /** The reason for the scheduled or outstanding attempt. */
    enum Cause {
        /** The device has a status to report, or a reply has asked for a next step. */
        EVENT,
        /** It is the session's turn. Nothing waits for the reply. */
        KEEPALIVE,
        /** An attempt has timed out or was refused. This one needs a token. */
        FAILURE
    }

    private static final Cause[] CAUSES = Cause.values();

    NodeAddress node;
    int sessionNumber;
    Cause cause = Cause.EVENT;

    /** Null until the node's challenge arrives. */
    @Nullable
    DeviceSession session;

    /** The node that replaces {@link #node} if it answers the hello with {@link #candidateHelloNumber}. */
    @Nullable
    NodeAddress candidateNode;

    int candidateHelloNumber;

    /** The last candidate from the node list, after which the next one is chosen. */
    @Nullable
    NodeAddress listedCandidateNode;

    /** Whether every outstanding sync names the node as the primary and carries the present status. */
    boolean hasPrimaryAttempts;

    /** When the last keepalive was sent that was not a heartbeat. */
    long checkedMillis;

    NodeLink(NodeAddress node, long checkedMillis) {
        this.node = node;
        this.checkedMillis = checkedMillis;
    }

    /** Returns whether the last exchange succeeded. */
    boolean isHealthy() {
        return session != null && session.isEstablished() && failedAttemptCount == 0 && failedNodeCount == 0;
    }

    /** Returns whether the link only waits for its next keepalive. */
    boolean isIdle() {
        return cause == Cause.KEEPALIVE && !isAwaitingReply();
    }

    @Override
    void scheduleAttempt(long startMillis) {
        super.scheduleAttempt(startMillis);
        cause = Cause.EVENT;
    }

    void scheduleRepetition(long startMillis) {
        scheduleAttempt(startMillis);
        cause = Cause.FAILURE;
    }

    @Override
    void clearFailures() {
        super.clearFailures();
        candidateNode = null;
        listedCandidateNode = null;
    }

    @Override
    void transferState(AgentRecords records) {
        super.transferState(records);
        cause = CAUSES[records.transferByte(cause.ordinal())];
        node = records.transferShared(node);
        sessionNumber = records.transferByte(sessionNumber);
        session = records.transferSession(session);
        candidateNode = records.transferOptionalShared(candidateNode);
        candidateHelloNumber = records.transferInt(candidateHelloNumber);
        listedCandidateNode = records.transferOptionalShared(listedCandidateNode);
        hasPrimaryAttempts = records.transferBoolean(hasPrimaryAttempts);
        checkedMillis = records.transferNearTime(checkedMillis);
    }
}
