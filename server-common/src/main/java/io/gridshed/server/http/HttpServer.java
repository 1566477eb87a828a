package io.gridshed.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.google.common.io.ByteStreams;
import io.gridshed.client.auth.Principal;
import io.gridshed.client.config.KeyFiles;
import io.gridshed.client.config.NodePort;
import io.gridshed.client.http.MediaTypes;
import io.gridshed.client.http.Problem;
import io.gridshed.client.http.ProblemType;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.format.Mappers;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.auth.TokenRevocations;
import io.gridshed.server.console.ConsoleFiles;
import io.gridshed.server.node.ConnectionBudget;
import io.gridshed.server.node.NodeContext;
import io.javalin.Javalin;
import io.javalin.compression.CompressionStrategy;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.javalin.http.HttpResponseException;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpHeaderValue;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** A node's HTTPS server. It authenticates and authorizes each request, and reports every error as a problem. */
public final class HttpServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HttpServer.class);
    private static final ObjectWriter JSON_WRITER = Mappers.JSON.writerWithDefaultPrettyPrinter();
    private static final long MIN_DISCARD_LIMIT_BYTES = 64 << 20;
    private static final int ACCEPT_QUEUE_LENGTH = 1024;
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration BODY_QUEUE_TIMEOUT = Duration.ofSeconds(10);

    private final TokenGuard tokenGuard;
    private final BodyBudget bodyBudget = new BodyBudget(Runtime.getRuntime().maxMemory(), BODY_QUEUE_TIMEOUT);
    private final MeterRegistry metrics;
    private final HttpConnections connections;
    private final Javalin javalin;

    private HttpServer(
            NodeContext context,
            TokenGuard tokenGuard,
            List<Route> routes,
            Supplier<ConnectionBudget.Limits> connectionLimits) {
        this.tokenGuard = tokenGuard;
        metrics = context.metrics();
        connections = new HttpConnections(context.timeSource(), connectionLimits);
        javalin = Javalin.create(config -> {
            config.startup.showJavalinBanner = false;
            config.startup.showOldJavalinVersionWarning = false;
            config.concurrency.useVirtualThreads = true;
            config.http.prefer405over404 = true;
            config.http.compressionStrategy = CompressionStrategy.NONE;
            addTlsConnector(config, context);
            config.jetty.modifyServer(jetty -> jetty.setErrorHandler(new ProtocolErrorHandler()));
            config.jetty.modifyServletContextHandler(
                    handler -> handler.addFilter(HttpServer::hideAsyncState, "/*", EnumSet.of(DispatcherType.REQUEST)));
            config.routes.exception(Exception.class, HttpServer::sendProblem);
            config.routes.exception(HttpResponseException.class, HttpServer::sendProblem);
            for (Route route : routes) {
                config.routes.addHttpHandler(
                        HandlerType.findOrCreate(route.method()),
                        route.path(),
                        exchange -> serveRequest(route, exchange));
                if (route.method().equals("GET")) {
                    // Javalin would answer 200 without running the handler. Jetty drops the body.
                    config.routes.head(route.path(), exchange -> serveRequest(route, exchange));
                }
            }
        });
    }

    /**
     * Serves {@code routes}, those of {@link NodeRoutes} and the console on the node's HTTPS port.
     *
     * @param logs the node's replicated logs by name; the node is ready when they all are
     */
    public static HttpServer startServer(
            NodeContext context, Map<String, ReplicatedLog> logs, TokenRevocations revocations, List<Route> routes) {
        return startServer(
                context,
                logs,
                revocations,
                routes,
                () -> context.node().isCenter()
                        ? ConnectionBudget.Limits.computeCenterLimits(ConnectionBudget.readOpenFileLimit())
                        : ConnectionBudget.Limits.computeHttpsLimits(ConnectionBudget.readOpenFileLimit()));
    }

    static HttpServer startServer(
            NodeContext context,
            Map<String, ReplicatedLog> logs,
            TokenRevocations revocations,
            List<Route> routes,
            Supplier<ConnectionBudget.Limits> connectionLimits) {
        var tokenGuard = new TokenGuard(context, revocations, logs);
        var admission = new RequestAdmission(RunQueue::isCongested);
        List<Route> limitedRoutes = routes.stream().map(admission::limitRoute).toList();
        List<Route> allRoutes = new ArrayList<>(NodeRoutes.addTo(limitedRoutes, context, logs));
        allRoutes.addAll(ConsoleFiles.createRoutes(context.node().site()));
        var server = new HttpServer(context, tokenGuard, allRoutes, connectionLimits);
        // Prometheus sees no increase in a series whose first sample is already 1.
        allRoutes.forEach(route -> server.registerTimer(route, 500));
        server.javalin.start();
        server.connections.scheduleChecks(server.javalin.jettyServer().server().getScheduler());
        return server;
    }

    @Override
    public void close() {
        javalin.stop();
    }

    /** Formats a response for a terminal: indented, with a final line break. */
    static byte[] formatJson(Object value) throws JsonProcessingException {
        return (JSON_WRITER.writeValueAsString(value) + "\n").getBytes(UTF_8);
    }

    /** No handler is asynchronous, but Jetty reports an aborted response as such, and Javalin then logs an error. */
    private static void hideAsyncState(ServletRequest request, ServletResponse response, FilterChain chain)
            throws IOException, ServletException {
        chain.doFilter(
                new HttpServletRequestWrapper((HttpServletRequest) request) {
                    @Override
                    public boolean isAsyncStarted() {
                        return false;
                    }
                },
                response);
    }

    private void addTlsConnector(JavalinConfig config, NodeContext context) {
        String nodeId = context.node().id();
        var tls = new SslContextFactory.Server();
        tls.setSslContext(KeyFiles.createServerContext(
                context.secrets().getNodeCertificateFile(nodeId),
                context.secrets().getNodeKeyFile(nodeId)));
        InetSocketAddress address = context.node().getBindAddress(NodePort.HTTPS);
        config.jetty.addConnector((server, http) -> {
            // The node has one certificate, and the client checks its names.
            http.addCustomizer(new SecureRequestCustomizer(/* sniHostCheck= */ false));
            var tlsFactory = new TlsConnectionFactory(tls, connections);
            var connector = new ServerConnector(server, 1, 1, tlsFactory, new HttpConnectionFactory(http));
            connector.setHost(address.getHostString());
            connector.setPort(address.getPort());
            connector.setAcceptQueueSize(ACCEPT_QUEUE_LENGTH);
            connector.setIdleTimeout(IDLE_TIMEOUT.toMillis());
            return connector;
        });
    }

    private void serveRequest(Route route, Context exchange) {
        Timer.Sample sample = Timer.start(metrics);
        exchange.header("X-Content-Type-Options", "nosniff")
                .header("Cache-Control", "no-store")
                .header("Content-Security-Policy", ConsoleFiles.CONTENT_SECURITY_POLICY);
        TransferDeadline deadline = connections.startDeadline(exchange);
        long maxDiscardedBytes = 0;
        try {
            Principal principal = tokenGuard.authorizeRequest(route, exchange);
            if (principal != null) {
                connections.startRequest(exchange, route);
            }
            maxDiscardedBytes = Math.max(route.maxBodyBytes(), MIN_DISCARD_LIMIT_BYTES);
            checkQueryParameters(route, exchange);
            exchange.contentType(route.responseContent().mediaType());
            handleRequest(route, exchange, principal, deadline);
        } catch (IOException | RuntimeException e) {
            discardBody(exchange, deadline, maxDiscardedBytes);
            sendProblem(e, exchange);
        } finally {
            connections.finishRequest(exchange);
        }
        sample.stop(registerTimer(route, exchange.statusCode()));
    }

    /**
     * A body that fits in memory is complete before the handler takes a permit. The token is confirmed after the body,
     * since its client could otherwise choose the content after the revocation.
     */
    private void handleRequest(Route route, Context exchange, @Nullable Principal principal, TransferDeadline deadline)
            throws IOException {
        Runnable confirmToken = () -> tokenGuard.confirmToken(route, exchange, principal);
        Runnable checkFileEnd = () -> {
            confirmToken.run();
            HttpConnections.checkClientWaiting(exchange);
        };
        long contentLength = exchange.req().getContentLengthLong();
        boolean isStreamed = route.maxBodyBytes() > Route.MAX_JSON_BODY_BYTES;
        if (isStreamed) {
            confirmToken.run();
        }
        InputStream input = route.method().equals("GET")
                ? InputStream.nullInputStream()
                : new LimitedBody(
                        deadline.wrapInput(exchange.bodyInputStream()),
                        contentLength,
                        route.maxBodyBytes(),
                        isStreamed ? checkFileEnd : () -> {});
        if (isStreamed) {
            writeResponse(route, exchange, input, principal, deadline);
            return;
        }
        try (BodyBudget.Body body = bodyBudget.readBody(route, input, contentLength)) {
            confirmToken.run();
            writeResponse(route, exchange, new ByteArrayInputStream(body.bytes()), principal, deadline);
        }
    }

    /** Only CSV exports are large enough for the link to limit them. */
    private static void writeResponse(
            Route route, Context context, InputStream input, @Nullable Principal principal, TransferDeadline deadline)
            throws IOException {
        context.attribute(JavalinExchange.BODY_ATTRIBUTE, input);
        String mediaType = route.responseContent().mediaType();
        // Jetty omits the chunks on a closing connection, and without the last one a client cannot detect a cut.
        if (!mediaType.equals(MediaTypes.JSON) && HttpVersion.HTTP_1_1.is(context.protocol())) {
            context.header(HttpHeader.TRANSFER_ENCODING.asString(), HttpHeaderValue.CHUNKED.asString());
        }
        var request = new Request(context, route, principal);
        OutputStream output = deadline.wrapOutput(context.res().getOutputStream());
        if (mediaType.equals(MediaTypes.CSV) && CompressedResponse.isAccepted(context)) {
            var body = new CompressedResponse(context, output);
            route.handler().handleRequest(request, body);
            body.finishBody();
        } else {
            route.handler().handleRequest(request, output);
        }
    }

    private Timer registerTimer(Route route, int statusCode) {
        return metrics.timer(
                "gridshed.http.requests",
                "method",
                route.method(),
                "route",
                route.path(),
                "status",
                Integer.toString(statusCode));
    }

    private static void checkQueryParameters(Route route, Context exchange) {
        for (String name : exchange.queryParamMap().keySet()) {
            // An identity provider redirects to the console with parameters of its own choice.
            if (!route.queryParameters().containsKey(name) && !route.path().equals("/")) {
                throw new InvalidInputException("unknown query parameter '%s'; expected one of %s"
                        .formatted(name, route.queryParameters().keySet()));
            }
        }
    }

    /** Closing a connection with unread data resets it, and a client that is still sending would lose the problem. */
    private static void discardBody(Context exchange, TransferDeadline deadline, long maxBytes) {
        if (exchange.req().getContentLengthLong() > maxBytes) {
            return;
        }
        try {
            ByteStreams.exhaust(ByteStreams.limit(deadline.wrapInput(exchange.bodyInputStream()), maxBytes));
        } catch (IOException e) {
            LOG.debug("Cannot read the rest of {} {}", exchange.method(), exchange.path(), e);
        }
    }

    private static void sendProblem(Exception failure, Context exchange) {
        if (exchange.res().isCommitted()) {
            // Without the final chunk, the client cannot take the truncated body for a complete one.
            LOG.atLevel(failure instanceof EofException ? Level.DEBUG : Level.WARN)
                    .log("Aborting the response to {} {}: {}", exchange.method(), exchange.path(), failure.toString());
            ServletContextRequest.getServletContextRequest(exchange.req())
                    .getServletChannel()
                    .abort(failure);
            return;
        }
        Problem problem = Problems.fromException(failure);
        exchange.res().resetBuffer();
        if (problem.hasType(ProblemType.UNAUTHENTICATED)) {
            exchange.header("WWW-Authenticate", "Bearer");
        }
        if (problem.hasType(ProblemType.OVERLOADED)) {
            exchange.header("Retry-After", "1");
        }
        exchange.status(problem.status()).contentType(Problem.MEDIA_TYPE);
        try {
            exchange.res().getOutputStream().write(formatJson(problem));
        } catch (IOException e) {
            LOG.debug("The client of {} {} has disconnected", exchange.method(), exchange.path(), e);
        }
    }
}
