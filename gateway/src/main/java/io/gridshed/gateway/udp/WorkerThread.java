package io.gridshed.gateway.udp;

import com.google.common.util.concurrent.Uninterruptibles;
import io.gridshed.gateway.coap.DatagramInput;
import io.gridshed.gateway.shard.Worker;
import io.gridshed.server.node.FatalErrors;
import io.gridshed.server.node.ThreadPriorities;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Drives one worker and its socket. It runs without pause while there is work, and otherwise sleeps for the poll
 * interval whatever arrives, because a wake-up per datagram costs more than the datagram.
 */
final class WorkerThread implements AutoCloseable {
    /** With a poll interval of 0, the longest wait for timers and for tasks from other threads. */
    private static final long MAX_BLOCKING_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /**
     * A burst keeps every worker busy. The threads of read barriers and of the compiler must still run at once, or the
     * send window closes and the burst runs in unoptimized code.
     */
    private static final int NICE_INCREMENT = 11;

    private final Worker worker;
    private final UdpSocket socket;
    private final List<InetSocketAddress> addresses;
    private final long pollIntervalNanos;
    private final Thread thread;
    private final ManualIoEventLoop eventLoop;
    private final CompletableFuture<Optional<IOException>> bindFailure = new CompletableFuture<>();
    private volatile boolean isClosed;

    WorkerThread(
            String name,
            Worker worker,
            UdpSocket socket,
            DatagramInput input,
            List<InetSocketAddress> addresses,
            SocketProvider provider,
            int pollIntervalMillis) {
        this.worker = worker;
        this.socket = socket;
        this.addresses = addresses;
        pollIntervalNanos = TimeUnit.MILLISECONDS.toNanos(pollIntervalMillis);
        thread = new FastThreadLocalThread(() -> serveSocket(input), name);
        thread.setDaemon(true);
        thread.setUncaughtExceptionHandler((_, cause) -> FatalErrors.haltProcess(cause));
        eventLoop = new ManualIoEventLoop(thread, provider.createIoHandlerFactory());
    }

    /** Starts the thread, and returns once its socket is bound. */
    void startThread() throws IOException {
        thread.start();
        Optional<IOException> failure = bindFailure.join();
        if (failure.isPresent()) {
            throw failure.get();
        }
    }

    @Override
    public void close() {
        isClosed = true;
        Uninterruptibles.joinUninterruptibly(thread);
    }

    private Optional<IOException> bindChannels(DatagramInput input) {
        for (int localIndex = 0; localIndex < addresses.size(); localIndex++) {
            InetSocketAddress address = addresses.get(localIndex);
            ChannelFuture binding = socket.bindChannel(localIndex, eventLoop, address, input);
            while (!binding.isDone()) {
                eventLoop.runNow();
            }
            if (!binding.isSuccess()) {
                return Optional.of(new IOException(
                        "Cannot bind UDP address=" + address + ": " + binding.cause(), binding.cause()));
            }
        }
        return Optional.empty();
    }

    private void serveSocket(DatagramInput input) {
        Optional<IOException> failure = bindChannels(input);
        ThreadPriorities.lowerCurrentThread(NICE_INCREMENT);
        bindFailure.complete(failure);
        while (failure.isEmpty() && !isClosed) {
            runPass();
        }
        var _ = eventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        while (!eventLoop.isTerminated()) {
            eventLoop.runNow();
        }
    }

    private void runPass() {
        long previousCount = socket.getReceivedCount();
        eventLoop.runNow();
        boolean isSocketDrained = socket.getReceivedCount() - previousCount < SocketProvider.MAX_DATAGRAMS_PER_PASS;
        boolean hasWork = worker.runOnce();
        socket.flushDatagrams();
        if (hasWork || !isSocketDrained) {
            return;
        }
        if (pollIntervalNanos == 0) {
            eventLoop.run(MAX_BLOCKING_NANOS);
        } else {
            LockSupport.parkNanos(pollIntervalNanos);
        }
    }
}
