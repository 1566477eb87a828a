package io.gridshed.connector.cloud;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.google.common.base.CaseFormat;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import io.gridshed.files.format.Mappers;
import io.gridshed.protocol.message.Action;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** The batch API of docs/reference/vendor-clouds.md, over HTTP with a bearer token. Thread-safe. */
public final class HttpVendorApi implements VendorApi, AutoCloseable {
    public static final String COMMANDS_PATH = "/v1/commands";
    public static final String CHANGES_PATH = "/v1/device-changes";
    public static final String USAGE_PATH = "/v1/usage-queries";
    public static final ObjectMapper MAPPER = createMapper();

    private static final Duration CONTROL_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration USAGE_TIMEOUT = Duration.ofSeconds(20);
    private static final long MAX_RESPONSE_BYTES = 64 << 20;
    private static final int MAX_RETRY_DELAY_SECONDS = 60;

    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final String baseUrl;
    private final String apiKey;
    private final MeterRegistry metrics;

    public HttpVendorApi(URI url, String apiKey, MeterRegistry metrics) {
        baseUrl = CharMatcher.is('/').trimTrailingFrom(url.toString());
        this.apiKey = apiKey;
        this.metrics = metrics;
    }

    @Override
    public void sendCommand(BatchCommand command) throws IOException, InterruptedException {
        var _ = sendRequest("command", createPost(COMMANDS_PATH, command), CONTROL_TIMEOUT);
    }

    @Override
    public ChangePage listChanges(String cursor) throws IOException, InterruptedException {
        var request = HttpRequest.newBuilder(
                URI.create(baseUrl + CHANGES_PATH + "?cursor=" + URLEncoder.encode(cursor, UTF_8)));
        return MAPPER.readValue(sendRequest("changes", request, CONTROL_TIMEOUT), ChangePage.class);
    }

    @Override
    public UsagePage queryUsage(UsageQuery query) throws IOException, InterruptedException {
        return parseUsage(sendRequest("usage", createPost(USAGE_PATH, query), USAGE_TIMEOUT));
    }

    /** A value that is no number affects only its own interval or series, since a repeated query would get it again. */
    static UsagePage parseUsage(byte[] body) throws IOException {
        JsonNode series = MAPPER.readTree(body).path("series");
        if (!series.isArray()) {
            throw new IOException("The vendor's answer to operation=usage has no list of series");
        }
        return new UsagePage(Streams.stream(series)
                .map(item -> new UsageSeries(
                        item.path("device_id").asText(),
                        item.path("start_ms").asLong(),
                        roundNumbers(item.path("energy_wh")),
                        roundNumbers(item.path("curtailed_s"))))
                .toList());
    }

    private static List<@Nullable Integer> roundNumbers(JsonNode values) {
        List<@Nullable Integer> numbers = new ArrayList<>();
        values.forEach(value -> numbers.add(
                value.isNumber() && value.canConvertToInt()
                        ? Integer.valueOf((int) Math.rint(value.doubleValue()))
                        : null));
        return numbers;
    }

    @Override
    public void close() {
        client.shutdownNow();
    }

    private HttpRequest.Builder createPost(String path, Object body) throws IOException {
        return HttpRequest.newBuilder(URI.create(baseUrl + path))
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofByteArray(MAPPER.writeValueAsBytes(body)));
    }

    /** The client's own timeout ends at the response's headers, so the future enforces {@code timeout}. */
    private byte[] sendRequest(String operation, HttpRequest.Builder request, Duration timeout)
            throws IOException, InterruptedException {
        CompletableFuture<HttpResponse<byte[]>> pending = client.sendAsync(
                request.header("Authorization", "Bearer " + apiKey).build(),
                HttpResponse.BodyHandlers.limiting(HttpResponse.BodyHandlers.ofByteArray(), MAX_RESPONSE_BYTES));
        String status = "none";
        try {
            HttpResponse<byte[]> response = pending.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
            status = Integer.toString(response.statusCode());
            if (response.statusCode() == 429) {
                int delaySeconds = response.headers()
                        .firstValue("Retry-After")
                        .map(Ints::tryParse)
                        .orElse(1);
                throw new QuotaException(Duration.ofSeconds(Math.clamp(delaySeconds, 1, MAX_RETRY_DELAY_SECONDS)));
            }
            if (response.statusCode() / 100 != 2) {
                throw new IOException("The vendor answered operation=%s with status=%s".formatted(operation, status));
            }
            return response.body();
        } catch (ExecutionException | TimeoutException e) {
            throw new IOException("The vendor did not answer operation=%s: %s".formatted(operation, e), e);
        } finally {
            pending.cancel(true);
            metrics.counter("gridshed.vendor.requests", "operation", operation, "status", status)
                    .increment();
        }
    }

    private static ObjectMapper createMapper() {
        ObjectMapper mapper = Mappers.JSON.copy().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
        for (Class<?> type : Action.Curtailment.class.getPermittedSubclasses()) {
            mapper.registerSubtypes(
                    new NamedType(type, CaseFormat.UPPER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, type.getSimpleName())));
        }
        return mapper;
    }
}
