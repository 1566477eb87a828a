package io.gridshed.connector.ocpp;

import io.gridshed.connector.api.DeviceProfile;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.io.IOException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link ChargerSession} on a WebSocket. Create it on the channel's event loop. */
final class ChargerConnection extends SimpleChannelInboundHandler<WebSocketFrame> implements SessionRuntime {
    private static final Logger LOG = LoggerFactory.getLogger(ChargerConnection.class);

    /** Beyond this, the socket is not read until a later second. */
    private static final int MAX_BYTES_PER_SECOND = 65_536;

    private static final int MIN_FRAME_COST_BYTES = 512;

    /** One long message must not delay the result of a call beyond its timeout. */
    private static final int MAX_FRAME_COST_BYTES = 8 * MAX_BYTES_PER_SECOND;

    private final Channel channel;
    private final String deviceId;
    private final ChargerSession session;
    private long receivedBytes;

    ChargerConnection(OcppContext shared, OcppVersion version, DeviceProfile profile, Channel channel) {
        this.channel = channel;
        deviceId = profile.deviceId();
        // A close, or the end of this process, then discards unsent data. The kernel would keep retransmitting a
        // curtailment.
        channel.config().setOption(ChannelOption.SO_LINGER, 0);
        session = new ChargerSession(shared, version, profile, this);
        Future<?> timer =
                channel.eventLoop().scheduleWithFixedDelay(() -> runTask(this::runTimer), 1, 1, TimeUnit.SECONDS);
        var _ = channel.closeFuture().addListener(_ -> {
            timer.cancel(false);
            session.closeSession();
        });
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
        receivedBytes += Math.clamp(frame.content().readableBytes(), MIN_FRAME_COST_BYTES, MAX_FRAME_COST_BYTES);
        channel.config().setAutoRead(receivedBytes <= MAX_BYTES_PER_SECOND);
        switch (frame) {
            case TextWebSocketFrame text -> session.receiveText(text.text());
            case PingWebSocketFrame ping ->
                sendFrame(new PongWebSocketFrame(ping.content().retain()));
            case CloseWebSocketFrame close -> {
                var _ = channel.writeAndFlush(close.retain()).addListener(ChannelFutureListener.CLOSE);
            }
            default -> {}
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        handleFailure(cause);
    }

    @Override
    public void execute(Runnable task) {
        channel.eventLoop().execute(() -> runTask(task));
    }

    @Override
    public long getMonotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    @Override
    public void sendText(String text) {
        sendFrame(new TextWebSocketFrame(text));
    }

    /** Closes below the TLS handler, which would first try to send what is queued. */
    @Override
    public void closeConnection() {
        if (channel.isOpen()) {
            var _ = channel.pipeline().firstContext().close();
        }
    }

    private void sendFrame(WebSocketFrame frame) {
        if (channel.isWritable()) {
            var _ = channel.writeAndFlush(frame).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        } else {
            frame.release();
            execute(this::closeConnection);
        }
    }

    private void runTimer() {
        receivedBytes = Math.max(0, receivedBytes - MAX_BYTES_PER_SECOND);
        channel.config().setAutoRead(receivedBytes <= MAX_BYTES_PER_SECOND);
        session.advanceSession();
    }

    private void runTask(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException e) {
            handleFailure(e);
        }
    }

    private static boolean isTooLong(Throwable cause) {
        return cause instanceof TooLongFrameException
                || (cause instanceof CorruptedWebSocketFrameException corrupted
                        && corrupted.closeStatus().equals(WebSocketCloseStatus.MESSAGE_TOO_BIG));
    }

    private void handleFailure(Throwable cause) {
        boolean isPeerFailure =
                (cause instanceof IOException || cause instanceof DecoderException) && !isTooLong(cause);
        (isPeerFailure ? LOG.atDebug() : LOG.atWarn())
                .setCause(cause)
                .log("Closing the connection of deviceId={}", deviceId);
        closeConnection();
    }
}
