package io.gridshed.gateway.shard;

import io.gridshed.protocol.message.DesiredStateView;

/** A transport's way to push to its devices. A shard uses the link on which a device's newest sync arrived. */
public interface DeviceLink {
    /**
     * Sends a command without blocking, or drops it. Called on the device's shard thread.
     *
     * @param state valid only during the call
     * @param writeDeadlineNanos the monotonic time after which the message must not be written to a socket
     */
    void sendPush(int deviceIndex, DesiredStateView state, long deliverByMillis, long writeDeadlineNanos);

    /** Returns whether the transport itself repeats what the network loses. */
    default boolean isReliable() {
        return false;
    }

    /** Returns false if a confirmation also waits for a connector's equipment, so that its delay says nothing of this node's network. */
    default boolean isDirect() {
        return true;
    }
}
