package io.gridshed.agent;

import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.NodeList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the nodes with which a device keeps sessions, and which of them is the primary (index 0). It starts from the
 * rendezvous order, leaves it when nodes fail, and drifts back to it, so that a restarted node regains its share.
 */
final class NodeLinks {
    private static final long REBALANCE_INTERVAL_MILLIS = 300_000;

    private final DeviceCore core;
    private NodeLink[] links = new NodeLink[0];
    private int assignedVersion;
    private int lastSessionNumber;
    private long rebalanceMillis;

    NodeLinks(DeviceCore core, long nowMillis) {
        this.core = core;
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

    boolean isFirstStandby(NodeLink link) {
        return links.length > 1 && links[1].equals(link);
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

    boolean hasHealthyLink() {
        for (NodeLink link : links) {
            if (link.isHealthy()) {
                return true;
            }
        }
        return false;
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

    /** If {@code failing} is the primary and a standby is healthy, exchanges their roles. */
    void promoteStandby(NodeLink failing, long nowMillis) {
        for (int index = 1; index < links.length && isPrimary(failing); index++) {
            if (links[index].isHealthy()) {
                swapWithPrimary(index, nowMillis);
            }
        }
    }

    /** Moves the link to the next unused node in rendezvous order. Without one, it keeps its node and session. */
    void replaceFailedNode(NodeLink link, long nowMillis) {
        link.failedAttemptCount = 0;
        link.failedNodeCount++;
        if (!hasHealthyLink()) {
            core.recordNodeFailures(link.failedNodeCount);
        }
        if (core.getNodeList().getVersion() != assignedVersion) {
            replaceAllNodes(link.failedNodeCount, nowMillis);
            return;
        }
        NodeAddress node = findUnusedNode(getRank(link.node) + 1);
        if (node != null) {
            moveLink(link, node, nowMillis);
        }
    }

    /** Drops all sessions and starts anew from the rendezvous order of the present node list. */
    void replaceAllNodes(int failedNodeCount, long startMillis) {
        links = new NodeLink[0];
        adoptNodeList(startMillis);
        for (NodeLink link : links) {
            link.failedNodeCount = failedNodeCount;
        }
    }

    /** Follows a changed node list, and takes one step back toward the rendezvous order if that is due. */
    void reviewNodes(long nowMillis) {
        if (core.getNodeList().getVersion() != assignedVersion) {
            adoptNodeList(nowMillis);
        } else if (nowMillis >= rebalanceMillis && getPrimary().isHealthy()) {
            rebalanceMillis = nowMillis + core.runtime.addJitter(REBALANCE_INTERVAL_MILLIS);
            rebalanceLinks(nowMillis);
        }
    }

    /** Only a standby moves to an untested node, so that the device stays reachable if that node is still down. */
    private void rebalanceLinks(long nowMillis) {
        if (links.length > 1 && links[1].isHealthy() && getRank(links[1].node) < getRank(links[0].node)) {
            swapWithPrimary(1, nowMillis);
            links[1].scheduleExchange(nowMillis);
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
        NodeList nodeList = core.getNodeList();
        assignedVersion = nodeList.getVersion();
        links = Arrays.stream(links)
                .filter(link -> nodeList.getNodes().contains(link.node))
                .toArray(NodeLink[]::new);
        for (NodeLink link : links) {
            link.scheduleExchange(startMillis);
        }
        while (links.length < core.runtime.settings.sessionCount()) {
            NodeAddress node = findUnusedNode(0);
            if (node == null) {
                break;
            }
            var link = new NodeLink(node, core.runtime.random.nextInt(core.runtime.settings.heartbeatCount() + 1));
            resetSession(link, startMillis);
            links = Arrays.copyOf(links, links.length + 1);
            links[links.length - 1] = link;
        }
        core.uploader.suspendUploads();
    }

    private void swapWithPrimary(int index, long nowMillis) {
        NodeLink promoted = links[index];
        links[index] = links[0];
        links[0] = promoted;
        promoted.scheduleExchange(nowMillis);
        core.uploader.suspendUploads();
    }

    private void moveLink(NodeLink link, NodeAddress node, long nowMillis) {
        link.node = node;
        resetSession(link, nowMillis);
    }

    private @Nullable NodeAddress findUnusedNode(int firstRank) {
        int nodeCount = core.getNodeList().getNodes().size();
        for (int step = 0; step < nodeCount; step++) {
            NodeAddress node = getRankedNode((firstRank + step) % nodeCount);
            if (Arrays.stream(links).noneMatch(link -> link.node.equals(node))) {
                return node;
            }
        }
        return null;
    }

    /** The node is in the present list. */
    private int getRank(NodeAddress node) {
        int rank = 0;
        while (!getRankedNode(rank).equals(node)) {
            rank++;
        }
        return rank;
    }

    private NodeAddress getRankedNode(int rank) {
        return core.getNodeList().getRankedNode(core.credentials.deviceId(), rank);
    }
}
