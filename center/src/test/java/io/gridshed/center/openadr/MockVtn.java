package io.gridshed.center.openadr;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.gridshed.api.config.ClusterSecrets;
import io.gridshed.api.config.KeyFiles;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** An outside server with one program, {@code p1}, whose answers a test controls. */
final class MockVtn implements Closeable {
    final Map<String, JsonNode> events = new ConcurrentSkipListMap<>();
    final List<JsonNode> reports = new CopyOnWriteArrayList<>();

    /** Left out of lists, as when pages shift. */
    final Set<String> unlistedIds = ConcurrentHashMap.newKeySet();

    /** Requests whose method and path start with this take effect, and get status 500. */
    volatile String failingPrefix = "none";

    volatile String accessToken = "first";

    private final HttpsServer server;

    MockVtn(ClusterSecrets secrets) throws IOException {
        server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setHttpsConfigurator(new HttpsConfigurator(KeyFiles.createServerContext(
                secrets.getNodeCertificateFile("center-1"), secrets.getNodeKeyFile("center-1"))));
        server.createContext("/", this::handleExchange);
        server.start();
    }

    String getBaseUrl() {
        return "https://127.0.0.1:" + server.getAddress().getPort();
    }

    void putEvent(String id, Instant modified, ObjectNode document) {
        events.put(id, document.put("id", id).put("modificationDateTime", modified.toString()));
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void handleExchange(HttpExchange exchange) throws IOException {
        try (exchange) {
            String operation =
                    exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath();
            if (!operation.contains("/auth/")
                    && !("Bearer " + accessToken)
                            .equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
                exchange.sendResponseHeaders(401, -1);
                return;
            }
            boolean isFailing = operation.startsWith(failingPrefix);
            Object body = createBody(operation, exchange);
            exchange.sendResponseHeaders(isFailing ? 500 : body == null ? 404 : 200, 0);
            exchange.getResponseBody().write(Documents.MAPPER.writeValueAsBytes(body));
        }
    }

    private Object createBody(String operation, HttpExchange exchange) throws IOException {
        return switch (operation) {
            case "GET /auth/server" -> Map.of("tokenURL", getBaseUrl() + "/auth/token");
            case "POST /auth/token" -> Map.of("access_token", accessToken, "token_type", "Bearer");
            case "GET /programs" -> List.of(Map.of("id", "p1", "programName", "emergency"));
            case "GET /events" ->
                events.values().stream()
                        .filter(event -> !unlistedIds.contains(event.get("id").asText()))
                        .skip(Long.parseLong(
                                Forms.parseForm(exchange.getRequestURI().getRawQuery())
                                        .get("skip")))
                        .limit(50)
                        .toList();
            case "GET /reports" -> reports;
            case "POST /reports" -> {
                reports.add(Documents.MAPPER
                        .readValue(exchange.getRequestBody(), ObjectNode.class)
                        .put("id", "r" + reports.size()));
                yield reports.getLast();
            }
            default -> events.get(operation.substring("GET /events/".length()));
        };
    }
}
