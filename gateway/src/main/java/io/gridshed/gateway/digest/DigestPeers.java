package io.gridshed.gateway.digest;

import com.google.common.primitives.Ints;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.dispatch.observation.NodeRanks;
import io.gridshed.dispatch.observation.ObservationCodec;
import io.gridshed.gateway.proto.Digest;
import io.gridshed.registry.time.TimeSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The digest streams of one node list, and which of its nodes hold each other's observations. One thread at a time calls
 * {@link #sendDigests}; the other methods are thread-safe.
 */
public final class DigestPeers {
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration COPY_LIFETIME = SILENCE_TIMEOUT.multipliedBy(2);

    /** A peer leaves the devices' node lists after this long without a digest. It outlasts a restart. */
    private static final Duration UNLISTING_DELAY = Duration.ofSeconds(30);

    /** A peer whose stream has resumed may have restarted. Its devices open new sessions within two keepalive intervals. */
    private static final Duration SESSION_RECOVERY_DURATION = Duration.ofSeconds(50);

    private final NodeRanks ranks;
    private final DeviceObservations observations;
    private final TimeSource timeSource;
    private final Runnable urgencyListener;
    private final int localMask;
    private final AtomicReferenceArray<@Nullable Subscriber> subscribers;
    private final AtomicReferenceArray<@Nullable Subscription> subscriptions;
    private final AtomicLongArray copyExpiryNanos;
    private final List<ServingPair> servingPairs = new ArrayList<>();
    private volatile DeviceNodeLists deviceNodeLists;
    private volatile long catchUpEndNanos;

    /** Two nodes that serve a device without being its replicas, and so do not know of each other. */
    private record ServingPair(int deviceIndex, int firstNodeIndex, int secondNodeIndex) {}

    DigestPeers(NodeRanks ranks, DeviceObservations observations, TimeSource timeSource, Runnable urgencyListener) {
        this.ranks = ranks;
        this.observations = observations;
        this.timeSource = timeSource;
        this.urgencyListener = urgencyListener;
        localMask = 1 << ranks.getLocalNodeIndex();
        deviceNodeLists = new DeviceNodeLists(ranks, ranks.getAllNodesMask());
        subscribers = new AtomicReferenceArray<>(ranks.getNodeCount());
        subscriptions = new AtomicReferenceArray<>(ranks.getNodeCount());
        long nowNanos = timeSource.getMonotonicNanos();
        copyExpiryNanos = new AtomicLongArray(
                LongStream.generate(() -> nowNanos).limit(ranks.getNodeCount()).toArray());
        catchUpEndNanos = nowNanos + COPY_LIFETIME.toNanos();
    }

    /** Returns the state for other nodes, in which no copy is recent. Devices learn of an added node once it sends digests. */
    DigestPeers createSuccessor(NodeRanks newRanks) {
        var successor = new DigestPeers(newRanks, observations, timeSource, urgencyListener);
        long nowNanos = timeSource.getMonotonicNanos();
        for (int nodeIndex = 0; nodeIndex < newRanks.getNodeCount(); nodeIndex++) {
            int previousIndex = ranks.findNodeIndex(newRanks.getNodeHash(nodeIndex));
            long expiredNanos = previousIndex == DeviceObservations.NO_NODE
                    ? UNLISTING_DELAY.toNanos()
                    : Math.max(0, nowNanos - copyExpiryNanos.get(previousIndex));
            successor.copyExpiryNanos.set(nodeIndex, nowNanos - expiredNanos);
        }
        successor.updateDeviceNodeLists();
        return successor;
    }

    public NodeRanks getRanks() {
        return ranks;
    }

    DeviceNodeLists getDeviceNodeLists() {
        return deviceNodeLists;
    }

    /** Starts a stream to a peer, in place of its previous one. Returns what ends the stream. */
    public Runnable addSubscriber(int nodeIndex, DigestOutput output) {
        var subscriber = new Subscriber(nodeIndex, output, ranks, observations);
        subscribers.set(nodeIndex, subscriber);
        urgencyListener.run();
        return () -> subscribers.compareAndSet(nodeIndex, subscriber, null);
    }

    /** Returns the receiver of a new stream from a peer, which replaces the previous one. */
    public Subscription addSubscription(int nodeIndex) {
        Subscription previous = subscriptions.get(nodeIndex);
        var subscription =
                new Subscription(nodeIndex, previous != null && (previous.isResumed || previous.synchronizedMask != 0));
        subscriptions.set(nodeIndex, subscription);
        return subscription;
    }

    /** Sends each subscriber a digest with its share of the heard devices. Returns whether a stream filled up. */
    boolean sendDigests(int[] deviceIndexes) {
        updateDeviceNodeLists();
        List<ServingPair> pairs;
        synchronized (servingPairs) {
            pairs = List.copyOf(servingPairs);
            servingPairs.clear();
        }
        int liveMask = findNodes(Subscription::isLive);
        for (int deviceIndex : deviceIndexes) {
            routeDevice(deviceIndex, liveMask);
        }
        for (ServingPair pair : pairs) {
            notifyServingNode(pair.firstNodeIndex(), pair.deviceIndex(), pair.secondNodeIndex());
            notifyServingNode(pair.secondNodeIndex(), pair.deviceIndex(), pair.firstNodeIndex());
        }
        int synchronizedMask = findSourceNodes();
        boolean hasMoreRows = false;
        for (int nodeIndex = 0; nodeIndex < subscribers.length(); nodeIndex++) {
            Subscriber subscriber = subscribers.get(nodeIndex);
            hasMoreRows |= subscriber != null && subscriber.sendDigests(synchronizedMask);
        }
        return hasMoreRows;
    }

    /** The index may be of an earlier node list until the device's next message, which only delays or repeats a push. */
    private int getServingPeer(int deviceIndex) {
        int nodeIndex = observations.getServingPeer(deviceIndex);
        return nodeIndex < subscriptions.length() ? nodeIndex : DeviceObservations.NO_NODE;
    }

    int getOtherNodeSilenceMillis(int deviceIndex, long urgencyStartNanos) {
        int nodeIndex = getServingPeer(deviceIndex);
        Subscription subscription = nodeIndex == DeviceObservations.NO_NODE ? null : subscriptions.get(nodeIndex);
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
                .allMatch(nodeIndex -> nowNanos - copyExpiryNanos.get(nodeIndex) < 0);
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
            Subscription subscription = subscriptions.get(nodeIndex);
            return subscription == null ? 0 : subscription.synchronizedMask;
        });
        sourceMasks[ranks.getLocalNodeIndex()] = findSourceNodes();
        return removeUnsynchronizedNodes(nodeMask, sourceMasks);
    }

    /** Marks peers that have not answered a query in time. The next digest of each clears its mark. */
    public void suspectNodes(int nodeMask) {
        for (int nodeIndex : NodeRanks.listNodeIndexes(nodeMask)) {
            Subscription subscription = subscriptions.get(nodeIndex);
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
        } else if (findNodes(peer -> peer.isLive() && (peer.synchronizedMask & ~sourceMask) != 0) == localMask) {
            catchUpEndNanos = nowNanos;
        }
        return nowNanos - catchUpEndNanos < 0 ? localMask : sourceMask;
    }

    /** Returns this node, and the peers whose subscription passes {@code filter}. */
    private int findNodes(Predicate<Subscription> filter) {
        int nodeMask = localMask;
        for (int nodeIndex = 0; nodeIndex < subscriptions.length(); nodeIndex++) {
            Subscription subscription = subscriptions.get(nodeIndex);
            nodeMask |= subscription != null && filter.test(subscription) ? 1 << nodeIndex : 0;
        }
        return nodeMask;
    }

    /** If no majority of the nodes is live, this node was probably the one that was paused or cut off. */
    private void updateDeviceNodeLists() {
        long minExpiryNanos = timeSource.getMonotonicNanos() - UNLISTING_DELAY.toNanos() + COPY_LIFETIME.toNanos();
        int liveMask = localMask;
        for (int nodeIndex = 0; nodeIndex < ranks.getNodeCount(); nodeIndex++) {
            liveMask |= copyExpiryNanos.get(nodeIndex) - minExpiryNanos > 0 ? 1 << nodeIndex : 0;
        }
        int listedMask = 2 * Integer.bitCount(liveMask) > ranks.getNodeCount() ? liveMask : ranks.getAllNodesMask();
        if (listedMask != deviceNodeLists.getLiveMask()) {
            deviceNodeLists = new DeviceNodeLists(ranks, listedMask);
        }
    }

    private void routeDevice(int deviceIndex, int liveMask) {
        int peerIndex = getServingPeer(deviceIndex);
        int nodeMask =
                findReceivers(deviceIndex, liveMask) | (peerIndex == DeviceObservations.NO_NODE ? 0 : 1 << peerIndex);
        for (; nodeMask != 0; nodeMask &= nodeMask - 1) {
            Subscriber subscriber = subscribers.get(Integer.numberOfTrailingZeros(nodeMask));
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
        Subscriber subscriber = subscribers.get(nodeIndex);
        if (subscriber != null) {
            subscriber.addServingPeer(deviceIndex, peerIndex);
        }
    }

    /** Receives one stream from a peer. One thread at a time calls {@link #receiveDigest}. */
    public final class Subscription {
        private final int nodeIndex;
        private final boolean isResumed;
        private final long startNanos = timeSource.getMonotonicNanos();
        private volatile long digestNanos = startNanos;

        /** The nodes whose observations the peer holds. It is 0 before the first digest. */
        private volatile int synchronizedMask;

        private volatile boolean isCopyComplete;
        private volatile boolean isSuspected;
        private volatile boolean isClosed;

        private Subscription(int nodeIndex, boolean isResumed) {
            this.nodeIndex = nodeIndex;
            this.isResumed = isResumed;
        }

        public void receiveDigest(Digest digest) {
            int liveMask = findNodes(Subscription::isLive);
            ObservationCodec.applyRows(digest.getCopied(), observations, _ -> {});
            ObservationCodec.applyRows(
                    digest.getHeard(), observations, deviceIndex -> recordSender(deviceIndex, liveMask));
            for (int i = 0; i < digest.getPeerDeviceIndexesCount(); i++) {
                int peerIndex = ranks.findNodeIndex(digest.getPeerNodeHashes(i));
                if (peerIndex != DeviceObservations.NO_NODE) {
                    var _ = observations.recordServingPeer(digest.getPeerDeviceIndexes(i), peerIndex);
                }
            }
            digestNanos = timeSource.getMonotonicNanos();
            isSuspected = false;
            if (digest.getSynchronizedNodeHashesCount() > 0) {
                synchronizedMask = ranks.toNodeMask(digest.getSynchronizedNodeHashesList());
            }
            if (digest.getIsCopyComplete()) {
                copyExpiryNanos.set(nodeIndex, digestNanos + COPY_LIFETIME.toNanos());
                if (!isCopyComplete) {
                    isCopyComplete = true;
                    urgencyListener.run();
                }
            }
        }

        public void closeStream() {
            isClosed = true;
        }

        /** Returns whether the stream has ended or is silent, so that it must be replaced. */
        public boolean hasFailed() {
            return isClosed || timeSource.getMonotonicNanos() - digestNanos > SILENCE_TIMEOUT.toNanos();
        }

        private boolean isLiveAt(long nowNanos) {
            return !isClosed
                    && NodeRanks.containsNode(synchronizedMask, nodeIndex)
                    && nowNanos - digestNanos <= SILENCE_TIMEOUT.toNanos();
        }

        private boolean mayLackSessions(long nowNanos) {
            return isResumed && nowNanos - startNanos < SESSION_RECOVERY_DURATION.toNanos();
        }

        private boolean isLive() {
            return isLiveAt(timeSource.getMonotonicNanos());
        }

        private boolean isSynchronized() {
            return isCopyComplete && isLive();
        }

        private void recordSender(int deviceIndex, int liveMask) {
            int previousIndex = getServingPeer(deviceIndex);
            if (observations.recordServingPeer(deviceIndex, nodeIndex)
                    && previousIndex != DeviceObservations.NO_NODE
                    && ranks.isKnownDevice(deviceIndex)
                    && ranks.findBestNode(deviceIndex, liveMask) == ranks.getLocalNodeIndex()
                    && (findReceivers(deviceIndex, liveMask) & ((1 << nodeIndex) | (1 << previousIndex))) == 0) {
                synchronized (servingPairs) {
                    servingPairs.add(new ServingPair(deviceIndex, previousIndex, nodeIndex));
                }
            }
        }
    }
}
