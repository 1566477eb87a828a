package io.gridshed.agent;

import static java.util.Objects.requireNonNullElse;

import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.NodeList;
import java.util.Arrays;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the nodes with which a device keeps sessions, and which of them is the primary (index 0). It starts from the
 * rendezvous order, leaves it when nodes fail, and drifts back to it, so that a restarted node regains its share.
 */
final class NodeLinks {
    private static final long REBALANCE_INTERVAL_MILLIS = 300_000;

    /** One in this many failed attempts of a link is followed by a hello to another node. */
    private static final int CANDIDATE_PERIOD = 3;

    /** After this many failed attempts of a link, its node has probably failed. */
    private static final int SUSPECT_ATTEMPT_COUNT = 2;

    private final DeviceCore core;
    private final RetryPolicy retries;
    private final BootstrapFallback fallback;
    private NodeLink[] links = new NodeLink[0];
    private NodeList nodeList;
    private int lastSessionNumber;
    private long rebalanceMillis;

    /** Timeouts and refusals on all links since the last reply or challenge. */
    private int failureCount;

    /** Whether the primary has failed or the network link has come up, and no node has answered a sync since. */
    private boolean isResuming;

    /** Whether a session was opened while {@link #isResuming}. */
    private boolean hasReopenedSession;

    NodeLinks(DeviceCore core, RetryPolicy retries, long nowMillis) {
        this.core = core;
        this.retries = retries;
        fallback = new BootstrapFallback(core);
        nodeList = core.getNodeList();
        lastSessionNumber = core.runtime.random.nextInt(256);
        rebalanceMillis =
                nowMillis + REBALANCE_INTERVAL_MILLIS + core.runtime.random.nextLong(REBALANCE_INTERVAL_MILLIS);
        replaceAllNodes(0, nowMillis);
    }

    int getCount() {
        return links.length;
    }

    NodeLink getLink(int index) {
        return links[index];
    }

    NodeLink getPrimary() {
        return links[0];
    }

    int getIndex(NodeLink link) {
        return Arrays.asList(links).indexOf(link);
    }

    boolean isPrimary(NodeLink link) {
        return links[0].equals(link);
    }

    @Nullable
    NodeLink findLink(int sessionNumber) {
        for (NodeLink link : links) {
            if (link.sessionNumber == sessionNumber) {
                return link;
            }
        }
        return null;
    }

    /** Returns whether the last exchange with the primary succeeded. */
    boolean isConnected() {
        return !isResuming && links[0].isHealthy();
    }

    boolean isResuming() {
        return isResuming;
    }

    /** Returns whether every link has failed often enough to try another transport. */
    boolean hasFailedEverywhere() {
        return getMinFailedAttemptCount() >= CANDIDATE_PERIOD;
    }

    /** Returns whether the device has its full number of sessions, and suspects the node of none. */
    boolean hasAllSessions() {
        for (NodeLink link : links) {
            if (link.session == null || link.failedAttemptCount >= SUSPECT_ATTEMPT_COUNT) {
                return false;
            }
        }
        return links.length == core.runtime.settings.sessionCount();
    }

    private int getMinFailedAttemptCount() {
        int minCount = Integer.MAX_VALUE;
        for (NodeLink link : links) {
            minCount = Math.min(minCount, link.failedAttemptCount);
        }
        return minCount;
    }

    /** Discards the link's session, and starts a handshake at {@code startMillis}. */
    void resetSession(NodeLink link, long startMillis) {
        do {
            lastSessionNumber = (lastSessionNumber + 1) & 0xFF;
        } while (findLink(lastSessionNumber) != null);
        link.sessionNumber = lastSessionNumber;
        link.session = null;
        link.scheduleExchange(startMillis);
    }

    /** Syncs with every node, in rendezvous order, because the network link has come up. */
    void restartExchanges(long nowMillis) {
        if (isStandbyPreferred()) {
            promoteLink(links[1]);
        }
        for (NodeLink link : links) {
            link.clearFailures();
            link.scheduleAttempt(nowMillis);
        }
        failureCount = 0;
        fallback.resetTurns();
        isResuming = true;
    }

    /** Syncs with the primary. No reply to an earlier sync, whose status is outdated, ends that exchange. */
    void reportStatus(long nowMillis) {
        for (NodeLink link : links) {
            link.hasPrimaryAttempts = false;
        }
        links[0].scheduleExchange(nowMillis);
    }

    /** Syncs with the primary unless an exchange is in progress. */
    void requestSync(long nowMillis) {
        if (links[0].isIdle()) {
            links[0].scheduleExchange(nowMillis);
        }
    }

    /** Returns the longest time between two answered keepalives of a standby. */
    int getCheckIntervalMillis() {
        return (core.runtime.settings.heartbeatCount() + 1) * core.runtime.settings.keepaliveMillis();
    }

    long drawTimeoutMillis(NodeLink link) {
        return core.runtime.addJitter(retries.computeTimeoutMillis(Math.min(failureCount, link.failedAttemptCount)));
    }

