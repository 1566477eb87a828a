package io.gridshed.api.operator;

import com.google.common.base.CharMatcher;
import io.gridshed.api.config.KeyFiles;
import io.gridshed.api.format.Mappers;
import io.gridshed.api.http.Problem;
import io.gridshed.api.http.ProblemException;
import io.gridshed.api.http.ProblemType;
import io.gridshed.api.http.Request;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Sends requests to whichever node of a site answers, starting with the one that answered last. Thread-safe. */
final class ApiTransport implements AutoCloseable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
    private static final long MAX_IMMEDIATE_BODY_BYTES = 64 << 10;
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    private final List<URI> nodes;
    private final String token;
    private final Duration retryTimeout;
    private final HttpClient http;
    private volatile int preferredIndex;

    ApiTransport(List<URI> nodes, Path authorityFile, String token, Duration retryTimeout) {
        Checks.checkInput(!nodes.isEmpty(), "The site has no nodes");
        Checks.checkInput(
                !token.isEmpty() && CharMatcher.inRange('!', '~').matchesAllOf(token),
                "The token is empty, or has spaces or characters outside ASCII");
        this.nodes = List.copyOf(nodes);
        this.token = token;
        this.retryTimeout = retryTimeout;
        http = HttpClient.newBuilder()
                .sslContext(KeyFiles.createClientContext(authorityFile))
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .connectTimeout(CONNECT_TIMEOUT)
                .build();
    }

    /**
     * Returns the body of the first successful response. Tries every node once, and then goes on until the retry
     * timeout.
     */
    InputStream openResponse(ApiRequest request) {
        long deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
        int firstIndex = preferredIndex;
        try {
            for (int attemptCount = 1; ; attemptCount++) {
                int nodeIndex = (firstIndex + attemptCount - 1) % nodes.size();
                Problem problem;
                try {
                    HttpResponse<InputStream> response = http.send(
                            buildRequest(nodes.get(nodeIndex), request), HttpResponse.BodyHandlers.ofInputStream());
                    if (response.statusCode() / 100 == 2) {
                        preferredIndex = nodeIndex;
                        return response.body();
                    }
                    problem = readProblem(response);
                } catch (IOException e) {
                    problem = ProblemType.UNAVAILABLE.createProblem(
                            "No node answered; the last attempt, on %s, failed with %s"
                                    .formatted(nodes.get(nodeIndex), e));
                }
                boolean isRetryable = problem.status() == 503 || problem.status() == 504;
                if (!isRetryable || (attemptCount >= nodes.size() && System.nanoTime() - deadlineNanos >= 0)) {
                    throw new ProblemException(problem);
                }
                if (attemptCount % nodes.size() == 0) {
                    Thread.sleep(RETRY_DELAY);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw ProblemType.OUTCOME_UNKNOWN.createException("The request was interrupted");
        }
    }

    @Override
    public void close() {
        http.shutdownNow();
    }

    private HttpRequest buildRequest(URI node, ApiRequest request) {
        HttpRequest.Builder builder = HttpRequest.newBuilder(node.resolve(request.target()))
                .method(request.method(), request.body())
                .header("Authorization", "Bearer " + token)
                .header("Content-Type", request.mediaType())
                // A large body is sent only once the node has accepted the token.
                .expectContinue(request.body().contentLength() > MAX_IMMEDIATE_BODY_BYTES)
                .timeout(request.attemptTimeout());
        String key = request.idempotencyKey();
        if (key != null) {
            builder.header(Request.IDEMPOTENCY_KEY_HEADER, key);
        }
        return builder.build();
    }

    private static Problem readProblem(HttpResponse<InputStream> response) throws IOException {
        try (InputStream body = response.body()) {
            if (response.headers().firstValue("Content-Type").orElse("").startsWith(Problem.MEDIA_TYPE)) {
                return Mappers.JSON.readValue(body, Problem.class);
            }
            String detail = "%s answered with HTTP status %d".formatted(response.uri(), response.statusCode());
            return new Problem("about:blank", "HTTP error", response.statusCode(), detail, null, null, null);
        }
    }
}
