package io.gridshed.center.requests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.log.CenterStateMachine;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.registry.results.ResultVersionChains;
import io.gridshed.replication.InMemoryLog;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.node.SystemTimeSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestBatcherTest {
    private final CenterStateMachine stateMachine = new CenterStateMachine(new ResultVersionChains());
    private final InMemoryLog log = new InMemoryLog(stateMachine);
    private final CenterReplica replica =
            CenterReplica.createReplica(stateMachine, log, SystemTimeSource.INSTANCE, List.of("north"));
    private final RequestBatcher batcher = new RequestBatcher(replica);

    @Test
    void commitsTheRequestsThatArriveDuringACommitInOneEntry() throws InterruptedException {
        Map<String, String> decidedIds = new ConcurrentHashMap<>();
        // The state's lock delays the first commit until every request has arrived.
        List<Thread> callers = replica.readState(_ -> {
            List<Thread> started = IntStream.range(0, 50)
                    .mapToObj(index -> "request-" + index)
                    .map(id -> Thread.startVirtualThread(() -> decidedIds.put(id, commitRequest(id))))
                    .toList();
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> started.stream().allMatch(thread -> thread.getState() == Thread.State.WAITING));
            return started;
        });
        for (Thread caller : callers) {
            caller.join();
        }

        assertThat(decidedIds)
                .hasSize(50)
                .allSatisfy((id, decidedId) -> assertThat(decidedId).isEqualTo(id));
        assertThat(log.getStatus().appliedIndex()).isLessThanOrEqualTo(2);
    }

    @Test
    void reportsAnUnavailableLog() {
        log.setAvailable(false);

        assertThatThrownBy(() -> commitRequest("first")).isInstanceOf(LogUnavailableException.class);
        log.setAvailable(true);
        assertThat(commitRequest("second")).isEqualTo("second");
    }

    @Test
    void failsOnlyTheRequestThatIsTooLargeForTheLog() {
        List<CompletableFuture<String>> outcomes = replica.readState(_ -> {
            List<CompletableFuture<String>> started = new ArrayList<>();
            for (String requestId : List.of("first", "x".repeat(ReplicatedLog.MAX_ENTRY_BYTES), "last")) {
                var caller = new AtomicReference<Thread>();
                started.add(CompletableFuture.supplyAsync(
                        () -> commitRequest(requestId), task -> caller.set(Thread.startVirtualThread(task))));
                await().atMost(Duration.ofMinutes(1)).until(() -> caller.get().getState() == Thread.State.WAITING);
            }
            return started;
        });

        assertThat(outcomes.get(1)).failsWithin(Duration.ofMinutes(1));
        assertThat(outcomes.get(2)).succeedsWithin(Duration.ofMinutes(1)).isEqualTo("last");
    }

    private String commitRequest(String requestId) {
        return batcher.commitRequest(OperatorRequest.newBuilder()
                        .setRequestId(requestId)
                        .setRemoveRestrictionId("unknown")
                        .build())
                .getRequestId();
    }
}
