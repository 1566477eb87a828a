package io.gridshed.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cellstate.ControlTiming;
import io.gridshed.gateway.SimulatedCell.Transmission;
import io.gridshed.gateway.shard.GatewayCounter;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.session.FromNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The read barrier, the send window and opt-outs. All durations are simulated time. */
class FreshnessTest {
    private static final int DEVICE_COUNT = 60;
    private static final long SEND_WINDOW_MILLIS = ControlTiming.SEND_WINDOW.toMillis();

    private final SimulatedCell cell = SimulatedCell.connectDevices(DEVICE_COUNT, Map.of());

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cutOffNodeStopsSendingCurtailmentsWithinSendWindow(boolean isWindowLong) {
        if (isWindowLong) {
            cell.log.appendEntry(entry -> entry.setIsSendWindowLong(true));
        }
        long windowMillis = isWindowLong ? ControlTiming.LONG_SEND_WINDOW.toMillis() : SEND_WINDOW_MILLIS;
        // Total loss keeps the retransmissions going.
        cell.lossProbability = 1;
        cell.log.curtailAllDevices("E1");
        cell.runFor(100);
        cell.nodes.getFirst().control.isCutOff = true;
        cell.log.cancelEvent();
        long cancelMillis = cell.clock.getElapsedMillis();
        cell.runFor(1000);
        cell.lossProbability = 0;

        cell.runFor(40_000);

        assertThat(cell.transmissions.stream().filter(Transmission::isCurtailment))
                .isNotEmpty()
                .allMatch(transmission -> transmission.timeMillis() < cancelMillis + windowMillis);
        assertThat(cell.countCurtailingDevices()).isZero();
        assertThat(cell.sumCounter(GatewayCounter.SYNCS_UNAVAILABLE)).isPositive();
    }

    @Test
    void pausedNodeSendsNoStaleCurtailmentWhenItResumes() {
        SimulatedCell.Node node = cell.nodes.getFirst();
        reconnectDevices();
        cell.runFor(100);
        node.isPaused = true;
        cell.log.curtailAllDevices("E1");
        node.control.isCutOff = true;
        cell.log.cancelEvent();
        cell.runFor(SEND_WINDOW_MILLIS);

        node.isPaused = false;
        cell.runFor(5000);

        assertThat(cell.transmissions).isNotEmpty().noneMatch(Transmission::isCurtailment);
    }

    @Test
    void answersSyncOnlyAfterBarrierThatStartedLater() {
        // No earlier sync may be waiting, because a reply to it would be correct.
        cell.lossProbability = 1;
        cell.runFor(500);
        cell.barrierLatencyMillis = 150;
        cell.log.curtailAllDevices("E1");
        cell.runFor(100);
        cell.transmissions.clear();
        cell.lossProbability = 0;
        // Barriers that started before this still complete, after the syncs below have arrived.
        cell.nodes.forEach(node -> node.control.isCutOff = true);
        reconnectDevices();

        cell.runFor(4000);

        assertThat(findSyncReplies()).noneMatch(SyncReply.Current.class::isInstance);
        assertThat(findSyncReplies()).anyMatch(SyncReply.Unavailable.class::isInstance);
    }

    @Test
    void withholdsCurtailmentsWhileBarriersAreSlowerThanSendWindow() {
        cell.barrierLatencyMillis = 250;
        cell.runFor(500);
        cell.log.curtailAllDevices("E1");
        reconnectDevices();
        cell.runFor(3000);
        assertThat(cell.transmissions).noneMatch(Transmission::isCurtailment);

        cell.barrierLatencyMillis = 10;
        cell.runFor(3000);

        assertThat(cell.countCurtailingDevices()).isEqualTo(DEVICE_COUNT);
    }

    @Test
    void curtailsDevicesWithinAMinuteWhileBarriersTake250Millis() {
        cell.log.appendEntry(entry -> entry.setIsSendWindowLong(true));
        cell.barrierLatencyMillis = 250;
        cell.runFor(500);

        cell.log.curtailAllDevices("E1");
        cell.runFor(60_000);

        assertThat(cell.countCurtailingDevices()).isEqualTo(cell.devices.size());
    }

