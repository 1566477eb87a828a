package io.gridshed.gateway.coap;

import io.gridshed.gateway.shard.ObjectPool;
import io.gridshed.gateway.socket.PeerAddress;
import io.gridshed.registry.device.DeviceIdTable;
import java.util.Objects;
import org.jctools.queues.MpscArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Reusable tasks that carry the datagrams of one socket to the workers that own their devices. A task returns to the pool
 * once it has run, on any thread. One that a queue drops is left to the garbage collector.
 */
final class DatagramPool {

    /** Every datagram but an upload fits one unit. */
    private static final int BUFFER_UNIT_BYTES = 128;

    /** Takes a datagram on the thread of its worker. */
    interface DatagramHandler {
        /**
         * Takes the first {@code length} bytes of {@code array}. Both objects are valid only during the call.
         *
         * @param deviceIndex the registered device that the datagram names, or {@link DeviceIdTable#NOT_FOUND}
         */
        void handleDatagram(int deviceIndex, byte[] array, int length, PeerAddress sender);
    }

    private final MpscArrayQueue<Task> finishedTasks = new MpscArrayQueue<>(ObjectPool.CAPACITY);

    private final ObjectPool<Task> freeTasks = new ObjectPool<>(Task::new);

    /** Returns a task that passes a copy of the datagram to {@code handler}. Only the socket's thread calls this. */
    Runnable createTask(DatagramHandler handler, int deviceIndex, byte[] array, int length, PeerAddress sender) {
        Task task = takeTask();
        if (task.array.length < length) {
            task.array = new byte[Math.ceilDiv(length, BUFFER_UNIT_BYTES) * BUFFER_UNIT_BYTES];
        }
        System.arraycopy(array, 0, task.array, 0, length);
        task.length = length;
        task.sender.copyFrom(sender);
        task.deviceIndex = deviceIndex;
        task.handler = handler;
        return task;
    }

    private Task takeTask() {
        for (Task task = finishedTasks.relaxedPoll(); task != null; task = finishedTasks.relaxedPoll()) {
            freeTasks.returnObject(task);
        }
        return freeTasks.takeObject();
    }

    private final class Task implements Runnable {
        private final PeerAddress sender = new PeerAddress();
        private byte[] array = new byte[BUFFER_UNIT_BYTES];
        private int length;
        private int deviceIndex;
        private @Nullable DatagramHandler handler;

        @Override
        public void run() {
            Objects.requireNonNull(handler, "The task has already run")
                    .handleDatagram(deviceIndex, array, length, sender);
            handler = null;
            var _ = finishedTasks.offer(this);
        }
    }
}
