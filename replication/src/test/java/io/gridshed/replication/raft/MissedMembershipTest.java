package io.gridshed.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A voter whose configuration predates changes of the membership. */
class MissedMembershipTest {
    @TempDir
    Path directory;

    @Test
    void catchesUpFromALeaderThatJoinedWhileItWasDown() throws IOException {
        try (var group = startGroup()) {
            group.stopNodes(2);
            replaceVoter(group, 0, 1, 2);
            TestGroup.awaitCondition().ignoreExceptions().until(() -> {
                TestGroup.getResult(group.getLog(1).transferLeadership());
                return group.getLog(3).getStatus().isLeader();
            });
            group.appendValue(3, "exemption");

            group.startNodes(2);

            group.awaitReady(2);
            assertThat(group.readValues(2)).containsExactly("exemption");
        }
    }

    @Test
    void refillsAnEmptyDiskAfterBothOtherVotersWereReplaced() throws IOException {
        try (var group = startGroup()) {
            replaceVoter(group, 0, 1, 2);
            replaceVoter(group, 1, 3, 2);
            group.appendValue(3, "exemption");
            group.stopNodes(2);
            group.eraseDisk(2);

            group.startNodes(2);

            group.awaitReady(2);
            assertThat(group.readValues(2)).containsExactly("exemption");
        }
    }

    @Test
    void letsTheOthersRestartWithAnOldDiskThatListsNeitherOfThem() throws IOException {
        try (var group = startGroup()) {
            group.stopNodes(2);
            group.saveDisk(2);
            group.startNodes(2);
            group.awaitReady(2);
            replaceVoter(group, 0, 1, 2);
            replaceVoter(group, 1, 3, 2);
            group.appendValue(3, "exemption");
            group.stopNodes(2, 3, 4);
            group.rollBackDisk(2);

            group.startNodes(2, 3, 4);

            group.awaitReady(3, 4);
            assertThat(group.readValues(3)).containsExactly("exemption");
        }
    }

    @Test
    void reportsAnEntryOfAnUnknownNodeAsRefusedSoThatItIsSentAgain() throws IOException {
        try (var group = startGroup();
                var client = new PeerClient(group.getOptions(group.addPeer(true)))) {
            assertThat(TestGroup.getResult(client.proposeEntry(group.getPeer(2), new byte[1], TestGroup.TIMEOUT)))
                    .isTrue();
        }
    }

    private TestGroup startGroup() throws IOException {
        TestGroup group = new TestGroup(directory, 3, Long.MAX_VALUE).issueCertificates(5);
        group.freezeConfiguration(2);
        return group.createAndStart();
    }

    private static void replaceVoter(TestGroup group, int replacedNode, int viaNode, int otherNode) {
        int addedNode = group.addPeer(true);
        group.startNodes(addedNode);
        group.changeMembers(viaNode, viaNode, otherNode, addedNode);
        group.awaitReady(addedNode);
        group.stopNodes(replacedNode);
    }
}
