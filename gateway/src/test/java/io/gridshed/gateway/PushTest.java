package io.gridshed.gateway;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cellstate.ControlTiming;
import io.gridshed.dispatch.observation.PowerMeasurement;
import io.gridshed.gateway.SimulatedCell.Transmission;
import io.gridshed.gateway.shard.GatewayCounter;
import io.gridshed.gateway.shard.GatewaySettings;
import io.gridshed.proto.cell.AdvanceTimeEntry;
import io.gridshed.protocol.message.DeviceStatus;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.message.SyncRequest;
import io.gridshed.protocol.payload.PayloadReader;
import io.gridshed.protocol.session.FromNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** All durations are simulated time. */
class PushTest {
    private static final int DEVICE_COUNT = 300;

    @Test
    void reachesEveryDeviceOverLossyNetworkAndInformsBothReplicas() {
        var cell = SimulatedCell.connectDevices(DEVICE_COUNT, Map.of());
        cell.lossProbability = 0.05;

        cell.log.curtailAllDevices("E1");
        cell.runFor(3000);

        assertThat(cell.countCurtailingDevices()).isEqualTo(DEVICE_COUNT);
        assertThat(findPushes(cell)).hasSizeBetween(DEVICE_COUNT, DEVICE_COUNT * 3 / 2);
        for (SimulatedCell.Node node : cell.nodes) {
            for (int deviceIndex = 0; deviceIndex < DEVICE_COUNT; deviceIndex++) {
                if (!node.digests.getRanks().isLocalReplica(deviceIndex)) {
                    assertThat(node.observations.getConfirmedIndex(deviceIndex)).isZero();
                    continue;
                }
                assertThat(node.observations.getConfirmedIndex(deviceIndex))
                        .isEqualTo(cell.log.getCommittedState().getAppliedIndex());
                assertThat(PowerMeasurement.getPowerWatts(node.observations.getMeasurement(deviceIndex)))
                        .isEqualTo(TestDevice.CURTAILED_WATTS);
            }
        }

        cell.log.cancelEvent();
        cell.runFor(3000);

        assertThat(cell.countCurtailingDevices()).isZero();
    }

    @Test
    void pushesAnAmendWhoseNewEndHasAlreadyPassed() {
        var cell = SimulatedCell.connectDevices(50, Map.of());
        cell.log.curtailAllDevices("E1");
        cell.runFor(10_000);
        assertThat(cell.countCurtailingDevices()).isEqualTo(50);

        cell.log.amendEnd(cell.clock.getEpochMillis() - 5000);
        cell.runFor(2000);

        assertThat(cell.countCurtailingDevices()).isZero();
    }

    @Test
    void standbyReachesDevicesOfSilentlyFailedPrimary() {
        assertThat(countReachedWithFailedNode("delayed_standby")).isEqualTo(DEVICE_COUNT);
        assertThat(countReachedWithFailedNode("both")).isEqualTo(DEVICE_COUNT);
        assertThat(countReachedWithFailedNode("primary_only")).isLessThan(DEVICE_COUNT * 9L / 10);
    }

    @Test
    void standbyDoesNotWaitForARestartedPrimaryUntilItsSessionsAreBack() {
        var cell = SimulatedCell.connectDevices(DEVICE_COUNT, Map.of());
        cell.restartNode(0);
        cell.runFor(5000);

        cell.log.curtailAllDevices("E1");
        cell.runFor(GatewaySettings.DEFAULTS.standbyPushDelayMs() - 50);
        assertThat(cell.countCurtailingDevices()).isEqualTo(DEVICE_COUNT);

        cell.runFor(60_000);
        long standbyCount = cell.sumCounter(GatewayCounter.PUSHES_STANDBY);
        cell.log.cancelEvent();
        cell.runFor(3000);
        assertThat(cell.sumCounter(GatewayCounter.PUSHES_STANDBY)).isEqualTo(standbyCount);
    }

