package io.gridshed.cli.bench;

import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.config.NodePort;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Deque;

/** Connections to one port that send nothing, and stay open until the node closes them. Thread-safe. */
final class IdleConnections implements Closeable {
    private static final int CONNECT_TIMEOUT_MILLIS = 3000;

    private static final int CONNECTIONS_PER_SWEEP = 250;

    private final InetSocketAddress address;
    private final Deque<SocketChannel> connections = new ArrayDeque<>();
    private long openedCount;

    IdleConnections(NodeConfig node, NodePort port) {
        address = new InetSocketAddress(node.publicHost(), node.getPort(port));
    }

    void openConnection() throws IOException {
        SocketChannel connection = SocketChannel.open();
        // A failed connect closes the channel.
        connection.socket().connect(address, CONNECT_TIMEOUT_MILLIS);
        connection.configureBlocking(false);
        synchronized (this) {
            if (++openedCount % CONNECTIONS_PER_SWEEP == 0) {
                removeClosedConnections();
            }
            connections.addLast(connection);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        for (SocketChannel connection : connections) {
            connection.close();
        }
    }

    /** Visits all of them, because an old connection stays open if the node never accepted it. */
    private void removeClosedConnections() throws IOException {
        for (SocketChannel connection : connections) {
            if (isClosedByNode(connection)) {
                connection.close();
            }
        }
        connections.removeIf(connection -> !connection.isOpen());
    }

    /** The only data that a node sends before a handshake is the alert that closes the connection. */
    private static boolean isClosedByNode(SocketChannel connection) {
        try {
            return connection.read(ByteBuffer.allocate(1)) != 0;
        } catch (IOException _) {
            return true;
        }
    }
}
