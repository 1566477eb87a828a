package io.gridshed.connector.ocpp;

import static com.google.common.base.Verify.verify;
import static io.gridshed.connector.ocpp.ChargerFixture.MIN_WATTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.gridshed.connector.api.Directive;
import io.gridshed.connector.ocpp.ChargerFixture.TestCharger;
import io.gridshed.connector.ocpp.simulated.ChargerQuirk;
import io.gridshed.connector.ocpp.simulated.ProfileSlot;
import io.gridshed.connector.ocpp.simulated.ProfileSlot.Purpose;
import io.gridshed.connector.ocpp.simulated.StoredProfile;
import io.gridshed.protocol.message.SequenceNumber;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@ParameterizedClass
@EnumSource(OcppVersion.class)
class ForeignLimitsTest {
    private static final List<Integer> LIMITS_WATTS = List.of(0, MIN_WATTS, 2400, 3840);

    private final OcppVersion version;
    private final ChargerFixture fixture;

    ForeignLimitsTest(OcppVersion version) {
        this.version = version;
        fixture = new ChargerFixture(version);
    }

    static IntStream listSeeds() {
        return IntStream.range(0, 30);
    }

    @ParameterizedTest
    @EnumSource(names = {"STATION_MAX", "TRANSACTION_DEFAULT"})
    void curtailsAndThenLeavesTheInstalledLimit(Purpose purpose) {
        TestCharger charger = fixture.connectCharger();
        charger.firmware.installProfile(new ProfileSlot(purpose, 0), createPermanentProfile(3840));

        charger.sendCurtailment(0, 600);
        fixture.advanceSeconds(30);
        assertThat(charger.readPowerWatts()).isZero();
        charger.sendRelease();
        fixture.advanceSeconds(30);

        assertThat(charger.readPowerWatts()).isEqualTo(3840);
    }