    @Test
    void limitsRetransmissionsWhileCongestionDelaysAllConfirmations() {
        var cell = SimulatedCell.connectDevices(DEVICE_COUNT, Map.of("max_pushes_per_s", 400));
        cell.addedDelayMillis = 1500;

        cell.log.curtailAllDevices("E1");
        cell.runFor(10_000);

        assertThat(cell.countCurtailingDevices()).isEqualTo(DEVICE_COUNT);
        assertThat(findPushes(cell)).hasSizeLessThan(DEVICE_COUNT * 5 / 2);
    }

    @Test
    void standbyLeavesLossesToPrimaryThatIsAlive() {
        var cell = SimulatedCell.connectDevices(DEVICE_COUNT, Map.of());
        long standbyCount = cell.sumCounter(GatewayCounter.PUSHES_STANDBY);
        cell.lossProbability = 0.15;

        cell.log.curtailAllDevices("E1");
        cell.runFor(5000);

        assertThat(cell.countCurtailingDevices()).isEqualTo(DEVICE_COUNT);
        assertThat(cell.sumCounter(GatewayCounter.PUSHES_STANDBY) - standbyCount)
                .isLessThan(DEVICE_COUNT / 20);
    }

    @Test
    void standbyDoesNotRepeatWhatABusyPrimaryHasYetToSend() {
        var cell = SimulatedCell.connectDevices(1500, Map.of("max_pushes_per_s", 120));

        cell.log.curtailAllDevices("E1");
        cell.runFor(7000);

        assertThat(cell.countCurtailingDevices()).isEqualTo(1500);
        assertThat(cell.sumCounter(GatewayCounter.PUSHES_STANDBY)).isLessThan(15);
    }

    @Test
    void standbyTakesOverFromAPrimaryThatSendsDigestsButReachesNoDevice() {
        var cell = SimulatedCell.connectDevices(DEVICE_COUNT, Map.of());
        cell.nodes.getFirst().dropsDatagrams = true;

        cell.log.curtailAllDevices("E1");
        cell.runFor(2000);

        assertThat(cell.countCurtailingDevices()).isEqualTo(DEVICE_COUNT);
    }

    @Test
    void standbyTakesOverWhileSmallChangesKeepArriving() {
        var cell = SimulatedCell.connectDevices(DEVICE_COUNT, Map.of());
        cell.nodes.getFirst().dropsDatagrams = true;

        cell.log.curtailAllDevices("E1");
        for (int count = 1; count <= 6; count++) {
            cell.runFor(400);
            cell.log.amendEnd(cell.clock.getEpochMillis() + 600_000);
        }

        assertThat(cell.countCurtailingDevices()).isEqualTo(DEVICE_COUNT);
    }

    @Test
    void stopsRetransmittingToUnreachableDevice() {
        var cell = SimulatedCell.connectDevices(1, Map.of());
        cell.lossProbability = 1;

        cell.log.curtailAllDevices("E1");
        cell.runFor(120_000);

        // Eight attempts from each of the two nodes.
        assertThat(findPushes(cell)).hasSize(16);
    }

    @Test
    void pushesOncePerNodeToSessionThatHasBeenSilent() {
        var cell = SimulatedCell.connectDevices(1, Map.of());
        cell.devices.getFirst().agent.notifyLinkDown(cell.clock.getElapsedMillis());
        cell.lossProbability = 1;
        cell.runFor(1000L * (2 * GatewaySettings.DEFAULTS.silentSessionS() + 5));

        cell.log.curtailAllDevices("E1");
        cell.runFor(30_000);

        assertThat(findPushes(cell)).hasSize(2);
    }

    @Test
    void pushesOnceToPrimarySessionThatHasBeenSilentWhileItsStandbyRetransmits() {
        var cell = SimulatedCell.connectDevices(1, Map.of());
        cell.devices.getFirst().agent.notifyLinkDown(cell.clock.getElapsedMillis());
        cell.lossProbability = 1;
        cell.runFor(1000L * (GatewaySettings.DEFAULTS.silentSessionS() + 5));

        cell.log.curtailAllDevices("E1");
        cell.runFor(30_000);

        assertThat(findPushes(cell).stream()
                        .collect(groupingBy(Transmission::nodeIndex, counting()))
                        .values())
                .containsExactlyInAnyOrder(1L, 8L);
    }

