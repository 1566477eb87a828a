package io.gridshed.gateway.digest;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** What this node knows of another node of its cell. It outlasts a change of the node list. Thread-safe. */
final class Peer {
    /** A peer leaves the devices' node lists after this long without a digest. It outlasts a restart. */
    static final Duration UNLISTING_DELAY = Duration.ofSeconds(30);

    /** A peer must have served for this long before it gets devices back, so that an overloaded one gets none. */
    private static final Duration REFILL_DELAY = Duration.ofSeconds(5);

    private static final Duration REFILL_DURATION = Duration.ofMinutes(5);

    final AtomicReference<@Nullable Subscriber> subscriber = new AtomicReference<>();
    volatile @Nullable Subscription subscription;

    /** When this node last held all observations of the peer. */
    volatile long copyNanos;

    /** It stays set after the peer's exit, until its next process has caught up. */
    volatile boolean isDraining;

    private boolean wasServing;
    private long refillStartNanos;

    Peer(long copyNanos) {
        this.copyNanos = copyNanos;
        refillStartNanos = copyNanos - REFILL_DURATION.toNanos();
    }

    /**
     * Returns whether the peer has recently begun to serve. Only the thread that sends digests calls this.
     *
     * @param hadMajority false if it is probably this node that has started or was cut off, so that the peer lost no device
     */
    boolean updateRefill(boolean isServing, boolean hadMajority, long nowNanos) {
        if (isServing && !wasServing && hadMajority) {
            refillStartNanos = nowNanos + REFILL_DELAY.toNanos();
        }
        wasServing = isServing;
        long elapsedNanos = nowNanos - refillStartNanos;
        return isServing && elapsedNanos >= 0 && elapsedNanos < REFILL_DURATION.toNanos();
    }
}
