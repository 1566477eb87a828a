package io.gridshed.center.reconciliation;

import com.google.common.util.concurrent.RateLimiter;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.log.TimedWaiter;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.replication.OutcomeUnknownException;
import io.grpc.Status;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the loops that reconcile the regions. They keep no state that matters: all that is undelivered is in the log, so
 * a new leader continues where the old one stopped.
 */
public final class Reconciler implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Reconciler.class);
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);
    private static final Duration STATUS_INTERVAL = Duration.ofSeconds(1);

    private final ExecutorService executor = Executors.newThreadPerTaskExecutor(
            Thread.ofVirtual().name("reconciler-", 0).factory());
    private final RateLimiter warningLimiter = RateLimiter.create(0.1);

    private final TimedWaiter waiter;

    private Reconciler(TimedWaiter waiter) {
        this.waiter = waiter;
    }

    public static Reconciler startReconciler(CenterReplica replica, RegionLinks links, Duration rebalanceInterval) {
        var reconciler = new Reconciler(replica.getWaiter());
        var eventDeliverer = new EventDeliverer(replica, links, reconciler::runAttempt);
        reconciler.repeatStep(Duration.ZERO, eventDeliverer::startDeliveries);
        reconciler.repeatStep(rebalanceInterval, new ShareRebalancer(replica, links)::rebalanceEvents);
        for (RegionLink link : links.listLinks()) {
            var supervisor = new CellSupervisor(replica, link);
            reconciler.repeatStep(STATUS_INTERVAL, supervisor::inspectCell);
            reconciler.repeatStep(Duration.ZERO, new OutboxDeliverer(replica, link, supervisor)::deliverItems);
        }
        return reconciler;
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private void repeatStep(Duration interval, Runnable step) {
        executor.execute(() -> {
            do {
                runStep(step);
            } while (sleepUnlessClosed(interval));
        });
    }

    /** Runs {@code step} once on its own thread, and then {@code completion}. */
    private void runAttempt(Runnable step, Runnable completion) {
        executor.execute(() -> {
            runStep(step);
            completion.run();
        });
    }

    private void runStep(Runnable step) {
        try {
            step.run();
        } catch (RuntimeException e) {
            // An unreachable region or a lost quorum is expected, and is reported as a change of health.
            boolean isExpected = e instanceof LogUnavailableException
                    || e instanceof OutcomeUnknownException
                    || Status.fromThrowable(e).getCode() == Status.Code.UNAVAILABLE;
            if (!isExpected && !executor.isShutdown() && warningLimiter.tryAcquire()) {
                LOG.warn("A reconciliation step failed and will be repeated", e);
            }
            sleepUnlessClosed(RETRY_DELAY);
        }
    }

    /** Returns false once the reconciler is closed. */
    private boolean sleepUnlessClosed(Duration duration) {
        try {
            if (!executor.isShutdown()) {
                waiter.sleepFor(duration);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        return !executor.isShutdown();
    }
}