    @Test
    void standbyPushesDoNotWaitBehindPushesToOfflineDevices() {
        var cell = SimulatedCell.connectDevices(DEVICE_COUNT, Map.of("max_pushes_per_s", 400));
        int offlineCount = DEVICE_COUNT * 2 / 3;
        cell.devices
                .subList(0, offlineCount)
                .forEach(device -> device.agent.notifyLinkDown(cell.clock.getElapsedMillis()));
        cell.runFor(1000L * (GatewaySettings.DEFAULTS.silentSessionS() + 5));
        cell.unreachableDeviceCount = offlineCount;
        cell.nodes.getFirst().isPaused = true;

        cell.log.curtailAllDevices("E1");
        cell.runFor(2500);

        assertThat(cell.devices.subList(offlineCount, DEVICE_COUNT)).allMatch(device -> device.agent.isCurtailing());
    }

    @Test
    void answersTheHeartbeatOfADeviceWhosePushWaitsBehindOfflineDevices() {
        SimulatedCell cell = curtailSilentDevices(2 * GatewaySettings.DEFAULTS.silentSessionS() + 5);
        cell.runFor(1500);
        assertThat(findPushes(cell)).isNotEmpty().noneMatch(push -> push.deviceIndex() == DEVICE_COUNT - 1);
        var status =
                new DeviceStatus(cell.devices.getLast().agent.getAppliedSequenceNumber(), false, false, 0, 0, 0, 0);
        var heartbeat = new SyncRequest(
                status,
                /* isPrimary= */ false,
                /* isHeartbeat= */ true,
                0,
                0,
                SimulatedCell.NODE_LIST.getVersion(),
                null);
        List<SyncReply> replies = new ArrayList<>();

        for (SimulatedCell.Node node : cell.nodes) {
            node.core
                    .getShards()
                    .getOwner(DEVICE_COUNT - 1)
                    .handleSync(
                            DEVICE_COUNT - 1,
                            0,
                            heartbeat,
                            (_, _, _, _) -> {},
                            (reply, _) -> replies.add(PayloadReader.readSyncReply(reply.openReader())));
        }
        cell.runFor(500);

        assertThat(replies)
                .hasSize(cell.nodes.size())
                .allMatch(reply -> reply instanceof SyncReply.Current current
                        && current.command().state().isCurtailment());
    }

    @Test
    void answersBothSyncsOfAReturnedDeviceWhosePushWaitsBehindOfflineDevices() {
        SimulatedCell cell = curtailSilentDevices(GatewaySettings.DEFAULTS.silentSessionS() + 5);
        cell.runFor(500);
        TestDevice device = cell.devices.getLast();
        assertThat(device.agent.isCurtailing()).isFalse();
        cell.unreachableDeviceCount = 0;
        cell.transmissions.clear();

        // The primary's reply is late, so that the device asks its standby too.
        cell.addedDelayMillis = 550;
        device.agent.notifyLinkUp(cell.clock.getElapsedMillis());
        cell.runFor(1800);

        assertThat(cell.transmissions)
                .filteredOn(transmission -> transmission.deviceIndex() == DEVICE_COUNT - 1)
                .filteredOn(transmission -> transmission.message() instanceof FromNode.SyncResponse)
                .filteredOn(Transmission::isCurtailment)
                .extracting(Transmission::nodeIndex)
                .satisfies(nodeIndexes -> assertThat(Set.copyOf(nodeIndexes)).hasSize(2));
    }

