package io.gridshed.replication.raft;

import static io.gridshed.replication.raft.TestGroup.awaitCondition;
import static io.gridshed.replication.raft.TestGroup.getResult;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.replication.AppliedEntry;
import io.gridshed.replication.LogOptions;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.replication.ReplicatedLog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftLogTest {
    @TempDir
    Path directory;

    @Test
    void appendsAndReadsOnEveryNode() throws IOException {
        try (var group = TestGroup.startVoters(directory, 3)) {
            List<String> expected = new ArrayList<>();
            for (int node = 0; node < 3; node++) {
                expected.add("from " + node);
                AppliedEntry entry = group.appendValue(node, expected.getLast());

                assertThat(entry.result()).asString(UTF_8).isEqualTo(Integer.toString(expected.size()));
                assertThat(group.getStateMachine(node).getValues()).isEqualTo(expected);
                assertThat(group.readValues((node + 1) % 3)).isEqualTo(expected);
            }

            int follower = (group.awaitLeader() + 1) % 3;
            group.appendValue(follower, "x" + " ".repeat(ReplicatedLog.MAX_ENTRY_BYTES - 1));
            assertThat(group.readValues(0)).endsWith("x");
            assertThatThrownBy(() -> group.getLog(0).appendEntry(new byte[ReplicatedLog.MAX_ENTRY_BYTES + 1]))
                    .hasMessageContaining("MAX_ENTRY_BYTES");
        }
    }

    @Test
    void readsItsDiskOnlyAfterThePreconditionAndThenServesQueuedAppends() throws IOException {
        try (var group = TestGroup.startVoters(directory, 1)) {
            group.appendValue(0, "before");
            group.stopNodes(0);
            RaftLog.startLogAfter(new CompletableFuture<>(), group.getOptions(0), new ListStateMachine())
                    .close();
            var precondition = new CompletableFuture<Void>();
            var stateMachine = new ListStateMachine();

            try (var log = RaftLog.startLogAfter(precondition, group.getOptions(0), stateMachine)) {
                CompletableFuture<AppliedEntry> append = log.appendEntry("after".getBytes(UTF_8));
                assertThatThrownBy(() -> log.readBarrier().join()).hasCauseInstanceOf(LogUnavailableException.class);
                assertThat(log.getStatus().isReady()).isFalse();
                assertThat(stateMachine.getValues()).isEmpty();

                precondition.complete(null);

                TestGroup.getResult(append);
                assertThat(stateMachine.getValues()).containsExactly("before", "after");
            }
        }
    }

    @Test
    void appliesEachEntryOnceAcrossLeadershipTransferAndLeaderLoss() throws IOException {
        try (var group = TestGroup.startVoters(directory, 3)) {
            int firstLeader = group.awaitLeader();
            List<Boolean> notifications = new CopyOnWriteArrayList<>();
            group.getLog(firstLeader).addLeadershipListener(notifications::add);
            List<String> expected = new ArrayList<>();
            List<CompletableFuture<AppliedEntry>> appends = new ArrayList<>();
            Runnable appendSeveral = () -> {
                for (int i = 0; i < 20; i++) {
                    expected.add("value " + expected.size());
                    appends.add(group.getLog(firstLeader)
                            .appendEntry(expected.getLast().getBytes(UTF_8)));
                }
            };

            appendSeveral.run();
            awaitCondition().ignoreExceptions().until(() -> {
                appendSeveral.run();
                getResult(group.getLog(firstLeader).transferLeadership());
                return notifications.contains(false) && group.awaitLeader() != firstLeader;
            });
            int secondLeader = awaitCondition().until(group::awaitLeader, leader -> leader != firstLeader);
            appendSeveral.run();
            group.stopNodes(secondLeader);
            appendSeveral.run();

            appends.forEach(TestGroup::getResult);
            assertThat(group.readValues(firstLeader)).containsExactlyInAnyOrderElementsOf(expected);
            assertThat(notifications).startsWith(true, false);
        }
    }

    /** A barrier that trusted {@code isLeader} would succeed. */
    @Test
    void refusesBarrierOnLeaderWithoutMajority() throws IOException {
        try (var group = TestGroup.startVoters(directory, 3)) {
            int leader = group.awaitLeader();
            group.appendValue(leader, "a");
            group.readValues(leader);

            List<ReplicatedLog> followers = List.of(group.getLog((leader + 1) % 3), group.getLog((leader + 2) % 3));

            // The barrier starts as soon as the followers stop answering, while the leader still believes in itself.
            var stopped = CompletableFuture.runAsync(
                    () -> group.stopNodes((leader + 1) % 3, (leader + 2) % 3), Thread.ofPlatform()::start);
            awaitCondition()
                    .until(() ->
                            followers.stream().noneMatch(log -> log.getStatus().isReady()));
            CompletableFuture<Long> barrier = group.getLog(leader).readBarrier();
            getResult(stopped);

            assertThatThrownBy(() -> getResult(barrier)).hasCauseInstanceOf(LogUnavailableException.class);
        }
    }

    @Test
    void barriersAppendNothing() throws IOException {
        try (var group = TestGroup.startVoters(directory, 1)) {
            long index = group.appendValue(0, "a").index();

            for (int i = 0; i < 20; i++) {
                assertThat(getResult(group.getLog(0).readBarrier())).isEqualTo(index);
            }
            assertThat(group.appendValue(0, "b").index()).isEqualTo(index + 1);
        }
    }

    @Test
    void replacesLostVoterUnderNewIdAndAddsNonVoter() throws IOException {
        try (var group = TestGroup.startVoters(directory, 3)) {
            group.appendValue(0, "before");
            group.stopNodes(2);
            int replacement = group.addReplacement(2);
            int nonVoter = group.addPeer(false);
            group.startNodes(replacement, nonVoter);
            // The leader still sends to the lost voter's address. The replacement must not answer in its name.
            awaitCondition()
                    .during(Duration.ofSeconds(3))
                    .until(() -> group.getLog(replacement).getStatus().leaderId() == null);

            var members =
                    List.of(group.getPeer(0), group.getPeer(1), group.getPeer(replacement), group.getPeer(nonVoter));
            awaitCondition()
                    .ignoreExceptions()
                    .until(() -> getResult(group.getLog(0).changeMembers(members)) == null);
            group.awaitReady(replacement, nonVoter);
            group.stopNodes(0);
            group.appendValue(nonVoter, "after");

            assertThat(group.readValues(replacement)).containsExactly("before", "after");
            assertThat(group.readValues(nonVoter)).containsExactly("before", "after");
            assertThat(group.getLog(1).getStatus().members()).isEqualTo(members);
        }
    }

    @Test
    void stopsWhenStateMachineThrows() throws IOException {
        try (var group = TestGroup.startVoters(directory, 1)) {
            assertThatThrownBy(() -> group.appendValue(0, ListStateMachine.INVALID_ENTRY))
                    .hasMessageContaining("closed");

            awaitCondition().until(() -> group.getFatalError(0) != null);
            assertThat(group.getFatalError(0)).hasMessageContaining("Cannot apply");
            assertThatThrownBy(() -> getResult(group.getLog(0).readBarrier()))
                    .hasCauseInstanceOf(LogUnavailableException.class);
        }
    }

    @Test
    void finishesClosingWhenStateMachineThrowsMeanwhile() throws IOException, InterruptedException {
        var group = TestGroup.startVoters(directory, 1);
        ListStateMachine stateMachine = group.getStateMachine(0);
        stateMachine.failurePermission = new CompletableFuture<>();
        var _ = group.getLog(0).appendEntry(ListStateMachine.INVALID_ENTRY.getBytes(UTF_8));
        getResult(stateMachine.failureStarted);
        Thread closingThread = Thread.ofPlatform().daemon().start(group.getLog(0)::close);
        awaitCondition().until(() -> closingThread.getState() == Thread.State.WAITING);

        stateMachine.failurePermission.complete(null);

        assertThat(closingThread.join(TestGroup.TIMEOUT)).isTrue();
        group.close();
    }

    @Test
    void refusesACallerThatIsNeitherKnownNorAMember() throws IOException {
        try (var group = TestGroup.startVoters(directory, 1);
                var client = new PeerClient(group.getOptions(0))) {
            group.refuseCertificate();

            assertThatThrownBy(() -> getResult(client.fenceTerm(group.getPeer(0), 1, TestGroup.TIMEOUT)))
                    .hasMessageContaining("UNAUTHENTICATED");
        }
    }

    @Test
    void refusesPeerWithForeignCertificate() throws IOException {
        try (var group = TestGroup.startVoters(directory, 1)) {
            LogOptions member = group.getOptions(0);
            LogOptions.Tls foreign = TestCertificates.createIdentity("foreign").trustItself();
            var stranger = new LogOptions(
                    member.groupName(),
                    member.nodeId(),
                    member.peers(),
                    member.bindHost(),
                    member.directory(),
                    () -> new LogOptions.Tls(
                            foreign.keyManager(), member.loadTls().get().trustManager()),
                    member.tuning(),
                    member.getCallerSite(),
                    member.fatalErrorHandler());

            try (var memberClient = new PeerClient(member);
                    var strangerClient = new PeerClient(stranger)) {
                assertThat(getResult(memberClient.getStatus(group.getPeer(0))).getIsReady())
                        .isTrue();
                assertThatThrownBy(() -> getResult(strangerClient.getStatus(group.getPeer(0))))
                        .hasMessageContaining("UNAVAILABLE");
            }
        }
    }
}
