package io.gridshed.connector.vtn;

import static io.gridshed.files.format.Checks.checkInput;
import static io.gridshed.server.openadr.OpenAdrJson.BASE_PATH;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import io.gridshed.client.http.Problem;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import io.gridshed.connector.api.CellUnavailableException;
import io.gridshed.files.format.Mappers;
import io.gridshed.server.http.LimitedHttpsPort;
import io.gridshed.server.http.Problems;
import io.gridshed.server.openadr.Forms;
import io.gridshed.server.openadr.Messages;
import io.gridshed.server.openadr.OpenAdrJson;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HttpResponseException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The routes that a VEN needs in pull mode. It may write only reports. */
record VtnRoutes(LimitedHttpsPort port, VenTokens tokens, VenObjects objects, VenReports reports) {
    private static final String BEARER_PREFIX = "Bearer ";

    /** Each is a query parameter that a list's field of the same name must equal. */
    private static final List<String> FILTERS = List.of("programID", "venID", "venName", "resourceName");

    @FunctionalInterface
    private interface ObjectSource {
        Stream<ObjectNode> streamObjects(boolean isFirstPage) throws InterruptedException;
    }

    void addRoutes(RoutesConfig routes) {
        routes.get(
                BASE_PATH + "/auth/server",
                exchange -> sendJson(
                        exchange,
                        200,
                        Map.of("tokenURL", URI.create(exchange.url()).resolve("token"))));
        routes.post(BASE_PATH + "/auth/token", this::issueToken);
        addCollection(routes, "/programs", _ -> objects.streamPrograms());
        addCollection(routes, "/vens", _ -> objects.streamVens());
        addCollection(routes, "/resources", _ -> objects.streamResources());
        addCollection(routes, "/events", objects::streamEvents);
        routes.post(BASE_PATH + "/reports", requireToken(exchange -> {
            var report = OpenAdrJson.parseDocument(
                    OpenAdrJson.MAPPER.readTree(exchange.bodyAsBytes()), Messages.Report.class);
            sendJson(exchange, 201, objects.createReport(reports.applyReport(report)));
        }));
        routes.exception(Exception.class, VtnRoutes::sendProblem);
        routes.exception(HttpResponseException.class, VtnRoutes::sendProblem);
    }

    private void addCollection(RoutesConfig routes, String path, ObjectSource source) {
        routes.get(BASE_PATH + path, requireToken(exchange -> {
            int skipCount = parseCount(exchange, "skip", 0, Integer.MAX_VALUE);
            int limit = parseCount(exchange, "limit", OpenAdrJson.PAGE_SIZE, OpenAdrJson.PAGE_SIZE);
            Map<String, List<String>> query = exchange.queryParamMap();
            sendJson(
                    exchange,
                    200,
                    source.streamObjects(skipCount == 0)
                            .filter(object -> matchesQuery(object, query))
                            .skip(skipCount)
                            .limit(limit)
                            .toList());
        }));
        routes.get(BASE_PATH + path + "/{id}", requireToken(exchange -> {
            String id = exchange.pathParam("id");
            sendJson(
                    exchange,
                    200,
                    source.streamObjects(false)
                            .filter(object -> object.path("id").asText().equals(id))
                            .findAny()
                            .orElseThrow(() -> new ProblemException(
                                    ProblemType.NOT_FOUND.createProblem("No object has this identifier"))));
        }));
    }

    private void issueToken(Context exchange) {
        Map<String, String> form;
        try {
            form = Forms.parseTokenRequest(exchange.body(), exchange.header("Authorization"));
        } catch (IllegalArgumentException _) {
            sendJson(exchange, 400, Map.of("error", "invalid_request"));
            return;
        }
        Optional<String> token =
                tokens.issueToken(form.getOrDefault("client_id", ""), form.getOrDefault("client_secret", ""));
        if (!"client_credentials".equals(form.get("grant_type"))) {
            sendJson(exchange, 400, Map.of("error", "unsupported_grant_type"));
        } else if (token.isEmpty()) {
            sendJson(
                    exchange.header("WWW-Authenticate", "Basic realm=\"gridshed\""),
                    401,
                    Map.of("error", "invalid_client"));
        } else {
            sendJson(
                    exchange,
                    200,
                    Map.of(
                            "access_token",
                            token.get(),
                            "token_type",
                            "Bearer",
                            "expires_in",
                            VenTokens.LIFETIME.toSeconds()));
        }
    }

    private Handler requireToken(Handler handler) {
        return exchange -> {
            String header = Strings.nullToEmpty(exchange.header("Authorization"));
            if (!header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
                    || !tokens.isValid(header.substring(BEARER_PREFIX.length()).strip())) {
                exchange.header("WWW-Authenticate", "Bearer");
                throw new ProblemException(
                        ProblemType.UNAUTHENTICATED.createProblem("The access token is missing, invalid or expired"));
            }
            port.handleAuthenticated(exchange, handler);
        };
    }

    private static boolean matchesQuery(ObjectNode object, Map<String, List<String>> query) {
        List<String> targets = query.get("targets");
        return FILTERS.stream()
                        .allMatch(name -> !query.containsKey(name)
                                || query.get(name).contains(object.path(name).asText()))
                && (targets == null
                        || Streams.stream(object.path("targets"))
                                .anyMatch(target -> targets.contains(target.asText())));
    }

    private static int parseCount(Context exchange, String name, int defaultCount, int maxCount) {
        String text = exchange.queryParam(name);
        int count = text == null ? defaultCount : requireNonNullElse(Ints.tryParse(text), -1);
        checkInput(count >= 0 && count <= maxCount, name + " must be an integer from 0 to " + maxCount);
        return count;
    }

    private static void sendProblem(Exception failure, Context exchange) {
        Problem problem = switch (failure) {
            case CellUnavailableException e -> ProblemType.UNAVAILABLE.createProblem(String.valueOf(e.getMessage()));
            case JsonProcessingException e -> ProblemType.INVALID_REQUEST.createProblem(Mappers.describeError(e));
            case HttpResponseException e
            when e.getStatus() == 413 ->
                ProblemType.REQUEST_TOO_LARGE.createProblem(
                        "The body must have at most " + VtnAdapter.MAX_BODY_BYTES + " bytes");
            default -> Problems.fromException(failure);
        };
        exchange.status(problem.status())
                .contentType(Problem.MEDIA_TYPE)
                .result(Mappers.JSON.valueToTree(problem).toString().getBytes(UTF_8));
    }

    private static void sendJson(Context exchange, int statusCode, Object body) {
        exchange.status(statusCode)
                .header("Cache-Control", "no-store")
                .contentType("application/json")
                .result(OpenAdrJson.MAPPER.valueToTree(body).toString().getBytes(UTF_8));
    }
}
