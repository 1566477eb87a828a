package io.gridshed.connector.link;

import io.gridshed.registry.time.TimeSource;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The inbox and the clock of the one thread that owns the link's state. */
final class LinkThread {
    private static final Logger LOG = LoggerFactory.getLogger(LinkThread.class);
    private static final int MAX_TASK_COUNT_PER_RUN = 16_384;

    private final TimeSource timeSource;
    private final long originNanos;
    private final Counter failureCounter;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

    LinkThread(TimeSource timeSource, MeterRegistry metrics) {
        this.timeSource = timeSource;
        originNanos = timeSource.getMonotonicNanos();
        failureCounter = metrics.counter("gridshed.connector.tasks.failed");
    }

    /** Returns the monotonic time since the link was created. Any thread may call this. */
    long getNowMillis() {
        return getNowNanos() / 1_000_000;
    }

    long getNowNanos() {
        return timeSource.getMonotonicNanos() - originNanos;
    }

    /** Any thread may call this. */
    void submitTask(Runnable task) {
        tasks.add(task);
    }

    /** Starts {@code operation} on the link's thread. Any thread may call this. */
    <T> CompletableFuture<T> submitOperation(Supplier<CompletableFuture<T>> operation) {
        return CompletableFuture.completedFuture(operation).thenComposeAsync(Supplier::get, this::submitTask);
    }

    /** A defect in one device's listener must not keep a release from the other devices. */
    void runTasks() {
        for (int count = 0; count < MAX_TASK_COUNT_PER_RUN && !tasks.isEmpty(); count++) {
            try {
                tasks.remove().run();
            } catch (RuntimeException e) {
                failureCounter.increment();
                LOG.error("A task of the link failed", e);
            }
        }
    }
}
