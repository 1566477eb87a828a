package io.gridshed.simulator.capacity;

import io.gridshed.simulator.deterministic.runtime.EventQueue;

/** A resource that serves packets in order of arrival, and drops those that find its queue full. */
final class Bottleneck {
    private final EventQueue events;
    private final double maxQueueMicros;
    private long updateMicros;
    private double queueMicros;
    private long droppedCount;

    /** @param maxQueueMicros the queue's capacity, as the time that it takes to drain */
    Bottleneck(EventQueue events, double maxQueueMicros) {
        this.events = events;
        this.maxQueueMicros = maxQueueMicros;
    }

    /** Runs {@code delivery} when the packet has been served, or returns false if it is dropped. */
    boolean submitPacket(double serviceMicros, Runnable delivery) {
        queueMicros = Math.max(0, queueMicros - (events.getNowMicros() - updateMicros));
        updateMicros = events.getNowMicros();
        if (queueMicros > maxQueueMicros) {
            droppedCount++;
            return false;
        }
        queueMicros += serviceMicros;
        events.scheduleTask((long) queueMicros, delivery);
        return true;
    }

    long getDroppedCount() {
        return droppedCount;
    }
}
