package io.gridshed.replication.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The last entry that the state machine has applied, and the futures that wait for later ones. Thread-safe. */
public final class AppliedPosition {
    private final List<Waiter> waiters = new ArrayList<>();
    private volatile LogPosition position = LogPosition.EMPTY_LOG;

    private record Waiter(LogPosition target, CompletableFuture<Long> appliedIndex) {}

    public LogPosition getPosition() {
        return position;
    }

    /**
     * Returns a future of the applied index, which completes at an entry whose (term, index) is at least {@code target}.
     * If the target was never committed, the first entry of the next term qualifies. The caller cancels it on a timeout.
     */
    public synchronized CompletableFuture<Long> awaitPosition(LogPosition target) {
        if (position.compareTo(target) >= 0) {
            return CompletableFuture.completedFuture(position.index());
        }
        waiters.removeIf(waiter -> waiter.appliedIndex().isDone());
        var waiter = new Waiter(target, new CompletableFuture<>());
        waiters.add(waiter);
        return waiter.appliedIndex();
    }

    public void advancePosition(LogPosition newPosition) {
        List<Waiter> reached;
        synchronized (this) {
            position = newPosition;
            reached = waiters.stream()
                    .filter(waiter -> newPosition.compareTo(waiter.target()) >= 0)
                    .toList();
            waiters.removeIf(waiter -> newPosition.compareTo(waiter.target()) >= 0);
        }
        reached.forEach(waiter -> waiter.appliedIndex().complete(newPosition.index()));
    }
}
