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

    /** A worker of the production gateway, with the input of its socket. */
    interface Program {
        /** Returns the most datagrams to read before the next {@link #runOnce}. */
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
    private final ArrayDeque<byte[]> socketBuffer = new ArrayDeque<>();
    private double freeSocketBytes;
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
        freeSocketBytes = SOCKET_BUFFER_BYTES * Math.ceil(coreCount) / cell.parameters.scale();
    }

    void stopThread() {
        isStopped = true;
    }

    void receiveDatagram(byte[] datagram) {
        if (freeSocketBytes > 0) {
            freeSocketBytes -= datagram.length + SOCKET_OVERHEAD_BYTES;
            socketBuffer.addLast(datagram);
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
        for (int count = program.getReceiveLimit(); count > 0 && !socketBuffer.isEmpty(); count--) {
            byte[] datagram = socketBuffer.removeFirst();
            freeSocketBytes += datagram.length + SOCKET_OVERHEAD_BYTES;
            passMicros += RECEIVE_MICROS;
            program.receiveDatagram(datagram);
        }
        long handledCount = program.getHandledCount();
        long handshakeCount = program.getHandshakeCount();
        boolean hasWork = program.runOnce() || !socketBuffer.isEmpty();
        passMicros += HANDLE_MICROS * (program.getHandledCount() - handledCount)
                + HANDSHAKE_MICROS * (program.getHandshakeCount() - handshakeCount);
        cell.handshakeCount += program.getHandshakeCount() - handshakeCount;
        long sleepMicros = hasWork ? 1 : program.getPollIntervalMillis() * EventQueue.MILLISECOND;
        cell.events.scheduleTask(getElapsedMicros() + sleepMicros, () -> runPass(program));
    }

    private long getElapsedMicros() {
        double slowdown = 1 + (COLD_FACTOR - 1) * Math.exp((startMicros - cell.events.getNowMicros()) / WARM_UP_MICROS);
        return Math.round(passMicros * slowdown * cell.parameters.scale() / coreCount);
    }
}
