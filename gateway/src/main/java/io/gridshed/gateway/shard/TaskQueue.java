package io.gridshed.gateway.shard;

import org.jctools.queues.MessagePassingQueue;
import org.jctools.queues.MpscArrayQueue;

/** Received messages that wait for a worker. A full queue drops the new message, which its device sends again. */
public final class TaskQueue {
    private final MpscArrayQueue<Runnable> tasks;
    private final GatewayCounters counters;

    TaskQueue(int capacity, GatewayCounters counters) {
        tasks = new MpscArrayQueue<>(capacity);
        this.counters = counters;
    }

    /** Queues {@code task} for the worker's thread, or returns false. Any thread may call this. */
    public boolean submitTask(Runnable task) {
        boolean isQueued = tasks.offer(task);
        if (!isQueued) {
            counters.incrementCount(GatewayCounter.MESSAGES_OVERFLOWED);
        }
        return isQueued;
    }

    /** Runs one batch of tasks, and returns whether there was any. */
    boolean runTasks() {
        return drainTasks(Runnable::run, Worker.BATCH_SIZE) > 0;
    }

    /** Passes up to {@code maxCount} tasks to {@code consumer}, and returns their number. */
    int drainTasks(MessagePassingQueue.Consumer<Runnable> consumer, int maxCount) {
        return tasks.drain(consumer, maxCount);
    }
}
