package io.gridshed.agent.platform;

import io.gridshed.protocol.message.NodeAddress;

/** The purpose of a message that the agent sends. */
public enum MessageKind {
    HELLO,
    SYNC,
    CONFIRMATION,
    UPLOAD,
    BACKLOG_UPLOAD,

    /** Leaves through the second socket; see {@link DatagramOutput#hasProbeSocket}. */
    PROBE;

    /** Returns the UDP port to which a datagram of this kind goes. */
    public int selectUdpPort(NodeAddress node) {
        return this == BACKLOG_UPLOAD ? node.backlogPort() : node.devicePort();
    }

    /** Returns whether the message names, and so confirms, the sequence number that is applied when it is sent. */
    public boolean confirmsAppliedState() {
        return this == SYNC || this == CONFIRMATION;
    }
}
