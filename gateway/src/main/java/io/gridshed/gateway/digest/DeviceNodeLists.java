package io.gridshed.gateway.digest;

import io.gridshed.dispatch.observation.NodeRanks;
import io.gridshed.protocol.message.NodeList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The node list of each device while certain nodes are down. A device keeps sessions with the two nodes of its list that it
 * ranks highest, so the list selects them on any firmware: both are live, and in different zones. Immutable.
 */
public final class DeviceNodeLists {
    private final NodeRanks ranks;
    private final int liveMask;
    private final boolean isUniform;

    /** By node index: that node, and the live nodes that can be its standby. */
    private final List<NodeList> listsByPrimary;

    DeviceNodeLists(NodeRanks ranks, int liveMask) {
        this.ranks = ranks;
        this.liveMask = liveMask;
        listsByPrimary = IntStream.range(0, ranks.getNodeCount())
                .mapToObj(this::createList)
                .toList();
        isUniform = listsByPrimary.stream().allMatch(ranks.getNodeList()::equals);
    }

    /** Returns the cell's whole list wherever that selects suitable nodes, so that few devices need a new list. */
    public NodeList getNodeList(int deviceIndex) {
        if (isUniform) {
            return ranks.getNodeList();
        }
        int replicaMask = ranks.getReplicaMask(deviceIndex);
        return Integer.bitCount(replicaMask) <= NodeRanks.REPLICA_COUNT && (replicaMask & ~liveMask) == 0
                ? ranks.getNodeList()
                : listsByPrimary.get(ranks.findBestNode(deviceIndex, liveMask));
    }

    int getLiveMask() {
        return liveMask;
    }

    private NodeList createList(int primaryIndex) {
        int otherZonesMask = liveMask & ~ranks.getZoneMask(primaryIndex);
        int nodeMask = (1 << primaryIndex) | (otherZonesMask == 0 ? liveMask : otherZonesMask);
        return new NodeList(IntStream.of(NodeRanks.listNodeIndexes(nodeMask))
                .mapToObj(ranks.getNodeList().getNodes()::get)
                .toList());
    }
}
