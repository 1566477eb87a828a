package io.gridshed.gateway.digest;

import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.dispatch.observation.NodeRanks;
import io.gridshed.protocol.message.NodeList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The node list of each device while certain nodes are down or draining. A device keeps sessions with the two nodes of its list that it
 * ranks highest, so the list selects them on any firmware: both are live, and in different zones. Immutable.
 */
public final class DeviceNodeLists {
    private final NodeRanks ranks;
    private final int listedMask;
    private final int refillingMask;
    private final boolean isUniform;

    /** By node index: that node, and the live nodes that can be its standby. */
    private final List<NodeList> listsByPrimary;

    /** @param refillingMask the listed nodes that have recently begun to serve, and so lack their devices */
    DeviceNodeLists(NodeRanks ranks, int listedMask, int refillingMask) {
        this.refillingMask = refillingMask;
        this.ranks = ranks;
        this.listedMask = listedMask;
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
        return Integer.bitCount(replicaMask) <= NodeRanks.REPLICA_COUNT && (replicaMask & ~listedMask) == 0
                ? ranks.getNodeList()
                : listsByPrimary.get(ranks.findBestNode(deviceIndex, listedMask));
    }

    public boolean isLocalNodeListed() {
        return NodeRanks.containsNode(listedMask, ranks.getLocalNodeIndex());
    }

    public int getListedNodeCount() {
        return Integer.bitCount(listedMask);
    }

    public int getRefillingNodeCount() {
        return Integer.bitCount(refillingMask);
    }

    /**
     * Returns whether a device, of which this node is the primary, should use a refilling node in another role than it does.
     *
     * @param standbyIndex its other node, or {@link DeviceObservations#NO_NODE} if that is unknown
     */
    public boolean needsRefill(int deviceIndex, int standbyIndex) {
        if ((ranks.getReplicaMask(deviceIndex) & refillingMask) == 0) {
            return false;
        }
        int primaryIndex = ranks.findBestNode(deviceIndex, listedMask);
        if (primaryIndex != ranks.getLocalNodeIndex()) {
            return NodeRanks.containsNode(refillingMask, primaryIndex);
        }
        int expectedIndex = ranks.findBestNode(deviceIndex, findStandbyNodes(primaryIndex));
        return standbyIndex != DeviceObservations.NO_NODE
                && standbyIndex != expectedIndex
                && NodeRanks.containsNode(refillingMask, expectedIndex);
    }

    boolean hasMasks(int otherListedMask, int otherRefillingMask) {
        return listedMask == otherListedMask && refillingMask == otherRefillingMask;
    }

    /** Returns the listed nodes of other zones or, if there are none, the other listed nodes. A sole node is its own standby. */
    private int findStandbyNodes(int primaryIndex) {
        int otherZonesMask = listedMask & ~ranks.getZoneMask(primaryIndex);
        int otherNodesMask = listedMask & ~(1 << primaryIndex);
        return otherZonesMask != 0 ? otherZonesMask : otherNodesMask != 0 ? otherNodesMask : listedMask;
    }

    private NodeList createList(int primaryIndex) {
        int nodeMask = (1 << primaryIndex) | findStandbyNodes(primaryIndex);
        return new NodeList(IntStream.of(NodeRanks.listNodeIndexes(nodeMask))
                .mapToObj(ranks.getNodeList().getNodes()::get)
                .toList());
    }
}
