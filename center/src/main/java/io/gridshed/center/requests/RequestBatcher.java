package io.gridshed.center.requests;

import io.gridshed.center.log.CenterReplica;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.replication.OutcomeUnknownException;
import io.gridshed.server.node.Futures;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Commits frequent requests in shared log entries, one entry at a time. However many arrive, they wait here and not in
 * the log, where an emergency would wait behind them. The caller bounds their number. Thread-safe.
 */
public final class RequestBatcher {
    private static final Duration BATCH_INTERVAL = Duration.ofMillis(20);
    private static final int MAX_BATCH_BYTES = 48 << 10;

    private record Submission(OperatorRequest request, CompletableFuture<Void> commit) {}

    private final CenterReplica replica;
    private final Queue<Submission> queue = new ArrayDeque<>();
    private boolean isDraining;

    public RequestBatcher(CenterReplica replica) {
        this.replica = replica;
    }

    /** Blocks and throws as {@link CenterReplica#appendEntry} does. {@code request} must have an operation. */
    public Decision commitRequest(OperatorRequest request) {
        var submission = new Submission(request, new CompletableFuture<>());
        if (enqueueSubmission(submission)) {
            Thread.startVirtualThread(this::drainQueue);
        }
        Futures.awaitResult(submission.commit());
        // Only the request of a revoked token leaves no decision.
        return replica.readState(state -> state.findDecision(request.getRequestId()))
                .orElse(Decision.newBuilder().setIsTokenRevoked(true).build());
    }

    /** Returns whether the caller has to start {@link #drainQueue}. */
    private synchronized boolean enqueueSubmission(Submission submission) {
        queue.add(submission);
        boolean wasDraining = isDraining;
        isDraining = true;
        return !wasDraining;
    }

    private void drainQueue() {
        for (List<Submission> batch = takeBatch(); !batch.isEmpty(); batch = takeBatch()) {
            CenterEntry.Builder entry = CenterEntry.newBuilder();
            batch.forEach(submission -> entry.getRequestBatchBuilder().addRequests(submission.request()));
            try {
                replica.appendEntry(entry);
                batch.forEach(submission -> submission.commit().complete(null));
                replica.getWaiter().sleepFor(BATCH_INTERVAL);
            } catch (RuntimeException failure) {
                // Without a quorum the waiting requests fail too, or each further batch would add a timeout to their
                // wait.
                if (failure instanceof LogUnavailableException || failure instanceof OutcomeUnknownException) {
                    batch.addAll(takeAllSubmissions());
                }
                batch.forEach(submission -> submission.commit().completeExceptionally(failure));
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        }
    }

    /** An empty batch ends the draining. */
    private synchronized List<Submission> takeBatch() {
        List<Submission> batch = new ArrayList<>();
        int sizeBytes = 0;
        while (!queue.isEmpty()) {
            sizeBytes += queue.element().request().getSerializedSize();
            if (sizeBytes > MAX_BATCH_BYTES && !batch.isEmpty()) {
                break;
            }
            batch.add(queue.remove());
        }
        isDraining = !batch.isEmpty();
        return batch;
    }

    private synchronized List<Submission> takeAllSubmissions() {
        List<Submission> submissions = List.copyOf(queue);
        queue.clear();
        return submissions;
    }
}
