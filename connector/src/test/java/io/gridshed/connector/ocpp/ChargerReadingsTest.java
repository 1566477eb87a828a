package io.gridshed.connector.ocpp;

import static io.gridshed.connector.ocpp.ChargerFixture.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.gridshed.connector.ocpp.ChargerFixture.TestCharger;
import io.gridshed.connector.ocpp.simulated.ChargerQuirk;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.settlement.readings.MeterRegister;
import io.gridshed.settlement.readings.ReadingMarkers;
import io.gridshed.settlement.readings.RegisterSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(OcppVersion.class)
class ChargerReadingsTest {
    private final ChargerFixture fixture;

    ChargerReadingsTest(OcppVersion version) {
        fixture = new ChargerFixture(version);
    }

    @Test
    void continuesAnIntervalInAnotherProcess() {
        TestCharger charger = fixture.connectCharger();
        fixture.advanceSeconds(440);
        fixture.restartConnector();
        charger.openConnection();
        fixture.advanceSeconds(150);
        assertThat(charger.device.readings)
                .containsExactly(new Reading(START_MILLIS + 300_000, 600, 0, new SequenceNumber(1, 1)));
    }

    @Test
    void acknowledgesABoundaryOnlyOnceItIsStored() {
        TestCharger charger = fixture.connectCharger();
        fixture.link.setAvailable(false);
        fixture.advanceSeconds(700);
        assertThat(charger.firmware.hasQueuedRegisters()).isTrue();
        fixture.restartConnector();
        charger.openConnection();
        fixture.link.setAvailable(true);
        fixture.advanceSeconds(20);
        assertThat(charger.firmware.hasQueuedRegisters()).isFalse();
        assertThat(charger.device.readings).extracting(Reading::energyWattHours).containsExactly(600);
    }

    @Test
    void leavesOutTheIntervalsThatAShortQueueDropped() {
        TestCharger charger = fixture.connectCharger(ChargerQuirk.SHORT_SAMPLE_QUEUE);
        fixture.advanceSeconds(300);
        charger.closeConnection();
        fixture.advanceSeconds(20 * 300);
        charger.openConnection();
        fixture.advanceSeconds(60);
        assertThat(charger.device.readings)
                .extracting(Reading::energyWattHours)
                .hasSize(9)
                .containsOnly(600);
        assertThat(charger.device.readings.getFirst().intervalStartMillis()).isEqualTo(START_MILLIS + 12 * 300_000);
    }

    @Test
    void flagsInterpolatedIntervalsAndKeepsTheirSum() {
        TestCharger charger = fixture.connectCharger(ChargerQuirk.SHORT_SAMPLE_QUEUE);
        fixture.advanceSeconds(390);
        charger.closeConnection();
        charger.demandWatts = 0;
        fixture.advanceSeconds(11 * 300);
        charger.openConnection();
        fixture.advanceSeconds(60);
        assertThat(charger.device.readings)
                .hasSize(11)
                .filteredOn(reading -> ReadingMarkers.isEstimate(
                        reading.appliedSequenceNumber().index()))
                .extracting(Reading::energyWattHours)
                .containsExactly(100, 100);
    }

    @Test
    void storesEachEstimateOnceAfterTheOldestRegistersAreDropped() {
        TestCharger charger = fixture.connectCharger(ChargerQuirk.NO_ALIGNED_SAMPLES);
        int intervalCount = RegisterSet.MAX_REGISTER_COUNT + 10;

        fixture.advanceSeconds(300 * (intervalCount + 1) + 60);

        assertThat(charger.device.readings)
                .extracting(Reading::intervalStartMillis)
                .hasSize(intervalCount)
                .doesNotHaveDuplicates();
    }

    @Test
    void storesTheAlignedSamplesOfAConnectionWithAConstantDelay() {
        TestCharger charger = fixture.connectCharger();
        charger.uplinkDelaySeconds = 12;

        fixture.advanceSeconds(3 * 300 + 60);

        assertThat(charger.device.readings).extracting(Reading::energyWattHours).containsExactly(600, 600);
    }

    @Test
    void continuesFromTheRegisterThatAnotherProcessInterpolated() {
        TestCharger charger = fixture.connectCharger(ChargerQuirk.NO_ALIGNED_SAMPLES);
        fixture.advanceSeconds(290);
        charger.device.registers = RegisterSet.fromRegisters(List.of(new MeterRegister(
                fixture.nowMillis, charger.readEnergyWattHours(fixture.nowMillis) - 9, /* isInterpolated= */ true)));
        fixture.advanceSeconds(360);
        assertThat(charger.device.readings).extracting(Reading::energyWattHours).containsExactly(609);
    }