    /** Returns false if the node has become the primary and does not know it, so that another sync is scheduled. */
    boolean recordReply(NodeLink link, long nowMillis) {
        promoteIfDisconnected(link);
        link.clearFailures();
        fallback.resetTurns();
        isResuming = false;
        hasReopenedSession = false;
        if (isPrimary(link) && !link.hasPrimaryAttempts) {
            link.scheduleExchange(nowMillis);
            return false;
        }
        return true;
    }

    /** One lost keepalive is usual, and changes no role. */
    void recordTimeout(NodeLink link, long nowMillis) {
        recordFailure(link, /* mayPromote= */ link.cause != NodeLink.Cause.KEEPALIVE, nowMillis, nowMillis);
    }

    void recordRefusal(NodeLink link, int retryAfterMillis, long nowMillis) {
        long retryMillis = nowMillis + Math.max(core.runtime.addJitter(retryAfterMillis), drawTimeoutMillis(link));
        link.scheduleExchange(retryMillis);
        recordFailure(link, /* mayPromote= */ true, retryMillis, nowMillis);
    }

    /** A challenge shows that a node is live. Once per outage, that replaces the tokens which went to failed nodes. */
    void recordChallenge() {
        if (isResuming && !hasReopenedSession) {
            retries.refillTokens();
            hasReopenedSession = true;
        }
    }

    /** Call it when the link's node has answered. */
    void promoteIfDisconnected(NodeLink link) {
        failureCount = 0;
        if (!isConnected()) {
            promoteLink(link);
        }
    }

    /** Makes the link the primary, and the former primary the last standby. */
    void promoteLink(NodeLink link) {
        int index = getIndex(link);
        if (index > 0) {
            Collections.rotate(Arrays.asList(links), -index);
            if (link.session != null && !link.hasPrimaryAttempts) {
                link.scheduleExchange(link.deadlineMillis);
            }
        }
    }

    /**
     * Returns the next unused node in rendezvous order or a bootstrap node, if this repetition is to be a hello to it. The
     * link keeps its session until that node answers, because the silence may be that of the device's own network.
     */
    @Nullable
    NodeAddress selectCandidate(NodeLink link) {

        if (!isCandidateDue(link)) {
            return null;
        }
        link.failedNodeCount++;
        link.candidateNode = isConnected() || retries.isInBurst() ? null : fallback.selectNode();
        if (link.candidateNode == null || isUsed(link.candidateNode)) {
            link.candidateNode = findUnusedNode(getRank(requireNonNullElse(link.listedCandidateNode, link.node)) + 1);
            link.listedCandidateNode = link.candidateNode;
        }
        return link.candidateNode;
    }

    /**
     * A device that suspects all its nodes tries another at once, and goes on at that pace if it has no session to keep. On a
     * slow link, timeouts are too frequent for that.
     */
    private boolean isCandidateDue(NodeLink link) {
        int attemptCount = link.failedAttemptCount;
        int period = CANDIDATE_PERIOD;
        if (isConnected() || (link.session != null && retries.isInBurst())) {
            period = 2 * CANDIDATE_PERIOD; // Loss is the likelier cause.
        } else if (!retries.hasSlowLink()
                && getMinFailedAttemptCount() >= SUSPECT_ATTEMPT_COUNT
                && (attemptCount == SUSPECT_ATTEMPT_COUNT || link.session == null)) {
            period = SUSPECT_ATTEMPT_COUNT;
        }
        return attemptCount > 0 && attemptCount % period == 0;
    }

    /** Returns whether {@code helloNumber} is that of the link's candidate, which then replaces its node. */
    boolean tryMoveToCandidate(NodeLink link, int helloNumber, long nowMillis) {
        NodeAddress node = link.candidateNode;
        if (node == null || helloNumber != link.candidateHelloNumber || isUsed(node)) {
            return false;
        }
        moveLink(link, node, nowMillis);
        return true;
    }

    /** During a move, two regions may briefly point at each other, so only the first redirect is followed at once. */
    void followRedirect(NodeLink link, NodeList destination, long nowMillis) {
        core.setNodeList(destination);
        fallback.resetTurns();
        replaceAllNodes(link.failedNodeCount + 1, nowMillis);
        if (link.failedNodeCount > 0) {
            links[0].scheduleRepetition(nowMillis + core.runtime.addJitter(RetryPolicy.MAX_TIMEOUT_MILLIS));
        }
    }

    /** The repetition goes to the next link, unless that has failed more often. Links that keep failing take turns. */
    private void recordFailure(NodeLink link, boolean mayPromote, long retryMillis, long nowMillis) {
        failureCount++;
        link.failedAttemptCount++;
        link.scheduleRepetition(retryMillis);
        if (!isPrimary(link)) {
            if (link.failedAttemptCount == SUSPECT_ATTEMPT_COUNT) {
                // The primary may have failed too.
                requestSync(nowMillis);
            }
            return;
        }
        isResuming = true;
        NodeLink next = links[1 % links.length];
        if (hasOutdatedNodeList()) {
            replaceAllNodes(link.failedNodeCount, nowMillis);
        } else if (mayPromote && Math.min(next.failedAttemptCount, CANDIDATE_PERIOD) <= link.failedAttemptCount) {
            boolean isDelayed = next.cause == NodeLink.Cause.FAILURE && !next.isAwaitingReply();
            promoteLink(next);
            next.scheduleRepetition(isDelayed ? Math.max(next.deadlineMillis, nowMillis) : nowMillis);
        }
    }

