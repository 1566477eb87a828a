package io.gridshed.replication.consensus;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.gridshed.replication.LogOptions;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.replication.StateMachine;
import io.gridshed.replication.proto.ReplicaStatus;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits the entry at which a log's state is migrated. That entry stops every node of an earlier release, so it is
 * proposed only once a majority of the voters has converted its state in advance, for this same entry.
 */
public final class CheckpointProposer {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointProposer.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(10);

    private final LogOptions options;
    private final StateMachine stateMachine;
    private volatile ByteString preparedCheckpoint = ByteString.EMPTY;

    public CheckpointProposer(LogOptions options, StateMachine stateMachine) {
        this.options = options;
        this.stateMachine = stateMachine;
    }

    /** Returns {@code ReplicaStatus.prepared_checkpoint}. */
    public ByteString getPreparedCheckpoint() {
        return preparedCheckpoint;
    }

    /** Delays {@code append} until {@code ready} completes, if a migration is pending. */
    public <T> CompletableFuture<T> appendAfterCheckpoint(
            CompletableFuture<Void> ready, Supplier<CompletableFuture<T>> append) {
        if (!stateMachine.isMigrationPending()) {
            return append.get();
        }
        return ready.copy()
                .orTimeout(options.tuning().appendTimeout().toMillis(), TimeUnit.MILLISECONDS)
                .exceptionallyCompose(_ -> CompletableFuture.failedFuture(
                        new LogUnavailableException("Log " + options.groupName() + " has not caught up yet")))
                .thenCompose(_ -> append.get());
    }

    /** Blocks until no migration is pending. Call it once the replica has caught up. */
    public void commitCheckpoint(ReplicaView replica, PeerCaller peers, Function<byte[], CompletableFuture<?>> appender)
            throws InterruptedException, ExecutionException {
        byte[] checkpoint = stateMachine.prepareCheckpoint();
        preparedCheckpoint = ByteString.copyFrom(checkpoint);
        var sinceReport = Stopwatch.createStarted();
        while (stateMachine.isMigrationPending()) {
            if (isMajorityPrepared(replica, peers)
                    && appender.apply(checkpoint)
                            .handle((_, failure) -> failure == null)
                            .get()) {
                return;
            }
            if (sinceReport.elapsed().compareTo(REPORT_INTERVAL) > 0) {
                sinceReport.reset().start();
                LOG.warn(
                        "Node {} waits for a majority of the voters of log {} to run this release",
                        options.nodeId(),
                        options.groupName());
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private boolean isMajorityPrepared(ReplicaView replica, PeerCaller peers) {
        Map<String, ReplicaStatus> replies = peers.collectStatuses(
                replica.getMembers().stream()
                        .filter(peer -> peer.isVoter() && !peer.nodeId().equals(options.nodeId()))
                        .toList(),
                options.tuning().electionTimeout());
        replies.put(options.nodeId(), replica.getStatus());
        return Members.isMajority(
                replica.getVoterSets(),
                Maps.filterValues(
                                replies,
                                status -> status.getPreparedCheckpoint().equals(preparedCheckpoint))
                        .keySet());
    }
}
