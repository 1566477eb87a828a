package io.gridshed.agent.platform;

import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.wire.ByteWriter;

/** The device's UDP socket. */
public interface DatagramOutput {
    /** Sends to {@link MessageKind#selectUdpPort}, or drops. {@code datagram} is valid only during the call. */
    void sendDatagram(NodeAddress node, MessageKind kind, ByteWriter datagram);

    /**
     * Returns whether {@link MessageKind#PROBE} datagrams, and no others, leave through a second socket, whose received
     * datagrams reach the agent too. Only then does the agent probe its router and lengthen a keepalive interval.
     */
    default boolean hasProbeSocket() {
        return false;
    }
}
