package io.gridshed.cli.machines;

import com.google.common.util.concurrent.Futures;
import io.gridshed.gateway.socket.BatchSocket;
import io.gridshed.gateway.socket.DatagramInput;
import io.gridshed.gateway.socket.PeerAddress;
import io.gridshed.gateway.socket.SocketProvider;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.simulator.history.ReferenceClock;
import io.gridshed.simulator.scenario.Timeline;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Measures how many round trips of a command's size the links carry. Every fleet machine keeps a window of datagrams in flight to
 * every server machine, which only echoes them, all at the same time.
 */
final class LinkProbe {
    private static final long WARM_UP_MICROS = 1_500_000;
    private static final long MEASURED_MICROS = 2_000_000;

    /** Replaces the datagrams that were lost. */
    private static final long WINDOW_LIFETIME_MICROS = 200_000;

    /** Of all fleet machines together, to one server. It covers 500,000 round trips a second of 3 ms each. */
    private static final int WINDOW_PER_SERVER = 1500;

    private static final int DATAGRAM_LENGTH = 80;
    private static final int MAX_THREAD_COUNT = 4;
    private static final long IDLE_NANOS = 100_000;

    private LinkProbe() {}

    /** Echoes from {@code startMicros} until the measurement ends. */
    static void echoDatagrams(String host, int port, long startMicros) throws IOException, InterruptedException {
        List<BatchSocket> sockets = SocketProvider.getDefault()
                .bindSockets(
                        new InetSocketAddress(ClusterLayout.selectBindHost(host), port),
                        host,
                        countThreads(),
                        System::nanoTime);
        runThreads(sockets, startMicros, socket -> {
            DatagramInput echo =
                    (array, length, sender) -> socket.sendDatagram(array, length, sender, getWriteDeadline());
            while (ReferenceClock.getMicros() < startMicros + WARM_UP_MICROS + MEASURED_MICROS) {
                pollSocket(socket, echo);
            }
        });
    }

    /** Returns this machine's round trips a second with each of the plan's server machines. */
    static double[] measureRates(MachinePlan plan, long startMicros) throws IOException, InterruptedException {
        List<PeerAddress> servers = plan.serverHosts().stream()
                .map(host -> PeerAddress.fromSocketAddress(new InetSocketAddress(host, plan.getEchoPort())))
                .toList();
        List<BatchSocket> sockets = new ArrayList<>();
        while (sockets.size() < countThreads()) {
            sockets.add(SocketProvider.getDefault().bindSocket(new InetSocketAddress(0)));
        }
        int windowSize = Math.ceilDiv(WINDOW_PER_SERVER, plan.fleetHosts().size() * sockets.size());
        var totals = new AtomicLongArray(servers.size());
        runThreads(sockets, startMicros, socket -> {
            long[] counts = countRoundTrips(socket, servers, windowSize, startMicros + WARM_UP_MICROS);
            IntStream.range(0, counts.length).forEach(server -> totals.addAndGet(server, counts[server]));
        });
        return IntStream.range(0, servers.size())
                .mapToDouble(server -> totals.get(server) * 1e6 / MEASURED_MICROS)
                .toArray();
    }

    /** A datagram has its server's index and its window's number. Only the echo of the newest window is sent again. */
    private static long[] countRoundTrips(
            BatchSocket socket, List<PeerAddress> servers, int windowSize, long fromMicros) {
        var counts = new long[servers.size()];
        ByteBuffer datagram = ByteBuffer.allocate(DATAGRAM_LENGTH);
        DatagramInput repeat = (array, length, sender) -> {
            ByteBuffer echo = ByteBuffer.wrap(array);
            counts[echo.getInt(0)]++;
            if (echo.getInt(Integer.BYTES) == datagram.getInt(Integer.BYTES)) {
                socket.sendDatagram(array, length, sender, getWriteDeadline());
            }
        };
        for (long start = fromMicros - WARM_UP_MICROS; start < fromMicros + MEASURED_MICROS; ) {
            datagram.putInt(Integer.BYTES, datagram.getInt(Integer.BYTES) + 1);
            for (int index = 0; index < windowSize * servers.size(); index++) {
                datagram.putInt(0, index % servers.size());
                socket.sendDatagram(
                        datagram.array(), DATAGRAM_LENGTH, servers.get(index % servers.size()), getWriteDeadline());
            }
            long end = start < fromMicros
                    ? Math.min(fromMicros, start + WINDOW_LIFETIME_MICROS)
                    : start + WINDOW_LIFETIME_MICROS;
            while (ReferenceClock.getMicros() < end) {
                pollSocket(socket, repeat);
            }
            if (start < fromMicros) {
                Arrays.fill(counts, 0);
            }
            start = end;
        }
        return counts;
    }

    private static void pollSocket(BatchSocket socket, DatagramInput input) {
        int count = socket.receiveDatagrams(input);
        socket.flushDatagrams();
        if (count == 0) {
            LockSupport.parkNanos(IDLE_NANOS);
        }
    }

    private static void runThreads(List<BatchSocket> sockets, long startMicros, Consumer<BatchSocket> task)
            throws InterruptedException {
        Timeline.sleepUntil(startMicros);
        try (ExecutorService threads = Executors.newFixedThreadPool(sockets.size())) {
            sockets.stream()
                    .map(socket -> threads.submit(() -> task.accept(socket)))
                    .toList()
                    .forEach(Futures::getUnchecked);
        } finally {
            sockets.forEach(BatchSocket::close);
        }
    }

    private static int countThreads() {
        return Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_THREAD_COUNT);
    }

    private static long getWriteDeadline() {
        return System.nanoTime() + TimeUnit.SECONDS.toNanos(1);
    }
}
