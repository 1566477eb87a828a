package io.gridshed.replication.raft;

import io.gridshed.replication.AppliedEntry;
import io.gridshed.replication.LogOptions;
import io.gridshed.replication.LogPeer;
import io.gridshed.replication.consensus.ProposalTracker;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends a replica's queued proposals to the leader, and repeats those that it refuses. Thread-safe. */
final class ProposalSender {
    private static final Duration RETRY_DELAY = Duration.ofMillis(20);

    private final LogOptions options;
    private final ProposalTracker proposals;
    private final LocalReplica replica;
    private final PeerClient peers;
    private final ScheduledThreadPoolExecutor senderThread;
    private final Consumer<Runnable> runGuarded;
    private final AtomicBoolean isSendScheduled = new AtomicBoolean();
    private final AtomicBoolean isRetryScheduled = new AtomicBoolean();
    private volatile boolean isStarted;

    /** @param runGuarded runs a task, whose failure stops the log */
    ProposalSender(
            LogOptions options,
            ProposalTracker proposals,
            LocalReplica replica,
            PeerClient peers,
            ScheduledThreadPoolExecutor senderThread,
            Consumer<Runnable> runGuarded) {
        this.options = options;
        this.proposals = proposals;
        this.replica = replica;
        this.peers = peers;
        this.senderThread = senderThread;
        this.runGuarded = runGuarded;
    }

    /** Proposals stay queued until this call, and the next {@link #scheduleSend}. */
    void markServerStarted() {
        isStarted = true;
    }

    /** A null {@code payload} is a no-op. */
    CompletableFuture<AppliedEntry> proposeEntry(byte @Nullable [] payload) {
        CompletableFuture<AppliedEntry> result = proposals.addProposal(payload);
        scheduleSend();
        return result;
    }

    void scheduleSend() {
        if (isStarted && isSendScheduled.compareAndSet(false, true)) {
            senderThread.execute(() -> runGuarded.accept(this::sendProposals));
        }
    }

    private void sendProposals() {
        isSendScheduled.set(false);
        long term = replica.getInfo().getCurrentTerm();
        replica.findLeader().ifPresent(leader -> proposals.sendQueued(term, entry -> sendProposal(leader, entry)));
    }

    /** A leader refuses entries until it has committed the first of its term, so a refusal is retried soon. */
    private CompletableFuture<Boolean> sendProposal(LogPeer leader, byte[] entry) {
        CompletableFuture<Boolean> refusal = leader.nodeId().equals(options.nodeId())
                ? replica.proposeEntry(entry)
                : peers.proposeEntry(leader, entry, options.tuning().appendTimeout());
        return refusal.thenApply(isRefused -> {
            if (isRefused) {
                scheduleRetry();
            }
            return isRefused;
        });
    }

    /** A retry sends every queued proposal, so with one timer per refusal the timers would multiply. */
    private void scheduleRetry() {
        if (isRetryScheduled.compareAndSet(false, true)) {
            Runnable retry = () -> {
                isRetryScheduled.set(false);
                scheduleSend();
            };
            var _ = senderThread.schedule(retry, RETRY_DELAY.toMillis(), TimeUnit.MILLISECONDS);
        }
    }
}
