package io.gridshed.cell.control;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.replication.LogUnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds a registry change that the center has sent ahead until its predecessor is applied, or is being appended by this node.
 * The log may still reorder two appends; the state machine then rejects the early one, and it waits again. Thread-safe.
 */
final class SequenceGate {
    static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** Enough to overlap replication with applying, and few enough that an event does not queue behind many. */
    private static final int MAX_IN_FLIGHT_COUNT = 3;

    /** After this many rejections, a change waits until its predecessor is applied. */
    private static final int MAX_REJECTION_COUNT = 2;

    private record Wait(
            RegistryChange change, long startNanos, int rejectionCount, CompletableFuture<ControlResult> result) {}

    private final Function<RegistryChange, CompletableFuture<ControlResult>> appendChange;
    private final LongSupplier appliedSequence;
    private final LongSupplier monotonicNanos;
    private final List<Wait> waits = new ArrayList<>();
    private final Multiset<Long> inFlightSequences = HashMultiset.create();

    SequenceGate(
            Function<RegistryChange, CompletableFuture<ControlResult>> appendChange,
            LongSupplier appliedSequence,
            LongSupplier monotonicNanos) {
        this.appendChange = appendChange;
        this.appliedSequence = appliedSequence;
        this.monotonicNanos = monotonicNanos;
    }

    /** Completes when {@code change} is committed, or fails if its predecessor is missing for {@link #TIMEOUT}. */
    CompletableFuture<ControlResult> appendInOrder(RegistryChange change) {
        var wait = new Wait(change, monotonicNanos.getAsLong(), 0, new CompletableFuture<>());
        synchronized (this) {
            waits.add(wait);
        }
        completeDueWaits();
        return wait.result();
    }

    void completeDueWaits() {
        for (Runnable action = takeDueAction(); action != null; action = takeDueAction()) {
            action.run();
        }
    }

    /** Removes a wait that is over, and returns what must then run outside the lock. */
    private synchronized @Nullable Runnable takeDueAction() {
        long applied = appliedSequence.getAsLong();
        for (var iterator = waits.iterator(); iterator.hasNext(); ) {
            Wait wait = iterator.next();
            long previous = wait.change().getPreviousSequence();
            if (previous <= applied || canAppendEarly(wait)) {
                iterator.remove();
                inFlightSequences.add(wait.change().getCenterSequence());
                return () -> startAppend(wait);
            }
            if (monotonicNanos.getAsLong() - wait.startNanos() > TIMEOUT.toNanos()) {
                iterator.remove();
                var failure = new LogUnavailableException(
                        "previous_sequence=" + previous + " has not arrived (last_center_sequence=" + applied + ")");
                return () -> wait.result().completeExceptionally(failure);
            }
        }
        return null;
    }

    private boolean canAppendEarly(Wait wait) {
        return inFlightSequences.contains(wait.change().getPreviousSequence())
                && inFlightSequences.size() < MAX_IN_FLIGHT_COUNT
                && wait.rejectionCount() < MAX_REJECTION_COUNT;
    }

    private void startAppend(Wait wait) {
        var _ = appendChange.apply(wait.change()).whenComplete((result, failure) -> {
            boolean isEarly = failure == null && result.getRejection() == Rejection.REJECTION_OUT_OF_ORDER;
            synchronized (this) {
                inFlightSequences.remove(wait.change().getCenterSequence());
                if (isEarly) {
                    waits.add(new Wait(wait.change(), wait.startNanos(), wait.rejectionCount() + 1, wait.result()));
                }
            }
            if (failure != null) {
                wait.result().completeExceptionally(failure);
            } else if (!isEarly) {
                wait.result().complete(result);
            }
            completeDueWaits();
        });
    }
}
