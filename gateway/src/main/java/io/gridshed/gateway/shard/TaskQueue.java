package io.gridshed.gateway.shard;

import java.util.concurrent.atomic.AtomicInteger;
import org.jctools.queues.MpscArrayQueue;
import org.jspecify.annotations.Nullable;

/** Received messages that wait for a worker. A full queue drops the new ones, which their devices send again. */
public final class TaskQueue {
    private final MpscArrayQueue<MessageBatch> batches;
    private final AtomicInteger messageCount = new AtomicInteger();
    private final int capacity;
    private final GatewayCounters counters;

    /** @param capacity in messages */
    TaskQueue(int capacity, GatewayCounters counters) {
        batches = new MpscArrayQueue<>(capacity);
        this.capacity = capacity;
        this.counters = counters;
    }

    /** Queues {@code task} for the worker's thread, or returns false. Any thread may call this. */
    public boolean submitTask(Runnable task) {
        return submitBatch(new SingleTask(task));
    }

    /** The same for a batch that is not empty. After false, the batch still belongs to the caller. */
    public boolean submitBatch(MessageBatch batch) {
        int count = batch.getRemainingCount();
        boolean isQueued = messageCount.addAndGet(count) <= capacity && batches.offer(batch);
        if (!isQueued) {
            messageCount.addAndGet(-count);
            counters.addCount(GatewayCounter.MESSAGES_OVERFLOWED, count);
        }
        return isQueued;
    }

    /** Removes the oldest batch. Only the worker's thread calls this. */
    @Nullable
    MessageBatch pollBatch() {
        MessageBatch batch = batches.relaxedPoll();
        if (batch != null) {
            messageCount.addAndGet(-batch.getRemainingCount());
        }
        return batch;
    }

    private static final class SingleTask implements MessageBatch {
        private final Runnable task;
        private int remainingCount = 1;

        SingleTask(Runnable task) {
            this.task = task;
        }

        @Override
        public int getRemainingCount() {
            return remainingCount;
        }

        @Override
        public int getDeviceIndex(int offset) {
            return -1;
        }

        @Override
        public void handleNextMessage() {
            remainingCount = 0;
            task.run();
        }
    }
}