    @Test
    void givesRequestsASmallShareOfABurstAndServesTheRestAfterIt() {
        var cell = SimulatedCell.connectDevices(2000, Map.of("shard_count", 1, "initial_exchanges_per_s", 300));
        cell.runFor(30_000);
        cell.log.curtailAllDevices("E1");
        cell.runFor(200);
        long syncCount = cell.sumCounter(GatewayCounter.SYNCS);
        cell.transmissions.clear();

        cell.runFor(600);
        assertThat(cell.sumCounter(GatewayCounter.SYNCS) - syncCount)
                .isBetween(findPushes(cell).size() / 50L, findPushes(cell).size() / 20L);

        cell.runFor(2200);
        assertThat(cell.sumCounter(GatewayCounter.SYNCS)).isGreaterThan(syncCount + 400);
        assertThat(cell.sumCounter(GatewayCounter.MESSAGES_OVERFLOWED)).isZero();
    }

    @Test
    void answersADeviceThatHasJustReturnedDuringABurst() {
        var cell = SimulatedCell.connectDevices(2000, Map.of("shard_count", 1));
        cell.runFor(30_000);
        TestDevice device = cell.devices.getFirst();
        device.agent.notifyLinkUp(cell.clock.getElapsedMillis());
        cell.runFor(1000);
        cell.log.curtailAllDevices("E1");
        cell.runFor(200);
        long syncCount = cell.sumCounter(GatewayCounter.SYNCS);

        device.agent.notifyLinkUp(cell.clock.getElapsedMillis());
        cell.runFor(1000);

        assertThat(cell.sumCounter(GatewayCounter.SYNCS)).isGreaterThan(syncCount);
    }

    @Test
    void pacesPushesAndDropsQueuedCurtailmentsAtCancel() {
        var cell = SimulatedCell.connectDevices(DEVICE_COUNT, Map.of("max_pushes_per_s", 100));
        cell.log.curtailAllDevices("E1");
        cell.runFor(300);
        // Three nodes at 100 per second, and a burst of one per shard.
        assertThat(findPushes(cell)).hasSizeBetween(60, 96);

        cell.transmissions.clear();
        cell.log.cancelEvent();
        cell.runFor(5000);

        assertThat(cell.transmissions).noneMatch(Transmission::isCurtailment);
        assertThat(cell.countCurtailingDevices()).isZero();
    }

    @Test
    void deliversRenewalInSyncRepliesOnly() {
        var cell = SimulatedCell.connectDevices(20, Map.of());
        cell.log.curtailAllDevices("E1");
        cell.runFor(ControlTiming.RENEWAL_INTERVAL.toMillis() + 1000);
        cell.transmissions.clear();

        cell.log.appendEntry(entry -> entry.setAdvanceTime(AdvanceTimeEntry.getDefaultInstance()));
        cell.runFor(30_000);

        assertThat(findPushes(cell)).isEmpty();
        assertThat(cell.devices)
                .allMatch(device -> device.agent.getAppliedSequenceNumber().index()
                        == cell.log.getCommittedState().getAppliedIndex());
    }

    private static SimulatedCell curtailSilentDevices(int silentSeconds) {
        var cell = SimulatedCell.connectDevices(DEVICE_COUNT, Map.of("max_pushes_per_s", 100));
        cell.unreachableDeviceCount = DEVICE_COUNT;
        cell.devices.forEach(device -> device.agent.notifyLinkDown(cell.clock.getElapsedMillis()));
        cell.runFor(1000L * silentSeconds);
        cell.log.curtailAllDevices("E1");
        return cell;
    }

    private static long countReachedWithFailedNode(String pushMode) {
        var cell = SimulatedCell.connectDevices(DEVICE_COUNT, Map.of("push_mode", pushMode));
        cell.nodes.getFirst().isPaused = true;
        cell.log.curtailAllDevices("E1");
        cell.runFor(2000);
        return cell.countCurtailingDevices();
    }

    private static List<Transmission> findPushes(SimulatedCell cell) {
        return cell.transmissions.stream()
                .filter(transmission -> transmission.message() instanceof FromNode.Push)
                .toList();
    }
}
