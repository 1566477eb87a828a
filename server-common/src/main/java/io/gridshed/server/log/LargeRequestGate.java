package io.gridshed.server.log;

import com.google.common.util.concurrent.Uninterruptibles;
import io.gridshed.client.http.ProblemType;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Lets one large request of a node into its log at a time, so that a cancel waits behind at most one. Thread-safe. */
public final class LargeRequestGate {
    private static final int MAX_SMALL_BYTES = 64 << 10;
    private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(10);

    private final Semaphore permit = new Semaphore(1, /* fair= */ true);

    /** Calls {@code appendEntry}. For a large request, first blocks until the previous one is applied, or fails with status 429. */
    public <T> CompletableFuture<T> submitRequest(int sizeBytes, Supplier<CompletableFuture<T>> appendEntry) {
        if (sizeBytes <= MAX_SMALL_BYTES) {
            return appendEntry.get();
        }
        if (!Uninterruptibles.tryAcquireUninterruptibly(permit, QUEUE_TIMEOUT)) {
            throw ProblemType.OVERLOADED.createException(
                    "This node is committing other requests above %d bytes. Retry.".formatted(MAX_SMALL_BYTES));
        }
        try {
            CompletableFuture<T> commit = appendEntry.get();
            var _ = commit.whenComplete((_, _) -> permit.release());
            return commit;
        } catch (RuntimeException e) {
            permit.release();
            throw e;
        }
    }
}
