package io.gridshed.cell.control;

import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.ControlTiming;
import io.gridshed.dispatch.observation.CellObservations;
import io.gridshed.proto.cell.RegionHeader;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.registry.time.TimeSource;
import io.gridshed.replication.OutcomeUnknownException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Decides when a committed release may be acknowledged to an operator.
 *
 * <p>Every wait counts from a moment at which this node had applied the entry, which is after its commit. The time in
 * the entry would be unsafe, since a commit can be delayed without bound. Any thread may start a wait; one thread calls
 * {@link #completeDueWaits}, and another {@link #fetchConfirmations}.
 */
final class EffectTracker {
    /** Covers differences of clock rate, and the gap between a gateway's last check and its socket write. */
    private static final Duration SEND_WINDOW_MARGIN = Duration.ofMillis(100);

    /** After this, no node sends a curtailment that the entry superseded. */
    static final Duration SEND_TIMEOUT = ControlTiming.SEND_WINDOW.plus(SEND_WINDOW_MARGIN);

    /** After this, devices discard such a curtailment. Its sender and their time source may be skewed oppositely. */
    static final Duration TRANSIT_TIMEOUT =
            SEND_TIMEOUT.plus(ControlTiming.DELIVERY_TIMEOUT).plus(ControlTiming.MAX_SERVER_SKEW.multipliedBy(2));

    private static final Duration LONG_WINDOW_EXTENSION =
            ControlTiming.LONG_SEND_WINDOW.minus(ControlTiming.SEND_WINDOW);

    private static final int MAX_WAIT_COUNT = 4096;

    /** @param devices those that may still accept an older command; the bitmap is replaced, never modified */
    private record Wait(long startNanos, AtomicReference<RoaringBitmap> devices, CompletableFuture<Void> future) {}

    private record AppliedIndex(long index, long observedNanos) {}

    private final CellStateMachine state;
    private final CellObservations observations;
    private final TimeSource timeSource;
    private final BlockingQueue<Wait> newWaits = new ArrayBlockingQueue<>(MAX_WAIT_COUNT);
    private final List<Wait> activeWaits = new CopyOnWriteArrayList<>();
    private final Deque<AppliedIndex> recentIndexes = new ArrayDeque<>();

    /** Entries up to this index were applied at least {@link #TRANSIT_TIMEOUT} ago. */
    private long settledIndex;

    EffectTracker(CellStateMachine state, CellObservations observations, TimeSource timeSource) {
        this.state = state;
        this.observations = observations;
        this.timeSource = timeSource;
    }

    /**
     * Completes once the send window has passed, and none of {@code devices} can still accept a command older than its
     * present one. Call it after the entry is applied on this node.
     */
    CompletableFuture<Void> awaitEffect(RoaringBitmap devices) {
        var wait = new Wait(
                timeSource.getMonotonicNanos(), new AtomicReference<>(devices.clone()), new CompletableFuture<>());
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
                && nowNanos - recentIndexes.getFirst().observedNanos() >= getTimeoutNanos(TRANSIT_TIMEOUT)) {
            settledIndex = recentIndexes.removeFirst().index();
        }
        List<Wait> addedWaits = new ArrayList<>();
        newWaits.drainTo(addedWaits, MAX_WAIT_COUNT - activeWaits.size());
        activeWaits.addAll(addedWaits);
        activeWaits.removeIf(wait -> completeIfDue(wait, nowNanos));
    }

    /**
     * Asks the nodes that observe the awaited devices for their confirmations. It blocks until they answer. A device
     * without an answer is awaited for the whole {@link #TRANSIT_TIMEOUT}.
     */
    void fetchConfirmations() {
        // A wait that starts during the query may concern a newer command than the answer does.
        List<Wait> waits =
                Stream.concat(newWaits.stream(), activeWaits.stream()).toList();
        RoaringBitmap awaited = RoaringBitmap.or(
                waits.stream().map(wait -> wait.devices().get()).iterator());
        RoaringBitmap confirmed =
                observations.filterConfirmedDevices(Bitmaps.filterBitmap(awaited, this::hasRecentCommand));
        waits.forEach(wait -> wait.devices().updateAndGet(devices -> RoaringBitmap.andNot(devices, confirmed)));
    }

    private boolean completeIfDue(Wait wait, long nowNanos) {
        long elapsedNanos = nowNanos - wait.startNanos();
        if (elapsedNanos < getTimeoutNanos(SEND_TIMEOUT)) {
            return false;
        }
        RoaringBitmap awaited =
                wait.devices().updateAndGet(devices -> Bitmaps.filterBitmap(devices, this::hasRecentCommand));
        if (!awaited.isEmpty() && elapsedNanos < getTimeoutNanos(TRANSIT_TIMEOUT)) {
            return false;
        }
        wait.future().complete(null);
        return true;
    }

    /** A barrier that missed the end of the long window began before that entry's commit, and keeps its window. */
    private long getTimeoutNanos(Duration regularTimeout) {
        RegionHeader header = state.getHeader();
        boolean mayBeLong = header.getIsSendWindowLong() || header.getShortSendWindowLogIndex() > settledIndex;
        return regularTimeout.toNanos() + (mayBeLong ? LONG_WINDOW_EXTENSION.toNanos() : 0);
    }

    private boolean hasRecentCommand(int deviceIndex) {
        return state.getShadows().getCommandIndex(deviceIndex) > settledIndex && !state.isNeverCommanded(deviceIndex);
    }
}
