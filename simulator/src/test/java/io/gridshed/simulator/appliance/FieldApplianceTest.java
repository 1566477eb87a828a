package io.gridshed.simulator.appliance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.google.common.math.Stats;
import io.gridshed.files.format.Mappers;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.protocol.message.MeteringKind;
import io.gridshed.registry.device.MeterRange;
import io.gridshed.simulator.fleet.settings.FleetSettings;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Response delays, metering kinds and meter faults. */
class FieldApplianceTest {
    private static final long ORIGIN_MILLIS = 1_800_000_000_000L;
    private static final int HOUR_SECONDS = 3600;
    private static final int DEVICE_COUNT = 3000;

    @Test
    void followsCommandsAfterTheirDelaysAndRamps() throws IOException {
        Appliance heater =
                createHeater("", "response: [{fraction: 1, start_delay_s: 30, release_delay_s: 100, ramp_s: 20}]");

        curtailAppliance(heater, DeviceType.WATER_HEATER);
        assertThat(IntStream.of(29, 40, 50, 200)
                        .mapToObj(second -> advanceTo(heater, second).getPowerWatts()))
                .containsExactly(4000.0, 2000.0, 0.0, 0.0);
        heater.endCurtailment();
        assertThat(IntStream.of(299, 305, 400)
                        .mapToObj(second -> advanceTo(heater, second).getPowerWatts()))
                .containsExactly(0.0, 1000.0, 4000.0);

        assertThat(heater.getBaselineEnergyWattHours() - heater.getEnergyWattHours())
                .isCloseTo(4000.0 * 270 / HOUR_SECONDS, within(0.001));
    }

    @Test
    void neverShedsIfReleasedWithinTheStartDelay() throws IOException {
        Appliance heater = createHeater("", "response: [{fraction: 1, start_delay_s: 30, release_delay_s: 100}]");

        curtailAppliance(heater, DeviceType.WATER_HEATER);
        advanceTo(heater, 20).endCurtailment();

        assertThat(advanceTo(heater, 500).getEnergyWattHours()).isEqualTo(heater.getBaselineEnergyWattHours());
    }

