package io.gridshed.simulator.capacity;

import io.gridshed.simulator.deterministic.runtime.EventQueue;
import java.util.ArrayDeque;

/** Drives a gateway worker as its thread does, and advances time by the processor time of each datagram. */
final class ModelThread {
    /** The processor time of a request and its reply. */
    static final double EXCHANGE_MICROS = 14;

    private static final double RECEIVE_MICROS = 2.5;
    private static final double HANDLE_MICROS = 4.5;
    private static final double SEND_MICROS = EXCHANGE_MICROS - RECEIVE_MICROS - HANDLE_MICROS;

    /** The derivation of a session's keys, which is charged to its hello. */
    private static final double HANDSHAKE_MICROS = 5;

    /** A new process is this many times slower, and the excess decays as the JVM compiles its code. */
    private static final double COLD_FACTOR = 12;

    private static final double WARM_UP_MICROS = 10e6;

    /** The kernel charges each datagram this overhead. */
    private static final int SOCKET_OVERHEAD_BYTES = 768;

    private static final int SOCKET_BUFFER_BYTES = 8 << 20;

    /** As on Linux, CoAP responses have a socket of their own. */
    private static final int MIN_RESPONSE_CODE = 0x40;

    private static final int MAX_RESPONSES_PER_PASS = 256;

    private static final class SocketBuffer {
        final ArrayDeque<byte[]> datagrams = new ArrayDeque<>();
        double freeBytes;

        SocketBuffer(double capacityBytes) {
            freeBytes = capacityBytes;
        }
    }

    /** A worker of the production gateway, with the input of its socket. */
    interface Program {
        /** Returns the most requests to read before the next {@link #runOnce}. */
        int getReceiveLimit();

        void receiveDatagram(byte[] datagram);

        boolean runOnce();

        int getPollIntervalMillis();

        /** Returns the number of datagrams that the whole process has decrypted or answered. */
        long getHandledCount();

        long getHandshakeCount();
    }

    long droppedCount;

    private final ModelCell cell;
    private final ModelNode node;
    private final int port;
    private final double coreCount;
    private final long startMicros;
    private final SocketBuffer requests;
    private final SocketBuffer responses;
    private double passMicros;
    private boolean isStopped;

    /** It stands for one thread and socket on each of {@code coreCount} cores. */
    ModelThread(ModelCell cell, ModelNode node, int port, double coreCount) {
        this.cell = cell;
        this.node = node;
        this.port = port;
        this.coreCount = coreCount;
        // The first processes are warm.
        startMicros = cell.getNowMillis() == 0 ? 0 : cell.events.getNowMicros();
        double capacityBytes = SOCKET_BUFFER_BYTES * Math.ceil(coreCount) / cell.parameters.scale();
        requests = new SocketBuffer(capacityBytes);
        responses = new SocketBuffer(capacityBytes);
    }

    void stopThread() {
        isStopped = true;
    }

    void receiveDatagram(byte[] datagram) {
        SocketBuffer buffer = Byte.toUnsignedInt(datagram[1]) >= MIN_RESPONSE_CODE ? responses : requests;
        if (buffer.freeBytes > 0) {
            buffer.freeBytes -= datagram.length + SOCKET_OVERHEAD_BYTES;
            buffer.datagrams.addLast(datagram);
        } else {
            droppedCount++;
        }
    }

    /** Called by the worker, during a pass. */
    void sendDatagram(byte[] datagram, long writeDeadlineNanos) {
        passMicros += SEND_MICROS;
        cell.events.scheduleTask(getElapsedMicros(), () -> {
            if (!isStopped && cell.getMonotonicNanos() - writeDeadlineNanos < 0) {
                node.sendDatagram(port, datagram);
            }
        });
    }

    /** Runs one pass, and schedules the next. */
    void runPass(Program program) {
        if (isStopped) {
            return;
        }
        passMicros = 0;
        readDatagrams(responses, MAX_RESPONSES_PER_PASS, program);
        readDatagrams(requests, program.getReceiveLimit(), program);
        long handledCount = program.getHandledCount();
        long handshakeCount = program.getHandshakeCount();
        boolean hasWork = program.runOnce() || !requests.datagrams.isEmpty() || !responses.datagrams.isEmpty();
        passMicros += HANDLE_MICROS * (program.getHandledCount() - handledCount)
                + HANDSHAKE_MICROS * (program.getHandshakeCount() - handshakeCount);
        cell.handshakeCount += program.getHandshakeCount() - handshakeCount;
        long sleepMicros = hasWork ? 1 : program.getPollIntervalMillis() * EventQueue.MILLISECOND;
        cell.events.scheduleTask(getElapsedMicros() + sleepMicros, () -> runPass(program));
    }

    private void readDatagrams(SocketBuffer buffer, int maxCount, Program program) {
        for (int count = 0; count < maxCount && !buffer.datagrams.isEmpty(); count++) {
            byte[] datagram = buffer.datagrams.removeFirst();
            buffer.freeBytes += datagram.length + SOCKET_OVERHEAD_BYTES;
            passMicros += RECEIVE_MICROS;
            program.receiveDatagram(datagram);
        }
    }

    private long getElapsedMicros() {
        double slowdown = 1 + (COLD_FACTOR - 1) * Math.exp((startMicros - cell.events.getNowMicros()) / WARM_UP_MICROS);
        return Math.round(passMicros * slowdown * cell.parameters.scale() / coreCount);
    }
}
