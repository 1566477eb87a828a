package io.gridshed.protocol.message;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** The nodes that serve the devices of one region. Build it once and share it: it caches its hashes. */
public final class NodeList {
    public static final int MAX_NODE_COUNT = 32;

    /** The longest text form, which keeps a sync reply within one datagram. */
    public static final int MAX_TEXT_LENGTH = 1100;

    /** The mask of {@link #rankNodes} that admits every node. */
    public static final int ALL_NODES = -1;

    private final List<NodeAddress> nodes;
    private final long[] nodeHashes;
    private final String text;
    private final int version;

    /** The order of {@code nodes} has no effect. */
    public NodeList(List<NodeAddress> nodes) {
        this.nodes = nodes.stream()
                .distinct()
                .sorted(Comparator.comparing(NodeAddress::toString))
                .toList();
        Limits.checkRange("nodeCount", this.nodes.size(), 1, MAX_NODE_COUNT);
        text = this.nodes.stream().map(NodeAddress::toString).collect(Collectors.joining(" "));
        Limits.checkRange("nodeListLength", text.length(), 1, MAX_TEXT_LENGTH);
        nodeHashes = this.nodes.stream()
                .mapToLong(node -> computeCrc32(node.toString()))
                .toArray();
        version = (int) computeCrc32(text);
    }

    /** Parses the form of {@link #toString()}. */
    public static NodeList parseNodes(String text) {
        return new NodeList(Arrays.stream(text.strip().split(" +", -1))
                .map(NodeAddress::parseAddress)
                .toList());
    }

    /** Returns the nodes, sorted by their text form. */
    public List<NodeAddress> getNodes() {
        return nodes;
    }

    /** Returns the CRC-32 of the text form, so that equal lists have equal versions on all nodes and devices. */
    public int getVersion() {
        return version;
    }

    /**
     * Returns a node by rendezvous hashing: rank 0 is the device's preferred primary and rank 1 its standby. Adding or
     * removing a node changes no other node's relative rank.
     */
    public NodeAddress getRankedNode(String deviceId, int rank) {
        if (rank < 0 || rank >= nodes.size()) {
            throw new IllegalArgumentException("rank=" + rank + " is not below nodeCount=" + nodes.size());
        }
        return nodes.get(rankNodes(deviceId, ALL_NODES, rank + 1)[rank]);
    }

    /**
     * Returns the indexes in {@link #getNodes} of the device's highest-ranked nodes, highest first.
     *
     * @param nodeMask has a bit for the index of each node to consider
     */
    public int[] rankNodes(String deviceId, int nodeMask, int maxCount) {
        long deviceHash = computeCrc32(deviceId) << 32;
        int remainingMask = nodeMask & (-1 >>> (Integer.SIZE - nodeHashes.length));
        var nodeIndexes = new int[Math.min(maxCount, Integer.bitCount(remainingMask))];
        for (int rank = 0; rank < nodeIndexes.length; rank++) {
            int bestIndex = Integer.numberOfTrailingZeros(remainingMask);
            long bestWeight = Long.MIN_VALUE;
            for (int mask = remainingMask; mask != 0; mask &= mask - 1) {
                int nodeIndex = Integer.numberOfTrailingZeros(mask);
                long weight = mixBits(deviceHash | nodeHashes[nodeIndex]);
                if (weight > bestWeight) {
                    bestWeight = weight;
                    bestIndex = nodeIndex;
                }
            }
            nodeIndexes[rank] = bestIndex;
            remainingMask &= ~(1 << bestIndex);
        }
        return nodeIndexes;
    }

    /** Returns the CRC-32 of a node's address, which determines the node's rank for every device. */
    public int getNodeHash(int nodeIndex) {
        return (int) nodeHashes[nodeIndex];
    }

    private static long computeCrc32(String value) {
        var checksum = new CRC32();
        checksum.update(value.getBytes(StandardCharsets.UTF_8));
        return checksum.getValue();
    }

    /** The finalizer of SplitMix64. */
    private static long mixBits(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof NodeList list && text.equals(list.text);
    }

    @Override
    public int hashCode() {
        return version;
    }

    /** Returns the addresses separated by spaces. */
    @Override
    public String toString() {
        return text;
    }
}
