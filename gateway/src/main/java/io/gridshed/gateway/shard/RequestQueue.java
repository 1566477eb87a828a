package io.gridshed.gateway.shard;

import io.gridshed.protocol.message.Limits;
import java.util.ArrayDeque;
import org.jctools.queues.MessagePassingQueue;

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
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final MessagePassingQueue.Consumer<Runnable> arrivalHandler = this::addTask;

    /** The low 32 bits of the arrival time of each task. */
    private final IntDeque arrivalMillis = new IntDeque();

    private long nowMillis;
    private boolean hasDroppedTask;

    RequestQueue(GatewayCounters counters) {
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
        arrivals.drainTasks(arrivalHandler, ARRIVAL_CAPACITY);
        while (getOldestDelayMillis() > MAX_DELAY_MILLIS) {
            dropOldestTask();
        }
    }

    int getTaskCount() {
        return tasks.size();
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
        int taskCount = Math.min(tasks.size(), maxCount);
        boolean isOverloaded = isOverloaded();
        for (int index = 0; index < taskCount; index++) {
            (isOverloaded ? removeNewestTask() : removeOldestTask()).run();
        }
        return taskCount;
    }

    private void addTask(Runnable task) {
        if (tasks.size() == CAPACITY) {
            dropOldestTask();
        }
        tasks.addLast(task);
        arrivalMillis.addLast((int) nowMillis);
    }

    private int getOldestDelayMillis() {
        return tasks.isEmpty() ? 0 : (int) nowMillis - arrivalMillis.getFirst();
    }

    private void dropOldestTask() {
        var _ = removeOldestTask();
        hasDroppedTask = true;
        counters.incrementCount(GatewayCounter.MESSAGES_OVERFLOWED);
    }

    private Runnable removeOldestTask() {
        arrivalMillis.removeFirst();
        return tasks.removeFirst();
    }

    private Runnable removeNewestTask() {
        arrivalMillis.removeLast();
        return tasks.removeLast();
    }
}
