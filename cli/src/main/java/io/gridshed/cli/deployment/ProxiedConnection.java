package io.gridshed.cli.deployment;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * One TCP connection between two nodes. A blocked link holds data and the end of the stream, and delivers them when it
 * opens, as TCP's retransmission would.
 */
final class ProxiedConnection {
    private static final int SEGMENT_BYTES = 64 << 10;
    private static final int MAX_QUEUED_SEGMENTS = 1024;

    /** Data that is due at {@code dueNanos}. Empty data marks the end of the stream. */
    private record Segment(byte[] data, long dueNanos) {}

    private interface Task {
        void run() throws IOException, InterruptedException;
    }

    private final Socket client;
    private final Socket server = new Socket();
    private final Consumer<ProxiedConnection> closeListener;
    private final List<Thread> threads = new CopyOnWriteArrayList<>();

    ProxiedConnection(Socket client, Consumer<ProxiedConnection> closeListener) {
        this.client = client;
        this.closeListener = closeListener;
    }

    void connectToServer(InetSocketAddress serverAddress, ServerLink toServer, ServerLink toClient) {
        startTask(() -> {
            toServer.waitUntilOpen();
            server.connect(serverAddress);
            startForwarding(client, server, toServer);
            startForwarding(server, client, toClient);
        });
    }

    /** Closes both sockets and discards the data in transit. */
    void close() {
        closeListener.accept(this);
        try (var _ = client;
                var _ = server) {
            threads.forEach(Thread::interrupt);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void startForwarding(Socket source, Socket destination, ServerLink link) throws IOException {
        destination.setTcpNoDelay(true);
        BlockingQueue<Segment> segments = new ArrayBlockingQueue<>(MAX_QUEUED_SEGMENTS);
        startTask(() -> readSegments(source, segments, link.getDelayNanos()));
        startTask(() -> writeSegments(segments, destination, link));
    }

    private static void readSegments(Socket source, BlockingQueue<Segment> segments, long delayNanos)
            throws InterruptedException {
        byte[] buffer = new byte[SEGMENT_BYTES];
        int byteCount;
        do {
            try {
                byteCount = Math.max(0, source.getInputStream().read(buffer));
            } catch (IOException _) {
                // A reset crosses the link like any other end of the stream.
                byteCount = 0;
            }
            segments.put(new Segment(Arrays.copyOf(buffer, byteCount), System.nanoTime() + delayNanos));
        } while (byteCount > 0);
    }

    private void writeSegments(BlockingQueue<Segment> segments, Socket destination, ServerLink link)
            throws InterruptedException {
        while (true) {
            Segment segment = segments.take();
            while (segment.dueNanos() - System.nanoTime() > 0) {
                LockSupport.parkNanos(segment.dueNanos() - System.nanoTime());
            }
            link.waitUntilOpen();
            if (segment.data().length == 0) {
                close();
                return;
            }
            try {
                destination.getOutputStream().write(segment.data());
            } catch (IOException _) {
                // The opposite direction reads the same failure, and reports it once its own link is open.
                return;
            }
        }
    }

    private void startTask(Task task) {
        Thread thread = Thread.ofPlatform().name("link-proxy").daemon().unstarted(() -> {
            try {
                task.run();
            } catch (IOException | InterruptedException _) {
                close();
            }
        });
        threads.add(thread);
        thread.start();
        if (client.isClosed()) {
            thread.interrupt();
        }
    }
}
