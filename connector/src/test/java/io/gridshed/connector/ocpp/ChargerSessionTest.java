package io.gridshed.connector.ocpp;

import static io.gridshed.connector.ocpp.ChargerFixture.RATED_WATTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.connector.api.Directive;
import io.gridshed.connector.ocpp.ChargerFixture.TestCharger;
import io.gridshed.connector.ocpp.simulated.ChargerQuirk;
import io.gridshed.protocol.message.Reading;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@EnumSource(OcppVersion.class)
class ChargerSessionTest {
    private final ChargerFixture fixture;

    ChargerSessionTest(OcppVersion version) {
        fixture = new ChargerFixture(version);
    }

    @Test
    void curtailsAndReleasesWithoutDelay() {
        TestCharger charger = fixture.connectCharger();
        Directive curtailment = charger.sendCurtailment(0, 600);
        assertThat(charger.readPowerWatts()).isZero();
        assertThat(charger.device.confirmedDirectives).endsWith(curtailment);
        assertThat(charger.device.isCurtailing).isTrue();

        Directive release = charger.sendRelease();
        assertThat(charger.readPowerWatts()).isEqualTo(RATED_WATTS);
        assertThat(charger.device.confirmedDirectives).endsWith(release);
        fixture.advanceSeconds(20);
        assertThat(charger.device.powerWatts).isEqualTo(RATED_WATTS);
        assertThat(charger.device.isCurtailing).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {-6, 0, 6})
    void endsByItsLeaseWithoutAConnection(int clockOffsetSeconds) {
        TestCharger charger = fixture.createCharger(ChargerQuirk.IGNORES_CURRENT_TIME);
        charger.firmware.stepClock(1000L * clockOffsetSeconds);
        charger.openConnection();
        charger.sendCurtailment(2400, 120);
        fixture.advanceSeconds(5);
        charger.closeConnection();
        fixture.advanceSeconds(100);
        assertThat(charger.readPowerWatts()).isEqualTo(2400);
        fixture.advanceSeconds(15);
        assertThat(charger.readPowerWatts()).isEqualTo(RATED_WATTS);
    }

    @Test
    void startsAScheduledCurtailmentWithoutAConnection() {
        TestCharger charger = fixture.connectCharger();
        charger.sendCurtailment(0, fixture.nowMillis + 100_000, fixture.nowMillis + 300_000);
        charger.closeConnection();
        fixture.advanceSeconds(99);
        assertThat(charger.readPowerWatts()).isEqualTo(RATED_WATTS);
        fixture.advanceSeconds(1);
        assertThat(charger.readPowerWatts()).isZero();
    }

