package io.gridshed.gateway.socket;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.util.concurrent.EventExecutor;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * Starts the TLS handshakes of one event loop, newest first, and few between two polls. In arrival order, an overloaded loop would
 * answer only clients that have timed out, and delay its established connections until they reconnect too. See journal/connector-link.md.
 * Only that event loop calls it.
 */
public final class HandshakeQueue {
    static final int BATCH_SIZE = 16;

    /** Empties the kernel's accept queue, which is in arrival order. */
    private static final int MAX_ACCEPT_COUNT_PER_POLL = 256;

    private final EventExecutor eventLoop;
    private final SequencedMap<Channel, Runnable> waitingConnections = new LinkedHashMap<>();
    private boolean isBatchScheduled;

    public HandshakeQueue(EventExecutor eventLoop) {
        this.eventLoop = eventLoop;
    }

    /** Returns a bootstrap whose connections are not read until {@link #addConnection} has started them. */
    public static ServerBootstrap createBootstrap() {
        return new ServerBootstrap()
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(MAX_ACCEPT_COUNT_PER_POLL))
                .childOption(ChannelOption.AUTO_READ, false);
    }

    /** @param addHandlers adds the TLS handler. It does not run if {@code channel} closes first. */
    public void addConnection(Channel channel, Runnable addHandlers) {
        waitingConnections.put(channel, addHandlers);
        var _ = channel.closeFuture().addListener(_ -> waitingConnections.remove(channel));
        scheduleBatch();
    }

    private void scheduleBatch() {
        if (!isBatchScheduled && !waitingConnections.isEmpty()) {
            isBatchScheduled = true;
            // A task without a delay could run before the next poll.
            var _ = eventLoop.schedule(this::startBatch, 1, TimeUnit.MILLISECONDS);
        }
    }

    private void startBatch() {
        isBatchScheduled = false;
        for (int count = 0; count < BATCH_SIZE && !waitingConnections.isEmpty(); count++) {
            Map.Entry<Channel, Runnable> newest = waitingConnections.pollLastEntry();
            newest.getValue().run();
            newest.getKey().config().setAutoRead(true);
        }
        scheduleBatch();
    }
}
