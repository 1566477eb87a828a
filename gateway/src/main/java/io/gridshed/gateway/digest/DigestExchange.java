package io.gridshed.gateway.digest;

import com.google.common.collect.Comparators;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.operator.BootstrapNodes;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.dispatch.observation.NodeRanks;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.time.TimeSource;
import io.gridshed.server.node.DeviceHandover;
import io.gridshed.server.node.NodeContext;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Routes what this node hears from a device to the nodes that need it: the device's replicas, and its other serving node.
 * Unless a node or link has failed, that is one peer.
 *
 * <p>It has no sockets or threads. One thread at a time calls {@link #sendDigests}; the other methods are thread-safe.
 */
public final class DigestExchange implements DeviceHandover {
    /** The longest pause between two calls of {@link #sendDigests}. */
    public static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);

    /** The same once the urgency listener was called. A standby must learn of a confirmation well within its delay. */
    public static final Duration URGENT_INTERVAL = Duration.ofMillis(80);

    /** Every pair of nodes exchanges digests, so a larger cell sends them less often: every 256 ms at the limit of 32 nodes. */
    private static final Duration URGENT_INTERVAL_PER_NODE = Duration.ofMillis(8);

    private static final Duration URGENCY_DURATION = Duration.ofSeconds(2);

    private final DeviceObservations observations;
    private final TimeSource timeSource;
    private volatile DigestPeers peers;

    /** Null unless this node is draining. */
    private volatile @Nullable DrainMeter drainMeter;

    private volatile long urgencyStartNanos;
    private volatile long urgencyEndNanos;
    private volatile Runnable urgencyListener = () -> {};

    private final Object sendLock = new Object();
    private final Object pendingLock = new Object();
    private final IntArrayList heardDevices = new IntArrayList();

    public DigestExchange(NodeRanks ranks, TimeSource timeSource) {
        this.timeSource = timeSource;
        observations = new DeviceObservations(deviceIndex -> getRanks().isLocalReplica(deviceIndex));
        peers = new DigestPeers(ranks, this, timeSource);
        urgencyStartNanos = timeSource.getMonotonicNanos();
        urgencyEndNanos = urgencyStartNanos;
    }

    public static DigestExchange createExchange(NodeContext context, DeviceRegistry registry) {
        return new DigestExchange(createRanks(context.config(), context.node(), registry), context.timeSource());
    }

    /** Adopts the cell's nodes in {@code config}. The observations stay, and so do the streams of the nodes that stay. */
    void replaceNodes(ClusterConfig config, NodeConfig localNode) {
        NodeRanks ranks = createRanks(config, localNode, getRanks().getRegistry());
        ranks.rankNewDevices();
        synchronized (sendLock) {
            peers = peers.createSuccessor(ranks);
        }
        requestUrgentDigest();
    }

    /** Returns the state of the present node list. Node indexes and masks are valid only with the same instance. */
    public DigestPeers getPeers() {
        return peers;
    }

    private static NodeRanks createRanks(ClusterConfig config, NodeConfig localNode, DeviceRegistry registry) {
        NodeList nodeList = BootstrapNodes.createNodeList(config, localNode.site());
        Map<NodeAddress, String> zonesByNode = new HashMap<>();
        for (NodeConfig node : config.getSiteNodes(localNode.site())) {
            if (node.zone() != null) {
                zonesByNode.put(node.toNodeAddress(), node.zone());
            }
        }
        return new NodeRanks(nodeList, zonesByNode, localNode.toNodeAddress(), registry);
    }

    public NodeRanks getRanks() {
        return peers.getRanks();
    }

    /** Returns {@link #URGENT_INTERVAL}, or more in a large cell. */
    Duration getUrgentInterval() {
        return Comparators.max(
                URGENT_INTERVAL,
                URGENT_INTERVAL_PER_NODE.multipliedBy(getRanks().getNodeCount()));
    }

    public DeviceObservations getObservations() {
        return observations;
    }

    public DeviceNodeLists getDeviceNodeLists() {
        return peers.getDeviceNodeLists();
    }

    /** @param listener is told that the next {@link #sendDigests} is urgent; it must not block */
    public void setUrgencyListener(Runnable listener) {
        urgencyListener = listener;
    }

    /** Queues devices whose messages this node has recorded in its observations. */
    public void addHeardDevices(IntList deviceIndexes, boolean isUrgent) {
        synchronized (pendingLock) {
            heardDevices.addAll(deviceIndexes);
        }
        if (isUrgent) {
            urgencyListener.run();
        }
    }

    /** Sends each subscriber a digest, with or without rows. */
    public void sendDigests() {
        int[] deviceIndexes;
        synchronized (pendingLock) {
            deviceIndexes = heardDevices.toIntArray();
            heardDevices.clear();
        }
        // In index order, every table is read sequentially.
        IntArrays.radixSort(deviceIndexes);
        DrainMeter meter = drainMeter;
        if (meter != null) {
            meter.addMessages(deviceIndexes.length, timeSource.getMonotonicNanos());
        }
        synchronized (sendLock) {
            if (peers.sendDigests(deviceIndexes) || timeSource.getMonotonicNanos() - urgencyEndNanos < 0) {
                urgencyListener.run();
            }
        }
    }

    @Override
    public void setDraining(boolean isDraining) {
        if (isDraining != isDraining()) {
            drainMeter = isDraining ? new DrainMeter(timeSource.getMonotonicNanos()) : null;
            requestUrgentDigest();
        }
    }

    @Override
    public boolean isDrained() {
        DrainMeter meter = drainMeter;
        return meter != null
                && (getRanks().getNodeCount() == 1 || meter.isDrained())
                && peers.areLiveNodesSynchronized();
    }

    boolean isDraining() {
        return drainMeter != null;
    }

    void requestUrgentDigest() {
        urgencyListener.run();
    }

    /** Sends digests at the urgent interval for a while, so that standbys can tell a failed primary from an idle one. */
    public void reportCommandChange() {
        long nowNanos = timeSource.getMonotonicNanos();
        if (nowNanos - urgencyEndNanos >= 0) {
            urgencyStartNanos = nowNanos;
        }
        urgencyEndNanos = nowNanos + URGENCY_DURATION.toNanos();
        urgencyListener.run();
    }

    /**
     * Returns for how long the device's other node has sent no digest, apart from the idle time before the present series
     * of command changes. The result is {@link Integer#MAX_VALUE} if that node is unknown or not live.
     */
    public int getOtherNodeSilenceMillis(int deviceIndex) {
        return peers.getOtherNodeSilenceMillis(deviceIndex, urgencyStartNanos);
    }
}
