package io.gridshed.cell.results;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.CacheBuilder;
import io.gridshed.server.node.Futures;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.results.CellResultsClient;
import io.gridshed.server.results.proto.VersionRequest;
import io.gridshed.server.task.Signal;
import io.grpc.Status;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Function;

/** Runs each request's computation once, however often its caller repeats the call to learn the progress. Thread-safe. */
final class SharedRequests<T> {
    private static final Duration RETENTION = Duration.ofMinutes(1);
    private static final int MAX_REQUEST_COUNT = 1000;

    private final Function<VersionRequest, T> computeAnswer;
    private final ComputationProgress progress;
    private final NodeContext context;
    private final ConcurrentMap<VersionRequest, CompletableFuture<T>> answersByRequest;

    SharedRequests(NodeContext context, ComputationProgress progress, Function<VersionRequest, T> computeAnswer) {
        this.context = context;
        this.progress = progress;
        this.computeAnswer = computeAnswer;
        answersByRequest = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumSize(MAX_REQUEST_COUNT)
                .expireAfterAccess(RETENTION)
                .ticker(context.createTicker())
                .<VersionRequest, CompletableFuture<T>>build()
                .asMap();
    }

    /** @throws io.grpc.StatusRuntimeException with {@link CellResultsClient#IN_PROGRESS} after the request's {@code wait_seconds} */
    T awaitAnswer(VersionRequest request) {
        if (request.getRequestId().isEmpty()) {
            return computeAnswer.apply(request);
        }
        long initialStepCount = progress.getStepCount();
        CompletableFuture<T> answer =
                startComputation(request.toBuilder().clearWaitSeconds().build());
        var completion = new Signal(context.runtime().getWaiter());
        var _ = answer.whenComplete((_, _) -> completion.notifyWaiter());
        try {
            // Without progress the call stays open, so that the caller's deadline ends its wait for a computation that
            // keeps failing.
            while (request.getWaitSeconds() > 0
                    && !completion.awaitNotification(Duration.ofSeconds(request.getWaitSeconds()))) {
                if (progress.getStepCount() > initialStepCount) {
                    throw Status.fromCode(CellResultsClient.IN_PROGRESS)
                            .withDescription(context.node().site() + " has " + progress.describeProgress())
                            .asRuntimeException();
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw Status.CANCELLED.withCause(e).asRuntimeException();
        }
        return Futures.awaitResult(answer);
    }

    /** A failure is not kept, since this node may lead the log or reach the archive at the next call. */
    private CompletableFuture<T> startComputation(VersionRequest request) {
        return requireNonNull(answersByRequest.compute(
                request,
                (_, earlier) -> earlier == null || earlier.isCompletedExceptionally()
                        ? CompletableFuture.supplyAsync(() -> computeAnswer.apply(request), Thread::startVirtualThread)
                        : earlier));
    }
}
