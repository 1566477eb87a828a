package io.gridshed.simulator.fleet.cloud;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.common.base.Strings;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.gridshed.connector.cloud.HttpVendorApi;
import io.gridshed.connector.cloud.VendorApi;
import io.gridshed.simulator.history.ReferenceClock;
import io.gridshed.simulator.random.RandomStream;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Serves a {@link VendorCloud} over HTTP, with its quota, its errors and its outages. It accepts any bearer token. */
public final class CloudServer implements Closeable {
    /** A delayed request is processed after its client's timeout, and after that client's next requests. */
    private static final Duration PROCESSING_DELAY = Duration.ofSeconds(8);

    private enum Fault {
        NONE,
        ERROR_BEFORE_EFFECT,
        ERROR_AFTER_EFFECT,
        DELAY
    }

    private final VendorCloud cloud;
    private final HttpServer server;
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final RateLimiter quota;
    private final RandomStream random;
    private volatile long outageEndMicros;

    public CloudServer(VendorCloud cloud, InetSocketAddress address, long seed) throws IOException {
        this.cloud = cloud;
        quota = RateLimiter.create(cloud.getSettings().requestsPerSecond());
        random = new RandomStream(seed, cloud.getSettings().name().hashCode(), "cloud_errors");
        server = HttpServer.create(address, 0, "/", this::handleExchange);
        server.setExecutor(executor);
        server.start();
    }

    public String getName() {
        return cloud.getSettings().name();
    }

    /** Answers every request with 503 for {@code duration}. Commands that are already queued still reach their devices. */
    public void startOutage(Duration duration) {
        outageEndMicros = ReferenceClock.getMicros() + duration.toMillis() * 1000;
    }

    @Override
    public void close() {
        server.stop(0);
        executor.shutdownNow();
    }

    private void handleExchange(HttpExchange exchange) throws IOException {
        try (exchange) {
            byte[] body = exchange.getRequestBody().readAllBytes();
            if (!requireNonNullElse(exchange.getRequestHeaders().getFirst("Authorization"), "")
                    .startsWith("Bearer ")) {
                exchange.sendResponseHeaders(401, -1);
            } else if (ReferenceClock.getMicros() < outageEndMicros) {
                exchange.sendResponseHeaders(503, -1);
            } else if (quota.tryAcquire()) {
                answerRequest(exchange, body, drawFault());
            } else {
                exchange.getResponseHeaders().set("Retry-After", "1");
                exchange.sendResponseHeaders(429, -1);
            }
        }
    }

    private void answerRequest(HttpExchange exchange, byte[] body, Fault fault) throws IOException {
        if (fault == Fault.DELAY) {
            Uninterruptibles.sleepUninterruptibly(PROCESSING_DELAY);
        }
        try {
            Object response =
                    fault == Fault.ERROR_BEFORE_EFFECT ? Map.of() : processRequest(exchange.getRequestURI(), body);
            boolean hasFailed = fault == Fault.ERROR_BEFORE_EFFECT || fault == Fault.ERROR_AFTER_EFFECT;
            sendJson(exchange, hasFailed ? 500 : 200, hasFailed ? Map.of() : response);
        } catch (IllegalArgumentException | JsonProcessingException e) {
            sendJson(exchange, 400, Map.of("error", String.valueOf(e.getMessage())));
        }
    }

    private Object processRequest(URI uri, byte[] body) throws IOException {
        return switch (uri.getPath()) {
            case HttpVendorApi.COMMANDS_PATH -> {
                cloud.sendCommand(HttpVendorApi.MAPPER.readValue(body, VendorApi.BatchCommand.class));
                yield Map.of();
            }
            case HttpVendorApi.CHANGES_PATH ->
                cloud.listChanges(Strings.nullToEmpty(uri.getQuery()).replaceFirst("^cursor=", ""));
            case HttpVendorApi.USAGE_PATH ->
                cloud.queryUsage(HttpVendorApi.MAPPER.readValue(body, VendorApi.UsageQuery.class));
            default -> throw new IllegalArgumentException("Unknown path=" + uri.getPath());
        };
    }

    private synchronized Fault drawFault() {
        return random.nextDouble() < cloud.getSettings().errorFraction()
                ? Fault.values()[random.nextInt(1, Fault.values().length)]
                : Fault.NONE;
    }

    private static void sendJson(HttpExchange exchange, int statusCode, Object value) throws IOException {
        byte[] body = HttpVendorApi.MAPPER.writeValueAsBytes(value);
        exchange.getResponseHeaders().set("Content-Type", "application/json");
        exchange.sendResponseHeaders(statusCode, body.length);
        exchange.getResponseBody().write(body);
    }
}
