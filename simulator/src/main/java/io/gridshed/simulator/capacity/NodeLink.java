package io.gridshed.simulator.capacity;

import io.gridshed.simulator.deterministic.runtime.EventQueue;

/** A node's network interface. Each direction has a packet rate, a byte rate and a queue. */
final class NodeLink {
    private static final int SEND_QUEUE_PACKET_COUNT = 2000;
    private static final int RECEIVE_QUEUE_PACKET_COUNT = 10_000;
    private static final int HEADER_BYTES = 28;

    /** A longer packet is limited by the byte rate, which is thus 800 Mbit/s at 150,000 packets per second. */
    private static final double SMALL_PACKET_BYTES = 667;

    final Bottleneck outbound;
    final Bottleneck inbound;
    private final double packetMicros;

    NodeLink(EventQueue events, CapacityParameters parameters) {
        double unscaledMicros = 1e6 / parameters.linkPacketsPerS();
        outbound = new Bottleneck(events, SEND_QUEUE_PACKET_COUNT * unscaledMicros);
        inbound = new Bottleneck(events, RECEIVE_QUEUE_PACKET_COUNT * unscaledMicros);
        packetMicros = unscaledMicros * parameters.scale();
    }

    double getDatagramMicros(int payloadLength) {
        return Math.max(packetMicros, getTransferMicros(payloadLength + HEADER_BYTES));
    }

    double getTransferMicros(int byteCount) {
        return packetMicros * byteCount / SMALL_PACKET_BYTES;
    }
}
