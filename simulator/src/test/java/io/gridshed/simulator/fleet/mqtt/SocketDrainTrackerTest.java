package io.gridshed.simulator.fleet.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.gridshed.simulator.history.ReferenceClock;
import io.gridshed.simulator.runner.Polling;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SocketDrainTrackerTest {
    @Test
    void boundsTheArrivalOfInputThatWaitedForADelayedThread() throws Exception {
        var threads = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        EventLoop thread = threads.next();
        SocketDrainTracker tracker = SocketDrainTracker.startTracking(thread);
        BlockingQueue<Long> arrivals = new LinkedBlockingQueue<>();
        try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Channel channel = new Bootstrap()
                    .group(threads)
                    .channel(NioSocketChannel.class)
                    .handler(tracker)
                    .connect(server.getLocalSocketAddress())
                    .sync()
                    .channel();
            channel.pipeline().addLast(new SimpleChannelInboundHandler<ByteBuf>() {
                @Override
                protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
                    arrivals.add(tracker.getDrainedMicros());
                }
            });
            try (Socket peer = server.accept()) {
                long connectedMicros = ReferenceClock.getMicros();
                assertThat(Polling.waitUntil(
                                Duration.ofSeconds(60),
                                () -> thread.submit(tracker::getDrainedMicros)
                                                .syncUninterruptibly()
                                                .getNow()
                                        > connectedMicros))
                        .as("an idle thread advances the bound, so that it excuses no late command")
                        .isTrue();

                // The thread is blocked for several periods after the write.
                long writtenMicros = thread.submit(() -> {
                            peer.getOutputStream().write(1);
                            long nowMicros = ReferenceClock.getMicros();
                            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
                            return nowMicros;
                        })
                        .get();

                assertThat(arrivals.poll(60, TimeUnit.SECONDS)).isBetween(connectedMicros, writtenMicros);
            }
        } finally {
            threads.shutdownGracefully(0, 5, TimeUnit.SECONDS).sync();
        }
    }
}
