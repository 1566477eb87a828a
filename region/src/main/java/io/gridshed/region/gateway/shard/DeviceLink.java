package io.gridshed.region.gateway.shard;

import io.gridshed.protocol.message.Command;

/** A transport's way to push to a device: one object for all datagram sessions of a shard, or one per connection. */
public interface DeviceLink {
    /**
     * Sends {@code command} without blocking, or drops it. Called on the device's shard thread.
     *
     * @param writeDeadlineNanos the monotonic time after which the message must not be written to a socket
     */
    void sendPush(int deviceIndex, Command command, long writeDeadlineNanos);
}
