package io.gridshed.dispatch.observation;

import static com.google.common.base.Preconditions.checkArgument;

import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.device.IntColumn;
import io.gridshed.registry.format.Bitmaps;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Ranks the nodes of a cell for each device, by the rendezvous hash with which the device chooses them. Its
 * <em>replicas</em> get all its observations: the two highest-ranked nodes and, if those share a zone, the highest-ranked
 * node of the other zones. Ranks do not depend on zones, so nodes that disagree on zones agree on partitions. Thread-safe.
 *
 * <p>A node is identified by its index in the {@link NodeList}, and a set of nodes is a mask of these indexes. Between
 * nodes, whose lists differ while one is added or removed, it is identified by the hash of its address.
 */
public final class NodeRanks {
    /** The least number of replicas, in a cell with that many nodes. */
    public static final int REPLICA_COUNT = 2;

    /**
     * Three node indexes and a marker bit take 2 bytes per device: the replicas, and then the next rank. Other ranks are
     * computed from the identifier.
     */
    private static final int CACHED_RANK_COUNT = 3;

    private static final int NODE_BITS = 5;
    private static final int BLOCK_DEVICE_COUNT = 1024;

    /** That of all nodes, and those of a few hedged queries. */
    private static final int CACHED_PARTITION_COUNT = 6;

    private record CachedPartition(int deviceCount, RoaringBitmap devices) {}

    private final NodeList nodeList;
    private final int localNodeIndex;

    /** By node index: the nodes of its zone. */
    private final int[] zoneMasks;

    private final DeviceRegistry registry;
    private final IntColumn cachedRanks = new IntColumn();
    private final LinkedHashMap<Integer, CachedPartition> partitionsByNodeMask = new LinkedHashMap<>();
    private volatile CachedPartition replicaDevices = new CachedPartition(0, new RoaringBitmap());

    /** Creates the ranks of a cell without zones. */
    public NodeRanks(NodeList nodeList, NodeAddress localNode, DeviceRegistry registry) {
        this(nodeList, Map.of(), localNode, registry);
    }

    /** @param zonesByNode with fewer than two zones, each node counts as a zone of its own */
    public NodeRanks(
            NodeList nodeList, Map<NodeAddress, String> zonesByNode, NodeAddress localNode, DeviceRegistry registry) {
        this.nodeList = nodeList;
        this.registry = registry;
        localNodeIndex = getNodeIndex(localNode);
        Map<String, Integer> masksByZone = new HashMap<>();
        zonesByNode.forEach((node, zone) -> masksByZone.merge(zone, 1 << getNodeIndex(node), Integer::sum));
        zoneMasks = IntStream.range(0, getNodeCount())
                .map(nodeIndex -> 1 << nodeIndex)
                .toArray();
        if (masksByZone.size() > 1) {
            for (int zoneMask : masksByZone.values()) {
                IntStream.of(listNodeIndexes(zoneMask)).forEach(nodeIndex -> zoneMasks[nodeIndex] = zoneMask);
            }
        }
    }

    public DeviceRegistry getRegistry() {
        return registry;
    }

    public NodeList getNodeList() {
        return nodeList;
    }

    public int getAllNodesMask() {
        return -1 >>> (Integer.SIZE - getNodeCount());
    }

    /** Returns the nodes in the zone of {@code nodeIndex}, that node included. */
    public int getZoneMask(int nodeIndex) {
        return zoneMasks[nodeIndex];
    }

    public int getNodeIndex(NodeAddress node) {
        int nodeIndex = nodeList.getNodes().indexOf(node);
        checkArgument(nodeIndex >= 0, "node=%s is not in nodeList=%s", node, nodeList);
        return nodeIndex;
    }

    public int getLocalNodeIndex() {
        return localNodeIndex;
    }

    public int getNodeCount() {
        return nodeList.getNodes().size();
    }

