package io.gridshed.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every node restarts during an event. Devices then reach the nodes only until the catch-up, unless a test says otherwise. */
class RestartTest {
    private static final int DEVICE_COUNT = 50;

    private final SimulatedCell cell = SimulatedCell.connectDevices(DEVICE_COUNT, Map.of());
    private int deliveredRequestCount;

    @BeforeEach
    void restartNodesDuringEvent() {
        cell.log.curtailAllDevices("E1");
        cell.runFor(3000);
        cell.unreachableDeviceCount = DEVICE_COUNT;
        cell.runFor(3000);
        cell.unreachableDeviceCount = 0;
        cell.duplicationProbability = 0;
        cell.defersStartupRequests = true;
        for (int nodeIndex = 0; nodeIndex < cell.nodes.size(); nodeIndex++) {
            cell.restartNode(nodeIndex);
        }
        setCutOff(true);
        cell.requests.clear();
        cell.transmissions.clear();
        cell.devices.forEach(device -> device.agent.notifyLinkUp(cell.clock.getElapsedMillis()));
        cell.runFor(8000);
        cell.unreachableDeviceCount = DEVICE_COUNT;
        deliveredRequestCount = cell.requests.size();
        cell.runFor(2000);
        assertThat(cell.transmissions).isEmpty();
        assertThat(cell.countCurtailingDevices()).isEqualTo(DEVICE_COUNT);
    }

    @Test
    void releasesWithoutFurtherRequestIfCancelPrecedesCatchUp() {
        cell.log.cancelEvent();
        catchUpNodes();
        cell.runFor(1000);

        assertThat(cell.countCurtailingDevices()).isZero();
    }

    @Test
    void releasesWithoutFurtherRequestIfCancelFollowsCatchUp() {
        catchUpNodes();
        cell.runFor(500);
        cell.log.cancelEvent();
        cell.runFor(1000);

        assertThat(cell.countCurtailingDevices()).isZero();
    }

    @Test
    void releasesMovedDeviceButNotOneWithRevokedKey() {
        cell.log.releaseDevice(0, "south");
        cell.log.revokeKey(1);
        cell.log.cancelEvent();
        catchUpNodes();
        cell.runFor(5000);

        assertThat(cell.devices)
                .filteredOn(device -> device.agent.isCurtailing())
                .containsExactly(cell.devices.get(1));
    }

    @Test
    void keepsCurtailmentsAndReconnectsWithoutCancel() {
        cell.unreachableDeviceCount = 0;
        catchUpNodes();
        cell.runFor(15_000);

        assertThat(cell.devices).allMatch(device -> device.agent.isCurtailing() && device.agent.isConnected());
    }

    @Test
    void nodeWithoutQuorumEventuallyDeliversReleaseThatItHolds() {
        setCutOff(false);
        cell.log.cancelEvent();
        setCutOff(true);
        cell.runFor(12_000);

        assertThat(cell.nodes).noneMatch(node -> node.core.getBarriers().hasCaughtUp());
        assertThat(cell.countCurtailingDevices()).isZero();
    }

    @Test
    void answersEachReceivedDatagramAtMostOnce() {
        catchUpNodes();
        cell.runFor(5000);
        cell.log.cancelEvent();
        cell.runFor(30_000);

        Multiset<Integer> answeredDevices = HashMultiset.create();
        cell.transmissions.forEach(transmission -> answeredDevices.add(transmission.deviceIndex()));
        assertThat(answeredDevices.elementSet()).hasSize(DEVICE_COUNT);
        Multiset<Integer> requestingDevices = HashMultiset.create();
        cell.requests
                .subList(0, deliveredRequestCount)
                .forEach(request -> requestingDevices.add(request.deviceIndex()));
        assertThat(Multisets.difference(answeredDevices, requestingDevices)).isEmpty();
    }

    private void catchUpNodes() {
        setCutOff(false);
        for (int step = 0;
                step < 100
                        && !cell.nodes.stream()
                                .allMatch(node -> node.core.getBarriers().hasCaughtUp());
                step++) {
            cell.runFor(50);
        }
    }

    private void setCutOff(boolean isCutOff) {
        cell.nodes.forEach(node -> node.control.isCutOff = isCutOff);
    }
}
