package io.gridshed.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.agent.AgentSettings;
import io.gridshed.agent.platform.MessageKind;
import io.gridshed.cellstate.ControlTiming;
import io.gridshed.gateway.SimulatedCell.Transmission;
import io.gridshed.gateway.socket.PeerAddress;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.session.FromNode;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rules of the overload policy that a small cell shows. All durations are simulated time. */
class OverloadTest {
    @Test
    void spreadsBacklogUploadsOverAShareOfTheLink() {
        var cell = new SimulatedCell(300, AgentSettings.DEFAULTS, Map.of("initial_exchanges_per_s", 100));
        cell.devices.forEach(device -> device.bufferReadings(100, cell.clock.getEpochMillis()));

        cell.runFor(2500);
        // Three nodes with a quarter of 100 per second each.
        assertThat(cell.requests)
                .filteredOn(request -> request.kind() == MessageKind.BACKLOG_UPLOAD)
                .hasSizeBetween(50, 190);

        cell.runFor(10_000);
        assertThat(cell.devices).allMatch(device -> device.getBufferedReadingCount() == 0);
    }

    /** The other device was released more than a lease ago, which the restarted node cannot tell from a confirmation. */
    @Test
    void answersADeviceWithACancelledCurtailmentBeforeRoutineRequestsAfterARestart() {
        SimulatedCell cell = SimulatedCell.connectDevices(2, Map.of("shard_count", 1));
        cell.log.curtailAllDevices("E1");
        cell.runFor(3000);
        cell.devices.get(1).agent.setOptedOut(true, cell.clock.getElapsedMillis());
        cell.runFor(ControlTiming.MAX_LEASE.toMillis() - 60_000);
        cell.log.amendEnd(cell.clock.getEpochMillis() + 600_000);
        cell.runFor(120_000);
        assertThat(cell.devices.getFirst().agent.isCurtailing()).isTrue();
        cell.unreachableDeviceCount = 2;
        cell.runFor(3000);
        IntStream.range(0, 3).forEach(cell::restartNode);
        cell.log.cancelEvent();
        SimulatedCell.Node node = cell.nodes.getFirst();
        node.isPaused = true;
        cell.transmissions.clear();

        receiveLastSync(cell, 1, 2000);
        receiveLastSync(cell, 0, 1);
        receiveLastSync(cell, 1, 2000);
        node.runOnePass();
        cell.runFor(3000);

        assertThat(cell.transmissions).hasSizeLessThan(2000);
        assertThat(cell.countCurtailingDevices()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"2, 1000", "12, 60000"})
    void grantsTheSlowestRepetitionsInALastingOverload(int overloadSeconds, int expectedGrantMillis) {
        SimulatedCell cell = SimulatedCell.connectDevices(1, Map.of("shard_count", 1));
        cell.runFor(30_000);
        for (int second = 0; second < overloadSeconds; second++) {
            saturateNodes(cell, 0);
            cell.nodes.forEach(node -> node.isPaused = false);
            cell.runFor(700);
        }
        assertThat(requestGrantMillis(cell)).isEqualTo(expectedGrantMillis);

        cell.runFor(15_000);
        assertThat(requestGrantMillis(cell)).isEqualTo(1000);
    }

    /** The kernel drops what a saturated shard leaves in its socket, whatever its class. */
    @Test
    void keepsReadingAheadForOneDeviceThatAwaitsItsRelease() {
        SimulatedCell cell = SimulatedCell.connectDevices(2, Map.of("shard_count", 1));
        cell.log.curtailAllDevices("E1");
        cell.runFor(3000);
        cell.unreachableDeviceCount = 1;
        cell.log.cancelEvent();
        cell.runFor(40_000);
        saturateNodes(cell, 1);
        SimulatedCell.Node node = cell.nodes.getFirst();
        assertThat(node.core.getShards().getOwner(0).isSaturated()).isTrue();

        receiveLastSync(cell, 0, 1);
        node.runOnePass();
        node.runOnePass();

        assertThat(node.core.getShards().getOwner(0).isSaturated()).isFalse();
    }

    /** Leaves each node paused, with requests that have waited for 300 ms. */
    private static void saturateNodes(SimulatedCell cell, int deviceIndex) {
        for (SimulatedCell.Node node : cell.nodes) {
            node.isPaused = true;
            receiveLastSync(cell, node, deviceIndex, 2000);
            node.runOnePass();
        }
        cell.runFor(300);
        cell.nodes.forEach(SimulatedCell.Node::runOnePass);
    }

    private static int requestGrantMillis(SimulatedCell cell) {
        cell.transmissions.clear();
        cell.devices.getFirst().agent.notifyLinkUp(cell.clock.getElapsedMillis());
        cell.runFor(2000);
        return cell.transmissions.stream()
                .map(transmission -> transmission.message() instanceof FromNode.SyncResponse response
                                && response.reply() instanceof SyncReply.Current current
                        ? current.requestIntervalMillis()
                        : 0)
                .reduce(0, Math::max);
    }

    private static void receiveLastSync(SimulatedCell cell, int deviceIndex, int copyCount) {
        receiveLastSync(cell, cell.nodes.getFirst(), deviceIndex, copyCount);
    }

    private static void receiveLastSync(SimulatedCell cell, SimulatedCell.Node node, int deviceIndex, int copyCount) {
        byte[] datagram = cell.requests.reversed().stream()
                .filter(request -> request.deviceIndex() == deviceIndex && request.kind() == MessageKind.SYNC)
                .findFirst()
                .orElseThrow()
                .datagram();
        PeerAddress sender = PeerAddress.fromSocketAddress(cell.getDeviceAddress(deviceIndex));
        for (int copy = 0; copy < copyCount; copy++) {
            node.deviceInput.receiveDatagram(datagram, datagram.length, sender);
        }
    }

    @Test
    void sendsASlowLinkFourCopiesBeforeItCanAnswerAndThenWaitsForIt() {
        var cell = new SimulatedCell(1, AgentSettings.DEFAULTS, Map.of("push_mode", "primary_only"));
        cell.addedDelayMillis = 600;
        cell.runFor(20_000);
        cell.transmissions.clear();

        cell.log.curtailAllDevices("E1");
        long startMillis = cell.clock.getElapsedMillis();
        cell.runFor(10_000);

        List<Transmission> pushes = cell.transmissions.stream()
                .filter(transmission -> transmission.message() instanceof FromNode.Push)
                .toList();
        assertThat(pushes).hasSize(4).allMatch(push -> push.timeMillis() - startMillis < 1000);
    }
}