    @Test
    void skipsTheIntervalInWhichTheRegisterFalls() {
        TestCharger charger = fixture.connectCharger();
        fixture.advanceSeconds(400);
        charger.energyJoules = 0;
        fixture.advanceSeconds(500);
        assertThat(charger.device.readings)
                .extracting(Reading::intervalStartMillis, Reading::energyWattHours)
                .containsExactly(tuple(START_MILLIS + 600_000, 600));
    }

    @ParameterizedTest
    @CsvSource({"0, false", "50000, true"})
    void usesTheWholeChargersRegisterOnlyIfItIsTheOutlets(long offsetWattHours, boolean isInterpolated) {
        TestCharger charger = fixture.connectCharger(ChargerQuirk.NO_ALIGNED_SAMPLES);
        fixture.advanceSeconds(290);
        var expected =
                new MeterRegister(fixture.nowMillis, charger.readEnergyWattHours(fixture.nowMillis), isInterpolated);
        charger.connection.session.receiveText(
                """
      [2,"a","MeterValues",{"connectorId":0,"evseId":0,"meterValue":[{"timestamp":"%s","sampledValue":[{"value":%d}]}]}]
      """.formatted(OcppJson.formatTime(fixture.nowMillis), expected.energyWattHours() + offsetWattHours));
        fixture.advanceSeconds(60);
        assertThat(charger.device.registers.listRegisters()).containsExactly(expected);
    }

    @Test
    void storesEveryIntervalAfterALongOutageOfTheCell() {
        TestCharger charger = fixture.connectCharger();
        fixture.advanceSeconds(300);
        fixture.link.setAvailable(false);
        fixture.advanceSeconds(120 * 300);
        fixture.link.setAvailable(true);
        fixture.advanceSeconds(100);
        assertThat(charger.device.readings)
                .extracting(Reading::energyWattHours)
                .hasSize(120)
                .containsOnly(600);
    }

    @ParameterizedTest
    @EnumSource(names = {"EARLY_ALIGNED_TIMESTAMPS", "STATION_ALIGNED_SAMPLES"})
    void storesABacklogBeforeItIsAcknowledged(ChargerQuirk quirk) {
        TestCharger charger = fixture.connectCharger(quirk);
        fixture.advanceSeconds(300);
        charger.closeConnection();
        fixture.advanceSeconds(96 * 300);

        fixture.restartConnector();
        charger.openConnection();
        fixture.advanceSeconds(1);

        assertThat(charger.firmware.hasQueuedRegisters()).isFalse();
        assertThat(charger.device.readings)
                .extracting(Reading::energyWattHours)
                .hasSize(96)
                .containsOnly(600);
    }

    @Test
    void blamesNoChargerForTheUncertaintyOfRegionTime() {
        TestCharger charger = fixture.connectCharger();
        fixture.advanceSeconds(300);
        fixture.link.setAvailable(false);
        fixture.link.timeUncertaintyMillis = 10_000;
        fixture.advanceSeconds(5 * 300);

        fixture.link.timeUncertaintyMillis = 1000;
        fixture.link.setAvailable(true);
        fixture.advanceSeconds(60);

        assertThat(charger.device.readings)
                .filteredOn(reading -> !ReadingMarkers.isEstimate(
                        reading.appliedSequenceNumber().index()))
                .extracting(Reading::energyWattHours)
                .hasSize(5)
                .containsOnly(600);
    }

    @Test
    void keepsABacklogThatATriggeredSampleOvertakesAtABoundary() {
        TestCharger charger = fixture.connectCharger();
        fixture.advanceSeconds(290);
        charger.closeConnection();
        fixture.advanceSeconds(10 * 300);
        charger.openConnection();
        charger.connection.session.receiveText(
                """
    [2,"a","MeterValues",{"connectorId":1,"evseId":1,"meterValue":[{"timestamp":"%s","sampledValue":[{"value":%d,"context":"Trigger"}]}]}]
    """.formatted(OcppJson.formatTime(fixture.nowMillis), charger.readEnergyWattHours(fixture.nowMillis)));
        fixture.advanceSeconds(60);
        assertThat(charger.device.readings)
                .extracting(Reading::energyWattHours)
                .hasSize(10)
                .containsOnly(600);
    }
}