    /** Drops all sessions and starts anew from the rendezvous order of the present node list. */
    private void replaceAllNodes(int failedNodeCount, long startMillis) {
        links = new NodeLink[0];
        adoptNodeList(startMillis);
        for (NodeLink link : links) {
            link.failedNodeCount = failedNodeCount;
        }
    }

    /** Follows a changed node list, and takes one step back toward the rendezvous order if that is due. */
    void reviewNodes(long nowMillis) {
        if (hasOutdatedNodeList()) {
            adoptNodeList(nowMillis);
        } else if (nowMillis >= rebalanceMillis && getPrimary().isHealthy()) {
            rebalanceMillis = nowMillis + core.runtime.addJitter(REBALANCE_INTERVAL_MILLIS);
            rebalanceLinks(nowMillis);
        }
    }

    /** Only a standby moves to an untested node, so that the device stays reachable if that node is still down. */
    private void rebalanceLinks(long nowMillis) {
        if (isStandbyPreferred() && links[1].isHealthy()) {
            links[0].scheduleExchange(nowMillis);
            links[1].scheduleExchange(nowMillis);
            Collections.swap(Arrays.asList(links), 0, 1);
            return;
        }
        NodeLink last = links[links.length - 1];
        NodeAddress unused = findUnusedNode(0);
        if (unused != null && getRank(unused) < getRank(last.node)) {
            moveLink(last, unused, nowMillis);
        }
    }

    /** Keeps the sessions with nodes that are still listed, and opens the missing ones. */
    private void adoptNodeList(long startMillis) {
        nodeList = core.getNodeList();
        boolean isPrimaryListed = links.length > 0 && nodeList.getNodes().contains(links[0].node);
        links = Arrays.stream(links)
                .filter(link -> nodeList.getNodes().contains(link.node))
                .toArray(NodeLink[]::new);
        for (NodeLink link : links) {
            link.candidateNode = null;
        }
        while (links.length < core.runtime.settings.sessionCount()) {
            NodeAddress node = findUnusedNode(0);
            if (node == null) {
                break;
            }
            int phaseMillis = core.runtime.random.nextInt(getCheckIntervalMillis());
            var link = new NodeLink(node, startMillis - phaseMillis);
            resetSession(link, startMillis);
            links = Arrays.copyOf(links, links.length + 1);
            links[links.length - 1] = link;
        }
        if (!isPrimaryListed) {
            links[0].scheduleExchange(startMillis);
            core.uploader.suspendUploads();
        }
    }

    private boolean hasOutdatedNodeList() {
        return core.getNodeList().getVersion() != nodeList.getVersion();
    }

    private boolean isStandbyPreferred() {
        return links.length > 1 && getRank(links[1].node) < getRank(links[0].node);
    }

    private void moveLink(NodeLink link, NodeAddress node, long nowMillis) {
        link.node = node;
        link.candidateNode = null;
        link.listedCandidateNode = null;
        link.failedAttemptCount = 0;
        resetSession(link, nowMillis);
    }

    private @Nullable NodeAddress findUnusedNode(int firstRank) {
        int nodeCount = nodeList.getNodes().size();
        for (int step = 0; step < nodeCount; step++) {
            NodeAddress node = getRankedNode((firstRank + step) % nodeCount);
            if (!isUsed(node)) {
                return node;
            }
        }
        return null;
    }

    private boolean isUsed(NodeAddress node) {
        return Arrays.stream(links).anyMatch(link -> link.node.equals(node));
    }

    /** A bootstrap node that is not in the present list ranks after all that are. */
    private int getRank(NodeAddress node) {
        int rank = 0;
        while (rank < nodeList.getNodes().size() && !getRankedNode(rank).equals(node)) {
            rank++;
        }
        return rank;
    }

    private NodeAddress getRankedNode(int rank) {
        return nodeList.getRankedNode(core.getCredentials().deviceId(), rank);
    }

    void transferState(AgentRecords records) {
        fallback.transferState(records);
        nodeList = records.transferShared(nodeList);
        lastSessionNumber = records.transferByte(lastSessionNumber);
        rebalanceMillis = records.transferNearTime(rebalanceMillis);
        failureCount = records.transferInt(failureCount);
        isResuming = records.transferBoolean(isResuming);
        hasReopenedSession = records.transferBoolean(hasReopenedSession);
        int linkCount = records.transferByte(links.length);
        if (linkCount != links.length) {
            links = new NodeLink[linkCount];
            Arrays.setAll(links, _ -> new NodeLink(nodeList.getNodes().getFirst(), 0));
        }
        for (NodeLink link : links) {
            link.transferState(records);
        }
    }
}
