package io.gridshed.replication.consensus;

import io.gridshed.replication.LogPeer;
import io.gridshed.replication.proto.ReplicaStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The calls to other replicas that the restart rule and read barriers need. */
public interface PeerCaller {
    /** Returns a status that {@code peer} read after it received this request. */
    CompletableFuture<ReplicaStatus> getStatus(LogPeer peer);

    /** Completes once {@code peer} durably refuses appends up to {@code term}. */
    CompletableFuture<Void> fenceTerm(LogPeer peer, long term, Duration timeout);

    /** Blocks until each of {@code peers} has answered or failed. Returns the replies by node id, in a mutable map. */
    default Map<String, ReplicaStatus> collectStatuses(List<LogPeer> peers, Duration timeout) {
        Map<String, ReplicaStatus> replies = new ConcurrentHashMap<>();
        requestStatuses(peers, timeout, replies).join();
        return replies;
    }

    /** Adds each reply to {@code replies}, by node id. The future completes once each of {@code peers} has answered or failed. */
    default CompletableFuture<Void> requestStatuses(
            List<LogPeer> peers, Duration timeout, Map<String, ReplicaStatus> replies) {
        return CompletableFuture.allOf(peers.stream()
                .map(peer -> getStatus(peer)
                        .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
                        .thenAccept(status -> replies.put(status.getNodeId(), status))
                        .exceptionally(_ -> null))
                .toArray(CompletableFuture<?>[]::new));
    }
}
