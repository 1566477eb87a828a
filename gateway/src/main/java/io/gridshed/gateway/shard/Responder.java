package io.gridshed.gateway.shard;

import io.gridshed.protocol.payload.PayloadWriter;
import io.gridshed.protocol.wire.ByteWriter;

/**
 * Answers one request. At most one method is called, once, on the thread that passed it to the gateway core. From the
 * next request on, the transport may then reuse this object and its request.
 */
@FunctionalInterface
public interface Responder {
    /**
     * Sends a reply without blocking, or drops it.
     *
     * @param payload the reply as {@link PayloadWriter} encodes it, valid only during the call
     * @param writeDeadlineNanos the monotonic time after which the message must not be written to a socket
     */
    void sendReply(ByteWriter payload, long writeDeadlineNanos);

    /** Ends a request that gets no reply. */
    default void skipReply() {}
}
