package io.gridshed.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.agent.platform.MessageKind;
import io.gridshed.gateway.shard.GatewayCounter;
import io.gridshed.protocol.message.NodeAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Real agents leave a draining node, and return to a node that serves again. */
class NodeDrainTest {
    private static final int DEVICE_COUNT = 600;
    private static final NodeAddress NODE = SimulatedCell.NODE_LIST.getNodes().getFirst();

    private final SimulatedCell cell = SimulatedCell.connectDevices(DEVICE_COUNT, Map.of());

    @Test
    void movesEveryDeviceAwayAndBackWithinTwoMinutes() {
        Set<Integer> ownDevices = findSyncingDevices();
        assertThat(ownDevices).hasSizeGreaterThan(DEVICE_COUNT / 2);

        drainNode();
        assertThat(findSyncingDevices()).isEmpty();
        cell.restartNode(0);
        cell.runFor(60_000);

        assertThat(findSyncingDevices()).isEqualTo(ownDevices);
        assertNodeIsPrimaryOfItsDevices();
    }

    @Test
    void returnsTheDevicesOfANodeThatRestartsWithoutADrain() {
        cell.nodes.getFirst().isPaused = true;
        cell.runFor(15_000);
        cell.restartNode(0);
        cell.runFor(90_000);

        assertNodeIsPrimaryOfItsDevices();
    }

    @Test
    void returnsTheDevicesWhenADrainEnds() {
        drainNode();
        cell.nodes.getFirst().digests.setDraining(false);
        cell.runFor(60_000);

        assertNodeIsPrimaryOfItsDevices();
    }

    @Test
    void deliversCommandsThroughoutADrainAndTheReturn() {
        cell.nodes.getFirst().digests.setDraining(true);
        for (int round = 0; round < 10; round++) {
            if (round == 5) {
                cell.restartNode(0);
            }
            cell.log.curtailAllDevices("event-" + round);
            cell.runFor(4_000);
            assertThat(cell.countCurtailingDevices()).isEqualTo(DEVICE_COUNT);
            cell.log.cancelEvent();
            cell.runFor(4_000);
            assertThat(cell.countCurtailingDevices()).isZero();
        }
    }

    @Test
    void servesDevicesThatCannotReachTheReturnedNode() {
        drainNode();
        cell.restartNode(0);
        cell.unreachableNodeIndex = 0;
        cell.runFor(100_000);

        // Each of the other two nodes redirects a device at most once.
        assertThat(cell.sumCounter(GatewayCounter.SYNCS_REDIRECTED)).isBetween(1L, 2L * DEVICE_COUNT);
        cell.log.curtailAllDevices("event");
        cell.runFor(5_000);
        assertThat(cell.countCurtailingDevices()).isEqualTo(DEVICE_COUNT);
    }

    private void drainNode() {
        cell.nodes.getFirst().digests.setDraining(true);
        cell.runFor(15_000);
        assertThat(cell.nodes.getFirst().digests.isDrained()).isFalse();
        cell.runFor(25_000);
        assertThat(cell.nodes.getFirst().digests.isDrained()).isTrue();
    }

    /** Returns the devices that sync with the node within one keepalive interval. */
    private Set<Integer> findSyncingDevices() {
        cell.requests.clear();
        cell.runFor(26_000);
        return cell.requests.stream()
                .filter(request -> request.node().equals(NODE) && request.kind() == MessageKind.SYNC)
                .map(SimulatedCell.Request::deviceIndex)
                .collect(Collectors.toSet());
    }

    /** Only a primary pushes at once. */
    private void assertNodeIsPrimaryOfItsDevices() {
        List<Integer> expectedDevices = IntStream.range(0, DEVICE_COUNT)
                .filter(index -> SimulatedCell.NODE_LIST
                        .getRankedNode(MemoryControlLog.getDeviceId(index), 0)
                        .equals(NODE))
                .boxed()
                .toList();
        cell.transmissions.clear();
        cell.log.curtailAllDevices("event");
        cell.runFor(300);

        // A delay beyond the timeout makes a few devices exchange their two nodes.
        assertThat(cell.transmissions.stream()
                        .filter(transmission -> transmission.nodeIndex() == 0 && transmission.isCurtailment())
                        .map(SimulatedCell.Transmission::deviceIndex)
                        .distinct()
                        .filter(expectedDevices::contains))
                .hasSizeGreaterThan(expectedDevices.size() * 95 / 100);
    }
}
