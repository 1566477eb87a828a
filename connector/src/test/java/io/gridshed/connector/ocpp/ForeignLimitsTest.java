package io.gridshed.connector.ocpp;

import static io.gridshed.connector.ocpp.ChargerFixture.MIN_WATTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.gridshed.connector.api.Directive;
import io.gridshed.connector.ocpp.ChargerFixture.TestCharger;
import io.gridshed.connector.ocpp.simulated.ChargerQuirk;
import io.gridshed.connector.ocpp.simulated.ProfileSlot;
import io.gridshed.connector.ocpp.simulated.ProfileSlot.Purpose;
import io.gridshed.connector.ocpp.simulated.StoredProfile;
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

    @Test
    void raisesNoLaterDefaultOfAChargerWithoutACompositeSchedule() {
        TestCharger charger = fixture.connectCharger(ChargerQuirk.NO_COMPOSITE_SCHEDULE);
        charger.firmware.installProfile(
                new ProfileSlot(Purpose.TRANSACTION_DEFAULT, 0),
                new StoredProfile(null, 0, fixture.nowMillis + 100_000, fixture.nowMillis + 200_000));

        charger.sendCurtailment(2400, 600);
        fixture.advanceSeconds(150);

        assertThat(charger.readPowerWatts()).isZero();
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

    private static StoredProfile createPermanentProfile(int limitWatts) {
        return new StoredProfile(null, limitWatts, 0, Long.MAX_VALUE / 2);
    }
}
