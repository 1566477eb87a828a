package io.gridshed.connector.ocpp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import io.gridshed.connector.api.DeviceProfile;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.server.node.ConnectionBudget;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketHandshakeException;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Checks a charger's URL, password and subprotocol, and then upgrades its connection to a WebSocket. */
final class UpgradeHandler extends SimpleChannelInboundHandler<FullHttpRequest> {

    private static final String PATH_PREFIX = "/ocpp/";
    private static final String BASIC_PREFIX = "Basic ";

    /** Holds the last message of a charge of a day with a sample every 20 s, from a charger that refuses to leave those out. */
    private static final int MAX_MESSAGE_LENGTH = 2 << 20;

    private static final int KEY_LENGTH = 16;

    private final OcppContext shared;
    private final ConnectionBudget<Channel> budget;
    private boolean hasRequest;
    private String requestPath = "";

    UpgradeHandler(OcppContext shared, ConnectionBudget<Channel> budget) {
        this.shared = shared;
        this.budget = budget;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
        if (hasRequest || request.decoderResult().isFailure()) {
            refuseRequest(context, HttpResponseStatus.BAD_REQUEST, "Expected one WebSocket upgrade request");
            return;
        }
        hasRequest = true;
        String path = new QueryStringDecoder(request.uri()).path();
        requestPath = path;
        if (!path.startsWith(PATH_PREFIX)) {
            refuseRequest(context, HttpResponseStatus.NOT_FOUND, "The path must be /ocpp/DEVICE_ID");
            return;
        }
        String authorization = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
        String pathId = path.substring(PATH_PREFIX.length());
        // A charger appends a slash and its identifier to a URL that may end with a slash.
        String deviceId =
                pathId.startsWith("/") && parsePassword(authorization, pathId) == null ? pathId.substring(1) : pathId;
        String password = parsePassword(authorization, deviceId);
        OcppVersion version = selectVersion(request);
        if (version == null) {
            refuseRequest(
                    context,
                    HttpResponseStatus.BAD_REQUEST,
                    "Sec-WebSocket-Protocol must include ocpp1.6 or ocpp2.0.1");
            return;
        }
        FullHttpRequest upgradeRequest = request.replace(Unpooled.EMPTY_BUFFER);
        upgradeRequest.headers().set(HttpHeaderNames.SEC_WEBSOCKET_PROTOCOL, version.getSubprotocol());
        CompletableFuture<Optional<DeviceProfile>> authentication = password == null
                ? CompletableFuture.completedFuture(Optional.empty())
                : shared.link().authenticateDevice(deviceId, password);
        var _ = authentication.whenCompleteAsync(
                (profile, failure) -> {
                    if (failure != null) {
                        refuseRequest(
                                context,
                                HttpResponseStatus.SERVICE_UNAVAILABLE,
                                "The region cannot check the password now");
                    } else if (profile.isEmpty()) {
                        refuseRequest(
                                context,
                                HttpResponseStatus.UNAUTHORIZED,
                                "Basic authentication needs the path's DEVICE_ID and its key");
                    } else if (profile.get().deviceType() != DeviceType.EV_CHARGER) {
                        refuseRequest(
                                context,
                                HttpResponseStatus.FORBIDDEN,
                                "The device is not enrolled with device_type=ev_charger");
                    } else if (shared.link().findRegionTime().isEmpty() || !budget.tryActivate(context.channel())) {
                        refuseRequest(
                                context,
                                HttpResponseStatus.SERVICE_UNAVAILABLE,
                                "This process is starting or at its connection limit");
                    } else {
                        upgradeConnection(context, upgradeRequest, version, profile.get());
                    }
                },
                context.executor());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        shared.metrics().counter("gridshed.ocpp.failed.handshakes").increment();
        OcppContext.logSample(
                "handshake",
                "The handshake of address={} failed: {}",
                context.channel().remoteAddress(),
                quoteText(cause.toString()));
        var _ = context.close();
    }

    private void upgradeConnection(
            ChannelHandlerContext context, FullHttpRequest request, OcppVersion version, DeviceProfile profile) {
        try {
            var _ = new WebSocketServerHandshaker13(
                            request.uri(), version.getSubprotocol(), /* allowExtensions= */ false, MAX_MESSAGE_LENGTH)
                    .handshake(context.channel(), request)
                    .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        } catch (WebSocketHandshakeException _) {
            refuseRequest(context, HttpResponseStatus.BAD_REQUEST, "The request is not a WebSocket upgrade");
            return;
        }
        context.pipeline()
                .remove(this)
                .addLast(
                        new WebSocketFrameAggregator(MAX_MESSAGE_LENGTH),
                        new ChargerConnection(shared, version, profile, context.channel()));
    }

    /** Returns the first supported version in the charger's order of preference. */
    private static @Nullable OcppVersion selectVersion(FullHttpRequest request) {
        String offered = String.join(",", request.headers().getAll(HttpHeaderNames.SEC_WEBSOCKET_PROTOCOL));
        return Splitter.on(',')
                .trimResults()
                .splitToStream(offered)
                .flatMap(name -> Arrays.stream(OcppVersion.values())
                        .filter(version -> version.getSubprotocol().equals(name)))
                .findFirst()
                .orElse(null);
    }

    /** Returns the key in lowercase hexadecimal. OCPP 1.6 lets a charger send the bytes that those digits stand for. */
    private static @Nullable String parsePassword(String authorization, String deviceId) {
        if (!authorization.regionMatches(/* ignoreCase= */ true, 0, BASIC_PREFIX, 0, BASIC_PREFIX.length())) {
            return null;
        }
        byte[] credentials;
        try {
            credentials = Base64.getDecoder()
                    .decode(authorization.substring(BASIC_PREFIX.length()).strip());
        } catch (IllegalArgumentException _) {
            return null;
        }
        byte[] prefix = (deviceId + ":").getBytes(UTF_8);
        if (Arrays.mismatch(prefix, credentials) != prefix.length) {
            return null;
        }
        byte[] password = Arrays.copyOfRange(credentials, prefix.length, credentials.length);
        return password.length == KEY_LENGTH
                ? HexFormat.of().formatHex(password)
                : Ascii.toLowerCase(new String(password, UTF_8));
    }

    private void refuseRequest(ChannelHandlerContext context, HttpResponseStatus status, String message) {
        shared.metrics()
                .counter(
                        "gridshed.ocpp.refused.logins",
                        "status",
                        status.codeAsText().toString())
                .increment();
        OcppContext.logSample(
                status.toString(),
                "Refused the login of address={} at path={} with status={}: {}",
                context.channel().remoteAddress(),
                quoteText(requestPath),
                status.code(),
                message);
        var response =
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.copiedBuffer(message + "\n", UTF_8));
        HttpUtil.setContentLength(response, response.content().readableBytes());
        HttpUtil.setKeepAlive(response, false);
        if (status.equals(HttpResponseStatus.UNAUTHORIZED)) {
            response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"ocpp\"");
        }
        var _ = context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
    }

    /** Keeps a peer's text on one line of the log. */
    private static TextNode quoteText(String text) {
        return new TextNode(Ascii.truncate(text, 200, "..."));
    }
}
