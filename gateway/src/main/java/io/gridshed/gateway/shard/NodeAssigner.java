package io.gridshed.gateway.shard;

import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.gateway.digest.DeviceNodeLists;
import io.gridshed.gateway.digest.DigestExchange;
import io.gridshed.protocol.message.NodeList;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Moves the devices of one shard between the nodes of their cell, with replies that all firmware follows. A new node list
 * moves a device off a node. A redirect to the cell's own list moves it onto one: the device then starts again from its
 * ranking. Only a device's primary does either, since two nodes may disagree on the list.
 *
 * <p>Each move costs handshakes, so their rate is limited. After a zone's loss, two thirds of the devices need one, while
 * the other zones have the least capacity to spare (journal/large-region.md). A device that gets none asks again with its
 * next keepalive. journal/rolling-restart.md has the alternatives.
 */
final class NodeAssigner {
    private static final double EXCHANGE_RATE_FRACTION = 0.02;
    private static final int BURST_MILLIS = 1000;

    private final DigestExchange digests;
    private final DeviceObservations observations;
    private final double spacingMillis;

    /** Under {@link #lists}. A device that cannot reach its best node comes back, and must then be served. */
    private final RoaringBitmap redirectedDevices = new RoaringBitmap();

    private DeviceNodeLists lists;
    private double nextMoveMillis = Double.NEGATIVE_INFINITY;

    NodeAssigner(DigestExchange digests, double exchangesPerMillisecond) {
        this.digests = digests;
        observations = digests.getObservations();
        lists = digests.getDeviceNodeLists();
        spacingMillis = 1 / (EXCHANGE_RATE_FRACTION * exchangesPerMillisecond);
    }

    /** Returns whether a heartbeat to the device's primary needs a reply. */
    boolean hasChange(int deviceIndex, int nodeListVersion) {
        return getLists().getNodeList(deviceIndex).getVersion() != nodeListVersion
                || needsRedirect(deviceIndex, /* hasStandby= */ true);
    }

    /** Returns the list for the reply to a sync with the device's primary, or null if it gets none now. */
    @Nullable
    NodeList takeNodeList(int deviceIndex, int nodeListVersion, long nowMillis) {
        NodeList nodeList = getLists().getNodeList(deviceIndex);
        return nodeList.getVersion() != nodeListVersion && tryStartMove(/* cost= */ 1, nowMillis) ? nodeList : null;
    }

    /**
     * Returns the list to which the device's primary must redirect it, or null. A redirect has no state, so call this only
     * for a device that lacks none.
     *
     * @param hasStandby false over MQTT, where a device keeps its connection whatever its list says
     */
    @Nullable
    NodeList takeRedirect(int deviceIndex, boolean hasStandby, long nowMillis) {
        if (!needsRedirect(deviceIndex, hasStandby)
                || !tryStartMove(/* cost= */ hasStandby ? getRedirectCost() : 1, nowMillis)) {
            return null;
        }
        redirectedDevices.add(deviceIndex);
        return lists.getNodeList(deviceIndex);
    }

    /** A redirect causes two handshakes. Several nodes that return together must not raise the traffic by over 30%. */
    private int getRedirectCost() {
        return lists.getRefillingNodeCount() > 1 ? 3 : 2;
    }

    private boolean needsRedirect(int deviceIndex, boolean hasStandby) {
        DeviceNodeLists present = getLists();
        boolean isMisplaced = (!hasStandby && !present.isLocalNodeListed())
                || (present.getRefillingNodeCount() > 0
                        && present.needsRefill(
                                deviceIndex,
                                hasStandby ? observations.getServingPeer(deviceIndex) : DeviceObservations.NO_NODE));
        return isMisplaced && !redirectedDevices.contains(deviceIndex);
    }

    @SuppressWarnings("ReferenceEquality") // Each change of the cell's nodes has its own instance.
    private DeviceNodeLists getLists() {
        DeviceNodeLists newest = digests.getDeviceNodeLists();
        if (newest != lists) {
            lists = newest;
            redirectedDevices.clear();
        }
        return newest;
    }

    /** The handshakes of a draining node's devices divide among all other nodes, so it may cause that many more. */
    private boolean tryStartMove(int cost, long nowMillis) {
        if (nextMoveMillis > nowMillis) {
            return false;
        }
        nextMoveMillis = Math.max(nextMoveMillis, (double) nowMillis - BURST_MILLIS)
                + cost * spacingMillis / (lists.isLocalNodeListed() ? 1 : lists.getListedNodeCount());
        return true;
    }
}
