package io.gridshed.replication.raft;

import com.google.common.util.concurrent.RateLimiter;
import io.gridshed.replication.LogPeer;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/** Forwards each peer's address to the same port of {@link #TARGET_HOST}. A stalled connection stays open and silent. */
final class StallingProxy implements AutoCloseable {
    static final String TARGET_HOST = "127.0.0.2";

    private final Set<Closeable> sockets = ConcurrentHashMap.newKeySet();
    private final Set<Integer> stalledPorts = ConcurrentHashMap.newKeySet();
    private final AtomicInteger stallCount = new AtomicInteger();
    private final Map<Integer, RateLimiter> byteLimitersByPort = new ConcurrentHashMap<>();
    private final AtomicLong limitedBytes = new AtomicLong();
    private final AtomicBoolean shouldStallLargeWrite = new AtomicBoolean();

    StallingProxy(List<LogPeer> peers) throws IOException {
        for (LogPeer peer : peers) {
            var listener = new ServerSocket(peer.port(), 50, InetAddress.getByName(peer.host()));
            sockets.add(listener);
            Thread.startVirtualThread(() -> acceptConnections(listener));
        }
    }

    /** Stalls every connection to {@code peer}, later ones too. */
    void stallConnectionsTo(LogPeer peer) {
        stalledPorts.add(peer.port());
    }

    /** Stalls the connections that are open now. */
    void stallConnections() {
        stallCount.incrementAndGet();
    }

    /** Stalls only the connection that next carries a large message. */
    void stallNextLargeWrite() {
        shouldStallLargeWrite.set(true);
    }

    void limitRateTo(LogPeer peer, int bytesPerSecond) {
        byteLimitersByPort.put(peer.port(), RateLimiter.create(bytesPerSecond));
    }

    /** Returns the bytes that have passed a rate limit. */
    long getLimitedBytes() {
        return limitedBytes.get();
    }

    @Override
    public void close() throws IOException {
        for (var socket : sockets) {
            socket.close();
        }
    }

    private void acceptConnections(ServerSocket listener) {
        try {
            while (true) {
                Socket client = listener.accept();
                sockets.add(client);
                Thread.startVirtualThread(() -> forwardConnection(client, stallCount.get()));
            }
        } catch (IOException _) {
            // The proxy is closed.
        }
    }

    private void forwardConnection(Socket client, int initialStallCount) {
        try (client;
                var target = new Socket(TARGET_HOST, client.getLocalPort())) {
            client.setTcpNoDelay(true);
            target.setTcpNoDelay(true);
            BooleanSupplier isStalled =
                    () -> stallCount.get() != initialStallCount || stalledPorts.contains(client.getLocalPort());
            Thread.startVirtualThread(() -> copyBytes(target, client, isStalled));
            copyBytes(client, target, isStalled);
        } catch (IOException _) {
            // The target is down.
        }
    }

    private void copyBytes(Socket source, Socket destination, BooleanSupplier isStalled) {
        var buffer = new byte[8192];
        boolean hasStalledWrite = false;
        try (destination) {
            for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
                RateLimiter limiter = byteLimitersByPort.get(destination.getPort());
                if (limiter != null && length > 0) {
                    limiter.acquire(length);
                    limitedBytes.addAndGet(length);
                }
                hasStalledWrite |= length == buffer.length && shouldStallLargeWrite.getAndSet(false);
                if (!isStalled.getAsBoolean() && !hasStalledWrite) {
                    destination.getOutputStream().write(buffer, 0, length);
                }
            }
        } catch (IOException _) {
            // One side has closed the connection.
        }
    }
}
