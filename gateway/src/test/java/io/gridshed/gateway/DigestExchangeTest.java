package io.gridshed.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.dispatch.observation.NodeRanks;
import io.gridshed.gateway.digest.DigestExchange;
import io.gridshed.gateway.digest.DigestOutput;
import io.gridshed.gateway.digest.Subscription;
import io.gridshed.gateway.proto.Digest;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.registry.device.DeviceRegistry;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DigestExchangeTest {
    private static final int CELL_SIZE = 6;
    private static final int DEVICE_COUNT = 600;
    private static final int ALL_NODES = (1 << CELL_SIZE) - 1;
    private static final NodeList NODE_LIST = new NodeList(IntStream.range(0, CELL_SIZE)
            .mapToObj(nodeIndex -> new NodeAddress("north-" + nodeIndex, 1, 2, 3))
            .toList());

    /** The nodes of device 0, highest-ranked first. */
    private final int[] rankedNodes;

    private final SimulatedClock clock = new SimulatedClock();
    private final DeviceRegistry registry =
            new MemoryControlLog(clock, DEVICE_COUNT).getCommittedState().getRegistry();
    private final DigestExchange[] nodes = new DigestExchange[CELL_SIZE];

    /** The nodes whose inbound streams are full, and those that send nothing. */
    private int blockedMask;

    private int stoppedMask;
    private int rowCount;

    DigestExchangeTest() {
        rankedNodes = NODE_LIST.rankNodes(registry.getDeviceId(0), ALL_NODES, CELL_SIZE);
        Arrays.setAll(nodes, this::createNode);
        IntStream.range(0, CELL_SIZE).forEach(this::connectNode);
        runSeconds(2);
    }

    @Test
    void sendsEachObservationToTheOtherReplicaOnly() {
        for (int deviceIndex = 0; deviceIndex < DEVICE_COUNT; deviceIndex++) {
            confirmAt(nodes[0].getRanks().findBestNode(deviceIndex, ALL_NODES), deviceIndex, 7);
        }

        runSeconds(1);

        assertThat(rowCount).isEqualTo(DEVICE_COUNT);
        assertThat(findInformedNodes(7)).containsExactlyInAnyOrder(rankedNodes[0], rankedNodes[1]);
    }

    @Test
    void informsTheOtherServingNodeAlthoughNeitherIsAReplica() {
        confirmAt(rankedNodes[3], 0, 1);
        confirmAt(rankedNodes[4], 0, 1);
        runSeconds(2);

        confirmAt(rankedNodes[3], 0, 7);
        runSeconds(1);

        assertThat(findInformedNodes(7))
                .containsExactlyInAnyOrder(rankedNodes[0], rankedNodes[1], rankedNodes[3], rankedNodes[4]);
    }

    @Test
    void informsTheNextLiveNodeInPlaceOfAFailedReplica() {
        stoppedMask = blockedMask = 1 << rankedNodes[0];
        runSeconds(5);

        confirmAt(rankedNodes[1], 0, 7);
        runSeconds(1);

        assertThat(findInformedNodes(7)).containsExactlyInAnyOrder(rankedNodes[1], rankedNodes[2]);
        assertThat(nodes[rankedNodes[1]].getPeers().findSynchronizedNodes(0)).isEqualTo(ALL_NODES & ~stoppedMask);
    }

    @Test
    void leavesOutANodeWithFullStreamsUntilItHasEveryRow() {
        blockedMask = 1 << rankedNodes[0];
        confirmAt(rankedNodes[1], 0, 7);
        runSeconds(7);
        assertThat(nodes[rankedNodes[2]].getPeers().findSynchronizedNodes(0)).isEqualTo(ALL_NODES & ~blockedMask);
        assertThat(nodes[rankedNodes[0]].getPeers().hasRecentCopies(ALL_NODES)).isFalse();

        blockedMask = 0;
        runSeconds(2);

        assertThat(findInformedNodes(7)).contains(rankedNodes[0]);
        assertThat(nodes[rankedNodes[2]].getPeers().findSynchronizedNodes(0)).isEqualTo(ALL_NODES);
    }

    @Test
    void restartedNodeAnswersOnlyAfterCopyingItsDevices() {
        confirmAt(rankedNodes[0], 0, 7);
        runSeconds(1);

        nodes[rankedNodes[0]] = createNode(rankedNodes[0]);
        connectNode(rankedNodes[0]);
        assertThat(nodes[rankedNodes[0]].getPeers().hasRecentCopies(ALL_NODES)).isFalse();
        runSeconds(2);

        assertThat(nodes[rankedNodes[0]].getPeers().hasRecentCopies(ALL_NODES)).isTrue();
        assertThat(findInformedNodes(7)).containsExactlyInAnyOrder(rankedNodes[0], rankedNodes[1]);
    }

    @Test
    void restartedNodeDisplacesNoNodeFromWhichItHasYetToCopy() {
        nodes[5] = createNode(5);
        nodes[0].getPeers().addSubscription(5).closeStream();
        for (int peerIndex = 1; peerIndex < 5; peerIndex++) {
            openStream(5, peerIndex);
            openStream(peerIndex, 5);
        }

        runSeconds(2);

        assertThat(nodes[1].getPeers().findSynchronizedNodes(0)).isEqualTo(0b011111);
    }

    @Test
    void measuresTheSilenceOfTheOtherNodeFromACommandChange() {
        DigestExchange standby = nodes[rankedNodes[1]];
        assertThat(standby.getOtherNodeSilenceMillis(0)).isEqualTo(Integer.MAX_VALUE);
        confirmAt(rankedNodes[0], 0, 1);
        runSeconds(1);
        clock.advanceBy(900);

        standby.reportCommandChange();
        clock.advanceBy(300);

        assertThat(standby.getOtherNodeSilenceMillis(0)).isEqualTo(300);
    }

    private DigestExchange createNode(int nodeIndex) {
        return new DigestExchange(new NodeRanks(NODE_LIST, NODE_LIST.getNodes().get(nodeIndex), registry), clock);
    }

    private void connectNode(int nodeIndex) {
        for (int peerIndex : NodeRanks.listNodeIndexes(ALL_NODES & ~(1 << nodeIndex))) {
            openStream(nodeIndex, peerIndex);
            openStream(peerIndex, nodeIndex);
        }
    }

    private void openStream(int senderIndex, int receiverIndex) {
        Subscription subscription = nodes[receiverIndex].getPeers().addSubscription(senderIndex);
        var _ = nodes[senderIndex].getPeers().addSubscriber(receiverIndex, new DigestOutput() {
            @Override
            public boolean isReady() {
                return !NodeRanks.containsNode(blockedMask, receiverIndex);
            }

            @Override
            public void sendDigest(Digest digest) {
                rowCount += digest.getHeard().getDeviceIndexCount();
                subscription.receiveDigest(digest);
            }
        });
    }

    private void confirmAt(int nodeIndex, int deviceIndex, long appliedIndex) {
        nodes[nodeIndex].getObservations().recordConfirmation(deviceIndex, appliedIndex);
        nodes[nodeIndex].addHeardDevices(IntList.of(deviceIndex), true);
    }

    private void runSeconds(int secondCount) {
        for (int second = 0; second < secondCount; second++) {
            clock.advanceBy(1000);
            for (int nodeIndex : NodeRanks.listNodeIndexes(ALL_NODES & ~stoppedMask)) {
                nodes[nodeIndex].sendDigests();
            }
        }
    }

    private IntStream findInformedNodes(long appliedIndex) {
        return IntStream.range(0, CELL_SIZE)
                .filter(nodeIndex -> nodes[nodeIndex].getObservations().getConfirmedIndex(0) == appliedIndex);
    }
}
