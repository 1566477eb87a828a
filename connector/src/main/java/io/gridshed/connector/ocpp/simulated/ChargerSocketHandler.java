package io.gridshed.connector.ocpp.simulated;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import com.google.common.net.UrlEscapers;
import io.gridshed.connector.ocpp.OcppVersion;
import io.gridshed.protocol.credential.DeviceCredentials;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.util.Base64;
import java.util.List;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The charger's side of a WebSocket. Any refusal or error closes the connection. */
public final class ChargerSocketHandler extends SimpleChannelInboundHandler<WebSocketFrame> {
    private static final Logger LOG = LoggerFactory.getLogger(ChargerSocketHandler.class);
    private static final int MAX_RESPONSE_LENGTH = 4096;

    /** Is called on an I/O thread. */
    public interface Listener {
        void onOpened();

        void onPong();

        /** @param earliestArrivalMicros the reference time before which {@code text} was not in the socket */
        void onText(String text, long earliestArrivalMicros);
    }

    private final LongSupplier drainedMicros;
    private final Listener listener;

    private ChargerSocketHandler(LongSupplier drainedMicros, Listener listener) {
        this.drainedMicros = drainedMicros;
        this.listener = listener;
    }

    /** Returns the handlers that follow the TLS handler. */
    public static List<ChannelHandler> createHandlers(
            String host,
            int port,
            DeviceCredentials credentials,
            OcppVersion version,
            LongSupplier drainedMicros,
            Listener listener) {
        String login = credentials.deviceId() + ":" + credentials.formatKey();
        var config = WebSocketClientProtocolConfig.newBuilder()
                .webSocketUri("wss://" + HostAndPort.fromParts(host, port) + "/ocpp/"
                        + UrlEscapers.urlPathSegmentEscaper().escape(credentials.deviceId()))
                .dropPongFrames(false)
                .subprotocol(version.getSubprotocol())
                .customHeaders(new DefaultHttpHeaders()
                        .set(
                                HttpHeaderNames.AUTHORIZATION,
                                "Basic " + Base64.getEncoder().encodeToString(login.getBytes(UTF_8))))
                .build();
        return List.of(
                new HttpClientCodec(),
                new HttpObjectAggregator(MAX_RESPONSE_LENGTH),
                new WebSocketClientProtocolHandler(config),
                new ChargerSocketHandler(drainedMicros, listener));
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event == WebSocketClientProtocolHandler.ClientHandshakeStateEvent.HANDSHAKE_COMPLETE) {
            listener.onOpened();
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
        if (frame instanceof TextWebSocketFrame text) {
            listener.onText(text.text(), drainedMicros.getAsLong());
        } else if (frame instanceof PongWebSocketFrame) {
            listener.onPong();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("Closing a charger's connection after {}", cause.toString());
        var _ = context.close();
    }
}