    @Test
    void defersCommandsUntilTheMinimumOnAndOffTimesHavePassed() throws IOException {
        Appliance heater = createHeater("", "response: [{fraction: 1, minimum_on_s: 200, minimum_off_s: 300}]");

        curtailAppliance(heater, DeviceType.WATER_HEATER);
        advanceTo(heater, 10).endCurtailment();
        assertThat(advanceTo(heater, 299).getPowerWatts()).isZero();
        curtailAppliance(advanceTo(heater, 310), DeviceType.WATER_HEATER);

        assertThat(advanceTo(heater, 499).getPowerWatts()).isEqualTo(4000);
        assertThat(advanceTo(heater, 500).getPowerWatts()).isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "stuck_at_maximum,8000,8000",
        "zero,0,0",
        "frozen,4000,4000",
        "sign_flipped,-4000,0",
        "times_1000,4000000,0"
    })
    void faultChangesReportsFromItsStartButNotTheTruth(String fault, double runningWatts, double curtailedWatts)
            throws IOException {
        Appliance late = createHeater("meter_faults: [{fault: " + fault + ", fraction: 1, start_at_s: 900}]", "");
        Appliance early = createHeater("meter_faults: [{fault: " + fault + ", fraction: 1}]", "");

        long historyMillis = ORIGIN_MILLIS - HOUR_SECONDS * 1000L;
        assertThat(early.getHistoryWattHours(historyMillis, HOUR_SECONDS)).isEqualTo((int) runningWatts);
        assertThat(late.getHistoryWattHours(historyMillis, HOUR_SECONDS)).isEqualTo(4000);
        assertThat(advanceTo(late, 899).getReportedWatts()).isEqualTo(4000);
        assertThat(advanceTo(late, 1800).getReportedWatts()).isEqualTo(runningWatts);
        assertThat(late.getReportedWattHours()).isCloseTo(1000 + runningWatts / 4, within(0.5));
        assertThat(late.getEnergyWattHours()).isCloseTo(2000, within(0.5));
        curtailAppliance(late, DeviceType.WATER_HEATER);
        assertThat(late.getReportedWatts()).isCloseTo(curtailedWatts, within(0.001));
    }

    @Test
    void runtimeDevicesReportTheirUnbiasedEnrolledRatingWithinTheRefreshInterval() throws IOException {
        ApplianceModel model = createHeaterModel(
                "rating_error_sigma: 0.2", "metering: [{fraction: 1, kind: runtime, refresh_s: 300}]");
        List<Appliance> heaters = createAppliances(model, DeviceType.WATER_HEATER);

        Stats ratings = Stats.of(heaters.stream().mapToDouble(Appliance::getReportedWatts));
        assertThat(ratings.mean()).isCloseTo(4000, within(50.0));
        assertThat(ratings.sampleStandardDeviation()).isCloseTo(808, within(40.0));
        var record = model.createRecord(0, DeviceType.WATER_HEATER, "");
        assertThat(heaters.getFirst().getReportedWatts()).isEqualTo(record.getRatedWatts());
        assertThat(MeteringKind.ALL.get(record.getMeteringKind())).isEqualTo(MeteringKind.RUNTIME);
        assertThat(record.getRefreshSeconds()).isEqualTo(300);

        heaters.forEach(heater -> curtailAppliance(heater, DeviceType.WATER_HEATER));
        assertThat(heaters)
                .filteredOn(heater -> advanceTo(heater, 150).getReportedWatts() > 0)
                .hasSizeBetween(1400, 1600);
        assertThat(heaters).allMatch(heater -> advanceTo(heater, 300).getReportedWatts() == 0);
    }

    @Test
    void noiseHasTheGivenDeviationAndNoBias() throws IOException {
        List<Appliance> heaters =
                createAppliances(createHeaterModel("meter_noise_sigma: 0.02", ""), DeviceType.WATER_HEATER);

        Stats watts = Stats.of(heaters.stream().mapToDouble(Appliance::getReportedWatts));

        assertThat(watts.mean()).isCloseTo(4000, within(15.0));
        assertThat(watts.sampleStandardDeviation()).isCloseTo(80, within(10.0));
    }

    @Test
    void solarHomeExportsByDayWithinItsEnrolledRange() throws IOException {
        ApplianceModel model = createHeaterModel("", "metering: [{fraction: 1, solar_kw: 10}]");
        Appliance heater = model.createAppliance(0, DeviceType.WATER_HEATER);
        MeterRange range = MeterRange.fromRecord(
                model.createRecord(0, DeviceType.WATER_HEATER, "").build());

        curtailAppliance(heater, DeviceType.WATER_HEATER);
        assertThat(heater.getReportedWatts()).isBetween((double) range.minimumWatts(), -7000.0);
        assertThat(advanceTo(heater, 5 * HOUR_SECONDS).getReportedWatts()).isZero();
        assertThat(heater.getHistoryWattHours(ORIGIN_MILLIS - 27 * HOUR_SECONDS * 1000L, 60))
                .isEqualTo(-100);
    }

    @Test
    void selfConsumingBatteryDischargesWithoutShedding() throws IOException {
        ApplianceModel model = createModel("", "battery: {fraction: 1, self_consumption_fraction: 1}");

        for (Appliance battery : createAppliances(model, DeviceType.BATTERY)) {
            assertThat(advanceTo(battery, 2 * HOUR_SECONDS).getEnergyWattHours())
                    .isLessThan(-100)
                    .isEqualTo(battery.getBaselineEnergyWattHours());
        }
    }

    @ParameterizedTest
    @EnumSource
    void copyKeepsComfortLimitsAndReportsTheSameAtAnyEvaluationTimes(DeviceType type) throws IOException {
        ApplianceModel model = createModel(
                "meter_noise_sigma: 0.02, meter_faults: [{fault: times_1000, fraction: 0.3, start_at_s: 700}]",
                """
                %s: {fraction: 1, self_consumption_fraction: %s,
                  response: [{fraction: 1, start_delay_s: [0, 200], release_delay_s: [0, 200], ramp_s: 12, minimum_on_s: 300}],
                  metering: [{fraction: 0.5, refresh_s: 60}, {fraction: 0.5, solar_kw: [2, 8]}]}
                """.formatted(type.getExternalName(), type == DeviceType.BATTERY ? 0.5 : 0));

        for (int number = 0; number < 300; number++) {
            int releaseSecond = HOUR_SECONDS + 20 * number;
            Appliance original = model.createAppliance(number, type);
            Appliance frequent = runEvent(original.copyState(), type, releaseSecond, 7);
            Appliance rare = runEvent(original, type, releaseSecond, 5000);

            assertThat(frequent.getReportedWatts()).isCloseTo(rare.getReportedWatts(), within(5.0));
            assertThat(frequent.getReportedWattHours()).isCloseTo(rare.getReportedWattHours(), within(1.0));
            assertThat(frequent.getEnergyWattHours()).isCloseTo(rare.getEnergyWattHours(), within(0.01));
            assertThat(frequent.hasViolatedComfort()).isFalse();
        }
    }

    @Test
    void refusesClassesWhoseFractionsDoNotSumToOne() {
        assertThatThrownBy(() -> createHeater("", "metering: [{fraction: 0.5, kind: runtime}]"))
                .hasMessageContaining("The fractions of metering sum to 0.5");
    }

    private static Appliance runEvent(Appliance appliance, DeviceType type, int releaseSecond, int stepSeconds) {
        curtailAppliance(appliance, type);
        for (int second = 0; second < releaseSecond; second += stepSeconds) {
            advanceTo(appliance, second);
        }
        advanceTo(appliance, releaseSecond).endCurtailment();
        return advanceTo(appliance, releaseSecond + 600);
    }

    private static Appliance advanceTo(Appliance appliance, int second) {
        appliance.advanceTo(ORIGIN_MILLIS + second * 1000L);
        return appliance;
    }

    private static void curtailAppliance(Appliance appliance, DeviceType type) {
        appliance.startCurtailment(ApplianceTest.getAction(type), ComfortLimit.APPLIANCE_DEFAULT);
    }

    private static List<Appliance> createAppliances(ApplianceModel model, DeviceType type) {
        return IntStream.range(0, DEVICE_COUNT)
                .mapToObj(number -> model.createAppliance(number, type))
                .toList();
    }

    private static Appliance createHeater(String fleetKeys, String typeKeys) throws IOException {
        return createHeaterModel(fleetKeys, typeKeys).createAppliance(0, DeviceType.WATER_HEATER);
    }

    /** Returns a model of water heaters that draw 4 kW unless curtailed. */
    private static ApplianceModel createHeaterModel(String fleetKeys, String typeKeys) throws IOException {
        return createModel(
                "load_model: statistical, " + fleetKeys,
                "water_heater: {fraction: 1, load_kw_mean: 4, shed_kw_mean: 4, " + typeKeys + "}");
    }

    private static ApplianceModel createModel(String fleetKeys, String deviceTypes) throws IOException {
        FleetSettings fleet = Mappers.YAML.readValue(
                "{region_fractions: {north: 1}, device_types: {" + deviceTypes + "}, " + fleetKeys + "}",
                FleetSettings.class);
        return new ApplianceModel(
                fleet.loadModel(),
                fleet.deviceTypes(),
                BehaviorSettings.DEFAULT,
                fleet.toMeterSettings(),
                null,
                1,
                ORIGIN_MILLIS);
    }
}
