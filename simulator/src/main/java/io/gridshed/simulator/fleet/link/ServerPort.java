package io.gridshed.simulator.fleet.link;

import java.net.InetSocketAddress;

/** A UDP port of a server, numbered from 1 within one {@link SharedSockets}. */
public record ServerPort(int number, InetSocketAddress address) {}
