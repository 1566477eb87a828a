package io.gridshed.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.gridshed.replication.LogOptions;
import io.gridshed.replication.LogPeer;
import io.gridshed.replication.proto.ReplicaStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CatchUpTest {
    private static final List<LogPeer> VOTERS = Stream.of("a", "b", "c", "d", "e", "f")
            .map(nodeId -> new LogPeer(nodeId, "host", 1, true))
            .toList();
    private static final Set<String> SILENT_NODE_IDS = Set.of("e", "f");

    private final Set<String> fencedNodeIds = new HashSet<>();
    private final List<CompletableFuture<ReplicaStatus>> unansweredRequests = new ArrayList<>();

    @Test
    void opensTheVoteFilterBeforeTheRequestsToALostZoneTimeOut() throws InterruptedException {
        var tuning = new LogOptions.Tuning(Duration.ofMillis(50), Duration.ZERO, Duration.ZERO, 0, 0, 0, 0);
        var options = new LogOptions(
                "test", "a", VOTERS, "host", Path.of(""), null, tuning, _ -> LogOptions.CallerSite.SAME, _ -> {});
        ReplicaView replica = Reflection.newProxy(
                ReplicaView.class, (_, method, _) -> method.getName().equals("getStatus") ? createStatus("a") : VOTERS);
        var voteFilter = new VoteFilter();

        new CatchUp(options, replica, new FakePeers(), voteFilter)
                .runUntilReady(() -> CompletableFuture.completedFuture(null));

        assertThat(voteFilter.isOpen()).isTrue();
        assertThat(fencedNodeIds).containsExactlyInAnyOrder("b", "c", "d");
        assertThat(unansweredRequests.getLast()).isNotDone();
    }

    private ReplicaStatus createStatus(String nodeId) {
        return ReplicaStatus.newBuilder()
                .setNodeId(nodeId)
                .setTerm(2)
                .setFencedTerm(fencedNodeIds.contains(nodeId) ? 2 : 0)
                .setIsInitialized(true)
                .addVoterSets(Members.toMemberList(VOTERS))
                .build();
    }

    private final class FakePeers implements PeerCaller {
        @Override
        public CompletableFuture<ReplicaStatus> getStatus(LogPeer peer) {
            if (!SILENT_NODE_IDS.contains(peer.nodeId())) {
                return CompletableFuture.completedFuture(createStatus(peer.nodeId()));
            }
            unansweredRequests.add(new CompletableFuture<>());
            return unansweredRequests.getLast();
        }

        @Override
        public CompletableFuture<Void> fenceTerm(LogPeer peer, long term, Duration timeout) {
            fencedNodeIds.add(peer.nodeId());
            return CompletableFuture.completedFuture(null);
        }
    }
}
