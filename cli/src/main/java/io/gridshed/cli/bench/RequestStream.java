package io.gridshed.cli.bench;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import io.gridshed.client.http.ProblemException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.Histogram;

/** Starts requests of one kind at a fixed rate, whether or not the earlier ones have been answered. */
final class RequestStream implements AutoCloseable {
    /** Keeps this process within its open-file limit. */
    private static final double MAX_IN_FLIGHT_SECONDS = 1.25;

    private final String name;
    private final Callable<String> request;
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final Semaphore permits;
    private final Histogram latencyMicros = new Histogram(2);
    private final Multiset<String> outcomes = TreeMultiset.create();

    /** Latencies count from the time at which a request was due, so they include this process's own delays. */
    record Summary(String name, double medianSeconds, double p99Seconds, Multiset<String> outcomes) {}

    /** @param request returns the name of its outcome */
    RequestStream(String name, double ratePerSecond, Callable<String> request) {
        this.name = name;
        this.request = request;
        permits = new Semaphore((int) Math.max(100, MAX_IN_FLIGHT_SECONDS * ratePerSecond));
        if (ratePerSecond > 0) {
            long periodNanos = Math.round(1e9 / ratePerSecond);
            var dueNanos = new AtomicLong(System.nanoTime());
            var _ = timer.scheduleAtFixedRate(
                    () -> startRequest(dueNanos.getAndAdd(periodNanos)), 0, periodNanos, TimeUnit.NANOSECONDS);
        }
    }

    synchronized Summary getSummary() {
        return new Summary(
                name,
                latencyMicros.getValueAtPercentile(50) / 1e6,
                latencyMicros.getValueAtPercentile(99) / 1e6,
                TreeMultiset.create(outcomes));
    }

    /** Runs one request on the calling thread. */
    void runRequest(long dueNanos) {
        String outcome;
        try {
            outcome = request.call();
        } catch (ProblemException e) {
            outcome = "status_" + e.getProblem().status();
        } catch (Exception e) {
            outcome = e.getClass().getSimpleName();
        }
        synchronized (this) {
            outcomes.add(outcome);
            latencyMicros.recordValue(Math.max(0, System.nanoTime() - dueNanos) / 1000);
        }
    }

    /** Waits for the requests in flight. */
    @Override
    public void close() {
        timer.close();
        executor.close();
    }

    private void startRequest(long dueNanos) {
        if (permits.tryAcquire()) {
            executor.execute(() -> {
                runRequest(dueNanos);
                permits.release();
            });
        } else {
            synchronized (this) {
                outcomes.add("not_sent");
            }
        }
    }
}