    @Test
    void pushesReleasesWithoutBarrier() {
        cell.log.curtailAllDevices("E1");
        cell.runFor(3000);
        assertThat(cell.countCurtailingDevices()).isEqualTo(DEVICE_COUNT);
        cell.barrierLatencyMillis = 3_600_000;
        cell.runFor(1000);

        cell.log.cancelEvent();
        cell.runFor(2000);

        assertThat(cell.countCurtailingDevices()).isZero();
    }

    @Test
    void servesNoStateWhileClockIsInvalid() {
        cell.nodes.forEach(node -> node.control.isClockValid = false);
        cell.log.curtailAllDevices("E1");
        reconnectDevices();

        cell.runFor(3000);

        assertThat(cell.transmissions).isNotEmpty().allMatch(transmission -> transmission.findCommand() == null);
    }

    @Test
    void releasesRebootedDevicesWhileClockIsInvalid() {
        cell.log.curtailAllDevices("E1");
        cell.runFor(3000);
        cell.nodes.forEach(node -> node.control.isClockValid = false);
        cell.lossProbability = 1;
        cell.log.cancelEvent();
        cell.runFor(20_000);
        assertThat(cell.countCurtailingDevices()).isPositive();

        cell.lossProbability = 0;
        cell.devices.forEach(device -> {
            device.appliedTimeMillis = -1;
            device.bootAgent(cell.clock.getElapsedMillis());
        });
        cell.runFor(10_000);

        assertThat(cell.devices).allMatch(device -> device.appliedTimeMillis != -1, "has applied the release");
        assertThat(cell.countCurtailingDevices()).isZero();
    }

    /** A reader takes the last measurement of a device that has confirmed a ramp for its present state. */
    @Test
    void recordsNoConfirmationWithoutItsMeasurementWhileClockIsInvalid() {
        cell.log.curtailAllDevices("E1");
        cell.runFor(3000);
        cell.nodes.forEach(node -> node.control.isClockValid = false);

        cell.log.cancelEvent();
        cell.runFor(3000);

        assertThat(cell.countCurtailingDevices()).isZero();
        assertThat(cell.nodes)
                .allMatch(node -> node.observations.getConfirmedIndex(0) == node.observations.getMeasuredIndex(0));
    }

    @Test
    void setsDeliverByFromEachTransmission() {
        cell.lossProbability = 0.5;
        cell.log.curtailAllDevices("E1");
        long originMillis = cell.clock.getEpochMillis() - cell.clock.getElapsedMillis();

        cell.runFor(5000);

        assertThat(cell.transmissions.stream().filter(Transmission::isCurtailment))
                .hasSizeGreaterThan(DEVICE_COUNT)
                .allMatch(sent -> sent.findCommand().deliverByMillis() == originMillis + sent.timeMillis() + 10_000);
    }

    @Test
    void commitsLocalOptOutAndReleasesDevice() {
        cell.log.curtailAllDevices("E1");
        cell.runFor(3000);

        cell.devices.get(5).agent.setOptedOut(true, cell.clock.getElapsedMillis());
        cell.runFor(3000);

        assertThat(cell.log.getCommittedState().isOptedOutLocally(5)).isTrue();
        assertThat(cell.log.getCommittedState().getShadows().isCurtailment(5)).isFalse();
        assertThat(cell.countCurtailingDevices()).isEqualTo(DEVICE_COUNT - 1);
    }

    @Test
    void withholdsCurtailmentWhileOptOutIsUncommitted() {
        cell.nodes.forEach(node -> node.control.dropsOptOuts = true);
        cell.devices.get(5).agent.setOptedOut(true, cell.clock.getElapsedMillis());
        cell.runFor(30_000);

        cell.log.curtailAllDevices("E1");
        cell.runFor(30_000);

        assertThat(cell.log.getCommittedState().getShadows().isCurtailment(5)).isTrue();
        assertThat(cell.transmissions).noneMatch(sent -> sent.deviceIndex() == 5 && sent.isCurtailment());
    }

    private void reconnectDevices() {
        cell.devices.forEach(device -> device.agent.notifyLinkUp(cell.clock.getElapsedMillis()));
    }

    private List<SyncReply> findSyncReplies() {
        return cell.transmissions.stream()
                .map(Transmission::message)
                .filter(FromNode.SyncResponse.class::isInstance)
                .map(message -> ((FromNode.SyncResponse) message).reply())
                .toList();
    }
}
