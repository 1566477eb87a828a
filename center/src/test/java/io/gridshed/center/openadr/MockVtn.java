package io.gridshed.center.openadr;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.config.KeyFiles;
import io.gridshed.server.openadr.OpenAdrJson;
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
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** An outside server with one program, {@code p1}, whose answers a test controls. */
final class MockVtn implements Closeable {
    final Map<String, JsonNode> events = new ConcurrentSkipListMap<>();
    final List<JsonNode> reports = new CopyOnWriteArrayList<>();

    /** Left out of lists, as when pages shift. */
    final Set<String> unlistedIds = ConcurrentHashMap.newKeySet();

    /** Requests whose method and path start with this take effect, and get {@link #failureStatus}. */
    volatile String failingPrefix = "none";

    volatile int failureStatus = 500;

    /** Listed, but answered with 404 by identifier. */
    final Set<String> deniedIds = ConcurrentHashMap.newKeySet();

    volatile String accessToken = "first";

    volatile int pageSize = 50;

    /** The status of a list of VENs or resources. */
    volatile int grantStatus = 200;

    /** The targets of the client's one resource. */
    final List<String> grantedTargets = new CopyOnWriteArrayList<>();

    volatile String tokenUrl;

    /** Receives the method and path of each request before it is answered. */
    volatile Consumer<String> beforeRequest = _ -> {};

    volatile Object program = Map.of("id", "p1", "programName", "emergency");

    /** The client's resources besides the first, which have no targets. */
    volatile int extraResourceCount;

    private final HttpsServer server;

    MockVtn(ClusterSecrets secrets) throws IOException {
        server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setHttpsConfigurator(new HttpsConfigurator(KeyFiles.createServerContext(
                secrets.getNodeCertificateFile("center-1"), secrets.getNodeKeyFile("center-1"))));
        server.createContext("/", this::handleExchange);
        tokenUrl = getBaseUrl() + "/auth/token";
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
            beforeRequest.accept(operation);
            if (!operation.contains("/auth/")
                    && !("Bearer " + accessToken)
                            .equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
                exchange.sendResponseHeaders(401, -1);
                return;
            }
            boolean isFailing = operation.startsWith(failingPrefix);
            Object body = createBody(operation, exchange);
            int successStatus = operation.matches("GET /(vens|resources)") ? grantStatus : 200;
            exchange.sendResponseHeaders(isFailing ? failureStatus : body == null ? 404 : successStatus, 0);
            exchange.getResponseBody().write(OpenAdrJson.MAPPER.writeValueAsBytes(body));
        }
    }

    private Object createBody(String operation, HttpExchange exchange) throws IOException {
        return switch (operation) {
            case "GET /auth/server" -> Map.of("tokenURL", tokenUrl);
            case "POST /auth/token" -> Map.of("access_token", accessToken, "token_type", "Bearer");
            case "GET /programs" -> List.of(program);
            case "GET /vens" -> List.of(Map.of("id", "v1", "targets", List.of("utility")));
            case "GET /resources" -> listResources(exchange.getRequestURI().getQuery());
            case "GET /events" -> listEvents(exchange.getRequestURI().getQuery());
            case "GET /reports" -> reports;
            case "POST /reports" -> {
                reports.add(OpenAdrJson.MAPPER
                        .readValue(exchange.getRequestBody(), ObjectNode.class)
                        .put("id", "r" + reports.size()));
                yield reports.getLast();
            }
            default -> {
                JsonNode event = events.get(operation.substring("GET /events/".length()));
                yield event == null || deniedIds.contains(event.get("id").asText())
                        ? null
                        : hideTargets(event, List.of());
            }
        };
    }

    private List<Map<String, Object>> listResources(String query) {
        return IntStream.rangeClosed(Integer.parseInt(getValues(query, "skip").getFirst()), extraResourceCount)
                .limit(1000)
                .mapToObj(index ->
                        Map.<String, Object>of("id", "r" + index, "targets", index == 0 ? grantedTargets : List.of()))
                .toList();
    }

    private List<JsonNode> listEvents(String query) {
        List<String> requestedTargets = getValues(query, "targets");
        return events.values().stream()
                .filter(event -> !unlistedIds.contains(event.get("id").asText()))
                .filter(event -> event.path("targets").isEmpty() == requestedTargets.isEmpty())
                .map(event -> hideTargets(event, requestedTargets))
                .filter(event -> requestedTargets.isEmpty() || event.has("targets"))
                .skip(Long.parseLong(getValues(query, "skip").getFirst()))
                .limit(pageSize)
                .toList();
    }

    private static JsonNode hideTargets(JsonNode event, List<String> requestedTargets) {
        ObjectNode result = event.<ObjectNode>deepCopy().without("targets");
        event.path("targets")
                .valueStream()
                .filter(target -> requestedTargets.contains(target.asText()))
                .forEach(target -> result.withArrayProperty("targets").add(target));
        return result;
    }

    private static List<String> getValues(String query, String name) {
        return Splitter.on('&')
                .splitToStream(query)
                .filter(parameter -> parameter.startsWith(name + "="))
                .map(parameter -> parameter.substring(name.length() + 1))
                .toList();
    }
}