    public static int[] listNodeIndexes(int nodeMask) {
        return IntStream.range(0, Integer.SIZE)
                .filter(nodeIndex -> containsNode(nodeMask, nodeIndex))
                .toArray();
    }

    public static boolean containsNode(int nodeMask, int nodeIndex) {
        return (nodeMask & (1 << nodeIndex)) != 0;
    }

    public int getNodeHash(int nodeIndex) {
        return nodeList.getNodeHash(nodeIndex);
    }

    /** Returns the index of the node with this hash, or {@link DeviceObservations#NO_NODE}. */
    public int findNodeIndex(int nodeHash) {
        for (int nodeIndex = 0; nodeIndex < getNodeCount(); nodeIndex++) {
            if (getNodeHash(nodeIndex) == nodeHash) {
                return nodeIndex;
            }
        }
        return DeviceObservations.NO_NODE;
    }

    public List<Integer> listNodeHashes(int nodeMask) {
        return IntStream.of(listNodeIndexes(nodeMask))
                .mapToObj(this::getNodeHash)
                .toList();
    }

    /** Omits the nodes that are not in this node's list. */
    public int toNodeMask(List<Integer> nodeHashes) {
        return nodeHashes.stream()
                .mapToInt(this::findNodeIndex)
                .filter(nodeIndex -> nodeIndex != DeviceObservations.NO_NODE)
                .reduce(0, (nodeMask, nodeIndex) -> nodeMask | (1 << nodeIndex));
    }

    /** Returns whether this node has applied the device's enrollment. Only then does the device have ranks. */
    public boolean isKnownDevice(int deviceIndex) {
        return deviceIndex < registry.getDeviceCount();
    }

    public boolean isLocalReplica(int deviceIndex) {
        return isKnownDevice(deviceIndex) && containsNode(getReplicaMask(deviceIndex), localNodeIndex);
    }

    public int getReplicaMask(int deviceIndex) {
        int ranks = getCachedRanks(deviceIndex);
        return (1 << getRankedNode(ranks, 0))
                | (1 << getRankedNode(ranks, 1))
                | (getSharedZoneMask(ranks) == 0 ? 0 : 1 << getRankedNode(ranks, 2));
    }

    /** Returns the device's highest-ranked node in {@code nodeMask}, which must not be empty. */
    public int findBestNode(int deviceIndex, int nodeMask) {
        int ranks = getCachedRanks(deviceIndex);
        // A third replica may rank below further nodes in the zone of the first two.
        int validRankCount = (nodeMask & getSharedZoneMask(ranks)) == 0 ? CACHED_RANK_COUNT : REPLICA_COUNT;
        for (int rank = 0; rank < validRankCount; rank++) {
            if (containsNode(nodeMask, getRankedNode(ranks, rank))) {
                return getRankedNode(ranks, rank);
            }
        }
        if (Integer.bitCount(nodeMask) == 1) {
            return Integer.numberOfTrailingZeros(nodeMask);
        }
        return nodeList.rankNodes(registry.getDeviceId(deviceIndex), nodeMask, 1)[0];
    }

    /** Returns the devices whose highest-ranked node in {@code nodeMask} is this one. */
    public Partition getLocalPartition(int nodeMask) {
        return new Partition(() -> findLocalDevices(nodeMask), this::isLocalReplica);
    }

    /** Ranks the devices that were enrolled since the last call, so that no later call has to. */
    public void rankNewDevices() {
        var _ = findLocalDevices(getAllNodesMask());
    }

