package io.gridshed.center.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.registry.results.ResultVersionChains;
import io.gridshed.replication.AppliedEntry;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.node.SystemTimeSource;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class CenterReplicaTest {
    private final List<String> appendedRequestIds = new CopyOnWriteArrayList<>();
    private final CompletableFuture<AppliedEntry> commit = new CompletableFuture<>();
    private final ReplicatedLog log = Reflection.newProxy(ReplicatedLog.class, (_, _, arguments) -> {
        if (arguments[0] instanceof byte[] entry) {
            appendedRequestIds.add(CenterEntry.parseFrom(entry).getRequest().getRequestId());
        }
        return commit;
    });
    private final CenterReplica replica = CenterReplica.createReplica(
            new CenterStateMachine(new ResultVersionChains()), log, SystemTimeSource.INSTANCE, List.of("north"));

    @Test
    void appendsASmallRequestAheadOfALargeOneThatWaits() throws InterruptedException {
        startRequest("first", 1 << 20);
        await().atMost(Duration.ofMinutes(1)).until(() -> appendedRequestIds.contains("first"));
        Thread second = startRequest("second", 1 << 20);
        await().until(() -> second.getState() == Thread.State.TIMED_WAITING || appendedRequestIds.contains("second"));

        startRequest("cancel", 100);
        await().until(() -> appendedRequestIds.contains("cancel"));
        commit.complete(new AppliedEntry(1, new byte[0]));
        second.join();

        assertThat(appendedRequestIds).containsExactly("first", "cancel", "second");
    }

    private Thread startRequest(String requestId, int sizeBytes) {
        var request = OperatorRequest.newBuilder().setRequestId(requestId).setDetail("d".repeat(sizeBytes));
        return Thread.startVirtualThread(
                () -> replica.appendEntry(CenterEntry.newBuilder().setRequest(request)));
    }
}
