package io.gridshed.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.gateway.SimulatedCell.Transmission;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.protocol.message.Command;
import io.gridshed.protocol.message.ReleaseToken;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What nodes send to firmware that follows the protocol of 0.2.0, which applies a ramp to the curtailment of any event. */
class EarlierFirmwareTest {
    private static final long RAMP_MILLIS = 600_000;

    private final SimulatedCell cell = SimulatedCell.connectDevices(1, Map.of());
    private final TestDevice device = cell.devices.getFirst();

    @BeforeEach
    void curtailDevice() {
        cell.log.curtailAllDevices("A");
        cell.runFor(3000);
        assertThat(device.agent.isCurtailing()).isTrue();
    }

    /** After the short outage a push arrives first, and after the long one a sync reply. */
    @ParameterizedTest
    @ValueSource(ints = {100, 40_000})
    void sendsAMissedReleaseBeforeTheRampOfALaterEvent(int outageMillis) {
        missCancelAndLaterEvent(outageMillis);

        endOutage();

        assertThat(cell.transmissions.stream()
                        .map(Transmission::findCommand)
                        .filter(Objects::nonNull)
                        .map(Command::state)
                        .distinct())
                .satisfiesExactly(
                        release -> assertThat(release.getReleaseAtMillis()).isZero(),
                        ramp -> assertThat(ramp)
                                .isEqualTo(cell.log
                                        .getCommittedState()
                                        .getShadows()
                                        .getDesiredState(0)));
    }

    @Test
    void keepsTheRampOfADeviceWhoseConfirmationsOfTheLaterEventWereLost() {
        cell.unreachableDeviceCount = 1;
        cell.log.cancelEvent();
        cell.log.curtailAllDevices("B");
        cell.runFor(1000);
        cell.log.cancelEvent(RAMP_MILLIS);
        cell.runFor(500);

        endOutage();

        assertThat(device.agent.isCurtailing()).isTrue();
        assertThat(cell.transmissions.stream().map(Transmission::findCommand).filter(Objects::nonNull))
                .anyMatch(command -> command.state().getReleaseAtMillis() > 0);
    }

    @Test
    @ExpectedToFail(
            value =
                    "A token answers an unauthenticated request, so the node cannot tell which release the device lacks",
            withExceptions = AssertionError.class)
    void sendsNoTokenWithTheRampOfALaterEventAfterARestart() {
        missCancelAndLaterEvent(40_000);
        IntStream.range(0, cell.nodes.size()).forEach(cell::restartNode);

        endOutage();

        ReleaseToken token = cell.transmissions.stream()
                .map(transmission -> transmission.message().releaseToken())
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow();
        assertThat(token.releaseAtMillis()).isZero();
    }

    @Test
    @ExpectedToFail(
            value = "A node keeps only the release before the last curtailment",
            withExceptions = AssertionError.class)
    void sendsAMissedReleaseBeforeTheRampsOfTwoLaterEvents() {
        missCancelAndLaterEvent(100);
        cell.log.curtailAllDevices("C", 9);
        cell.log.cancelEvent(RAMP_MILLIS);

        endOutage();

        assertFirstCommandHasNoRamp();
    }

    @Test
    @ExpectedToFail(
            value = "A displacement stores no release of the displaced event",
            withExceptions = AssertionError.class)
    void sendsAReleaseOfADisplacedEventBeforeTheRampOfALaterEvent() {
        EventSpec displaced =
                cell.log.getCommittedState().findEvent("A").orElseThrow().getSpec();
        cell.lossProbability = 1;
        cell.log.curtailAllDevices("B", 9);
        cell.log.appendEntry(
                entry -> entry.setEventSpec(displaced.toBuilder().setRevision(2).setIsCancelled(true)));
        cell.log.cancelEvent(RAMP_MILLIS);

        endOutage();

        assertFirstCommandHasNoRamp();
    }

    /** Such firmware has dropped its sessions and sends only to its bootstrap nodes, which are those of a region that is down. */
    @Test
    @ExpectedToFail(
            value = "No node can reach a device that has replaced its region's nodes by its bootstrap nodes",
            withExceptions = AssertionError.class)
    void releasesAMovedDeviceThatHasReturnedToUnreachableBootstrapNodes() {
        cell.unreachableDeviceCount = 1;
        cell.devicePorts.put(0, 6000);

        cell.log.cancelEvent();
        cell.runFor(60_000);

        assertThat(device.agent.isCurtailing()).isFalse();
    }

    private void missCancelAndLaterEvent(int outageMillis) {
        cell.lossProbability = 1;
        cell.log.cancelEvent();
        cell.log.curtailAllDevices("B");
        cell.log.cancelEvent(RAMP_MILLIS);
        cell.runFor(outageMillis);
    }

    private void assertFirstCommandHasNoRamp() {
        Command command = cell.transmissions.stream()
                .map(Transmission::findCommand)
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow();
        assertThat(command.state().getReleaseAtMillis()).isZero();
    }

    private void endOutage() {
        cell.transmissions.clear();
        cell.lossProbability = 0;
        cell.unreachableDeviceCount = 0;
        cell.runFor(30_000);
    }
}
