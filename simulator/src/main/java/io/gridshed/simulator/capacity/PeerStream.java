package io.gridshed.simulator.capacity;

import io.gridshed.simulator.deterministic.runtime.EventQueue;
import java.util.ArrayDeque;

/** One direction of a TCP connection between nodes. It shares their links with devices, and a loss stalls it. */
final class PeerStream {
    private static final int SEGMENT_BYTES = 1400;
    private static final long ONE_WAY_MICROS = 500;

    /** A segment with data stands for many real ones, whose losses fast retransmission repairs. */
    private static final long DATA_TIMEOUT_MICROS = 12_500;

    private static final long MIN_TIMEOUT_MICROS = 200_000;
    private static final int MAX_BACKOFF_EXPONENT = 6;

    private record Segment(int byteCount, Runnable delivery) {}

    private final EventQueue events;
    private final NodeLink source;
    private final NodeLink destination;
    private final ArrayDeque<Segment> segments = new ArrayDeque<>();
    private int lossCount;

    PeerStream(EventQueue events, NodeLink source, NodeLink destination) {
        this.events = events;
        this.source = source;
        this.destination = destination;
    }

    /** @param byteCount 0 for a message whose size does not grow with the fleet */
    void sendMessage(int byteCount, Runnable delivery) {
        boolean wasIdle = segments.isEmpty();
        for (int count = 0; count < byteCount / SEGMENT_BYTES; count++) {
            segments.addLast(new Segment(SEGMENT_BYTES, () -> {}));
        }
        segments.addLast(new Segment(byteCount % SEGMENT_BYTES, delivery));
        if (wasIdle) {
            sendSegment();
        }
    }

    private void sendSegment() {
        if (!source.outbound.submitPacket(
                getServiceMicros(), () -> events.scheduleTask(ONE_WAY_MICROS, this::receiveSegment))) {
            scheduleRetransmission();
        }
    }

    private void receiveSegment() {
        if (!destination.inbound.submitPacket(getServiceMicros(), this::deliverSegments)) {
            scheduleRetransmission();
        }
    }

    /** The small messages that waited behind a segment arrive with it. */
    private void deliverSegments() {
        lossCount = 0;
        do {
            events.scheduleTask(0, segments.removeFirst().delivery());
        } while (!segments.isEmpty() && segments.getFirst().byteCount() == 0);
        if (!segments.isEmpty()) {
            sendSegment();
        }
    }

    private void scheduleRetransmission() {
        long timeoutMicros = segments.getFirst().byteCount() > 0 ? DATA_TIMEOUT_MICROS : MIN_TIMEOUT_MICROS;
        events.scheduleTask(timeoutMicros << Math.min(lossCount++, MAX_BACKOFF_EXPONENT), this::sendSegment);
    }

    private double getServiceMicros() {
        return source.getTransferMicros(segments.getFirst().byteCount());
    }
}
