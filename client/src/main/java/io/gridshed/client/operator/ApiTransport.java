package io.gridshed.client.operator;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableSet;
import com.google.common.net.InetAddresses;
import io.gridshed.client.http.HttpClients;
import io.gridshed.client.http.Problem;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.Mappers;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import okhttp3.Call;
import okhttp3.ConnectionPool;
import okhttp3.Dns;
import okhttp3.Interceptor;
import okhttp3.MediaType;
import okhttp3.OkHttpClient;
import okhttp3.Request;
import okhttp3.RequestBody;
import okhttp3.Response;
import okio.BufferedSink;

/** Sends requests to whichever node of a site answers, starting with the one that answered last. Thread-safe. */
final class ApiTransport implements AutoCloseable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
    private static final long MAX_IMMEDIATE_BODY_BYTES = 64 << 10;
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    private static final ImmutableSet<Integer> UNDECIDED_STATUS_CODES = ImmutableSet.of(401, 403, 429, 500);
    private static final ImmutableSet<Integer> RETRYABLE_STATUS_CODES = ImmutableSet.of(429, 502, 503, 504);
    private static final int MAX_IDLE_CONNECTION_COUNT = 1024;
    private static final int MAX_EXTRA_CONNECTION_COUNT = 3;
    private static final String PROBE_PATH = "/health/live";
    private static final int MAX_FAILED_PROBE_COUNT = 4;

    private final List<URI> nodes;
    private final Supplier<String> getToken;
    private final Duration retryTimeout;
    private final OkHttpClient http;
    private volatile int preferredIndex;

    ApiTransport(List<URI> nodes, Path authorityFile, Supplier<String> getToken, Duration retryTimeout) {
        this(nodes, HttpClients.createBuilder(authorityFile, Dns.SYSTEM), getToken, retryTimeout);
    }

    ApiTransport(List<URI> nodes, OkHttpClient.Builder httpBuilder, Supplier<String> getToken, Duration retryTimeout) {
        Checks.checkInput(!nodes.isEmpty(), "The site has no nodes");

        this.nodes = List.copyOf(nodes);
        this.getToken = getToken;
        this.retryTimeout = retryTimeout;
        http = httpBuilder
                .connectionPool(new ConnectionPool(MAX_IDLE_CONNECTION_COUNT, 30, TimeUnit.SECONDS))
                // awaitResponse bounds the time until the response's headers.
                .readTimeout(Duration.ZERO)
                .writeTimeout(Duration.ZERO)
                .addNetworkInterceptor(ApiTransport::countUndecidedAttempt)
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
        http.dispatcher().cancelAll();
        http.connectionPool().evictAll();
    }

    /**
     * Moves on to the next node when an attempt fails. A request with a hedge delay also goes there after that
     * delay, so that a node that died silently does not hold up a cancel for the whole attempt timeout. While
     * such an attempt is outstanding, the nodes that failed get the request again, one per hedge delay. If no attempt
     * even has a connection, a new one is opened, because a busy node serves its newest handshakes first.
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
                    if (dueIndexes.isEmpty() && System.nanoTime() - retryDeadlineNanos < 0) {
                        if (!failedIndexes.isEmpty()) {
                            dueIndexes.add(failedIndexes.remove());
                        } else if (undecidedCount.get() == 0
                                && attempts.getPendingCount() < nodes.size() + MAX_EXTRA_CONNECTION_COUNT) {
                            dueIndexes.add(attempts.getPendingCount() % nodes.size());
                        }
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

    private InputStream sendToNode(URI node, ApiRequest request, AtomicInteger undecidedCount)
            throws InterruptedException {
        try {
            Response response = awaitResponse(node, request, undecidedCount);
            response.body().source().timeout().timeout(request.getIdleTimeout().toNanos(), TimeUnit.NANOSECONDS);
            if (!response.isSuccessful()) {
                Problem problem = readProblem(response);
                if (problem.status() > 500
                        && !InetAddresses.isInetAddress(response.request().url().host())) {
                    // The next attempt then dials the name's next address.
                    http.connectionPool().evictAll();
                }
                throw new ProblemException(problem);
            }
            // A hedged answer is small. Reading it here frees the connection of an attempt that comes second.
            return request.hedgeDelay() == null
                    ? response.body().byteStream()
                    : new ByteArrayInputStream(response.body().bytes());
        } catch (IOException e) {
            throw ProblemType.UNAVAILABLE.createException(
                    "No node answered; the last attempt, on %s, failed with %s".formatted(node, e));
        }
    }

    /** Counts the attempts that may have reached a node, and that it has not rejected. */
    private static Response countUndecidedAttempt(Interceptor.Chain chain) throws IOException {
        AtomicInteger undecidedCount = requireNonNull(chain.request().tag(AtomicInteger.class));
        undecidedCount.incrementAndGet();
        Response response = chain.proceed(chain.request());
        if (response.code() / 100 == 4) {
            undecidedCount.decrementAndGet();
        }
        return response;
    }

    /** A node sends nothing while it reads and checks a file, so its silence on a second connection ends that wait. */
    private Response awaitResponse(URI node, ApiRequest request, AtomicInteger undecidedCount)
            throws IOException, InterruptedException {
        Call call = http.newCall(buildRequest(node, request)
                .tag(AtomicInteger.class, undecidedCount)
                .build());
        var response = new FutureTask<>(call::execute);
        Thread.startVirtualThread(response);
        long deadlineNanos = System.nanoTime() + request.attemptTimeout().toNanos();
        Duration probeInterval = request.isUpload()
                ? request.getIdleTimeout().dividedBy(3L * MAX_FAILED_PROBE_COUNT)
                : request.attemptTimeout();
        try {
            int failedProbeCount = 0;
            while (true) {
                try {
                    return response.get(probeInterval.toNanos(), TimeUnit.NANOSECONDS);
                } catch (TimeoutException _) {
                    if (System.nanoTime() - deadlineNanos >= 0) {
                        throw new SocketTimeoutException("request timed out");
                    }
                    if (failedProbeCount == MAX_FAILED_PROBE_COUNT) {
                        throw new SocketTimeoutException("the node has stopped answering " + PROBE_PATH);
                    }
                    failedProbeCount = isAnswering(node, probeInterval) ? 0 : failedProbeCount + 1;
                }
            }
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
        } catch (IOException | InterruptedException e) {
            // This closes the connection, so that a paused node drops the file when it resumes.
            call.cancel();
            throw e;
        }
    }

    private boolean isAnswering(URI node, Duration timeout) throws InterruptedException {
        try {
            awaitResponse(
                            node,
                            ApiRequest.createRequest("GET", PROBE_PATH).withAttemptTimeout(timeout),
                            new AtomicInteger())
                    .close();
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** Goes by the status, because a proxy's response has no problem type. */
    private static boolean isRetryable(Problem problem) {
        return RETRYABLE_STATUS_CODES.contains(problem.status())
                && !problem.hasType(ProblemType.PENDING)
                && !problem.hasType(ProblemType.IN_PROGRESS)
                && !problem.hasType(ProblemType.CENTER_ROLLED_BACK);
    }

    private Request.Builder buildRequest(URI node, ApiRequest request) {
        var builder = new Request.Builder()
                .url(node.resolve(request.target()).toString())
                .method(request.method(), request.method().equals("GET") ? null : createBody(request))
                .header("Authorization", "Bearer " + getToken.get());
        // A large body is sent only once the node has accepted the token, and a file never waits in a paused node.
        if (request.isUpload() || request.body().sizeIfKnown().or(0L) > MAX_IMMEDIATE_BODY_BYTES) {
            builder.header("Expect", "100-continue");
        }
        if (request.preferredWait() != null) {
            builder.header(
                    ApiRequest.PREFER_HEADER, "wait=" + request.preferredWait().toSeconds());
        }
        String key = request.idempotencyKey();
        return key == null ? builder : builder.header(ApiRequest.IDEMPOTENCY_KEY_HEADER, key);
    }

    private static RequestBody createBody(ApiRequest request) {
        return new RequestBody() {
            @Override
            public MediaType contentType() {
                return MediaType.get(request.mediaType());
            }

            @Override
            public long contentLength() {
                return request.body().sizeIfKnown().or(-1L);
            }

            @Override
            public void writeTo(BufferedSink sink) throws IOException {
                request.body().copyTo(sink.outputStream());
            }
        };
    }

    private static Problem readProblem(Response response) throws IOException {
        try (response) {
            if (Strings.nullToEmpty(response.header("Content-Type")).startsWith(Problem.MEDIA_TYPE)) {
                return Mappers.JSON.readValue(response.body().bytes(), Problem.class);
            }
            String detail = "%s answered with HTTP status %d"
                    .formatted(response.request().url(), response.code());
            return new Problem("about:blank", "HTTP error", response.code(), detail, null, null, null);
        }
    }
}
