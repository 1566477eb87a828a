package io.gridshed.client.operator;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import com.google.common.base.Throwables;
import io.gridshed.client.config.KeyFiles;
import io.gridshed.client.format.Mappers;
import io.gridshed.client.http.Problem;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;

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
        try {
            while (true) {
                try {
                    return tryEveryNode(request);
                } catch (ProblemException e) {
                    if (!isRetryable(e.getProblem()) || System.nanoTime() - deadlineNanos >= 0) {
                        throw e;
                    }
                }
                Thread.sleep(RETRY_DELAY);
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

    /**
     * Moves on to the next node when an attempt fails. A request with a hedge delay also goes there after that
     * delay, so that a node that died silently does not hold up a cancel for the whole attempt timeout. While
     * such an attempt is outstanding, the nodes that failed get the request again, one per hedge delay.
     */
    private InputStream tryEveryNode(ApiRequest request) throws InterruptedException {
        Duration hedgeDelay = requireNonNullElse(
                request.hedgeDelay(), request.attemptTimeout().multipliedBy(2));
        int firstIndex = preferredIndex;
        Queue<Integer> dueIndexes = new ArrayDeque<>();
        IntStream.range(0, nodes.size()).forEach(offset -> dueIndexes.add((firstIndex + offset) % nodes.size()));
        Queue<Integer> failedIndexes = new ArrayDeque<>();
        long retryDeadlineNanos = System.nanoTime() + request.attemptTimeout().toNanos();
        try (var attempts = new HedgedAttempts<InputStream>(Thread::startVirtualThread)) {
            while (true) {
                if (!dueIndexes.isEmpty()) {
                    int nodeIndex = dueIndexes.remove();
                    attempts.startAttempt(nodeIndex, () -> sendToNode(nodes.get(nodeIndex), request));
                }
                HedgedAttempts.Completion<InputStream> completion = attempts.pollCompletion(hedgeDelay.toNanos());
                if (completion == null) {
                    if (dueIndexes.isEmpty()
                            && !failedIndexes.isEmpty()
                            && System.nanoTime() - retryDeadlineNanos < 0) {
                        dueIndexes.add(failedIndexes.remove());
                    }
                    continue;
                }
                if (completion.isSuccessful()) {
                    preferredIndex = completion.nodeIndex();
                    return completion.future().resultNow();
                }
                Throwable failure = completion.future().exceptionNow();
                failedIndexes.add(completion.nodeIndex());
                boolean isLastAttempt = dueIndexes.isEmpty() && attempts.getPendingCount() == 0;
                if (isLastAttempt || !(failure instanceof ProblemException e && isRetryable(e.getProblem()))) {
                    Throwables.throwIfUnchecked(failure);
                    throw new IllegalStateException(failure);
                }
            }
        }
    }

    private InputStream sendToNode(URI node, ApiRequest request) throws InterruptedException {
        try {
            HttpResponse<InputStream> response =
                    http.send(buildRequest(node, request), HttpResponse.BodyHandlers.ofInputStream());
            if (response.statusCode() / 100 != 2) {
                throw new ProblemException(readProblem(response));
            }
            InputStream encodedBody = new IdleTimeoutInputStream(response.body(), request.getIdleTimeout());
            InputStream responseBody =
                    response.headers().allValues("Content-Encoding").contains("gzip")
                            ? new GZIPInputStream(encodedBody, 1 << 16)
                            : encodedBody;
            if (request.hedgeDelay() == null) {
                return responseBody;
            }
            // A hedged answer is small. Reading it here frees the connection of an attempt that comes second.
            try (responseBody) {
                return new ByteArrayInputStream(responseBody.readAllBytes());
            }
        } catch (IOException e) {
            throw ProblemType.UNAVAILABLE.createException(
                    "No node answered; the last attempt, on %s, failed with %s".formatted(node, e));
        }
    }

    private static boolean isRetryable(Problem problem) {
        return problem.hasType(ProblemType.OVERLOADED)
                || problem.hasType(ProblemType.UNAVAILABLE)
                || problem.hasType(ProblemType.OUTCOME_UNKNOWN);
    }

    private HttpRequest buildRequest(URI node, ApiRequest request) {
        HttpRequest.Builder builder = HttpRequest.newBuilder(node.resolve(request.target()))
                .method(request.method(), request.body())
                .header("Authorization", "Bearer " + token)
                .header("Content-Type", request.mediaType())
                .header("Accept-Encoding", "gzip")
                // A large body is sent only once the node has accepted the token, and a file never waits in a paused
                // node.
                .expectContinue(request.isUpload() || request.body().contentLength() > MAX_IMMEDIATE_BODY_BYTES)
                .timeout(request.attemptTimeout());
        String key = request.idempotencyKey();
        if (key != null) {
            builder.header(ApiRequest.IDEMPOTENCY_KEY_HEADER, key);
        }
        return builder.build();
    }

    private static Problem readProblem(HttpResponse<InputStream> response) throws IOException {
        try (InputStream body = response.body()) {
            if (response.headers().firstValue("Content-Type").orElse("").startsWith(Problem.MEDIA_TYPE)) {
                return Mappers.JSON.readValue(body.readAllBytes(), Problem.class);
            }
            String detail = "%s answered with HTTP status %d".formatted(response.uri(), response.statusCode());
            return new Problem("about:blank", "HTTP error", response.statusCode(), detail, null, null, null);
        }
    }
}
