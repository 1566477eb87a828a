package io.gridshed.server.task;

import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.RateLimiter;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.replication.OutcomeUnknownException;
import io.gridshed.server.rpc.SiteClient;
import io.grpc.Status;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the background tasks of one subsystem, each on its own thread, so that a blocked task delays no other.
 *
 * <p>All tasks have one failure policy. A {@linkplain #isTransient transient} failure is logged at DEBUG. Any other
 * exception is counted and logged at ERROR. In both cases a periodic task runs again: the node must go on serving
 * cancels, and a defect that stopped it would stop the next leader too. An {@link Error} is left to the thread's
 * uncaught exception handler, which halts the process.
 */
public final class TaskRunner implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TaskRunner.class);
    private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(100);
    private static final double MAX_ERROR_LOGS_PER_SECOND = 0.1;

    private final TaskThreads threads;
    private final MeterRegistry metrics;
    private final ExecutorService executor;

    /** Each task holds the read lock. */
    private final ReadWriteLock runningLock = new ReentrantReadWriteLock();

    private final Map<String, RateLimiter> logLimiters = new ConcurrentHashMap<>();

    /** One run of a task. It may block, and is interrupted when the runner closes. */
    @FunctionalInterface
    public interface Task {
        void runOnce() throws IOException, InterruptedException;
    }

    public TaskRunner(TaskThreads threads, MeterRegistry metrics) {
        this.threads = threads;
        this.metrics = metrics;
        executor = Executors.newThreadPerTaskExecutor(threads.getThreadFactory());
    }

    /** Runs {@code task} now, and again {@code interval} after the end of each run. */
    public void repeatTask(String name, Duration interval, Task task) {
        repeatTask(name, () -> interval, task);
    }

    /**
     * Runs {@code task} now, and again after each delay that {@code getInterval} returns.
     *
     * @param name names the thread and labels the failure counter, so it must come from a bounded set
     */
    public void repeatTask(String name, Supplier<Duration> getInterval, Task task) {
        startTask(name, () -> {
            while (!executor.isShutdown()) {
                boolean isSuccessful = runGuarded(name, task);
                Duration interval = getInterval.get();
                threads.getWaiter().sleepFor(isSuccessful ? interval : Comparators.max(interval, MIN_RETRY_DELAY));
            }
        });
    }

    /** Runs {@code task} once, unless the runner is closed. */
    public void startTask(String name, Task task) {
        // A counter that first appears with the value 1 shows no increase.
        var _ = getFailureCounter(name);
        try {
            executor.execute(() -> {
                Thread.currentThread().setName(name);
                runningLock.readLock().lock();
                try {
                    runGuarded(name, task);
                } finally {
                    runningLock.readLock().unlock();
                }
            });
        } catch (RejectedExecutionException _) {
            LOG.debug("task={} was not started, because its runner is closed", name);
        }
    }

    /**
     * Runs {@code task} on the calling thread under the failure policy, and returns whether it succeeded. A task calls
     * this for each item whose failure must not keep it from the other items.
     */
    public boolean runGuarded(String name, Task task) {
        try {
            task.runOnce();
            return true;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } catch (IOException | RuntimeException e) {
            recordFailure(name, e);
        }
        return false;
    }

    /** Returns whether {@code failure} was caused by a lost quorum or an unreachable site, which health checks report. */
    public static boolean isTransient(Throwable failure) {
        return SiteClient.isRetryable(Status.fromThrowable(failure))
                || Throwables.getCausalChain(failure).stream()
                        .anyMatch(cause -> cause instanceof LogUnavailableException
                                || cause instanceof OutcomeUnknownException
                                || (cause instanceof ProblemException e
                                        && (e.getProblem().hasType(ProblemType.UNAVAILABLE)
                                                || e.getProblem().hasType(ProblemType.OUTCOME_UNKNOWN))));
    }

    /** Interrupts the tasks, and returns without waiting for them. */
    @Override
    public void close() {
        executor.shutdownNow();
    }

    /** Interrupts the tasks, and waits until they have ended. */
    @SuppressWarnings("LockNotBeforeTry") // Acquiring the lock is the wait.
    public void closeAndWait() {
        close();
        runningLock.writeLock().lock();
        runningLock.writeLock().unlock();
    }

    private void recordFailure(String name, Exception failure) {
        if (executor.isShutdown() || isTransient(failure)) {
            LOG.debug("task={} did not complete: {}", name, failure.toString());
            return;
        }
        getFailureCounter(name).increment();
        threads.observeFailure(failure);
        if (logLimiters
                .computeIfAbsent(name, _ -> RateLimiter.create(MAX_ERROR_LOGS_PER_SECOND))
                .tryAcquire()) {
            LOG.error("task={} failed unexpectedly", name, failure);
        }
    }

    private Counter getFailureCounter(String name) {
        return Counter.builder("gridshed.task.failures")
                .description("Unexpected exceptions in background tasks")
                .tag("task", name)
                .register(metrics);
    }
}
