package io.gridshed.simulator.fleet.link;

import static com.google.common.base.Preconditions.checkArgument;

import io.gridshed.gateway.socket.PeerAddress;

/** A UDP port of a server, numbered from 1 within one {@link SharedSockets}. */
public record ServerPort(int number, PeerAddress address, boolean isLoopback) {
    public static final int NUMBER_BITS = 13;
    public static final int MAX_NUMBER = (1 << NUMBER_BITS) - 1;

    public ServerPort {
        checkArgument(number <= MAX_NUMBER, "number=%s exceeds the limit of %s server ports", number, MAX_NUMBER);
    }
}
