package io.gridshed.region.control;

import io.gridshed.core.observation.DeviceObservations;
import io.gridshed.core.region.Bitmaps;
import io.gridshed.core.region.ControlTiming;
import io.gridshed.core.region.RegionStateMachine;
import io.gridshed.core.time.TimeSource;
import io.gridshed.replication.OutcomeUnknownException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import org.roaringbitmap.RoaringBitmap;

/**
 * Decides when a committed release may be acknowledged to an operator.
 *
 * <p>Every wait counts from a moment at which this node had applied the entry, which is after its commit. The time in
 * the entry would be unsafe, since a commit can be delayed without bound. Any thread may start a wait; one thread calls
 * {@link #completeDueWaits}.
 */
final class EffectTracker {
    /** Covers differences of clock rate, and the gap between a gateway's last check and its socket write. */
    private static final Duration SEND_WINDOW_MARGIN = Duration.ofMillis(100);

    /** After this, no node sends a curtailment that the entry superseded. */
    static final Duration SEND_TIMEOUT = ControlTiming.SEND_WINDOW.plus(SEND_WINDOW_MARGIN);

    /** After this, devices discard such a curtailment. Its sender and their time source may be skewed oppositely. */
    static final Duration TRANSIT_TIMEOUT =
            SEND_TIMEOUT.plus(ControlTiming.DELIVERY_TIMEOUT).plus(ControlTiming.MAX_SERVER_SKEW.multipliedBy(2));

    private static final int MAX_WAIT_COUNT = 4096;

    private record Wait(long startNanos, RoaringBitmap devices, CompletableFuture<Void> future) {}

    private record AppliedIndex(long index, long observedNanos) {}

    private final RegionStateMachine state;
    private final DeviceObservations observations;
    private final TimeSource timeSource;
    private final BlockingQueue<Wait> newWaits = new ArrayBlockingQueue<>(MAX_WAIT_COUNT);
    private final List<Wait> activeWaits = new ArrayList<>();
    private final Deque<AppliedIndex> recentIndexes = new ArrayDeque<>();

    /** Entries up to this index were applied at least {@link #TRANSIT_TIMEOUT} ago. */
    private long settledIndex;

    EffectTracker(RegionStateMachine state, DeviceObservations observations, TimeSource timeSource) {
        this.state = state;
        this.observations = observations;
        this.timeSource = timeSource;
    }

    /**
     * Completes once the send window has passed, and none of {@code devices} can still accept a command older than its
     * present one. Call it after the entry is applied on this node.
     */
    CompletableFuture<Void> awaitEffect(RoaringBitmap devices) {
        var wait = new Wait(timeSource.getMonotonicNanos(), devices.clone(), new CompletableFuture<>());
        if (!newWaits.offer(wait)) {
            wait.future()
                    .completeExceptionally(new OutcomeUnknownException(
                            "The change is committed, but more than " + MAX_WAIT_COUNT + " await acknowledgement"));
        }
        return wait.future();
    }

    void completeDueWaits() {
        long appliedIndex = state.getAppliedIndex();
        long nowNanos = timeSource.getMonotonicNanos();
        if (recentIndexes.isEmpty() || recentIndexes.getLast().index() < appliedIndex) {
            recentIndexes.addLast(new AppliedIndex(appliedIndex, nowNanos));
        }
        while (!recentIndexes.isEmpty()
                && nowNanos - recentIndexes.getFirst().observedNanos() >= TRANSIT_TIMEOUT.toNanos()) {
            settledIndex = recentIndexes.removeFirst().index();
        }
        newWaits.drainTo(activeWaits, MAX_WAIT_COUNT - activeWaits.size());
        activeWaits.removeIf(wait -> completeIfDue(wait, nowNanos));
    }

    private boolean completeIfDue(Wait wait, long nowNanos) {
        long elapsedNanos = nowNanos - wait.startNanos();
        if (elapsedNanos < SEND_TIMEOUT.toNanos()) {
            return false;
        }
        wait.devices().and(Bitmaps.filterBitmap(wait.devices(), this::canAcceptOlderCommand));
        if (!wait.devices().isEmpty() && elapsedNanos < TRANSIT_TIMEOUT.toNanos()) {
            return false;
        }
        wait.future().complete(null);
        return true;
    }

    private boolean canAcceptOlderCommand(int deviceIndex) {
        long commandIndex = state.getShadows().getCommandIndex(deviceIndex);
        return commandIndex > settledIndex
                && observations.getConfirmedIndex(deviceIndex) < commandIndex
                && !state.isNeverCommanded(deviceIndex);
    }
}