    private RoaringBitmap findLocalDevices(int nodeMask) {
        int deviceCount = registry.getDeviceCount();
        CachedPartition cached;
        synchronized (partitionsByNodeMask) {
            cached = partitionsByNodeMask.get(nodeMask);
        }
        if (cached == null || cached.deviceCount() < deviceCount) {
            RoaringBitmap unranked =
                    RoaringBitmap.bitmapOfRange(cached == null ? 0 : cached.deviceCount(), deviceCount);
            RoaringBitmap devices = Bitmaps.filterBitmap(
                    isBestNodeAlwaysReplica(nodeMask)
                            ? RoaringBitmap.and(unranked, findReplicaDevices(deviceCount))
                            : unranked,
                    deviceIndex -> findBestNode(deviceIndex, nodeMask) == localNodeIndex);
            if (cached != null) {
                devices.or(cached.devices());
            }
            cached = new CachedPartition(deviceCount, devices);
        }
        synchronized (partitionsByNodeMask) {
            partitionsByNodeMask.putLast(nodeMask, cached);
            if (partitionsByNodeMask.size() > CACHED_PARTITION_COUNT) {
                partitionsByNodeMask.pollFirstEntry();
            }
        }
        return cached.devices();
    }

    /** Returns whether {@code nodeMask} lacks at most one node, or exactly one zone. */
    public boolean isBestNodeAlwaysReplica(int nodeMask) {
        int missingMask = getAllNodesMask() & ~nodeMask;
        return Integer.bitCount(missingMask) < REPLICA_COUNT
                || missingMask == zoneMasks[Integer.numberOfTrailingZeros(missingMask)];
    }

    /** Returns the devices of which this node is a replica, at least those below {@code deviceCount}. */
    private RoaringBitmap findReplicaDevices(int deviceCount) {
        CachedPartition cached = replicaDevices;
        if (cached.deviceCount() < deviceCount) {
            RoaringBitmap devices = Bitmaps.filterBitmap(
                    RoaringBitmap.bitmapOfRange(cached.deviceCount(), deviceCount), this::isLocalReplica);
            devices.or(cached.devices());
            cached = new CachedPartition(deviceCount, devices);
            replicaDevices = cached;
        }
        return cached.devices();
    }

    private int getCachedRanks(int deviceIndex) {
        int ranks = cachedRanks.getValue(deviceIndex);
        return ranks == 0 ? rankBlock(deviceIndex) : ranks;
    }

    private synchronized int rankBlock(int deviceIndex) {
        int deviceCount = registry.getDeviceCount();
        checkArgument(
                deviceIndex < deviceCount, "deviceIndex=%s is not below deviceCount=%s", deviceIndex, deviceCount);
        int firstIndex = deviceIndex - deviceIndex % BLOCK_DEVICE_COUNT;
        for (int index = firstIndex; index < Math.min(deviceCount, firstIndex + BLOCK_DEVICE_COUNT); index++) {
            if (cachedRanks.getValue(index) == 0) {
                cachedRanks.setValue(index, computeRanks(registry.getDeviceId(index)));
            }
        }
        return cachedRanks.getValue(deviceIndex);
    }

    private int computeRanks(String deviceId) {
        int[] nodeIndexes = nodeList.rankNodes(deviceId, NodeList.ALL_NODES, CACHED_RANK_COUNT);
        int lastRank = nodeIndexes.length - 1;
        int ranks = (1 << (CACHED_RANK_COUNT * NODE_BITS))
                | (nodeIndexes[Math.min(1, lastRank)] << NODE_BITS)
                | nodeIndexes[0];
        int zoneMask = getSharedZoneMask(ranks);
        int thirdIndex = zoneMask == 0 ? nodeIndexes[lastRank] : nodeList.rankNodes(deviceId, ~zoneMask, 1)[0];
        return ranks | (thirdIndex << (2 * NODE_BITS));
    }

    /** Returns the nodes of the zone that has both of the two highest-ranked nodes, or 0 if no zone does. */
    private int getSharedZoneMask(int ranks) {
        int firstIndex = getRankedNode(ranks, 0);
        int secondIndex = getRankedNode(ranks, 1);
        return firstIndex != secondIndex && containsNode(zoneMasks[firstIndex], secondIndex)
                ? zoneMasks[firstIndex]
                : 0;
    }

    private static int getRankedNode(int ranks, int rank) {
        return (ranks >> (rank * NODE_BITS)) & ((1 << NODE_BITS) - 1);
    }
}
