package io.gridshed.server.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.gridshed.replication.LogUnavailableException;
import io.grpc.Status;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TaskRunnerTest implements TaskThreads {
    private final MeterRegistry metrics = new SimpleMeterRegistry();
    private final CompletableFuture<Throwable> uncaughtFailure = new CompletableFuture<>();
    private final TaskRunner tasks = new TaskRunner(this, metrics);

    @Override
    public ThreadFactory getThreadFactory() {
        return Thread.ofPlatform()
                .daemon()
                .uncaughtExceptionHandler((_, failure) -> uncaughtFailure.complete(failure))
                .factory();
    }

    @Override
    public TimedWaiter getWaiter() {
        return TimedWaiter.SYSTEM;
    }

    @AfterEach
    void closeRunner() {
        tasks.close();
    }

    @Test
    void countsUnexpectedExceptionAndRunsTaskAgain() {
        failFirstRun(new IllegalStateException("A defect"));

        assertThat(countFailures()).isEqualTo(1);
    }

    @Test
    void repeatsTaskAfterTransientFailureWithoutCountingIt() {
        failFirstRun(new CompletionException(new LogUnavailableException("No quorum")));
        failFirstRun(Status.UNAVAILABLE.asRuntimeException());

        assertThat(countFailures()).isZero();
    }

    @Test
    void leavesErrorToUncaughtExceptionHandler() {
        var error = new OutOfMemoryError();
        tasks.repeatTask("test", Duration.ZERO, () -> {
            throw error;
        });

        assertThat(uncaughtFailure).succeedsWithin(Duration.ofSeconds(30)).isSameAs(error);
    }

    @Test
    void closeInterruptsTaskAndEndsItsThread() throws InterruptedException {
        var thread = new CompletableFuture<Thread>();
        tasks.repeatTask("test", Duration.ZERO, () -> {
            thread.complete(Thread.currentThread());
            new Signal(getWaiter()).awaitNotification(Duration.ofDays(1));
        });
        Thread started = thread.join();
        tasks.close();

        assertThat(started.join(Duration.ofSeconds(30))).isTrue();
        assertThat(countFailures()).isZero();
    }

    /** Returns once the task runs for the second time. */
    private void failFirstRun(RuntimeException failure) {
        var runCount = new AtomicInteger();
        tasks.repeatTask("test", Duration.ofMillis(10), () -> {
            if (runCount.incrementAndGet() == 1) {
                throw failure;
            }
        });
        await().atMost(Duration.ofSeconds(30)).until(() -> runCount.get() > 1);
    }

    private double countFailures() {
        return metrics.get("gridshed.task.failures")
                .tag("task", "test")
                .counter()
                .count();
    }
}
