package io.gridshed.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowFollowerTest {
    private static final String APPEND_INJECTION_POINT = "RaftServerImpl.appendEntries";

    /** An injection applies to all groups of the process. No other group appends this value. */
    private static final String VALUE = "slow follower";

    private static final String LARGE_VALUE = "x".repeat(800_000);

    /** Each append costs the follower one fsync. */
    @Test
    void sendsTheEntriesThatArriveDuringAnAppendInOneRequest(@TempDir Path directory) throws IOException {
        var appendPermission = new CompletableFuture<Void>();
        var appendCount = new AtomicInteger();
        try (var group = TestGroup.startVoters(directory, 3)) {
            int leader = group.awaitLeader();
            int follower = (leader + 1) % 3;
            CodeInjectionForTesting.put(APPEND_INJECTION_POINT, (nodeId, _, arguments) -> {
                if (nodeId.toString().equals(group.getPeer(follower).nodeId())
                        && arguments[arguments.length - 1] instanceof AppendEntriesRequestProto request
                        && request.toByteString().toStringUtf8().contains(VALUE)) {
                    appendCount.incrementAndGet();
                    appendPermission.join();
                }
                return true;
            });
            try {
                for (int index = 0; index < 10; index++) {
                    group.appendValue(leader, VALUE);
                }
            } finally {
                appendPermission.complete(null);
            }

            assertThat(group.readValues(follower)).hasSize(10);
            // Two, and one more for each 3 s after which a request times out on a loaded machine.
            assertThat(appendCount).hasValueBetween(1, 5);
        } finally {
            CodeInjectionForTesting.remove(APPEND_INJECTION_POINT);
        }
    }

    /** The entry takes 8 s, which is longer than Ratis's default timeout of an append. */
    @Test
    void sendsAnEntryOnceOverASlowLink(@TempDir Path directory) throws IOException {
        try (var group = new TestGroup(directory, 3, Long.MAX_VALUE);
                var proxy = new StallingProxy(group.getPeers(0, 1, 2))) {
            group.setBindHost(StallingProxy.TARGET_HOST);
            group.createAndStart();
            int leader = group.awaitLeader();
            int follower = (leader + 1) % 3;
            proxy.limitRateTo(group.getPeer(follower), LARGE_VALUE.length() / 8);

            group.appendValue(leader, LARGE_VALUE);
            awaitValueCount(group, follower, 1);
            group.appendValue(leader, "next");
            awaitValueCount(group, follower, 2);

            assertThat(proxy.getLimitedBytes()).isLessThan(LARGE_VALUE.length() * 3L / 2);
        }
    }

    /** Heartbeats have their own connection, so the follower is never silent. */
    @Test
    void replacesAConnectionOnWhichOnlyAnAppendHasStalled(@TempDir Path directory) throws IOException {
        try (var group = new TestGroup(directory, 3, Long.MAX_VALUE);
                var proxy = new StallingProxy(group.getPeers(0, 1, 2))) {
            group.setBindHost(StallingProxy.TARGET_HOST);
            group.createAndStart();
            int leader = group.awaitLeader();
            proxy.stallNextLargeWrite();

            group.appendValue(leader, "x".repeat(20_000));

            awaitValueCount(group, (leader + 1) % 3, 1);
            awaitValueCount(group, (leader + 2) % 3, 1);
        }
    }

    private static void awaitValueCount(TestGroup group, int node, int valueCount) {
        TestGroup.awaitCondition()
                .until(() -> group.getStateMachine(node).getValues().size() == valueCount);
    }
}
