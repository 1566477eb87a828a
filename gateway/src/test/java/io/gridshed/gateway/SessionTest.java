package io.gridshed.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.agent.platform.DurableState;
import io.gridshed.agent.platform.MessageKind;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.gateway.SimulatedCell.Request;
import io.gridshed.gateway.SimulatedCell.Transmission;
import io.gridshed.gateway.shard.GatewayCore;
import io.gridshed.gateway.shard.GatewayCounter;
import io.gridshed.gateway.shard.GatewayShard;
import io.gridshed.gateway.socket.PeerAddress;
import io.gridshed.protocol.coap.Coap;
import io.gridshed.protocol.message.Confirmation;
import io.gridshed.protocol.message.DeviceStatus;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.message.SyncRequest;
import io.gridshed.protocol.session.DeviceEndpoint;
import io.gridshed.protocol.session.DeviceSession;
import io.gridshed.protocol.session.FromNode;
import io.gridshed.protocol.wire.ByteWriter;
import io.gridshed.registry.device.DeviceRegistry;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** All durations are simulated time. */
class SessionTest {
    private static final int DEVICE_COUNT = 40;
    private static final PeerAddress OTHER_ADDRESS =
            PeerAddress.fromSocketAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 9));

    private final SimulatedCell cell = SimulatedCell.connectDevices(DEVICE_COUNT, Map.of());

    @Test
    void devicesReturnAfterEveryNodeRestarts() {
        for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
            cell.restartNode(nodeIndex);
        }
        cell.log.curtailAllDevices("E1");

        cell.runFor(30_000);

        assertThat(cell.countCurtailingDevices()).isEqualTo(DEVICE_COUNT);
    }

    @Test
    void answersThePrimaryAndOneInSixteenKeepalivesOfTheStandby() {
        var largeCell = SimulatedCell.connectDevices(200, Map.of());

        largeCell.runFor(200_000);

        assertThat((double) largeCell.transmissions.size() / largeCell.requests.size())
                .isBetween(0.5, 0.56);
    }

    @Test
    void answersHeartbeatOfDeviceThatMissedItsState() {
        cell.lossProbability = 1;
        cell.log.curtailAllDevices("E1");
        cell.runFor(3000);
        cell.transmissions.clear();
        // New router mappings drop every push, so only a device's own request can make contact.
        cell.devices.forEach(device -> cell.devicePorts.put(device.deviceIndex, 6000));
        cell.lossProbability = 0;

        cell.runFor(15_000);

        assertThat(cell.transmissions.stream()
                        .filter(sent -> sent.message() instanceof FromNode.SyncResponse && sent.isCurtailment())
                        .map(Transmission::deviceIndex)
                        .distinct())
                .hasSize(DEVICE_COUNT);
    }

    @Test
    void answersHeartbeatsAsUnavailableWhileCutOff() {
        cell.nodes.forEach(node -> node.control.isCutOff = true);

        cell.runFor(20_000);

        assertThat(cell.transmissions.stream()
                        .filter(sent -> sent.message() instanceof FromNode.SyncResponse response
                                && response.reply() instanceof SyncReply.Unavailable)
                        .map(Transmission::deviceIndex)
                        .distinct())
                .hasSize(DEVICE_COUNT);
    }

    @Test
    void revokedKeyEndsSessionsUntilDeviceHasNewKey() {
        cell.log.revokeKey(3);
        cell.log.curtailAllDevices("E1");
        cell.runFor(60_000);
        assertThat(cell.transmissions).noneMatch(sent -> sent.deviceIndex() == 3 && sent.findCommand() != null);
        assertThat(cell.countCurtailingDevices()).isEqualTo(DEVICE_COUNT - 1);

        cell.devices.set(3, cell.createDevice(3, 1));
        cell.runFor(5000);

        assertThat(cell.countCurtailingDevices()).isEqualTo(DEVICE_COUNT);
    }

    @Test
    void countsOnlyTheOptOutsOfThePresentKeyGeneration() {
        GatewayShard shard = cell.nodes.getFirst().core.getShards().getOwner(3);
        DeviceRegistry registry = cell.log.getCommittedState().getRegistry();
        shard.handleConfirmation(3, 0, createConfirmation(5).status());
        cell.log.revokeKey(3);
        shard.handleConfirmation(3, 0, createConfirmation(7).status());
        cell.devices.set(3, cell.createDevice(3, 1));
        cell.log.curtailAllDevices("E1");
        cell.runFor(10_000);
        assertThat(cell.devices.get(3).agent.isCurtailing()).isTrue();

        shard.handleConfirmation(3, 1, createConfirmation(1).status());

        assertThat(registry.getOptOutCounter(3)).isEqualTo(1);
        assertThat(cell.log.getCommittedState().getShadows().isCurtailment(3)).isFalse();
    }

    @Test
    void releasesAndRedirectsMovedDevice() {
        cell.log.curtailAllDevices("E1");
        cell.runFor(3000);

        cell.log.releaseDevice(3, "south");
        cell.runFor(30_000);

        assertThat(cell.devices.get(3).agent.isCurtailing()).isFalse();
        assertThat(cell.requests.stream()
                        .filter(request ->
                                SimulatedCell.OTHER_NODE_LIST.getNodes().contains(request.node()))
                        .map(Request::deviceIndex))
                .containsOnly(3);
    }

    @Test
    void pushesToAddressOfNewestSyncAndNotToThatOfReplay() {
        cell.devicePorts.put(3, 40_000);
        cell.devices.get(3).agent.notifyLinkUp(cell.clock.getElapsedMillis());
        cell.runFor(3000);
        for (Request request : List.copyOf(cell.requests)) {
            cell.nodes.forEach(node ->
                    node.deviceInput.receiveDatagram(request.datagram(), request.datagram().length, OTHER_ADDRESS));
        }

        cell.log.curtailAllDevices("E1");
        cell.runFor(2000);

        assertThat(cell.countCurtailingDevices()).isEqualTo(DEVICE_COUNT);
    }

    @Test
    void limitsFloodingDeviceWithoutAffectingOthers() {
        // The agent limits its own requests, so the flood is written with one of its sessions.
        TestDevice device = cell.devices.get(3);
        device.agent.notifyLinkUp(cell.clock.getElapsedMillis());
        cell.runFor(2000);
        Transmission reply = cell.transmissions.stream()
                .filter(sent -> sent.deviceIndex() == 3 && sent.message() instanceof FromNode.SyncResponse)
                .findFirst()
                .orElseThrow();
        DeviceSession session = ((FromNode.SyncResponse) reply.message()).session();
        NodeAddress node = SimulatedCell.NODE_LIST.getNodes().get(reply.nodeIndex());
        var request = new SyncRequest(createConfirmation(0).status(), true, false, 0, 0, 0, null);
        var endpoint = new DeviceEndpoint();
        var datagram = new ByteWriter(Coap.MAX_DATAGRAM_LENGTH);

        cell.log.curtailAllDevices("E1");
        for (int step = 0; step < 400; step++) {
            for (int requestCount = 0; requestCount < 2; requestCount++) {
                var _ = endpoint.writeSync(session, request, datagram);
                device.sendDatagram(node, MessageKind.SYNC, datagram);
            }
            cell.runFor(5);
        }

        assertThat(cell.sumCounter(GatewayCounter.MESSAGES_RATE_LIMITED)).isGreaterThan(500);
        // Per node: a burst of 20, and 2 per second.
        assertThat(cell.transmissions.stream().map(Transmission::deviceIndex).filter(index -> index == 3))
                .hasSizeLessThan(80);
        assertThat(cell.countCurtailingDevices()).isEqualTo(DEVICE_COUNT);
    }

    @Test
    void limitsConfirmationsPerDeviceAndStillHonorsOptOut() {
        GatewayCore core = cell.nodes.getFirst().core;
        long initialCount = cell.sumCounter(GatewayCounter.CONFIRMATIONS);
        for (int attempt = 0; attempt < 1000; attempt++) {
            core.getShards()
                    .getOwner(3)
                    .handleConfirmation(3, 0, createConfirmation(0).status());
        }
        core.getShards()
                .getOwner(3)
                .handleConfirmation(3, 0, createConfirmation(1).status());
        core.getShards()
                .getOwner(5)
                .handleConfirmation(5, 0, createConfirmation(0).status());

        // A burst of 20 from one device, and one from the other.
        assertThat(cell.sumCounter(GatewayCounter.CONFIRMATIONS) - initialCount).isEqualTo(21);
        assertThat(cell.sumCounter(GatewayCounter.MESSAGES_RATE_LIMITED)).isEqualTo(981);
        assertThat(core.getRegistry().getOptOutCounter(3)).isEqualTo(1);
    }

    @Test
    void doesNotTakeSequenceNumberOfOtherEpochAsConfirmation() {
        cell.restartNode(0);
        TestDevice device = cell.devices.get(3);
        device.storeState(new DurableState(new SequenceNumber(MemoryControlLog.EPOCH - 1, 1_000_000), false, false, 0));
        device.bootAgent(cell.clock.getElapsedMillis());
        cell.runFor(5000);

        cell.log.curtailAllDevices("E1");
        cell.runFor(2000);

        assertThat(device.agent.isCurtailing()).isTrue();
        assertThat(cell.nodes.getFirst().observations.getConfirmedIndex(3))
                .isEqualTo(cell.log.getCommittedState().getAppliedIndex());
    }

    @Test
    void corruptedDatagramsChangeNothing() {
        cell.devices.forEach(device -> device.agent.notifyLinkUp(cell.clock.getElapsedMillis()));
        cell.runFor(3000);
        List<Request> syncs = cell.requests.stream()
                .filter(request -> request.kind() == MessageKind.SYNC)
                .toList();
        cell.lossProbability = 1;
        cell.runFor(5000);
        long syncCount = cell.sumCounter(GatewayCounter.SYNCS);
        DeviceObservations observations = cell.nodes.getFirst().observations;
        long heardMillis = observations.getLastHeardMillis(3);
        var random = new SplittableRandom(1);

        for (int attempt = 0; attempt < 20_000; attempt++) {
            byte[] original = syncs.get(random.nextInt(syncs.size())).datagram();
            byte[] datagram = Arrays.copyOf(original, attempt % 2 == 0 ? original.length : random.nextInt(1, 200));
            datagram[random.nextInt(datagram.length)] ^= (byte) random.nextInt(1, 256);
            SimulatedCell.Node node = cell.nodes.get(attempt % 3);
            node.deviceInput.receiveDatagram(datagram, datagram.length, OTHER_ADDRESS);
            node.backlogInput.receiveDatagram(datagram, datagram.length, OTHER_ADDRESS);
        }
        cell.runFor(2000);

        assertThat(cell.sumCounter(GatewayCounter.SYNCS)).isEqualTo(syncCount);
        assertThat(observations.getLastHeardMillis(3)).isEqualTo(heardMillis);
        assertThat(cell.sumCounter(GatewayCounter.MESSAGES_INVALID)).isPositive();
    }

    @Test
    void recordsAContactButNoMeasurementForUnknownPower() {
        cell.devices.forEach(device -> device.hasMeter = false);
        cell.runFor(5000);
        DeviceObservations observations = cell.nodes.getFirst().observations;
        long measurement = observations.getMeasurement(3);
        long heardMillis = observations.getLastHeardMillis(3);

        cell.runFor(120_000);

        assertThat(observations.getLastHeardMillis(3)).isGreaterThan(heardMillis);
        assertThat(observations.getMeasurement(3)).isEqualTo(measurement);
    }

    private static Confirmation createConfirmation(int optOutCounter) {
        return new Confirmation(
                new DeviceStatus(SequenceNumber.ZERO, false, optOutCounter > 0, optOutCounter, 0, 0, 0));
    }
}
