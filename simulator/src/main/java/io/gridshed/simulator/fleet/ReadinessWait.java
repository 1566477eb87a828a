package io.gridshed.simulator.fleet;

import com.google.common.collect.EvictingQueue;
import java.time.Duration;
import java.util.Queue;
import java.util.function.Consumer;

/** Implements {@link Fleet#awaitReady}. */
final class ReadinessWait {
    private static final Duration PROGRESS_POLL_INTERVAL = Duration.ofMillis(50);
    /** The time over which the progress of a ready fleet is compared, to tell slow devices from a queue. */
    private static final Duration TAIL_WINDOW = Duration.ofSeconds(4);

    private ReadinessWait() {}

    static FleetProgress awaitReady(Fleet fleet, Duration stallTimeout, Consumer<FleetProgress> listener)
            throws InterruptedException {
        FleetProgress progress = fleet.getProgress();
        long changeNanos = System.nanoTime();
        long reportNanos = changeNanos;
        Queue<FleetProgress> window = EvictingQueue.create((int) TAIL_WINDOW.dividedBy(PROGRESS_POLL_INTERVAL));
        window.add(new FleetProgress(progress.runningCount(), 0, 0));
        while (!progress.isComplete()
                && !progress.hasOnlySlowDevicesLeft(window.element())
                && System.nanoTime() - changeNanos < stallTimeout.toNanos()) {
            Thread.sleep(PROGRESS_POLL_INTERVAL);
            FleetProgress previous = progress;
            progress = fleet.getProgress();
            window.add(progress);
            long nowNanos = System.nanoTime();
            changeNanos = progress.equals(previous) ? changeNanos : nowNanos;
            if (Duration.ofNanos(nowNanos - reportNanos).toSeconds() >= 1) {
                reportNanos = nowNanos;
                listener.accept(progress);
            }
        }
        return progress;
    }
}
