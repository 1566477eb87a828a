package io.gridshed.server.cluster;

import com.google.common.io.Closer;
import io.gridshed.client.config.NodePort;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Finds ports for a cluster on this machine, and keeps other processes that use this class from choosing them.
 *
 * <p>A node's ports are unbound before it starts and while it is down. Ranges are therefore aligned to nodes, and each
 * node's range is reserved by a UDP socket on the number of its RPC port, which the node uses only with TCP.
 */
final class FreePorts {
    // Below the usual ephemeral ranges, so that an outgoing connection cannot take a port while its node restarts.
    private static final int MIN_PORT = 10_000;
    private static final int MAX_PORT = 16_000;
    private static final int MAX_ATTEMPT_COUNT = 1000;

    /** A reservation ends when its process exits or has made this many newer ones. */
    private static final int MAX_RESERVATION_COUNT = 3;

    private static final Queue<Closer> RESERVATIONS = new ArrayDeque<>();

    private FreePorts() {}

    /** Returns the first port of a random range for {@code nodeCount} nodes. */
    static synchronized int reservePorts(int nodeCount) throws IOException {
        if (RESERVATIONS.size() == MAX_RESERVATION_COUNT) {
            RESERVATIONS.remove().close();
        }
        int positionCount = (MAX_PORT - MIN_PORT) / NodePort.COUNT - nodeCount;
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            int basePort = MIN_PORT + ThreadLocalRandom.current().nextInt(positionCount) * NodePort.COUNT;
            Closer reservation = Closer.create();
            if (IntStream.range(0, nodeCount)
                    .allMatch(node -> tryReserveNode(basePort + node * NodePort.COUNT, reservation))) {
                RESERVATIONS.add(reservation);
                return basePort;
            }
            reservation.close();
        }
        throw new IOException("Found no range of %d free ports between %d and %d"
                .formatted(nodeCount * NodePort.COUNT, MIN_PORT, MAX_PORT));
    }

    /** Reserves before it probes, because a probe would make another process's node fail to bind. */
    private static boolean tryReserveNode(int basePort, Closer reservation) {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try {
            reservation.register(new DatagramSocket(basePort + NodePort.RPC.ordinal(), loopback));
            for (NodePort port : NodePort.values()) {
                new ServerSocket(basePort + port.ordinal(), 1, loopback).close();
                if (port != NodePort.RPC) {
                    new DatagramSocket(basePort + port.ordinal(), loopback).close();
                }
            }
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
