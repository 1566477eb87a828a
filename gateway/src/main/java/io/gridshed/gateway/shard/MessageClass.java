package io.gridshed.gateway.shard;

/** Selects the queue in which a received message waits for its shard. */
public enum MessageClass {
    CONFIRMATION,
    /** The hello of a curtailed device, or a request that completes any handshake. */
    HANDSHAKE,
    /** A request of a device that the pushes of its release have missed, so that only a reply delivers it. */
    OVERDUE_RELEASE,
    /** A request whose answer may end a curtailment. It precedes routine requests within their share of the budget. */
    PENDING_RELEASE,
    ROUTINE
}
