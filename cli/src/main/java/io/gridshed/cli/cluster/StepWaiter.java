package io.gridshed.cli.cluster;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Waits for each step of one process's restart or removal, and reports what it waits for. */
record StepWaiter(String processId, Duration timeout, Consumer<String> progressListener) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    /** A step has timed out or failed, or the command has stopped for another process. */
    static final class StoppedException extends Exception {
        StoppedException(String message) {
            super(message);
        }
    }

    /** Polls {@code findObstacle} until it is empty, and reports each new obstacle. */
    void waitUntilNoObstacle(Supplier<Optional<String>> findObstacle, BooleanSupplier isStopped)
            throws StoppedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        String reportedObstacle = "";
        for (; !isStopped.getAsBoolean(); Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL)) {
            Optional<String> obstacle = findObstacle.get();
            if (obstacle.isEmpty()) {
                return;
            }
            if (System.nanoTime() - deadlineNanos >= 0) {
                throw new StoppedException(
                        "%s: Timed out after %d s. %s".formatted(processId, timeout.toSeconds(), obstacle.get()));
            }
            if (!obstacle.get().equals(reportedObstacle)) {
                reportedObstacle = obstacle.get();
                reportProgress(reportedObstacle);
            }
        }
        throw new StoppedException(processId + ": Left running.");
    }

    /** Waits for {@code duration}, which the timeout does not limit. */
    void waitFor(Duration duration, String reason, BooleanSupplier isStopped) throws StoppedException {
        long endNanos = System.nanoTime() + duration.toNanos();
        new StepWaiter(processId, duration.plus(timeout), progressListener)
                .waitUntilNoObstacle(
                        () -> System.nanoTime() - endNanos < 0 ? Optional.of(reason) : Optional.empty(), isStopped);
    }

    void reportProgress(String message) {
        progressListener.accept(processId + ": " + message);
    }
}
