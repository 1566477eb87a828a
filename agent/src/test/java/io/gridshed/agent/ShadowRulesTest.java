package io.gridshed.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.agent.platform.MessageKind;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.DesiredState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The safety rules of the device, through the whole agent and real datagrams. */
class ShadowRulesTest extends AgentTestBase {
    @Test
    void confirmsPushAfterActing() {
        connectAndCurtail();
        assertThat(hasConfirmedDesired()).isTrue();
        assertThat(region.lastStatus.isCurtailing()).isTrue();
    }

    @Test
    void ignoresDelayedCurtailmentAfterNewerRelease() {
        connectHome();
        region.setCurtailment();
        byte[] delayed = region.getNode(1).createPush();
        region.setRelease(0);
        pushFromPrimary();

        home.receiveDatagram(region.getNode(1).address, delayed);

        assertThat(home.startTimes).isEmpty();
        assertThat(home.agent.getAppliedSequenceNumber()).isEqualTo(region.desired.sequenceNumber());
    }

    @Test
    void ignoresOlderStateAfterReboot() {
        connectAndCurtail();
        DesiredState older = region.desired;
        region.setRelease(0);
        pushFromPrimary();
        region.desired = older;

        connectHome();

        assertThat(home.startTimes).hasSize(1);
    }

    @Test
    void doesNotActIfTheSequenceNumberCannotBeStored() {
        connectHome();
        region.setCurtailment();
        home.failsToStore = true;

        assertThatThrownBy(this::pushFromPrimary).hasMessage("storage failed");
        assertThat(home.startTimes).isEmpty();
        assertThat(home.agent.getAppliedSequenceNumber().index()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"-1000, -1000", "-1000, 1000", "1000, -1000", "1000, 1000", "0, 0"})
    void staysWithinStartAndExpiryAtTheLimitsOfDriftAndSkew(int driftPpm, int skewMillis) {
        home.driftPpm = driftPpm;
        region.clockOffsetMillis = skewMillis;
        region.setDesired(new Action.WaterHeaterShed(), network.nowMillis + 300_000, network.nowMillis + 900_000);
        connectHome();
        home.isOnline = false;

        network.runFor(1_000_000);

        assertThat(home.startTimes)
                .singleElement()
                .satisfies(time ->
                        assertThat(time - region.desired.notBeforeMillis()).isBetween(0L, 3000L));
        assertThat(home.endTimes)
                .singleElement()
                .satisfies(time ->
                        assertThat(region.desired.expiresAtMillis() - time).isBetween(0L, 4000L));
    }

    @Test
    void renewsLeaseFromKeepaliveWithoutTouchingTheAppliance() {
        connectAndCurtail();
        for (int renewal = 0; renewal < 10; renewal++) {
            network.runFor(180_000);
            region.setCurtailment();
        }

        assertThat(home.startTimes).hasSize(1);
        assertThat(home.endTimes).isEmpty();
    }

    @Test
    void passesChangedActionToTheAppliance() {
        connectAndCurtail();
        region.setDesired(new Action.ChargingLimit(1400), 0, network.nowMillis + 600_000);
        pushFromPrimary();
        assertThat(home.curtailment.action()).isEqualTo(new Action.ChargingLimit(1400));
        assertThat(home.endTimes).isEmpty();
    }

    @Test
    void pausesForNewStateWithLaterStart() {
        connectAndCurtail();
        region.setDesired(new Action.WaterHeaterShed(), network.nowMillis + 60_000, network.nowMillis + 600_000);
        pushFromPrimary();
        assertThat(home.curtailment).isNull();
        network.runFor(63_000);
        assertThat(home.curtailment).isEqualTo(region.desired);
    }

    @Test
    void discardsCurtailmentAfterDeliverByAndPullsItsState() {
        connectHome();
        region.setCurtailment();
        byte[] delayed = region.getNode(0).createPush();
        home.setLinkUp(false);
        network.runFor(10_000);
        home.setLinkUp(true);
        region.setRelease(0);

        home.receiveDatagram(region.getNode(0).address, delayed);
        network.runFor(500);

        assertThat(home.startTimes).isEmpty();
        assertThat(hasConfirmedDesired()).isTrue();
    }

    @Test
    void appliesReleaseHoweverLate() {
        connectAndCurtail();
        DesiredState curtailment = region.desired;
        region.setRelease(0);
        byte[] delayed = region.getNode(0).createPush();
        region.desired = curtailment;
        network.runFor(60_000);

        home.receiveDatagram(region.getNode(0).address, delayed);

        assertThat(home.curtailment).isNull();
    }

    @Test
    void resumesAfterRebootOnlyOnceSynchronized() {
        connectAndCurtail();
        home.isOnline = false;
        home.bootDevice();
        network.runFor(30_000);
        assertThat(home.curtailment).isNull();

        home.setLinkUp(true);
        network.runFor(500);

        assertThat(home.curtailment).isEqualTo(region.desired);
        assertThat(home.appliedStates).doesNotHaveDuplicates();
    }

