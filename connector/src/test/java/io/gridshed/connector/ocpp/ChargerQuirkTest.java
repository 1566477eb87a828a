package io.gridshed.connector.ocpp;

import static com.google.common.base.Verify.verify;
import static io.gridshed.connector.ocpp.ChargerFixture.MIN_WATTS;
import static io.gridshed.connector.ocpp.ChargerFixture.RATED_WATTS;
import static io.gridshed.connector.ocpp.ChargerFixture.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.gridshed.connector.api.Directive;
import io.gridshed.connector.ocpp.ChargerFixture.TestCharger;
import io.gridshed.connector.ocpp.simulated.ChargerQuirk;
import io.gridshed.protocol.message.SequenceNumber;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@ParameterizedClass
@EnumSource(OcppVersion.class)
class ChargerQuirkTest {
    private final ChargerFixture fixture;

    ChargerQuirkTest(OcppVersion version) {
        fixture = new ChargerFixture(version);
    }

    /** A charger without a schedule gets only 0 A, and only if its model is listed. */
    @ParameterizedTest
    @EnumSource(
            value = ChargerQuirk.class,
            mode = EnumSource.Mode.EXCLUDE,
            names = {"IGNORES_ABSOLUTE_PROFILES", "SLOW_CONTROL_LOOP"})
    void limitsMetersAndReleasesTheCharger(ChargerQuirk quirk) {
        int limitWatts = quirk == ChargerQuirk.NO_COMPOSITE_SCHEDULE ? 0 : 2400;
        fixture.restartConnector(ChargerQuirk.NO_COMPOSITE_SCHEDULE);
        TestCharger charger = fixture.connectCharger(quirk);
        fixture.advanceSeconds(60);
        charger.sendCurtailment(limitWatts, 900);
        fixture.advanceSeconds(600);
        assertThat(charger.readPowerWatts()).isEqualTo(limitWatts);
        assertThat(charger.device.powerWatts).isCloseTo(limitWatts, within(200));
        assertThat(charger.device.isCurtailing).isTrue();
        assertThat(charger.device.readings).singleElement().satisfies(reading -> {
            assertThat(reading.intervalStartMillis()).isEqualTo(START_MILLIS + 300_000);
            assertThat(reading.energyWattHours()).isCloseTo(limitWatts / 12, within(1));
            assertThat(reading.curtailedSeconds()).isEqualTo(300);
        });
        charger.sendRelease();
        assertThat(charger.readPowerWatts()).isEqualTo(RATED_WATTS);
    }

    @Test
    void reportsAnIgnoredProfileAsNotCurtailing() {
        TestCharger charger = fixture.connectCharger(ChargerQuirk.IGNORES_ABSOLUTE_PROFILES);
        charger.sendCurtailment(0, 900);
        fixture.advanceSeconds(600);
        assertThat(charger.device.powerWatts).isEqualTo(RATED_WATTS);
        assertThat(charger.device.isCurtailing).isFalse();
        assertThat(charger.listSentLimits()).containsOnly(MIN_WATTS);
    }

    @Test
    void neverPausesAModelThatKeepsExpiredProfiles() {
        List<TestCharger> chargers = curtailChargers(ChargerQuirk.KEEPS_EXPIRED_PROFILE);
        fixture.advanceSeconds(900);
        assertThat(chargers).allSatisfy(charger -> {
            assertThat(charger.listSentLimits()).containsOnly(MIN_WATTS);
            assertThat(charger.readPowerWatts()).isEqualTo(RATED_WATTS);
        });
    }

    @Test
    void pausesAModelOnlyAfterItsExpiryHasWorked() {
        List<TestCharger> chargers = curtailChargers(ChargerQuirk.IGNORES_WATT_LIMITS);
        fixture.advanceSeconds(44);
        assertThat(chargers).extracting(TestCharger::readPowerWatts).containsOnly(MIN_WATTS);
        fixture.advanceSeconds(76);
        assertThat(chargers).extracting(TestCharger::readPowerWatts).containsOnly(0);
        assertThat(chargers.getLast().listSentLimits()).containsExactly(MIN_WATTS, 0);
    }

