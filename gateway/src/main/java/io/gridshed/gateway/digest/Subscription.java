package io.gridshed.gateway.digest;

import io.gridshed.gateway.proto.Digest;
import io.gridshed.registry.time.TimeSource;
import java.time.Duration;
import java.util.List;

/** Receives one stream from a peer. One thread at a time calls {@link #receiveDigest}. */
public final class Subscription {
    static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(3);

    /** A peer whose stream has resumed may have restarted. Its devices open new sessions within two keepalive intervals. */
    private static final Duration SESSION_RECOVERY_DURATION = Duration.ofSeconds(50);

    final boolean isResumed;
    volatile long digestNanos;

    /** The nodes whose observations the peer holds. It is empty before the first digest. */
    volatile List<Integer> synchronizedHashes = List.of();

    volatile boolean isSuspected;

    private final DigestExchange exchange;
    private final TimeSource timeSource;
    private final Peer peer;
    private final int nodeHash;
    private final long startNanos;
    private volatile boolean isCopyComplete;
    private volatile boolean isClosed;

    Subscription(DigestExchange exchange, TimeSource timeSource, Peer peer, int nodeHash, boolean isResumed) {
        this.exchange = exchange;
        this.timeSource = timeSource;
        this.peer = peer;
        this.nodeHash = nodeHash;
        this.isResumed = isResumed;
        startNanos = timeSource.getMonotonicNanos();
        digestNanos = startNanos;
    }

    public void receiveDigest(Digest digest) {
        exchange.getPeers().applyRows(nodeHash, digest);
        digestNanos = timeSource.getMonotonicNanos();
        isSuspected = false;
        if (digest.getSynchronizedNodeHashesCount() > 0) {
            synchronizedHashes = List.copyOf(digest.getSynchronizedNodeHashesList());
        }
        if (digest.getIsDraining() || hasCaughtUp()) {
            peer.isDraining = digest.getIsDraining();
        }
        if (digest.getIsCopyComplete()) {
            peer.copyNanos = digestNanos;
            if (!isCopyComplete) {
                isCopyComplete = true;
                exchange.requestUrgentDigest();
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

    /** A node names another only after its first read barrier and its copies. */
    boolean hasCaughtUp() {
        return synchronizedHashes.size() > 1;
    }

    boolean isLiveAt(long nowNanos) {
        return !isClosed && !synchronizedHashes.isEmpty() && nowNanos - digestNanos <= SILENCE_TIMEOUT.toNanos();
    }

    boolean mayLackSessions(long nowNanos) {
        return isResumed && nowNanos - startNanos < SESSION_RECOVERY_DURATION.toNanos();
    }

    boolean isLive() {
        return isLiveAt(timeSource.getMonotonicNanos());
    }

    boolean isSynchronized() {
        return isCopyComplete && isLive();
    }
}
