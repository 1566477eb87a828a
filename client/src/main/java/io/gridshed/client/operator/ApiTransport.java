package io.gridshed.client.operator;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableSet;
import io.gridshed.client.config.KeyFiles;
import io.gridshed.client.format.Mappers;
import io.gridshed.client.http.Problem;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;

/** Sends requests to whichever node of a site answers, starting with the one that answered last. Thread-safe. */
final class ApiTransport implements AutoCloseable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
    private static final long MAX_IMMEDIATE_BODY_BYTES = 64 << 10;
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    private static final ImmutableSet<Integer> UNDECIDED_STATUS_CODES = ImmutableSet.of(401, 403, 429, 500);
    private static final String PROBE_PATH = "/health/live";
    private static final int MAX_FAILED_PROBE_COUNT = 4;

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
        var undecidedCount = new AtomicInteger();
        try {
            while (true) {
                try {
                    return tryEveryNode(request, undecidedCount);
                } catch (ProblemException e) {
                    if (!isRetryable(e.getProblem()) || System.nanoTime() - deadlineNanos >= 0) {
                        throw undecidedCount.get() > 0 ? reportUndecidedAttempt(request, e) : e;
                    }
                }
                Thread.sleep(RETRY_DELAY);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw ProblemType.OUTCOME_UNKNOWN.createException("The request was interrupted");
        }
    }

    /** A node that rejects the token or sheds the request says nothing about an attempt that another node may have committed. */
    private static ProblemException reportUndecidedAttempt(ApiRequest request, ProblemException failure) {
        boolean isChange = request.idempotencyKey() != null || request.isUpload();
        return isChange && UNDECIDED_STATUS_CODES.contains(failure.getProblem().status())
                ? ProblemType.OUTCOME_UNKNOWN.createException(
                        "An earlier attempt may have taken effect. The last one failed: " + failure.getMessage())
                : failure;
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
    private InputStream tryEveryNode(ApiRequest request, AtomicInteger undecidedCount) throws InterruptedException {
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
                    attempts.startAttempt(nodeIndex, () -> sendToNode(nodes.get(nodeIndex), request, undecidedCount));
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

    /** @param undecidedCount counts the attempts that may have reached a node, and that it has not rejected */
    private InputStream sendToNode(URI node, ApiRequest request, AtomicInteger undecidedCount)
            throws InterruptedException {
        undecidedCount.incrementAndGet();
        try {
            HttpResponse<InputStream> response = request.isUpload()
                    ? sendUpload(node, request)
                    : http.send(buildRequest(node, request), HttpResponse.BodyHandlers.ofInputStream());
            if (response.statusCode() / 100 == 4) {
                undecidedCount.decrementAndGet();
            }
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
            if (e instanceof ConnectException || e instanceof HttpConnectTimeoutException) {
                undecidedCount.decrementAndGet();
            }
            throw ProblemType.UNAVAILABLE.createException(
                    "No node answered; the last attempt, on %s, failed with %s".formatted(node, e));
        }
    }

    /** A node sends nothing while it reads and checks a file, so only its silence on a second connection ends the wait. */
    private HttpResponse<InputStream> sendUpload(URI node, ApiRequest request)
            throws IOException, InterruptedException {
        CompletableFuture<HttpResponse<InputStream>> response =
                http.sendAsync(buildRequest(node, request), HttpResponse.BodyHandlers.ofInputStream());
        Duration probeInterval = request.getIdleTimeout().dividedBy(3L * MAX_FAILED_PROBE_COUNT);
        try {
            int failedProbeCount = 0;
            while (true) {
                try {
                    return response.get(probeInterval.toMillis(), TimeUnit.MILLISECONDS);
                } catch (TimeoutException _) {
                    if (failedProbeCount == MAX_FAILED_PROBE_COUNT) {
                        throw new HttpTimeoutException("the node has stopped answering " + PROBE_PATH);
                    }
                    failedProbeCount = isAnswering(node, probeInterval) ? 0 : failedProbeCount + 1;
                }
            }
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
        } finally {
            if (!response.isDone()) {
                // This closes the connection, so that a paused node drops the file when it resumes.
                response.cancel(/* mayInterruptIfRunning= */ true);
            }
        }
    }

    private boolean isAnswering(URI node, Duration timeout) throws InterruptedException {
        try {
            http.send(
                    buildRequest(
                            node, ApiRequest.createRequest("GET", PROBE_PATH).withAttemptTimeout(timeout)),
                    HttpResponse.BodyHandlers.discarding());
            return true;
        } catch (IOException _) {
            return false;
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
