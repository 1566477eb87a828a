package io.gridshed.replication.consensus;

import io.gridshed.replication.LogPeer;
import io.gridshed.replication.proto.ReplicaStatus;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The calls to other replicas that the restart rule and read barriers need. */
public interface PeerCaller {
    /** Returns a status that {@code peer} read after it received this request. */
    CompletableFuture<ReplicaStatus> getStatus(LogPeer peer);

    /** Completes once {@code peer} durably refuses appends up to {@code term}. */
    CompletableFuture<Void> fenceTerm(LogPeer peer, long term, Duration timeout);
}
