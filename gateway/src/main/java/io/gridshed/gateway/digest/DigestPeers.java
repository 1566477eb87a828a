package io.gridshed.gateway.digest;

import com.google.common.primitives.Ints;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.dispatch.observation.NodeRanks;
import io.gridshed.dispatch.observation.ObservationCodec;
import io.gridshed.dispatch.observation.Partition;
import io.gridshed.gateway.proto.Digest;
import io.gridshed.registry.time.TimeSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The digest streams as seen with one node list, and which of its nodes hold each other's observations. One thread at a time calls
 * {@link #sendDigests}; the other methods are thread-safe.
 */
public final class DigestPeers {
    private static final Duration COPY_LIFETIME = Subscription.SILENCE_TIMEOUT.multipliedBy(2);

    /** After this long, a new replica of a device has heard it, unless the device is silent. */
    private static final Duration PREDECESSOR_LIFETIME = Duration.ofMinutes(1);

    private final NodeRanks ranks;
    private final DigestExchange exchange;
    private final DeviceObservations observations;
    private final TimeSource timeSource;
    private final int localMask;
    private final long creationNanos;

    /** By node index. That of this node has no streams. */
    private final List<Peer> peers;

    private final List<ServingPair> servingPairs = new ArrayList<>();
    private volatile @Nullable DigestPeers predecessor;
    private volatile DeviceNodeLists deviceNodeLists;
    private volatile long catchUpEndNanos;
    private int servingMask;

    /** Two nodes that serve a device without being its replicas, and so do not know of each other. */
    private record ServingPair(int deviceIndex, int firstNodeIndex, int secondNodeIndex) {}

    DigestPeers(NodeRanks ranks, DigestExchange exchange, TimeSource timeSource) {
        this(ranks, exchange, timeSource, _ -> new Peer(timeSource.getMonotonicNanos() - COPY_LIFETIME.toNanos()));
    }

    private DigestPeers(
            NodeRanks ranks, DigestExchange exchange, TimeSource timeSource, IntFunction<Peer> getPeerByIndex) {
        this.ranks = ranks;
        this.exchange = exchange;
        observations = exchange.getObservations();
        this.timeSource = timeSource;
        localMask = 1 << ranks.getLocalNodeIndex();
        peers = IntStream.range(0, ranks.getNodeCount())
                .mapToObj(getPeerByIndex)
                .toList();
        deviceNodeLists = new DeviceNodeLists(ranks, ranks.getAllNodesMask(), 0);
        creationNanos = timeSource.getMonotonicNanos();
        catchUpEndNanos = creationNanos + COPY_LIFETIME.toNanos();
    }

    /**
     * Returns the state for other nodes. Those that stay keep their streams, so queries go on without a gap. Devices learn
     * of an added node once it sends digests.
     */
    DigestPeers createSuccessor(NodeRanks newRanks) {
        var successor = new DigestPeers(newRanks, exchange, timeSource, nodeIndex -> {
            int previousIndex = ranks.findNodeIndex(newRanks.getNodeHash(nodeIndex));
            return previousIndex == DeviceObservations.NO_NODE
                    ? new Peer(timeSource.getMonotonicNanos() - Peer.UNLISTING_DELAY.toNanos())
                    : peers.get(previousIndex);
        });
        predecessor = null;
        successor.predecessor = this;
        successor.catchUpEndNanos = catchUpEndNanos;
        successor.servingMask = newRanks.toNodeMask(ranks.listNodeHashes(servingMask));
        successor.updateDeviceNodeLists();
        return successor;
    }

    /** Returns the state whose node list has all of {@code nodeHashes}. Nodes adopt a new list about a second apart. */
    public Optional<DigestPeers> findPeersWithNodes(List<Integer> nodeHashes) {
        return Stream.concat(Stream.of(this), Stream.ofNullable(predecessor))
                .filter(candidate -> Integer.bitCount(candidate.ranks.toNodeMask(nodeHashes)) == nodeHashes.size())
                .findFirst();
    }

    /** Like {@link NodeRanks#getLocalPartition}. A node that has just become a replica of a device may not know it yet. */
    public Partition getLocalPartition(int nodeMask) {
        Partition partition = ranks.getLocalPartition(nodeMask);
        DigestPeers previous = predecessor;
        return previous == null
                ? partition
                : new Partition(partition.findDevices(), partition.isReplica().and(previous.ranks::isLocalReplica));
    }

    public NodeRanks getRanks() {
        return ranks;
    }

    DeviceNodeLists getDeviceNodeLists() {
        return deviceNodeLists;
    }

    /** Starts a stream to a peer, in place of its previous one. Returns what ends the stream. */
    public Runnable addSubscriber(int nodeIndex, DigestOutput output) {
        var subscriber = new Subscriber(ranks.getNodeHash(nodeIndex), output, observations);
        Peer peer = peers.get(nodeIndex);
        peer.subscriber.set(subscriber);
        exchange.requestUrgentDigest();
        return () -> peer.subscriber.compareAndSet(subscriber, null);
    }

    /** Returns the receiver of a new stream from a peer, which replaces the previous one. */
    public Subscription addSubscription(int nodeIndex) {
        Peer peer = peers.get(nodeIndex);
        Subscription previous = peer.subscription;
        var subscription = new Subscription(
                exchange,
                timeSource,
                peer,
                ranks.getNodeHash(nodeIndex),
                previous != null && (previous.isResumed || !previous.synchronizedHashes.isEmpty()));
        peer.subscription = subscription;
        return subscription;
    }

    /** Sends each subscriber a digest with its share of the heard devices. Returns whether a stream filled up. */
    boolean sendDigests(int[] deviceIndexes) {
        if (timeSource.getMonotonicNanos() - creationNanos > PREDECESSOR_LIFETIME.toNanos()) {
            predecessor = null;
        }
        updateDeviceNodeLists();
        List<ServingPair> pairs;
        synchronized (servingPairs) {
            pairs = List.copyOf(servingPairs);
            servingPairs.clear();
        }
        int liveMask = findNodes(Subscription::isLive);
        for (int index = 0; index < deviceIndexes.length; index++) {
            observations.prefetchBatchAt(deviceIndexes, index);
            routeDevice(deviceIndexes[index], liveMask);
        }
        for (ServingPair pair : pairs) {
            notifyServingNode(pair.firstNodeIndex(), pair.deviceIndex(), pair.secondNodeIndex());
            notifyServingNode(pair.secondNodeIndex(), pair.deviceIndex(), pair.firstNodeIndex());
        }
        int synchronizedMask = findSourceNodes();
        boolean hasMoreRows = false;
        for (Peer peer : peers) {
            Subscriber subscriber = peer.subscriber.get();
            hasMoreRows |= subscriber != null && subscriber.sendDigests(ranks, synchronizedMask, exchange.isDraining());
        }
        return hasMoreRows;
    }

    /** The index may be of an earlier node list until the device's next message, which only delays or repeats a push. */
    private int getServingPeer(int deviceIndex) {
        int nodeIndex = observations.getServingPeer(deviceIndex);
        return nodeIndex < peers.size() ? nodeIndex : DeviceObservations.NO_NODE;
    }

    int getOtherNodeSilenceMillis(int deviceIndex, long urgencyStartNanos) {
        int nodeIndex = getServingPeer(deviceIndex);
        Subscription subscription = nodeIndex == DeviceObservations.NO_NODE ? null : peers.get(nodeIndex).subscription;
        long nowNanos = timeSource.getMonotonicNanos();
        return subscription == null || !subscription.isLiveAt(nowNanos) || subscription.mayLackSessions(nowNanos)
                ? Integer.MAX_VALUE
                : (int) (Math.min(nowNanos - subscription.digestNanos, nowNanos - urgencyStartNanos) / 1_000_000);
    }

    /**
     * Returns whether this node held all observations of each of these nodes a short time ago. A caller may learn of a
     * node's failure later than this node, which must still answer it.
     */
    public boolean hasRecentCopies(int nodeMask) {
        long nowNanos = timeSource.getMonotonicNanos();
        return IntStream.of(NodeRanks.listNodeIndexes(nodeMask & ~localMask))
                .allMatch(nodeIndex -> nowNanos - peers.get(nodeIndex).copyNanos < COPY_LIFETIME.toNanos());
    }

    /**
     * Returns live nodes, at least one, of which each holds what all the others have observed of its devices. A node that
     * has just started, or has missed digests, is thus left out until it has caught up.
     *
     * @param excludedMask peers to leave out
     */
    public int findSynchronizedNodes(int excludedMask) {
        int nodeMask = findNodes(Subscription::isLive) & (~excludedMask | localMask);
        var sourceMasks = new int[ranks.getNodeCount()];
        Arrays.setAll(sourceMasks, nodeIndex -> {
            Subscription subscription = peers.get(nodeIndex).subscription;
            return subscription == null ? 0 : ranks.toNodeMask(subscription.synchronizedHashes);
        });
        sourceMasks[ranks.getLocalNodeIndex()] = findSourceNodes();
        return removeUnsynchronizedNodes(nodeMask, sourceMasks);
    }

    /** Marks peers that have not answered a query in time. The next digest of each clears its mark. */
    public void suspectNodes(int nodeMask) {
        for (int nodeIndex : NodeRanks.listNodeIndexes(nodeMask)) {
            Subscription subscription = peers.get(nodeIndex).subscription;
            if (subscription != null) {
                subscription.isSuspected = true;
            }
        }
    }

    public int findSuspectedNodes() {
        return findNodes(peer -> peer.isSuspected) & ~localMask;
    }

    /**
     * Removes the node with the most missing streams until none is missing. A missing stream counts more against its
     * receiver, since the sender lacks nothing.
     */
    private static int removeUnsynchronizedNodes(int nodeMask, int[] sourceMasks) {
        var penalties = new int[sourceMasks.length];
        for (int receiverIndex : NodeRanks.listNodeIndexes(nodeMask)) {
            for (int missingMask = nodeMask & ~sourceMasks[receiverIndex];
                    missingMask != 0;
                    missingMask &= missingMask - 1) {
                penalties[receiverIndex] += 3;
                penalties[Integer.numberOfTrailingZeros(missingMask)] += 2;
            }
        }
        int highestPenalty = Ints.max(penalties);
        return highestPenalty == 0
                ? nodeMask
                : removeUnsynchronizedNodes(nodeMask & ~(1 << Ints.indexOf(penalties, highestPenalty)), sourceMasks);
    }

    /**
     * Returns this node and the peers whose observations it holds. After a start or an isolation it names no peer until it
     * has copied from all that are live, so that it cannot displace a node from which it has yet to copy.
     */
    private int findSourceNodes() {
        int sourceMask = findNodes(Subscription::isSynchronized);
        long nowNanos = timeSource.getMonotonicNanos();
        if (sourceMask == localMask) {
            catchUpEndNanos = nowNanos + COPY_LIFETIME.toNanos();
        } else if (findNodes(peer -> peer.isLive() && (ranks.toNodeMask(peer.synchronizedHashes) & ~sourceMask) != 0)
                == localMask) {
            catchUpEndNanos = nowNanos;
        }
        return nowNanos - catchUpEndNanos < 0 ? localMask : sourceMask;
    }

    /** Returns this node, and the peers whose subscription passes {@code filter}. */
    private int findNodes(Predicate<Subscription> filter) {
        int nodeMask = localMask;
        for (int nodeIndex = 0; nodeIndex < peers.size(); nodeIndex++) {
            Subscription subscription = peers.get(nodeIndex).subscription;
            nodeMask |= subscription != null && filter.test(subscription) ? 1 << nodeIndex : 0;
        }
        return nodeMask;
    }

    /** Returns whether every live node has caught up, so that all observations would outlast this node. */
    boolean areLiveNodesSynchronized() {
        return findSynchronizedNodes(0) == findNodes(Subscription::isLive);
    }

    /** If no majority of the nodes is live, this node was probably the one that was paused or cut off. */
    private void updateDeviceNodeLists() {
        long nowNanos = timeSource.getMonotonicNanos();
        boolean hadMajority = 2 * Integer.bitCount(servingMask) >= peers.size();
        int drainingMask = exchange.isDraining() ? localMask : 0;
        int liveMask = localMask;
        int refillingMask = 0;
        servingMask = findNodes(subscription -> subscription.isSynchronized() && subscription.hasCaughtUp());
        for (int nodeIndex : NodeRanks.listNodeIndexes(ranks.getAllNodesMask() & ~localMask)) {
            Peer peer = peers.get(nodeIndex);
            boolean isDraining = peer.isDraining;
            boolean isServing = !isDraining && NodeRanks.containsNode(servingMask, nodeIndex);
            drainingMask |= isDraining ? 1 << nodeIndex : 0;
            liveMask |= nowNanos - peer.copyNanos < Peer.UNLISTING_DELAY.toNanos() ? 1 << nodeIndex : 0;
            refillingMask |= peer.updateRefill(isServing, hadMajority, nowNanos) ? 1 << nodeIndex : 0;
        }
        int usableMask = 2 * Integer.bitCount(liveMask) > peers.size() ? liveMask : ranks.getAllNodesMask();
        int listedMask = (usableMask & ~drainingMask) == 0 ? usableMask : usableMask & ~drainingMask;
        if (!deviceNodeLists.hasMasks(listedMask, refillingMask & listedMask)) {
            deviceNodeLists = new DeviceNodeLists(ranks, listedMask, refillingMask & listedMask);
        }
    }

    private void routeDevice(int deviceIndex, int liveMask) {
        int peerIndex = getServingPeer(deviceIndex);
        int nodeMask =
                findReceivers(deviceIndex, liveMask) | (peerIndex == DeviceObservations.NO_NODE ? 0 : 1 << peerIndex);
        for (; nodeMask != 0; nodeMask &= nodeMask - 1) {
            Subscriber subscriber = peers.get(Integer.numberOfTrailingZeros(nodeMask))
                    .subscriber
                    .get();
            if (subscriber != null) {
                subscriber.addHeardDevice(deviceIndex);
            }
        }
    }

    /** Returns the device's replicas, and the next live node for each of them that is not live. */
    private int findReceivers(int deviceIndex, int liveMask) {
        int nodeMask = ranks.getReplicaMask(deviceIndex);
        while (Integer.bitCount(nodeMask & liveMask) < NodeRanks.REPLICA_COUNT && (liveMask & ~nodeMask) != 0) {
            nodeMask |= 1 << ranks.findBestNode(deviceIndex, liveMask & ~nodeMask);
        }
        return nodeMask;
    }

    private void notifyServingNode(int nodeIndex, int deviceIndex, int peerIndex) {
        Subscriber subscriber = peers.get(nodeIndex).subscriber.get();
        if (subscriber != null) {
            subscriber.addServingPeer(deviceIndex, ranks.getNodeHash(peerIndex));
        }
    }

    /** Records the rows of a digest, unless its sender has left the node list. */
    void applyRows(int senderHash, Digest digest) {
        int senderIndex = ranks.findNodeIndex(senderHash);
        if (senderIndex == DeviceObservations.NO_NODE) {
            return;
        }
        int liveMask = findNodes(Subscription::isLive);
        ObservationCodec.applyRows(digest.getCopied(), observations, _ -> {});
        ObservationCodec.applyRows(
                digest.getHeard(), observations, deviceIndex -> recordSender(deviceIndex, senderIndex, liveMask));
        for (int i = 0; i < digest.getPeerDeviceIndexesCount(); i++) {
            int peerIndex = ranks.findNodeIndex(digest.getPeerNodeHashes(i));
            if (peerIndex != DeviceObservations.NO_NODE) {
                var _ = observations.recordServingPeer(digest.getPeerDeviceIndexes(i), peerIndex);
            }
        }
    }

    private void recordSender(int deviceIndex, int senderIndex, int liveMask) {
        int previousIndex = getServingPeer(deviceIndex);
        if (observations.recordServingPeer(deviceIndex, senderIndex)
                && previousIndex != DeviceObservations.NO_NODE
                && ranks.isKnownDevice(deviceIndex)
                && ranks.findBestNode(deviceIndex, liveMask) == ranks.getLocalNodeIndex()
                && (findReceivers(deviceIndex, liveMask) & ((1 << senderIndex) | (1 << previousIndex))) == 0) {
            synchronized (servingPairs) {
                servingPairs.add(new ServingPair(deviceIndex, previousIndex, senderIndex));
            }
        }
    }
}
