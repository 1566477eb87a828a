package io.gridshed.simulator.fleet.link;

import io.gridshed.gateway.socket.PeerAddress;

/** A UDP port of a server, numbered from 1 within one {@link SharedSockets}. */
public record ServerPort(int number, PeerAddress address, boolean isLoopback) {}
