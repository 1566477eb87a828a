package io.gridshed.gateway.shard;

/** Answers one request. It is called at most once, on the thread that passed it to the gateway core. */
@FunctionalInterface
public interface Responder<T> {
    /**
     * Sends {@code reply} without blocking, or drops it.
     *
     * @param writeDeadlineNanos the monotonic time after which the message must not be written to a socket
     */
    void sendReply(T reply, long writeDeadlineNanos);
}