    /** The reference charger has the same installed profiles and no connection. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void neverDrawsMoreThanWithoutTheConnector(int seed) {
        var random = new SplittableRandom(seed);
        TestCharger charger = fixture.createCharger();
        TestCharger reference = fixture.createCharger();
        for (int profileIndex = 0; profileIndex < 4; profileIndex++) {
            var slot = new ProfileSlot(
                    random.nextInt(3) == 0 ? Purpose.STATION_MAX : Purpose.TRANSACTION_DEFAULT, random.nextInt(4));
            long startMillis = fixture.nowMillis + 1000L * random.nextInt(-500, 3000);
            var profile = new StoredProfile(
                    null,
                    LIMITS_WATTS.get(random.nextInt(4)),
                    startMillis,
                    startMillis + 1000L * random.nextInt(30, 2000));
            charger.firmware.installProfile(slot, profile);
            reference.firmware.installProfile(slot, profile);
        }
        charger.openConnection();
        for (int second = 0; second < 4000; second++) {
            switch (random.nextInt(200)) {
                case 0, 1 -> charger.sendCurtailment(LIMITS_WATTS.get(random.nextInt(4)), random.nextInt(20, 900));
                case 2 -> charger.sendRelease();
                case 3 -> charger.closeConnection();
                case 4, 5 -> {
                    fixture.restartConnector(random.nextBoolean() ? new ChargerQuirk[0] : ChargerQuirk.values());
                    charger.openConnection();
                }
                default -> {}
            }
            fixture.advanceSeconds(1);
            assertThat(charger.readPowerWatts())
                    .as("second=%d", second)
                    .isLessThanOrEqualTo(reference.readPowerWatts());
        }
        charger.sendRelease();
        charger.openConnection();
        fixture.advanceSeconds(5);
        assertThat(charger.readPowerWatts()).isEqualTo(reference.readPowerWatts());
    }

    @Test
    void limitsTheChargerBeforeAndAfterALowerDefault() {
        TestCharger charger = fixture.connectCharger();
        charger.firmware.installProfile(
                new ProfileSlot(Purpose.TRANSACTION_DEFAULT, 1),
                new StoredProfile(null, 0, fixture.nowMillis + 100_000, fixture.nowMillis + 200_000));

        charger.sendCurtailment(2400, 600);

        for (int second = 1; second < 500; second++) {
            fixture.advanceSeconds(1);
            assertThat(charger.readPowerWatts())
                    .as("second=%d", second)
                    .isEqualTo(second >= 100 && second < 200 ? 0 : 2400);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1920})
    void raisesNoDefaultOfAChargerWithoutACompositeSchedule(int defaultWatts) {
        TestCharger charger = fixture.createCharger(ChargerQuirk.NO_COMPOSITE_SCHEDULE);
        charger.firmware.installProfile(
                new ProfileSlot(Purpose.TRANSACTION_DEFAULT, 0), createPermanentProfile(defaultWatts));
        charger.openConnection();
        fixture.advanceSeconds(60);

        charger.sendCurtailment(2400, 300);
        fixture.advanceSeconds(600);

        assertThat(charger.listSentLimits()).allMatch(limitWatts -> limitWatts <= defaultWatts);
        assertThat(charger.readPowerWatts()).isEqualTo(defaultWatts);
    }

    @Test
    void sendsOneResumingLimitAfterAReconnectAndKeepsTheDefault() {
        fixture.restartConnector(ChargerQuirk.NO_COMPOSITE_SCHEDULE);
        TestCharger charger = fixture.createCharger(ChargerQuirk.NO_COMPOSITE_SCHEDULE);
        charger.firmware.installProfile(new ProfileSlot(Purpose.TRANSACTION_DEFAULT, 0), createPermanentProfile(0));

        charger.openConnection();
        fixture.advanceSeconds(30);
        assertThat(charger.readPowerWatts()).isZero();

        fixture.advanceSeconds(1800);
        assertThat(charger.listSentLimits()).containsExactly(MIN_WATTS);
    }

    @Test
    void sendsNoResumingLimitAfterAReconnectDuringAPause() {
        fixture.restartConnector(ChargerQuirk.NO_COMPOSITE_SCHEDULE);
        TestCharger charger = fixture.connectCharger(ChargerQuirk.NO_COMPOSITE_SCHEDULE);
        charger.sendCurtailment(0, 600);
        charger.firmware.installProfile(new ProfileSlot(Purpose.TRANSACTION_DEFAULT, 0), createPermanentProfile(0));

        charger.openConnection();
        fixture.advanceSeconds(500);

        assertThat(charger.listSentLimits()).containsOnly(0);
    }

    @Test
    @ExpectedToFail(
            value = "Without a schedule, a default of 0 A looks like a pause that has not ended",
            withExceptions = AssertionError.class)
    void sendsNoResumingLimitToAChargerWithoutACompositeSchedule() {
        fixture.restartConnector(ChargerQuirk.NO_COMPOSITE_SCHEDULE);
        TestCharger charger = fixture.connectCharger(ChargerQuirk.NO_COMPOSITE_SCHEDULE);
        charger.sendCurtailment(0, 600);
        charger.firmware.installProfile(new ProfileSlot(Purpose.TRANSACTION_DEFAULT, 0), createPermanentProfile(0));
        fixture.advanceSeconds(100);

        charger.sendRelease();
        fixture.advanceSeconds(100);
        charger.openConnection();
        fixture.advanceSeconds(1800);

        assertThat(charger.listSentLimits()).containsExactly(0);
    }

    @ParameterizedTest
    @CsvSource({"false, 0, false", "true, 0, true", "true, 2400, false"})
    void onlyPausesAChargerWithoutACompositeSchedule(boolean isQualified, int limitWatts, boolean isCurtailed) {
        if (isQualified) {
            fixture.restartConnector(ChargerQuirk.NO_COMPOSITE_SCHEDULE);
        }
        TestCharger charger = fixture.connectCharger(ChargerQuirk.NO_COMPOSITE_SCHEDULE);
        assertThat(charger.device.exclusion.isEmpty()).isEqualTo(isQualified);

        Directive directive = charger.sendCurtailment(limitWatts, 600);
        fixture.advanceSeconds(200);

        assertThat(charger.listSentLimits()).isEqualTo(isCurtailed ? List.of(0) : List.of());
        assertThat(charger.device.confirmedDirectives.contains(directive)).isEqualTo(isCurtailed);
        assertThat(charger.device.exclusion.contains("GetCompositeSchedule")).isEqualTo(!isCurtailed);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2400})
    void raisesNoLaterDefaultOfAChargerWithoutACompositeSchedule(int limitWatts) {
        fixture.restartConnector(ChargerQuirk.NO_COMPOSITE_SCHEDULE);
        TestCharger charger = fixture.connectCharger(ChargerQuirk.NO_COMPOSITE_SCHEDULE);
        charger.firmware.installProfile(
                new ProfileSlot(Purpose.TRANSACTION_DEFAULT, 0),
                new StoredProfile(null, 0, fixture.nowMillis + 100_000, fixture.nowMillis + 200_000));

        assertThat(charger.device.exclusion).isEmpty();

        charger.sendCurtailment(limitWatts, 600);
        fixture.advanceSeconds(150);

        assertThat(charger.readPowerWatts()).isZero();
        assertThat(charger.listSentLimits()).isEqualTo(limitWatts == 0 ? List.of(0) : List.of());
    }

    @ParameterizedTest
    @CsvSource({"IGNORES_WATT_LIMITS, 0", "IGNORES_WATT_LIMITS, 3000", "NO_COMPOSITE_SCHEDULE, 0"})
    void keepsTheTransactionProfileOfAFormerSystem(ChargerQuirk quirk, int startDelaySeconds) {
        assumeTrue(version == OcppVersion.V1_6);
        fixture.restartConnector(quirk);
        TestCharger charger = fixture.connectCharger(quirk);
        // To a new connection, the transaction is like one that has begun under another system.
        charger.closeConnection();
        charger.firmware.installProfile(
                new ProfileSlot(Purpose.TRANSACTION, 0),
                new StoredProfile(null, 3840, fixture.nowMillis + 1000L * startDelaySeconds, Long.MAX_VALUE / 2));
        fixture.advanceSeconds(1);
        charger.sendCurtailment(0, 600);
        charger.openConnection();
        fixture.advanceSeconds(30);
        String exclusion = charger.device.exclusion;

        charger.sendRelease();
        fixture.advanceSeconds(30 + startDelaySeconds);

        assertThat(charger.readPowerWatts()).isEqualTo(3840);
        assertThat(exclusion).contains("another management system");
    }

    @ParameterizedTest
    @EnumSource(names = {"IGNORES_WATT_LIMITS", "NO_COMPOSITE_SCHEDULE"})
    void keepsThePauseOfAFormerSystem(ChargerQuirk quirk) {
        assumeTrue(version == OcppVersion.V1_6);
        fixture.restartConnector(quirk);
        TestCharger charger = fixture.createCharger(quirk);
        charger.firmware.installProfile(new ProfileSlot(Purpose.TRANSACTION, 0), createPermanentProfile(0));

        connectInForeignTransaction(charger);
        fixture.advanceSeconds(1800);

        assertThat(charger.listSentLimits()).isEmpty();
        assertThat(charger.readPowerWatts()).isZero();
    }

    @ParameterizedTest
    @EnumSource(names = {"IGNORES_WATT_LIMITS", "NO_COMPOSITE_SCHEDULE"})
    void resumesItsOwnPauseInTheTransactionOfAFormerSystem(ChargerQuirk quirk) {
        assumeTrue(version == OcppVersion.V1_6);
        TestCharger charger = pauseAndReleaseInForeignTransaction(quirk);

        connectInForeignTransaction(charger);
        fixture.advanceSeconds(30);

        assertThat(charger.readPowerWatts()).isEqualTo(ChargerFixture.RATED_WATTS);
    }

    @Test
    @ExpectedToFail(
            value = "After a move or rebuild, the pause looks like a former system's TxProfile of 0 A",
            withExceptions = AssertionError.class)
    void resumesItsOwnPauseInTheTransactionOfAFormerSystemAfterAReleaseWithoutAnEvent() {
        assumeTrue(version == OcppVersion.V1_6);
        TestCharger charger = pauseAndReleaseInForeignTransaction(ChargerQuirk.NO_COMPOSITE_SCHEDULE);
        charger.device.setDirective(Directive.createRelease(new SequenceNumber(2, 1), ""));

        connectInForeignTransaction(charger);
        fixture.advanceSeconds(30);

        assertThat(charger.readPowerWatts()).isEqualTo(ChargerFixture.RATED_WATTS);
    }

    /** In 1.6 the simulated charger names its transaction only at the start. The later default could be a former system's limit. */
    @ParameterizedTest
    @ValueSource(strings = {"E1", ""})
    void resumesAnUnnamedTransactionWithALowerLimitAfterAReconnect(String releaseEventId) {
        fixture.restartConnector(ChargerQuirk.STAYS_PAUSED);
        TestCharger charger = fixture.connectCharger(ChargerQuirk.STAYS_PAUSED);
        charger.sendCurtailment(0, 600);
        charger.firmware.installProfile(
                new ProfileSlot(Purpose.TRANSACTION_DEFAULT, 0),
                new StoredProfile(null, 3840, fixture.nowMillis + 3_600_000, Long.MAX_VALUE / 2));
        fixture.advanceSeconds(30);
        charger.device.setDirective(Directive.createRelease(new SequenceNumber(2, 1), releaseEventId));
        fixture.advanceSeconds(3);
        assertThat(charger.readPowerWatts()).isZero();

        charger.openConnection();
        fixture.advanceSeconds(30);

        assertThat(charger.readPowerWatts()).isEqualTo(ChargerFixture.RATED_WATTS);
    }

    /** Returns a charger that is offline and still suspended, and has no profile of the connector. */
    private TestCharger pauseAndReleaseInForeignTransaction(ChargerQuirk quirk) {
        fixture.restartConnector(ChargerQuirk.STAYS_PAUSED, quirk);
        TestCharger charger = fixture.createCharger(ChargerQuirk.STAYS_PAUSED, quirk);
        connectInForeignTransaction(charger);
        fixture.advanceSeconds(30);
        charger.sendCurtailment(0, 600);
        fixture.advanceSeconds(30);
        charger.sendRelease();
        charger.closeConnection();
        verify(charger.readPowerWatts() == 0, "The charger is not suspended");
        return charger;
    }

    /** The identifier of the simulated charger's first transaction is not from the connector. */
    private void connectInForeignTransaction(TestCharger charger) {
        charger.openConnection();
        fixture.advanceSeconds(1);
        charger.sendText("""
                [2,"named","MeterValues",{"connectorId":1,"transactionId":1,"meterValue":[]}]""");
    }

    private static StoredProfile createPermanentProfile(int limitWatts) {
        return new StoredProfile(null, limitWatts, 0, Long.MAX_VALUE / 2);
    }
}
