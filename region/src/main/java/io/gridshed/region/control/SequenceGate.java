package io.gridshed.region.control;

import io.gridshed.replication.LogUnavailableException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongSupplier;

/**
 * Holds a registry change that the center has sent ahead until this node has applied the change before it. The log thus gets
 * the changes in order, and never has a queue of them in front of an event. Thread-safe.
 */
final class SequenceGate {
    static final Duration TIMEOUT = Duration.ofSeconds(5);

    private record Wait(long sequence, long startNanos, CompletableFuture<Void> result) {}

    private final LongSupplier appliedSequence;
    private final LongSupplier monotonicNanos;
    private final Queue<Wait> waits = new ConcurrentLinkedQueue<>();

    SequenceGate(LongSupplier appliedSequence, LongSupplier monotonicNanos) {
        this.appliedSequence = appliedSequence;
        this.monotonicNanos = monotonicNanos;
    }

    /** Completes once the change with {@code sequence} is applied, or fails after {@link #TIMEOUT}. */
    CompletableFuture<Void> awaitSequence(long sequence) {
        if (sequence <= appliedSequence.getAsLong()) {
            return CompletableFuture.completedFuture(null);
        }
        var wait = new Wait(sequence, monotonicNanos.getAsLong(), new CompletableFuture<>());
        waits.add(wait);
        completeDueWaits();
        return wait.result();
    }

    void completeDueWaits() {
        for (Wait wait : waits) {
            long applied = appliedSequence.getAsLong();
            if (wait.sequence() <= applied) {
                wait.result().complete(null);
            } else if (monotonicNanos.getAsLong() - wait.startNanos() > TIMEOUT.toNanos()) {
                wait.result()
                        .completeExceptionally(new LogUnavailableException("previous_sequence=" + wait.sequence()
                                + " has not arrived (last_center_sequence=" + applied + ")"));
            }
        }
        waits.removeIf(wait -> wait.result().isDone());
    }
}