    @Test
    void neverResumesExpiredStateEvenIfRegionTimeFallsBack() {
        connectAndCurtail();
        network.runFor(TestRegion.LEASE_MILLIS);
        region.clockOffsetMillis = -300_000;
        network.runFor(30_000);
        connectHome();

        assertThat(home.startTimes).hasSize(1);
        assertThat(home.curtailment).isNull();
    }

    @Test
    void endsAtTheEarliestReleaseTime() {
        connectAndCurtail();
        long releaseAtMillis = network.nowMillis + 60_000;
        region.setRelease(releaseAtMillis);
        pushFromPrimary();
        region.setRelease(releaseAtMillis + 60_000);
        network.runFor(200_000);

        assertThat(home.endTimes)
                .singleElement()
                .satisfies(time -> assertThat(releaseAtMillis - time).isBetween(0L, 2000L));
    }

    @Test
    void neverExtendsLeaseByRamp() {
        connectAndCurtail();
        long expiresAtMillis = region.desired.expiresAtMillis();
        region.setRelease(expiresAtMillis + 300_000);
        network.runFor(1_000_000);
        assertThat(home.endTimes.getFirst()).isLessThanOrEqualTo(expiresAtMillis);
    }

    @Test
    void neverStartsWaitingCurtailmentDuringRamp() {
        connectHome();
        region.setDesired(new Action.WaterHeaterShed(), network.nowMillis + 30_000, network.nowMillis + 600_000);
        pushFromPrimary();
        region.setRelease(network.nowMillis + 300_000);
        pushFromPrimary();
        network.runFor(400_000);
        assertThat(home.startTimes).isEmpty();
    }

    @Test
    void enforcesOptOutAboveCommandsAndAcrossReboots() {
        connectAndCurtail();
        home.callAgent(now -> home.agent.setOptedOut(true, now));
        assertThat(home.curtailment).isNull();
        network.runFor(50);
        assertThat(region.lastStatus.isOptedOut()).isTrue();

        region.setCurtailment();
        pushFromPrimary();
        connectHome();
        assertThat(home.curtailment).isNull();
        assertThat(hasConfirmedDesired()).isFalse();

        home.callAgent(now -> home.agent.setOptedOut(false, now));
        network.runFor(500);
        assertThat(region.lastStatus.optOutCounter()).isEqualTo(2);
        assertThat(home.curtailment).isEqualTo(region.desired);
    }

    @Test
    void confirmsDuplicatedPushOnce() {
        connectHome();
        region.setCurtailment();
        byte[] push = region.getNode(0).createPush();
        home.receiveDatagram(region.getNode(0).address, push);
        home.receiveDatagram(region.getNode(0).address, push);
        network.runFor(100);
        assertThat(countReceived(MessageKind.CONFIRMATION)).isEqualTo(1);
    }

    @Test
    void doesNotFollowTheRampOfAnEventThatItNeverJoined() {
        connectAndCurtail();

        region.eventId = "E2";
        region.setRelease(network.nowMillis + 300_000);
        pushFromPrimary();

        assertThat(home.curtailment).isNull();
    }

    @Test
    void startsBeforeStartBy() {
        connectHome();
        pushWithStartBy(network.nowMillis + 5000);
        network.runFor(60_000);

        assertThat(home.startTimes).hasSize(1);
        assertThat(home.endTimes).isEmpty();
    }

    @Test
    void confirmsButDoesNotStartAfterStartBy() {
        connectHome();
        pushWithStartBy(network.nowMillis);

        assertThat(hasConfirmedDesired()).isTrue();
        assertThat(home.startTimes).isEmpty();
    }

    @Test
    void continuesARunningCurtailmentAfterStartBy() {
        connectAndCurtail();
        pushWithStartBy(network.nowMillis);

        assertThat(hasConfirmedDesired()).isTrue();
        assertThat(home.endTimes).isEmpty();
    }

    /** The case of simulation seed 12: the region takes the confirmation for a start, and renews the command without start_by. */
    @Test
    void doesNotStartTheRenewalOfACurtailmentThatItDeclinedAfterAReboot() {
        displaceAfterReboot();

        pushWithStartBy(0);
        network.runFor(2000);

        assertThat(hasConfirmedDesired()).isTrue();
        assertThat(home.startTimes).hasSize(1);
    }

    @Test
    void doesNotStartADisplacingCurtailmentAfterAReboot() {
        displaceAfterReboot();

        assertThat(hasConfirmedDesired()).isTrue();
        assertThat(home.startTimes).hasSize(1);
    }

    private void displaceAfterReboot() {
        connectAndCurtail();
        home.isOnline = false;
        home.bootDevice();
        pushWithStartBy(network.nowMillis + 60_000);
        network.runFor(10_000);

        home.setLinkUp(true);
        network.runFor(2000);
    }

    private void pushWithStartBy(long startByMillis) {
        region.eventId = "E2";
        region.setCurtailment();
        region.desired = region.desired.withStartBy(startByMillis);
        pushFromPrimary();
    }
}
