package io.gridshed.replication.raft;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Runs a follower's log writes one at a time, each after the previous one is durable. Ratis otherwise acknowledges a
 * retransmission that overlaps a request in progress without having written it.
 */
final class AppendSerializer {
    private static final int MAX_QUEUED_COUNT = 32;

    private final Semaphore permits = new Semaphore(MAX_QUEUED_COUNT);
    private final AtomicReference<CompletableFuture<Boolean>> tail =
            new AtomicReference<>(CompletableFuture.completedFuture(true));

    /** Starts {@code write} once all earlier writes have ended. Fails if too many wait; the leader then resends. */
    <T> CompletableFuture<T> submitWrite(Callable<CompletableFuture<T>> write) {
        if (!permits.tryAcquire()) {
            return CompletableFuture.failedFuture(
                    new IOException("MAX_QUEUED_COUNT=" + MAX_QUEUED_COUNT + " appends are waiting for the disk"));
        }
        var ended = new CompletableFuture<Boolean>();
        return tail.getAndSet(ended).thenCompose(_ -> startWrite(write)).whenComplete((_, _) -> {
            permits.release();
            ended.complete(true);
        });
    }

    private static <T> CompletableFuture<T> startWrite(Callable<CompletableFuture<T>> write) {
        try {
            return write.call();
        } catch (Exception e) {
            throw new CompletionException(e);
        }
    }
}
