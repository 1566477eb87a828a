package io.gridshed.replication.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.replication.ReplicatedLog;
import io.gridshed.replication.StateMachine;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckpointTest {
    private static final String CHECKPOINT = "checkpoint";

    @TempDir
    Path directory;

    /** @param conversion runs when the replica prepares, and may block or throw */
    private record MigratingList(ListStateMachine list, Runnable conversion) implements StateMachine {
        @Override
        public byte[] applyEntry(long index, byte[] entry) {
            return list.applyEntry(index, entry);
        }

        @Override
        public Snapshot captureSnapshot() {
            return list.captureSnapshot();
        }

        @Override
        public void restoreSnapshot(Path snapshot) throws IOException {
            list.restoreSnapshot(snapshot);
        }

        @Override
        public boolean isMigrationPending() {
            return !list.getValues().contains(CHECKPOINT);
        }

        @Override
        public byte[] prepareCheckpoint() {
            conversion.run();
            return CHECKPOINT.getBytes(UTF_8);
        }
    }

    @Test
    void proposesNothingUntilAMajorityHasConvertedItsState() throws IOException {
        var first = new ListStateMachine();
        var firstConversion = new CompletableFuture<Void>();
        var secondPermission = new CompletableFuture<Void>();
        try (var group = new TestGroup(directory, 3, Long.MAX_VALUE);
                ReplicatedLog log = startLog(group, 0, first, () -> firstConversion.complete(null));
                ReplicatedLog _ = startLog(group, 1, new ListStateMachine(), secondPermission::join);
                ReplicatedLog _ = startLog(group, 2, new ListStateMachine(), () -> {
                    firstConversion.join();
                    throw new IllegalStateException("step=Example");
                })) {
            try {
                TestGroup.awaitCondition().until(() -> group.getFatalError(2) != null);
                var append = log.appendEntry("new".getBytes(UTF_8));

                assertThat(group.getFatalError(2)).hasMessage("step=Example");
                TestGroup.awaitCondition()
                        .during(Duration.ofSeconds(2))
                        .failFast(append::isDone)
                        .until(() -> !log.getStatus().isReady());
                assertThat(first.getValues()).isEmpty();

                secondPermission.complete(null);
                TestGroup.getResult(append);
                assertThat(first.getValues()).startsWith(CHECKPOINT).contains("new");
            } finally {
                secondPermission.complete(null);
            }
        }
    }

    @Test
    void proposesNothingWhileAMajorityRunsAReleaseThatHasPassedItsOwnCheckpoint() throws IOException {
        var upgraded = new ListStateMachine();
        var conversion = new CompletableFuture<Void>();
        try (var group = new TestGroup(directory, 3, Long.MAX_VALUE);
                ReplicatedLog _ = startLog(group, 0, upgraded, () -> conversion.complete(null));
                ReplicatedLog earlier = startEarlierRelease(group, 1);
                ReplicatedLog _ = startEarlierRelease(group, 2)) {
            TestGroup.getResult(conversion);
            TestGroup.getResult(earlier.awaitReady());
            TestGroup.getResult(earlier.appendEntry("old".getBytes(UTF_8)));

            TestGroup.awaitCondition()
                    .during(Duration.ofSeconds(2))
                    .failFast(() -> upgraded.getValues().contains(CHECKPOINT))
                    .until(() -> upgraded.getValues().contains("old"));
        }
    }

    private static ReplicatedLog startEarlierRelease(TestGroup group, int node) {
        OfflineReplicas.createGroup(group.getOptions(node));
        return RaftLog.startLog(group.getOptions(node), new ListStateMachine());
    }

    private static ReplicatedLog startLog(TestGroup group, int node, ListStateMachine list, Runnable conversion) {
        OfflineReplicas.createGroup(group.getOptions(node));
        return RaftLog.startLog(group.getOptions(node), new MigratingList(list, conversion));
    }
}
