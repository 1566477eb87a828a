package io.gridshed.gateway.shard;

import io.gridshed.protocol.message.Limits;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Requests that wait for a shard. While it is overloaded, the newest go first: in order of arrival, every reply would
 * come after its device's timeout, and the retransmissions would sustain the overload (journal/retry-collapse.md).
 */
final class RequestQueue {
    static final int CAPACITY = 1 << 15;

    /** Below a device's least timeout. */
    static final int MAX_ORDERED_DELAY_MILLIS = 200;

    /** By then the device has sent the request again, and the status in this copy is out of date. */
    static final int MAX_DELAY_MILLIS = Limits.REQUEST_LIFETIME_MILLIS;

    private static final int ARRIVAL_CAPACITY = 1 << 14;

    private final GatewayCounters counters;
    private final TaskQueue arrivals;
    private final ArrayDeque<MessageBatch> batches = new ArrayDeque<>();
    private final BatchRunner runner;

    /** The low 32 bits of the arrival time of each batch. */
    private final IntDeque arrivalMillis = new IntDeque();

    private int queuedCount;
    private long nowMillis;
    private boolean hasDroppedTask;

    RequestQueue(GatewayCounters counters, @Nullable DevicePrefetcher prefetcher) {
        runner = new BatchRunner(this::removeNextBatch, prefetcher);
        this.counters = counters;
        arrivals = new TaskQueue(ARRIVAL_CAPACITY, counters);
    }

    /** Returns where any thread submits a request. All other methods belong to the shard's thread. */
    TaskQueue getArrivals() {
        return arrivals;
    }

    /** Takes the arrivals, and drops the oldest requests above {@link #CAPACITY} or {@link #MAX_DELAY_MILLIS}. */
    void advanceTo(long newMillis) {
        nowMillis = newMillis;
        hasDroppedTask = false;
        for (int count = 0; count < ARRIVAL_CAPACITY; count++) {
            MessageBatch batch = arrivals.pollBatch();
            if (batch == null) {
                break;
            }
            batches.addLast(batch);
            arrivalMillis.addLast((int) nowMillis);
            queuedCount += batch.getRemainingCount();
        }
        while (queuedCount > CAPACITY || getOldestDelayMillis() > MAX_DELAY_MILLIS) {
            MessageBatch oldest = removeBatch(/* isNewest= */ false);
            counters.addCount(GatewayCounter.MESSAGES_OVERFLOWED, oldest.getRemainingCount());
            oldest.recycleBatch();
            hasDroppedTask = true;
        }
    }

    int getTaskCount() {
        return queuedCount + runner.getUnfinishedCount();
    }

    /** Returns whether the last {@link #advanceTo} dropped a request. */
    boolean hasDroppedTask() {
        return hasDroppedTask;
    }

    boolean isOverloaded() {
        return getOldestDelayMillis() > MAX_ORDERED_DELAY_MILLIS;
    }

    /** Runs at most {@code maxCount} tasks, and returns how many. */
    int runTasks(int maxCount) {
        return runner.runMessages(maxCount);
    }

    private int getOldestDelayMillis() {
        return batches.isEmpty() ? 0 : (int) nowMillis - arrivalMillis.getFirst();
    }

    private @Nullable MessageBatch removeNextBatch() {
        return batches.isEmpty() ? null : removeBatch(/* isNewest= */ isOverloaded());
    }

    private MessageBatch removeBatch(boolean isNewest) {
        var _ = isNewest ? arrivalMillis.removeLast() : arrivalMillis.removeFirst();
        MessageBatch batch = isNewest ? batches.removeLast() : batches.removeFirst();
        queuedCount -= batch.getRemainingCount();
        return batch;
    }
}
