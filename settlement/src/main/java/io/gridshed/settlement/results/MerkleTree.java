package io.gridshed.settlement.results;

import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.List;

/** The SHA-256 Merkle tree of RFC 6962. A result has one tree per page, and one over the roots of its pages. */
public final class MerkleTree {
    private static final HashFunction SHA_256 = Hashing.sha256();
    private static final byte LEAF_PREFIX = 0;
    private static final byte NODE_PREFIX = 1;

    /** The sibling of a node on the way from a leaf to the root. */
    public record PathStep(String siblingHash, boolean isSiblingLeft) {}

    private MerkleTree() {}

    public static HashCode hashLeaf(byte[] content) {
        return SHA_256.newHasher().putByte(LEAF_PREFIX).putBytes(content).hash();
    }

    public static HashCode computeRoot(List<HashCode> nodes) {
        if (nodes.size() <= 1) {
            return nodes.isEmpty() ? SHA_256.hashBytes(new byte[0]) : nodes.getFirst();
        }
        int split = Integer.highestOneBit(nodes.size() - 1);
        return hashChildren(computeRoot(nodes.subList(0, split)), computeRoot(nodes.subList(split, nodes.size())));
    }

    /** Returns a new list of the steps from {@code nodes.get(index)} to the root. */
    public static List<PathStep> computePath(List<HashCode> nodes, int index) {
        if (nodes.size() <= 1) {
            return new ArrayList<>();
        }
        int split = Integer.highestOneBit(nodes.size() - 1);
        List<HashCode> left = nodes.subList(0, split);
        List<HashCode> right = nodes.subList(split, nodes.size());
        boolean isInRight = index >= split;
        List<PathStep> path = isInRight ? computePath(right, index - split) : computePath(left, index);
        path.add(new PathStep(computeRoot(isInRight ? left : right).toString(), isInRight));
        return path;
    }

    /** Returns the root that {@code path} leads to from {@code leafHash}. */
    public static HashCode followPath(HashCode leafHash, List<PathStep> path) {
        HashCode node = leafHash;
        for (PathStep step : path) {
            HashCode sibling = HashCode.fromString(step.siblingHash);
            node = step.isSiblingLeft ? hashChildren(sibling, node) : hashChildren(node, sibling);
        }
        return node;
    }

    private static HashCode hashChildren(HashCode left, HashCode right) {
        return SHA_256.newHasher()
                .putByte(NODE_PREFIX)
                .putBytes(left.asBytes())
                .putBytes(right.asBytes())
                .hash();
    }
}
