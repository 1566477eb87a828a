package io.gridshed.settlement.results;

import com.google.common.hash.HashCode;
import io.gridshed.settlement.verification.Sha256;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;

/** The SHA-256 Merkle tree of RFC 6962. A result has one tree per page, and one over the roots of its pages. */
public final class MerkleTree {

    private static final byte LEAF_PREFIX = 0;
    private static final byte NODE_PREFIX = 1;

    /** The sibling of a node on the way from a leaf to the root. */
    public record PathStep(String siblingHash, boolean isSiblingLeft) {}

    private MerkleTree() {}

    public static HashCode hashLeaf(byte[] content) {
        return hashLeaf(Sha256.createDigest(), content, 0, content.length);
    }

    static HashCode hashLeaf(MessageDigest digest, byte[] content, int offset, int length) {
        digest.update(LEAF_PREFIX);
        digest.update(content, offset, length);
        return HashCode.fromBytes(digest.digest());
    }

    /** Pairs the nodes level by level, and promotes an odd last one. That gives the tree which the RFC defines from the top. */
    public static HashCode computeRoot(List<HashCode> nodes) {
        MessageDigest digest = Sha256.createDigest();
        byte[][] level = nodes.stream().map(HashCode::asBytes).toArray(byte[][]::new);
        for (int count = level.length; count > 1; count = Math.ceilDiv(count, 2)) {
            for (int index = 0; index < count; index += 2) {
                level[index / 2] =
                        index + 1 < count ? hashChildren(digest, level[index], level[index + 1]) : level[index];
            }
        }
        return HashCode.fromBytes(nodes.isEmpty() ? digest.digest() : level[0]);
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
        MessageDigest digest = Sha256.createDigest();
        byte[] node = leafHash.asBytes();
        for (PathStep step : path) {
            byte[] sibling = HashCode.fromString(step.siblingHash).asBytes();
            node = step.isSiblingLeft ? hashChildren(digest, sibling, node) : hashChildren(digest, node, sibling);
        }
        return HashCode.fromBytes(node);
    }

    private static byte[] hashChildren(MessageDigest digest, byte[] left, byte[] right) {
        digest.update(NODE_PREFIX);
        digest.update(left);
        return digest.digest(right);
    }
}
