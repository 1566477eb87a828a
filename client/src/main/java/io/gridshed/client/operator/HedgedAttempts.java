package io.gridshed.client.operator;

import static java.util.Objects.requireNonNull;

import java.util.IdentityHashMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The concurrent attempts of one request on several nodes. The caller decides when to start each. Not thread-safe. */
public final class HedgedAttempts<R> implements AutoCloseable {
    private final CompletionService<R> completions;
    private final IdentityHashMap<Future<R>, Integer> nodeIndexByAttempt = new IdentityHashMap<>();

    /** An attempt whose {@code future} has succeeded or failed. */
    public record Completion<R>(int nodeIndex, Future<R> future) {
        public boolean isSuccessful() {
            return future.state() == Future.State.SUCCESS;
        }
    }

    public HedgedAttempts(Executor executor) {
        completions = new ExecutorCompletionService<>(executor);
    }

    /** The attempt is pending until {@link #pollCompletion} returns it. */
    public void startAttempt(int nodeIndex, Callable<R> request) {
        nodeIndexByAttempt.put(completions.submit(request), nodeIndex);
    }

    public int getPendingCount() {
        return nodeIndexByAttempt.size();
    }

    public boolean hasPendingAttempt(int nodeIndex) {
        return nodeIndexByAttempt.containsValue(nodeIndex);
    }

    /** Returns null if no attempt completes within {@code timeoutNanos}. */
    public @Nullable Completion<R> pollCompletion(long timeoutNanos) throws InterruptedException {
        Future<R> attempt = completions.poll(timeoutNanos, TimeUnit.NANOSECONDS);
        return attempt == null ? null : new Completion<>(requireNonNull(nodeIndexByAttempt.remove(attempt)), attempt);
    }

    /** Interrupts the pending attempts. */
    @Override
    public void close() {
        nodeIndexByAttempt.keySet().forEach(attempt -> attempt.cancel(true));
    }
}
