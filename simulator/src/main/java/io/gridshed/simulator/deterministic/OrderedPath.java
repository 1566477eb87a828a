package io.gridshed.simulator.deterministic;

import io.gridshed.simulator.deterministic.runtime.EventQueue;

/** One direction of a TCP connection to a home: messages have random delays, and stay in order. */
final class OrderedPath {
    private final SimulationContext context;
    private long dueMicros;

    OrderedPath(SimulationContext context) {
        this.context = context;
    }

    void sendMessage(Runnable delivery) {
        long nowMicros = context.getNowMicros();
        dueMicros = Math.max(
                dueMicros + 1,
                nowMicros + context.random().drawLogUniform(5 * EventQueue.MILLISECOND, 300 * EventQueue.MILLISECOND));
        context.queue().scheduleTask(dueMicros - nowMicros, delivery);
    }
}
