package io.gridshed.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.io.ByteSource;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.KeyFiles;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.http.HttpClients;
import io.gridshed.client.http.MediaTypes;
import io.gridshed.client.http.Problem;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.EventRequest;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.operator.Outcome;
import io.gridshed.replication.OutcomeUnknownException;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.node.NodeContext;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import okhttp3.Dns;
import okhttp3.Response;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class HttpServerTest {
    private final List<String> receivedKeys = new CopyOnWriteArrayList<>();
    private ClusterDirectory directory;
    private NodeContext context;
    private HttpServer server;
    private OperatorClient client;

    /** Only the second of the two nodes runs, so the client's first request fails over. */
    @BeforeAll
    void startServer(@TempDir Path dataDirectory) throws IOException {
        directory = ClusterDirectory.locateCluster(dataDirectory);
        ClusterInitializer.initializeCluster(
                directory, new ClusterLayout(List.of("north"), ZoneOffset.UTC, 3, 1, 0, 300).createConfigOnFreePorts());
        context = NodeContext.openContext(directory, "center-2");
        server = HttpServer.startServer(
                context,
                Map.of(),
                _ -> false,
                List.of(
                        Route.defineRoute("POST", "/events", Permission.DISPATCH_EVENTS, "Echo")
                                .respondWithJson(EventRequest.class, request -> request.readJson(EventRequest.class)),
                        Route.defineRoute("GET", "/names/{name}", Permission.READ_EVENTS, "Echo")
                                .respondWithJson(String.class, request -> request.getPathParameter("name")),
                        Route.defineRoute("POST", "/unknown", Permission.READ_EVENTS, "Fail")
                                .respondWithJson(String.class, request -> {
                                    receivedKeys.add(request.getIdempotencyKey());
                                    throw new OutcomeUnknownException("no quorum");
                                }),
                        Route.defineRoute("POST", "/change", Permission.READ_EVENTS, "Answer")
                                .respondWithJson(String.class, _ -> "second node"),
                        Route.defineRoute("GET", "/unfinished", Permission.READ_EVENTS, "Fail after the value")
                                .respondWithStream(MediaTypes.JSON, (_, output) -> {
                                    output.write("{}".getBytes(UTF_8));
                                    output.write(" ".repeat(1 << 20).getBytes(UTF_8));
                                    throw new IllegalStateException("failure after the value");
                                }),
                        Route.defineRoute("GET", "/export", Permission.READ_EVENTS, "Export")
                                .respondWithStream(
                                        MediaTypes.CSV, (_, output) -> output.write("device_id\na\n".getBytes(UTF_8))),
                        Route.defineRoute("GET", "/truncated", Permission.READ_EVENTS, "Fail late")
                                .respondWithStream(MediaTypes.CSV, (_, output) -> {
                                    output.write("device_id\na\n".getBytes(UTF_8));
                                    output.flush();
                                    throw new IllegalStateException("failure after the first row");
                                })));
        client = OperatorClient.connectToSite(
                directory, context.config().getSiteNodes(ClusterConfig.CENTER), Duration.ZERO);
    }

    @AfterAll
    void stopServer() {
        client.close();
        server.close();
        context.close();
    }

    @ParameterizedTest
    @CsvSource({"start,''", "start,' '", "end,''", "priority,''", "ramp_in_s,' '", "confirm,''", "scope,''"})
    void refusesAnEmptyStringForAValueOfAnotherType(String key, String value) {
        var request = ApiRequest.createRequest("POST", "/events")
                .withJson(Map.of("target_mw", 1, "duration_s", 60, key, value));

        assertThatThrownBy(() -> client.sendRequest(request, EventRequest.class))
                .isInstanceOfSatisfying(
                        ProblemException.class,
                        e -> assertThat(e.getProblem().status()).isEqualTo(400))
                .hasMessageContainingAll(key, "must be");
    }

    /** A client that stopped at the end of the value would close its connection instead of reusing it. */
    @Test
    void readsAJsonResponseToItsEnd() {
        assertThatThrownBy(() -> client.sendRequest(ApiRequest.createRequest("GET", "/unfinished"), Object.class))
                .isInstanceOf(ProblemException.class);
    }

    @Test
    void exportsTheCountOfStatus500BeforeTheFirstOne() {
        assertThat(context.metrics().scrape())
                .contains("gridshed_http_requests_seconds_count{method=\"POST\",route=\"/change\",status=\"500\"} 0");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '#',
            quoteCharacter = '`',
            value = {
                "`` # target_mw is required",
                "{ # The request body is not valid JSON",
                "[] # must be one JSON object",
                "null # must be a JSON object",
                "{\"target_mw\": 1, \"duration_s\": 60} {} # must be one JSON object",
                "{\"target_mw\": 1, \"target_mw\": 2} # Duplicate field 'target_mw'",
                "{\"target_mw\": 1, \"duration_s\": 60, \"regions\": []} # unknown key 'regions'",
                "{\"target_mw\": \"many\"} # target_mw='many' must be a JSON number",
                "{\"target_mw\": \"NaN\", \"duration_s\": 60} # target_mw=NaN must be from 0.001 to 1000000",
                "{\"target_mw\": -4, \"duration_s\": 60} # target_mw=-4.0 must be from",
                "{\"target_mw\": 1} # exactly one of end and duration_s",
                "{\"target_mw\": 1, \"duration_s\": 1.5} # must be a JSON integer",
                "{\"target_mw\": 1, \"end\": \"2030-07-01T17:00:00\"} # must be an ISO-8601 time with a UTC offset",
                "{\"target_mw\": 1, \"start\": \"2030-07-01T18:00:00Z\", \"end\": \"2030-07-01T17:00:00Z\"} # must be after start",
                "{\"target_mw\": 1, \"duration_s\": 60, \"event_id\": \"a/b\"} # event_id='a/b' must be",
                "{\"target_mw\": 1, \"duration_s\": 60, \"scope\": {\"regions\": []}} # scope.regions must have 1 to",
                "{\"target_mw\": 1, \"duration_s\": 60, \"scope\": {\"device_types\": [\"kiln\"]}} # must be one of [\"thermostat\""
            })
    void explainsAnInvalidBody(String body, String expectedDetail) {
        Problem problem = captureProblem(createPost(body));

        assertThat(problem.hasType(ProblemType.INVALID_REQUEST)).isTrue();
        assertThat(problem.detail()).contains(expectedDetail).doesNotContain("io.gridshed", "java.");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"scripts/absent.js", "scripts/pages", "styles/..%2Findex.html", "scripts/..%2F..%2Flogback.xml"})
    void servesOnlyTheConsolesOwnFiles(String path) {
        assertThat(captureProblem(ApiRequest.createRequest("GET", "/console/" + path))
                        .status())
                .isIn(400, 404);
    }

    @Test
    void refusesAnOversizedBody() {
        assertThat(captureProblem(createPost(" ".repeat((int) Route.MAX_JSON_BODY_BYTES + 1)))
                        .status())
                .isEqualTo(413);
    }

    @Test
    void reportsUnknownPathsMethodsAndParametersAsProblems() {
        assertThat(captureProblem(ApiRequest.createRequest("GET", "/absent")).hasType(ProblemType.NOT_FOUND))
                .isTrue();
        assertThat(captureProblem(ApiRequest.createRequest("DELETE", "/events"))
                        .hasType(ProblemType.METHOD_NOT_ALLOWED))
                .isTrue();
        assertThat(captureProblem(ApiRequest.createRequest("GET", "/v1/node").withQuery("verbose", 1))
                        .detail())
                .contains("unknown query parameter 'verbose'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a b", "a/b", "a+b", "100%", "a;b?c#d", "z\u00fcrich", "a\\b"})
    void decodesPathParameters(String name) {
        assertThat(client.sendRequest(ApiRequest.createRequest("GET", "/names/{}", name), String.class))
                .isEqualTo(name);
    }

    @Test
    void reportsAnUnknownOutcomeUnderTheCallersKey() {
        OperationResponse response = client.sendChange("key-1", ApiRequest.createRequest("POST", "/unknown"));

        assertThat(response.outcome()).isEqualTo(Outcome.UNKNOWN);
        assertThat(receivedKeys).containsOnly("key-1");
    }

    @Test
    void sendsAChangeToTheNextNodeWhileTheFirstIsSilent() throws IOException {
        var firstNodeResponse = new CompletableFuture<String>();
        Route stalled = Route.defineRoute("POST", "/change", Permission.READ_EVENTS, "Stall")
                .respondWithJson(String.class, _ -> firstNodeResponse.join());
        List<NodeConfig> nodes = List.of(context.config().getNode("center-3"), context.node());
        try (var silentContext = NodeContext.openContext(directory, "center-3");
                var _ = HttpServer.startServer(silentContext, Map.of(), _ -> false, List.of(stalled));
                var hedgingClient = OperatorClient.connectToSite(directory, nodes, Duration.ZERO)) {
            ApiRequest request = ApiRequest.createRequest("POST", "/change")
                    .withIdempotencyKey("key-2")
                    .withAttemptTimeout(Duration.ofDays(1));

            assertThat(CompletableFuture.supplyAsync(() -> hedgingClient.sendRequest(request, String.class)))
                    .succeedsWithin(Duration.ofMinutes(1))
                    .isEqualTo("second node");
            firstNodeResponse.complete("first node");
        }
    }

    @Test
    void compressesACsvExport() throws IOException {
        try (Response response = sendRequest("GET", "/export")) {
            assertThat(response.networkResponse().header("Content-Encoding")).isEqualTo("gzip");
        }
        assertThat(client.openResponse(ApiRequest.createRequest("GET", "/export")))
                .hasContent("device_id\na\n");
    }

    @Test
    void answersHeadWithTheStatusOfGet() throws IOException {
        try (Response valid = sendRequest("HEAD", "/export");
                Response invalid = sendRequest("HEAD", "/export?unknown=1")) {
            assertThat(valid.code()).isEqualTo(200);
            assertThat(invalid.code()).isEqualTo(400);
        }
    }

    private Response sendRequest(String method, String target) throws IOException {
        return HttpClients.createBuilder(directory.getSecrets().getAuthorityCertificateFile(), Dns.SYSTEM)
                .build()
                .newCall(new okhttp3.Request.Builder()
                        .url(context.node().getOperatorUri() + target)
                        .method(method, null)
                        .header(
                                "Authorization",
                                "Bearer "
                                        + KeyFiles.readText(
                                                directory.getSecrets().getAdministratorTokenFile()))
                        .build())
                .execute();
    }

    @Test
    void abortsAResponseThatFailsAfterItsFirstByte() {
        assertThatThrownBy(() -> client.openResponse(ApiRequest.createRequest("GET", "/truncated"))
                        .readAllBytes())
                .isInstanceOfAny(IOException.class, ProblemException.class);
    }

    private static ApiRequest createPost(String body) {
        return new ApiRequest(
                "POST",
                "/events",
                "application/x-www-form-urlencoded",
                ByteSource.wrap(body.getBytes(StandardCharsets.UTF_8)),
                null,
                Duration.ofMinutes(1),
                null,
                null);
    }

    private Problem captureProblem(ApiRequest request) {
        return catchThrowableOfType(
                        ProblemException.class,
                        () -> client.openResponse(request).close())
                .getProblem();
    }
}