    @Test
    void keepsOneCallOutstandingAndClosesAtItsTimeout() {
        TestCharger charger = fixture.connectCharger();
        charger.isLinkDown = true;
        charger.sentCalls.clear();
        Directive curtailment = charger.sendCurtailment(0, 600);
        Directive release = charger.sendRelease();
        fixture.advanceSeconds(30);
        assertThat(charger.sentCalls).hasSize(1);
        assertThat(charger.connection).isNull();
        assertThat(charger.device.confirmedDirectives).doesNotContain(curtailment, release);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clearsACancelledProfileAtTheNextConnect(boolean isRebooted) {
        TestCharger charger = fixture.connectCharger();
        charger.sendCurtailment(0, 600);
        charger.closeConnection();
        Directive release = charger.sendRelease();
        if (isRebooted) {
            charger.firmware.rebootCharger();
        }
        fixture.advanceSeconds(10);
        assertThat(charger.readPowerWatts()).isZero();
        fixture.restartConnector();
        charger.openConnection();
        fixture.advanceSeconds(2);
        assertThat(charger.readPowerWatts()).isEqualTo(RATED_WATTS);
        assertThat(charger.device.confirmedDirectives).endsWith(release);
    }

    @Test
    void drawsNoEnergyDuringAFailover() {
        TestCharger charger = fixture.connectCharger();
        Directive curtailment = charger.sendCurtailment(0, 600);
        long expectedJoules = charger.energyJoules;
        charger.device.confirmedDirectives.clear();
        fixture.restartConnector();
        charger.openConnection();
        fixture.advanceSeconds(120);
        assertThat(charger.energyJoules).isEqualTo(expectedJoules);
        assertThat(charger.device.confirmedDirectives).contains(curtailment);
    }

    @Test
    void sendsNoCurtailmentWhileTheCellIsUnavailable() {
        TestCharger charger = fixture.connectCharger();
        fixture.link.setAvailable(false);
        charger.sendCurtailment(0, 600);
        fixture.advanceSeconds(60);
        assertThat(charger.listSentLimits()).isEmpty();
        fixture.link.setAvailable(true);
        fixture.advanceSeconds(0);
        assertThat(charger.readPowerWatts()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {-1800, -20, 20, 1800})
    void neitherCurtailsNorMetersAChargerWithAWrongClock(int clockOffsetSeconds) {
        TestCharger charger = fixture.createCharger(ChargerQuirk.IGNORES_CURRENT_TIME);
        charger.firmware.stepClock(1000L * clockOffsetSeconds);
        charger.openConnection();
        Directive curtailment = charger.sendCurtailment(0, 900);
        fixture.advanceSeconds(890);
        assertThat(charger.listSentLimits()).isEmpty();
        assertThat(charger.device.confirmedDirectives).doesNotContain(curtailment);
        assertThat(charger.device.isReachable).isFalse();
        assertThat(charger.device.readings).isEmpty();
    }

    @Test
    void clearsTheProfileWhenTheClockStepsBack() {
        TestCharger charger = fixture.connectCharger(ChargerQuirk.IGNORES_CURRENT_TIME);
        charger.sendCurtailment(2400, 600);
        charger.firmware.stepClock(-50_000);
        fixture.advanceSeconds(1);
        assertThat(charger.readPowerWatts()).isEqualTo(2400);
        fixture.advanceSeconds(50);
        assertThat(charger.readPowerWatts()).isEqualTo(RATED_WATTS);
    }

    @Test
    void clearsTheOldProfileWhenANewOneIsRejected() {
        TestCharger charger = fixture.connectCharger();
        charger.sendCurtailment(0, 600);
        charger.isLinkDown = true;
        Directive shortened = charger.sendCurtailment(0, 60);
        charger.isLinkDown = false;
        charger.connection.session.receiveText(
                new OcppMessage.CallResult(charger.sentCalls.getLast().messageId(), OcppJson.createStatus("Rejected"))
                        .formatText());
        fixture.advanceSeconds(0);
        assertThat(charger.readPowerWatts()).isEqualTo(RATED_WATTS);
        assertThat(charger.device.confirmedDirectives).doesNotContain(shortened);
        assertThat(charger.device.isReachable).isFalse();
    }

    @Test
    void keepsTheProfileAtAHandover() {
        TestCharger charger = fixture.connectCharger();
        charger.sendCurtailment(0, 600);

        charger.device.requestHandover();
        fixture.advanceSeconds(1);

        assertThat(charger.firmware.isConnected()).isFalse();
        assertThat(charger.readPowerWatts()).isZero();
    }

    @Test
    void configuresTheChargerToLeaveASilentProcess() {
        TestCharger charger = fixture.connectCharger();
        fixture.advanceSeconds(60);
        assertThat(charger.firmware.isConnected()).isTrue();

        charger.isLinkDown = true;
        fixture.advanceSeconds(30);

        assertThat(charger.firmware.isConnected()).isFalse();
    }

    @Test
    void clearsTheProfileOfARemovedDevice() {
        TestCharger charger = fixture.connectCharger();
        charger.sendCurtailment(0, 600);
        charger.device.removeDevice();
        fixture.advanceSeconds(0);
        assertThat(charger.readPowerWatts()).isEqualTo(RATED_WATTS);
        assertThat(charger.connection).isNull();
    }

    @Test
    void doesNotCurtailAChargerWithTwoOutlets() {
        TestCharger charger = fixture.connectCharger();
        charger.connection.session.receiveText("[2,\"a\",\"StatusNotification\",{\"connectorId\":2,\"evseId\":2}]");
        charger.sendCurtailment(0, 600);
        assertThat(charger.listSentLimits()).isEmpty();
        assertThat(charger.device.isReachable).isFalse();
    }

    @Test
    void continuesACancelsRampAfterAReconnect() {
        TestCharger charger = fixture.connectCharger();
        charger.sendCurtailment(0, 600);
        charger.closeConnection();
        Directive release = charger.sendLaterRelease(200);
        charger.sentCalls.clear();

        fixture.restartConnector();
        charger.openConnection();
        fixture.advanceSeconds(190);

        assertThat(charger.readPowerWatts()).isZero();
        assertThat(charger.device.isCurtailing).isTrue();
        assertThat(charger.device.confirmedDirectives).doesNotContain(release);
        fixture.advanceSeconds(10);
        assertThat(charger.readPowerWatts()).isEqualTo(RATED_WATTS);
        assertThat(charger.device.confirmedDirectives).contains(release);
        assertThat(charger.listSentLimits()).isEmpty();
    }

    @Test
    void keepsTheProfileWhileAnOutageOfTheCellLeavesTheClockUnverified() {
        TestCharger charger = fixture.connectCharger();
        charger.sendCurtailment(0, 900);
        fixture.advanceSeconds(280);
        fixture.link.setAvailable(false);
        fixture.link.timeUncertaintyMillis = 8000;

        fixture.advanceSeconds(600);

        assertThat(charger.energyJoules).isEqualTo(3_600_000_000L + 3 * RATED_WATTS);
        fixture.advanceSeconds(20);
        assertThat(charger.readPowerWatts()).isEqualTo(RATED_WATTS);
    }

    @Test
    void limitsEachTransactionOfACurtailment() {
        TestCharger charger = fixture.connectCharger();
        charger.demandWatts = 0;
        charger.firmware.setInTransaction(false);
        fixture.advanceSeconds(1);

        Directive curtailment = charger.sendCurtailment(2400, 900);
        fixture.advanceSeconds(60);

        assertThat(charger.device.confirmedDirectives).endsWith(curtailment);
        for (int transactionCount = 0; transactionCount < 2; transactionCount++) {
            assertThat(charger.device.isReachable).isTrue();
            charger.demandWatts = RATED_WATTS;
            charger.firmware.setInTransaction(true);
            fixture.advanceSeconds(1);
            assertThat(charger.readPowerWatts()).isEqualTo(2400);
            charger.demandWatts = 0;
            charger.firmware.setInTransaction(false);
            fixture.advanceSeconds(30);
        }
    }

    @Test
    void prefersAMeasuredPowerToAnOutdatedStatus() {
        TestCharger charger = fixture.connectCharger();
        charger.connection.session.receiveText("""
    [2,"a","StatusNotification",{"connectorId":1,"evseId":1,"status":"Available","connectorStatus":"Available"}]
    """);
        fixture.advanceSeconds(20);
        charger.isLinkDown = true;
        fixture.advanceSeconds(25);
        charger.connection.session.receiveText(
                new OcppMessage.CallResult(charger.sentCalls.getLast().messageId(), OcppJson.createStatus("Accepted"))
                        .formatText());
        assertThat(charger.device.powerWatts).isEqualTo(RATED_WATTS);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void neverRevivesACurtailmentOrMiscountsEnergyUnderRandomFaults(int seed) {
        var random = new SplittableRandom(seed);
        TestCharger charger = fixture.connectCharger();
        Map<Long, Long> registersByTime = new HashMap<>();
        Directive newest = charger.sendRelease();
        int curtailedSeconds = 0;
        for (int second = 0; second < 20_000; second++) {
            boolean wasCurtailed = charger.readPowerWatts() < RATED_WATTS;
            switch (random.nextInt(300)) {
                case 0, 1, 2 -> newest = charger.sendCurtailment(2400 * random.nextInt(2), random.nextInt(5, 400));
                case 3 -> newest = charger.sendRelease();
                case 4 -> charger.isLinkDown = true;
                case 5 -> charger.closeConnection();
                case 6, 7, 8, 9 -> {
                    fixture.restartConnector();
                    charger.openConnection();
                }
                case 10 -> fixture.link.setAvailable(false);
                case 11, 12, 13 -> fixture.link.setAvailable(true);
                default -> {}
            }
            fixture.advanceSeconds(1);
            registersByTime.put(fixture.nowMillis, charger.readEnergyWattHours(fixture.nowMillis));
            if (charger.readPowerWatts() < RATED_WATTS) {
                curtailedSeconds++;
                Directive held = wasCurtailed ? charger.device.confirmedDirectives.getLast() : newest;
                assertThat(held.endMillis()).as("second=%d", second).isGreaterThan(fixture.nowMillis);
            }
        }
        fixture.link.setAvailable(true);
        charger.openConnection();
        fixture.advanceSeconds(60);
        assertThat(curtailedSeconds).isGreaterThan(2000);
        assertThat(charger.device.readings)
                .hasSize(65)
                .allSatisfy(reading -> assertThat((long) reading.energyWattHours())
                        .isEqualTo(registersByTime.get(reading.intervalStartMillis() + 300_000)
                                - registersByTime.get(reading.intervalStartMillis())))
                .extracting(Reading::intervalStartMillis)
                .doesNotHaveDuplicates();
    }
}
