package io.gridshed.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.gridshed.replication.LogOptions;
import io.gridshed.replication.LogPeer;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.replication.proto.ReplicaStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class QuorumBarrierTest {
    private static final LogPosition LAST_ENTRY = new LogPosition(1, 7);
    private static final List<LogPeer> VOTERS = Stream.of("n0", "n1", "n2")
            .map(nodeId -> new LogPeer(nodeId, "host", 1, true))
            .toList();

    @AutoClose("shutdownNow")
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();

    private final AppliedPosition appliedPosition = new AppliedPosition();

    @Test
    void outlastsItsTimeoutOnlyIfAMajorityHasSlowDisks() {
        CompletableFuture<Long> withSlowMajority = startBarrier(Set.of("n0", "n1"));
        CompletableFuture<Long> withSlowReplica = startBarrier(Set.of("n0"));

        assertThatThrownBy(() -> withSlowReplica.get(1, TimeUnit.MINUTES))
                .hasCauseInstanceOf(LogUnavailableException.class);
        appliedPosition.advancePosition(LAST_ENTRY);

        assertThat(withSlowMajority.join()).isEqualTo(LAST_ENTRY.index());
    }

    private CompletableFuture<Long> startBarrier(Set<String> slowNodeIds) {
        var tuning = new LogOptions.Tuning(
                Duration.ZERO, Duration.ofHours(1), LogOptions.Tuning.CONTROL.barrierTimeout(), 0, 0, 0, 0);
        var options = new LogOptions(
                "test", "n0", VOTERS, "host", Path.of(""), null, tuning, _ -> LogOptions.CallerSite.SAME, _ -> {});
        ReplicaView replica = Reflection.newProxy(
                ReplicaView.class,
                (_, method, _) ->
                        method.getName().equals("getStatus") ? createStatus("n0", slowNodeIds) : List.of(VOTERS));
        PeerCaller peers = Reflection.newProxy(
                PeerCaller.class,
                (_, _, arguments) -> CompletableFuture.completedFuture(
                        createStatus(((LogPeer) arguments[0]).nodeId(), slowNodeIds)));
        return new QuorumBarrier(options, replica, peers, appliedPosition, executor).awaitBarrier();
    }

    private static ReplicaStatus createStatus(String nodeId, Set<String> slowNodeIds) {
        return ReplicaStatus.newBuilder()
                .setNodeId(nodeId)
                .setIsReady(true)
                .setIsDiskSlow(slowNodeIds.contains(nodeId))
                .setLastEntryTerm(LAST_ENTRY.term())
                .setLastEntryIndex(LAST_ENTRY.index())
                .build();
    }
}