    @ParameterizedTest
    @CsvSource({"60, false", "200, true"})
    void continuesOnlyAQualifiedPauseInANewProcess(int elapsedSeconds, boolean isQualified) {
        TestCharger charger = fixture.connectCharger(ChargerQuirk.IGNORES_WATT_LIMITS);
        charger.sendCurtailment(0, 900);
        fixture.advanceSeconds(elapsedSeconds);
        assertThat(charger.readPowerWatts()).isZero();

        fixture.restartConnector();
        charger.openConnection();
        fixture.advanceSeconds(10);
        charger.sendCurtailment(0, 900);

        assertThat(charger.readPowerWatts()).isEqualTo(isQualified ? 0 : MIN_WATTS);
    }

    @Test
    void qualifiesNoModelByOneCharger() {
        TestCharger first = fixture.connectCharger(ChargerQuirk.IGNORES_WATT_LIMITS);
        first.sendCurtailment(0, 900);
        fixture.advanceSeconds(120);
        TestCharger second = fixture.connectCharger(ChargerQuirk.IGNORES_WATT_LIMITS);
        second.sendCurtailment(0, 900);
        assertThat(first.readPowerWatts()).isZero();
        assertThat(second.readPowerWatts()).isEqualTo(MIN_WATTS);
    }

    @Test
    void doesNotQualifyAModelThatStaysPaused() {
        List<TestCharger> chargers = curtailChargers(ChargerQuirk.STAYS_PAUSED);
        fixture.advanceSeconds(600);
        assertThat(chargers).extracting(TestCharger::readPowerWatts).containsOnly(MIN_WATTS);
        assertThat(chargers.getLast().listSentLimits()).containsOnly(MIN_WATTS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumesAChargerThatStaysPaused(boolean isOffline) {
        fixture.restartConnector(ChargerQuirk.STAYS_PAUSED);
        TestCharger charger = fixture.connectCharger(ChargerQuirk.STAYS_PAUSED);
        charger.sendCurtailment(0, 60);
        charger.isLinkDown = isOffline;
        fixture.advanceSeconds(60);
        assertThat(charger.readPowerWatts()).isZero();
        if (isOffline) {
            charger.openConnection();
        }
        fixture.advanceSeconds(20);
        assertThat(charger.readPowerWatts()).isEqualTo(RATED_WATTS);
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "1, 20", "10, 20", "100, 20"})
    void takesNoRoundingOfTheRegisterForAnExpiry(int resolutionWattHours, int standbyWatts) {
        List<TestCharger> chargers = IntStream.range(0, 10)
                .mapToObj(index -> {
                    TestCharger charger = fixture.connectCharger(
                            ChargerQuirk.KEEPS_EXPIRED_PROFILE, ChargerQuirk.REPORTS_EXPORT_CURRENT);
                    charger.registerResolutionWattHours = resolutionWattHours;
                    charger.standbyWatts = standbyWatts;
                    charger.voltagePercent = 100 + index;
                    return charger;
                })
                .toList();
        fixture.advanceSeconds(60);

        chargers.forEach(charger -> charger.sendCurtailment(0, 900));
        fixture.advanceSeconds(900);

        assertThat(chargers)
                .allSatisfy(charger -> assertThat(charger.listSentLimits()).containsOnly(MIN_WATTS));
    }

    @ParameterizedTest
    @CsvSource({
        "1, REPORTS_EXPORT_CURRENT",
        "10, REPORTS_EXPORT_CURRENT",
        "10, IGNORES_WATT_LIMITS",
        "100, IGNORES_WATT_LIMITS"
    })
    void qualifiesACorrectModelWithACoarseRegister(int resolutionWattHours, ChargerQuirk quirk) {
        List<TestCharger> chargers =
                Stream.generate(() -> fixture.connectCharger(quirk)).limit(20).toList();
        chargers.forEach(charger -> charger.registerResolutionWattHours = resolutionWattHours);
        fixture.advanceSeconds(60);

        chargers.forEach(charger -> charger.sendCurtailment(0, 900));
        fixture.advanceSeconds(200);

        assertThat(chargers).extracting(TestCharger::readPowerWatts).containsOnly(0);
    }

    @ParameterizedTest
    @CsvSource({
        "0, IGNORES_WATT_LIMITS",
        "1, IGNORES_WATT_LIMITS",
        "0, NO_COMPOSITE_SCHEDULE",
        "1, IGNORES_FIRST_LIMIT_AFTER_PAUSE"
    })
    void holdsTheResumingLimitUntilTheChargerCharges(int delaySeconds, ChargerQuirk quirk) {
        ChargerQuirk[] quirks = {ChargerQuirk.STAYS_PAUSED, ChargerQuirk.SLOW_CONTROL_LOOP, quirk};
        fixture.restartConnector(quirks);
        TestCharger charger = fixture.connectCharger(quirks);
        charger.sendCurtailment(0, 600);
        fixture.advanceSeconds(30 + delaySeconds);
        assertThat(charger.readPowerWatts()).isZero();

        charger.sendRelease();
        fixture.advanceSeconds(100);

        assertThat(charger.readPowerWatts()).isEqualTo(RATED_WATTS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumesAChargerThatReconnectsAfterItsRelease(boolean isConnectorRestarted) {
        ChargerQuirk[] quirks = {ChargerQuirk.STAYS_PAUSED, ChargerQuirk.NO_COMPOSITE_SCHEDULE};
        fixture.restartConnector(quirks);
        TestCharger charger = fixture.connectCharger(quirks);
        charger.sendCurtailment(0, 600);
        fixture.advanceSeconds(30);
        charger.sendRelease();
        fixture.advanceSeconds(3);
        assertThat(charger.readPowerWatts()).isZero();

        if (isConnectorRestarted) {
            fixture.restartConnector(quirks);
        }
        charger.openConnection();
        fixture.advanceSeconds(30);

        assertThat(charger.readPowerWatts()).isEqualTo(RATED_WATTS);
    }

    /** After a move or a rebuild, the release names no event. */
    @ParameterizedTest
    @EnumSource(names = {"IGNORES_WATT_LIMITS", "NO_COMPOSITE_SCHEDULE"})
    void resumesAChargerThatConnectsOnlyAfterAReleaseWithoutAnEvent(ChargerQuirk quirk) {
        fixture.restartConnector(ChargerQuirk.STAYS_PAUSED, quirk);
        TestCharger charger = fixture.connectCharger(ChargerQuirk.STAYS_PAUSED, quirk);
        charger.sendCurtailment(0, 60);
        charger.closeConnection();
        fixture.advanceSeconds(120);
        assertThat(charger.readPowerWatts()).isZero();

        charger.device.setDirective(Directive.createRelease(new SequenceNumber(2, 1), ""));
        fixture.restartConnector(ChargerQuirk.STAYS_PAUSED, quirk);
        charger.openConnection();
        fixture.advanceSeconds(30);

        assertThat(charger.readPowerWatts()).isEqualTo(RATED_WATTS);
    }

    /** Earlier releases probed such a charger at 0 A. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void resumesAnUnlistedChargerWithoutAScheduleThatStillHasAPause(int connectionCount) {
        ChargerQuirk[] quirks = {ChargerQuirk.STAYS_PAUSED, ChargerQuirk.NO_COMPOSITE_SCHEDULE};
        fixture.restartConnector(quirks);
        TestCharger charger = fixture.connectCharger(quirks);
        charger.sendCurtailment(0, 600);
        fixture.advanceSeconds(30);
        assertThat(charger.readPowerWatts()).isZero();

        fixture.restartConnector();
        for (int connectionIndex = 0; connectionIndex < connectionCount; connectionIndex++) {
            charger.openConnection();
            fixture.advanceSeconds(5);
        }
        fixture.advanceSeconds(25);

        assertThat(charger.readPowerWatts()).isEqualTo(RATED_WATTS);
        assertThat(charger.listSentLimits()).containsExactly(0, MIN_WATTS);
    }

    @ParameterizedTest
    @EnumSource(names = {"IGNORES_WATT_LIMITS", "NO_COMPOSITE_SCHEDULE"})
    void resumesARemovedChargerBeforeItsConnectionCloses(ChargerQuirk quirk) {
        fixture.restartConnector(ChargerQuirk.STAYS_PAUSED, quirk);
        TestCharger charger = fixture.connectCharger(ChargerQuirk.STAYS_PAUSED, quirk);
        charger.sendCurtailment(0, 600);

        charger.device.removeDevice();
        fixture.advanceSeconds(20);

        assertThat(charger.readPowerWatts()).isEqualTo(RATED_WATTS);
        assertThat(charger.connection).isNull();
    }

    @Test
    void clearsTheResumingLimitWhenSamplesShowChargingBeforeTheState() {
        ChargerQuirk[] quirks = {ChargerQuirk.STAYS_PAUSED, ChargerQuirk.NO_COMPOSITE_SCHEDULE};
        fixture.restartConnector(quirks);
        TestCharger charger = fixture.connectCharger(quirks);
        charger.sendCurtailment(0, 600);
        charger.isChargingStateBlocked = true;

        charger.sendRelease();
        fixture.advanceSeconds(30);
        assertThat(charger.readPowerWatts()).isEqualTo(RATED_WATTS);

        fixture.advanceSeconds(600);
        assertThat(charger.listSentLimits()).containsExactly(0, MIN_WATTS);
    }

    @Test
    void repeatsALimitThatWasIgnoredAfterAPause() {
        fixture.restartConnector(ChargerQuirk.IGNORES_FIRST_LIMIT_AFTER_PAUSE, ChargerQuirk.STAYS_PAUSED);
        TestCharger charger =
                fixture.connectCharger(ChargerQuirk.IGNORES_FIRST_LIMIT_AFTER_PAUSE, ChargerQuirk.STAYS_PAUSED);
        charger.sendCurtailment(0, 600);
        charger.sendCurtailment(2400, 600);
        assertThat(charger.readPowerWatts()).isZero();
        fixture.advanceSeconds(20);
        assertThat(charger.readPowerWatts()).isEqualTo(2400);
    }

    @Test
    void repeatsAResumingLimitThatAChargerWithoutAScheduleHasIgnored() {
        ChargerQuirk[] quirks = {
            ChargerQuirk.IGNORES_FIRST_LIMIT_AFTER_PAUSE, ChargerQuirk.STAYS_PAUSED, ChargerQuirk.NO_COMPOSITE_SCHEDULE
        };
        fixture.restartConnector(quirks);
        TestCharger charger = fixture.connectCharger(quirks);
        charger.sendCurtailment(0, 600);

        charger.sendRelease();
        fixture.advanceSeconds(100);

        assertThat(charger.listSentLimits()).containsExactly(0, MIN_WATTS, MIN_WATTS);
        assertThat(charger.readPowerWatts()).isEqualTo(RATED_WATTS);
    }

    @Test
    void restartsNoCurtailmentUnderARampedRelease() {
        List<TestCharger> chargers = curtailChargers(ChargerQuirk.IGNORES_WATT_LIMITS);
        chargers.forEach(charger -> charger.sendLaterRelease(400));
        fixture.advanceSeconds(60);
        assertThat(chargers.getFirst().readPowerWatts())
                .as("after a probe's expiry")
                .isEqualTo(RATED_WATTS);
        fixture.advanceSeconds(330);
        assertThat(chargers.getLast().readPowerWatts()).isEqualTo(MIN_WATTS);
        fixture.advanceSeconds(10);
        assertThat(chargers).extracting(TestCharger::readPowerWatts).containsOnly(RATED_WATTS);
    }

    @Test
    void keepsAModelQualifiedThroughARestart(@TempDir Path directory) {
        fixture.cacheDirectory = directory.resolve("cache");
        fixture.restartConnector();
        List<TestCharger> chargers = curtailChargers(ChargerQuirk.IGNORES_WATT_LIMITS);
        fixture.advanceSeconds(200);
        verify(chargers.stream().allMatch(charger -> charger.readPowerWatts() == 0), "The model has not qualified");
        chargers.forEach(TestCharger::sendRelease);
        fixture.advanceSeconds(60);

        fixture.restartConnector();
        chargers.forEach(TestCharger::openConnection);
        fixture.advanceSeconds(60);
        chargers.forEach(charger -> charger.sendCurtailment(0, 900));
        fixture.advanceSeconds(10);

        assertThat(chargers).extracting(TestCharger::readPowerWatts).containsOnly(0);
    }

    @Test
    @ExpectedToFail(value = "A profile expires by the charger's own clock", withExceptions = AssertionError.class)
    void endsTheLimitOfAnOfflineChargerWhoseClockStepsBack() {
        TestCharger charger = fixture.connectCharger();
        charger.sendCurtailment(2400, 600);
        fixture.advanceSeconds(400);
        verify(charger.readPowerWatts() == 2400, "The charger is not limited");

        charger.closeConnection();
        charger.firmware.stepClock(-300_000);
        fixture.advanceSeconds(260);

        assertThat(charger.readPowerWatts()).isEqualTo(RATED_WATTS);
    }

    private List<TestCharger> curtailChargers(ChargerQuirk quirk) {
        List<TestCharger> chargers =
                Stream.generate(() -> fixture.connectCharger(quirk)).limit(20).toList();
        chargers.forEach(charger -> charger.sendCurtailment(0, 900));
        return chargers;
    }
}
