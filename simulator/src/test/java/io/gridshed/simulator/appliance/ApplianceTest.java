package io.gridshed.simulator.appliance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.math.Stats;
import io.gridshed.files.format.Mappers;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.protocol.message.DeviceType;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ApplianceTest {
    private static final long ORIGIN_MILLIS = 1_800_000_000_000L;
    private static final long HOUR_MILLIS = 3_600_000;
    private static final int DEVICE_COUNT = 2000;
    private static final DeviceTypeSettings ALWAYS_ACTIVE = new DeviceTypeSettings(1.0, 2, 1, 0.1, 1.0);

    @ParameterizedTest
    @EnumSource
    void baselineDependsNeitherOnCommandsNorOnEvaluationTimes(DeviceType type) {
        List<Appliance> commanded = createPhysical(type, 200);
        List<Appliance> untouched = createPhysical(type, 200);
        for (int i = 0; i < commanded.size(); i++) {
            Appliance appliance = commanded.get(i);
            appliance.advanceTo(ORIGIN_MILLIS + 12_345);
            appliance.startCurtailment(getAction(type), ComfortLimit.APPLIANCE_DEFAULT);
            for (long elapsedMillis = 20_000; elapsedMillis < 3 * HOUR_MILLIS; elapsedMillis += 77_777) {
                appliance.advanceTo(ORIGIN_MILLIS + elapsedMillis);
            }
            appliance.endCurtailment();
            appliance.advanceTo(ORIGIN_MILLIS + 4 * HOUR_MILLIS);
            untouched.get(i).advanceTo(ORIGIN_MILLIS + 4 * HOUR_MILLIS);

            assertThat(appliance.getBaselineEnergyWattHours())
                    .isCloseTo(untouched.get(i).getEnergyWattHours(), within(1e-6));
        }
        assertThat(commanded).anyMatch(appliance -> getShedWattHours(appliance) > 100);
    }

    /** The expected values are those of the reference model: 2.1 kW of load; 2.1, 1.0 and 0.3 kW of shed. */
    @Test
    void thermostatShedDecaysAndRebounds() {
        List<Appliance> fleet =
                startCurtailments(createPhysical(DeviceType.THERMOSTAT, DEVICE_COUNT), new Action.SetpointOffset(20));

        assertThat(advanceAndMeasureShedWattHours(fleet, 1)).isBetween(1800.0, 2300.0);
        assertThat(getMean(fleet, Appliance::getBaselineEnergyWattHours)).isCloseTo(2100, withinPercentage(10));
        assertThat(advanceAndMeasureShedWattHours(fleet, 2)).isBetween(700.0, 1200.0);
        assertThat(advanceAndMeasureShedWattHours(fleet, 3)).isBetween(150.0, 450.0);
        fleet.forEach(Appliance::endCurtailment);
        assertThat(advanceAndMeasureShedWattHours(fleet, 4)).isBetween(-1500.0, -1000.0);
    }

    @Test
    void coolingLoadFollowsEachDaysWeather() {
        assertThat(measureDailyCoolingWattHours(37).populationStandardDeviation())
                .isLessThan(500);
        assertThat(measureDailyCoolingWattHours(List.of(30, 40)).populationStandardDeviation())
                .isGreaterThan(3000);
        assertThat(measureDailyCoolingWattHours(32).mean())
                .isLessThan(0.7 * measureDailyCoolingWattHours(37).mean());
    }

    private static Stats measureDailyCoolingWattHours(Object highCelsius) {
        var behavior = Mappers.JSON.convertValue(
                Map.of("weather", Map.of("high_celsius", highCelsius)), BehaviorSettings.class);
        var model = new ApplianceModel(LoadModel.PHYSICAL, Map.of(), behavior, null, 1, ORIGIN_MILLIS);
        List<Appliance> fleet = IntStream.range(0, 100)
                .mapToObj(number -> model.createAppliance(number, DeviceType.THERMOSTAT))
                .toList();
        return Stats.of(IntStream.rangeClosed(1, 10).mapToDouble(dayNumber -> {
            double beforeWattHours = getMean(fleet, Appliance::getEnergyWattHours);
            fleet.forEach(appliance -> appliance.advanceTo(ORIGIN_MILLIS + dayNumber * 24L * HOUR_MILLIS));
            return getMean(fleet, Appliance::getEnergyWattHours) - beforeWattHours;
        }));
    }

    @Test
    void cyclingShedsLessThanOffset() {
        List<Appliance> fleet =
                startCurtailments(createPhysical(DeviceType.THERMOSTAT, DEVICE_COUNT), new Action.Cycling(50, 1800));

        assertThat(advanceAndMeasureShedWattHours(fleet, 1)).isBetween(500.0, 1300.0);
    }

    @ParameterizedTest
    @EnumSource
    void keepsComfortLimitUnderHarshestCommandForWholeDay(DeviceType type) {
        Action.Curtailment action = type == DeviceType.THERMOSTAT ? new Action.Cycling(100, 1800) : getAction(type);
        List<Appliance> fleet = startCurtailments(createPhysical(type, 500), action);

        fleet.forEach(appliance -> appliance.advanceTo(ORIGIN_MILLIS + 18 * HOUR_MILLIS));

        assertThat(fleet).noneMatch(Appliance::hasViolatedComfort);
    }

    @Test
    void countsEveryWaterHeaterThatACurtailmentTakesBelowItsLimit() {
        List<Appliance> fleet =
                startCurtailments(createPhysical(DeviceType.WATER_HEATER, 20_000), new Action.WaterHeaterShed());

        Set<Appliance> crossed = new HashSet<>();
        for (int minute = 1; minute <= 240; minute++) {
            for (Appliance appliance : fleet) {
                var heater = (PhysicalWaterHeater) appliance;
                heater.advanceTo(ORIGIN_MILLIS + minute * 60_000L);
                if (heater.getCelsius() < 40 && heater.getBaselineCelsius() >= 40) {
                    crossed.add(heater);
                }
            }
        }

        assertThat(fleet.stream().filter(Appliance::hasCrossedLimitWhileRecovering))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(crossed);
    }

    /** Tightening the limit afterwards puts the appliance outside it, which the check must notice. */
    @ParameterizedTest
    @EnumSource(names = {"THERMOSTAT", "BATTERY", "EV_CHARGER"})
    void detectsStateOutsideComfortLimit(DeviceType type) {
        List<Appliance> fleet = createPhysical(type, 100);
        ComfortLimit tightLimit =
                type == DeviceType.EV_CHARGER ? ComfortLimit.APPLIANCE_DEFAULT : new ComfortLimit(600, 240);
        for (Appliance appliance : fleet) {
            appliance.startCurtailment(getAction(type), new ComfortLimit(100, 350));
            appliance.advanceTo(ORIGIN_MILLIS + 14 * HOUR_MILLIS);
            appliance.startCurtailment(getAction(type), tightLimit);
            appliance.advanceTo(ORIGIN_MILLIS + 17 * HOUR_MILLIS);
        }

        assertThat(fleet).anyMatch(Appliance::hasViolatedComfort);
    }

    @Test
    void pausedVehicleStillReceivesItsWholeChargeByDeparture() {
        List<Appliance> fleet =
                startCurtailments(createPhysical(DeviceType.EV_CHARGER, 500), getAction(DeviceType.EV_CHARGER));

        assertThat(advanceAndMeasureShedWattHours(fleet, 8)).isGreaterThan(4000);
        fleet.forEach(appliance -> appliance.advanceTo(ORIGIN_MILLIS + 17 * HOUR_MILLIS));
        assertThat(fleet).allMatch(appliance -> Math.abs(getShedWattHours(appliance)) < 2);
    }

    /** A draw beyond the reserve can still cross the limit, so the share is small but not zero. */
    @Test
    void curtailedWaterHeaterRarelyRunsColderThanLimitWhenItsBaselineDoesNot() {
        List<Appliance> fleet =
                startCurtailments(createPhysical(DeviceType.WATER_HEATER, 5000), new Action.WaterHeaterShed());
        int crossingCount = 0;
        for (Appliance appliance : fleet) {
            var heater = (PhysicalWaterHeater) appliance;
            double lowestCelsius = 100;
            double lowestBaselineCelsius = 100;
            for (int minute = 1; minute <= 180; minute++) {
                heater.advanceTo(ORIGIN_MILLIS + minute * 60_000L);
                lowestCelsius = Math.min(lowestCelsius, heater.getCelsius());
                lowestBaselineCelsius = Math.min(lowestBaselineCelsius, heater.getBaselineCelsius());
            }
            crossingCount += lowestCelsius < 40 && lowestBaselineCelsius >= 40 ? 1 : 0;
        }

        assertThat(crossingCount).isLessThan(fleet.size() / 400);
        assertThat(getMean(fleet, ApplianceTest::getShedWattHours)).isGreaterThan(300);
    }

    @Test
    void batteryStopsAtRequestedReserve() {
        Appliance battery = createPhysical(DeviceType.BATTERY, 1).getFirst();
        battery.startCurtailment(new Action.BatteryDischarge(3000), new ComfortLimit(600, 0));
        assertThat(battery.getPowerWatts()).isEqualTo(-3000);

        battery.advanceTo(ORIGIN_MILLIS + 5 * HOUR_MILLIS);
        assertThat(battery.getPowerWatts()).isCloseTo(0, within(1.0));
        assertThat(getShedWattHours(battery)).isBetween(0.1 * 10_000 * 0.94, 0.4 * 13_500);
    }

    @Test
    void statisticalFleetShedsItsConfiguredMean() {
        var settings = new DeviceTypeSettings(1.0, 4, 4, 0.1, 0.08);
        List<Appliance> fleet =
                createStatistical(DeviceType.WATER_HEATER, settings, Map.of("current_day_load_factor", 1.25));

        assertThat(advanceAndMeasureShedWattHours(startCurtailments(fleet, new Action.WaterHeaterShed()), 4))
                .isCloseTo(4 * 320, withinPercentage(6));
        assertThat(getMean(fleet, Appliance::getBaselineEnergyWattHours)).isCloseTo(4 * 400, withinPercentage(6));
        assertThat(getMean(
                        fleet,
                        appliance -> IntStream.rangeClosed(1, 48)
                                .map(i -> appliance.getHistoryWattHours(ORIGIN_MILLIS - i * 300_000L, 300))
                                .sum()))
                .isCloseTo(4 * 320, withinPercentage(6));
    }

    @Test
    void fillsHistoryWithValuesOfSingleIntervals() {
        for (var settings : List.of(ALWAYS_ACTIVE, new DeviceTypeSettings(1.0, 4, 4, 0.1, 0.5))) {
            Appliance appliance = createStatistical(DeviceType.WATER_HEATER, settings, Map.of())
                    .getFirst();
            long startMillis = ORIGIN_MILLIS - 48 * HOUR_MILLIS;
            int[] wattHours = new int[576];

            appliance.fillHistory(startMillis, 300, wattHours, wattHours.length);

            assertThat(wattHours)
                    .isEqualTo(IntStream.range(0, wattHours.length)
                            .map(i -> appliance.getHistoryWattHours(startMillis + i * 300_000L, 300))
                            .toArray());
        }
    }

    @Test
    void appliesShedFactorReboundAndTimeFactor() {
        Map<String, Object> behavior = Map.of(
                "time_factor", 4,
                "thermostat_shed_factor_by_hour", List.of(1, 0.5),
                "rebound", Map.of("peak_factor", 2, "decay_min", 60));
        Appliance appliance = createStatistical(DeviceType.THERMOSTAT, ALWAYS_ACTIVE, behavior)
                .getFirst();
        appliance.startCurtailment(new Action.SetpointOffset(20), ComfortLimit.APPLIANCE_DEFAULT);
        double ratedWatts = appliance.getRatedWatts();

        appliance.advanceTo(ORIGIN_MILLIS + HOUR_MILLIS / 2);
        assertThat(appliance.getBaselinePowerWatts() - appliance.getPowerWatts())
                .isCloseTo(ratedWatts / 2, withinPercentage(1));
        assertThat(getShedWattHours(appliance)).isCloseTo(0.75 * ratedWatts / 2, withinPercentage(2));

        appliance.endCurtailment();
        appliance.advanceTo(ORIGIN_MILLIS + 3 * HOUR_MILLIS / 4);
        assertThat(appliance.getPowerWatts() - appliance.getBaselinePowerWatts())
                .isCloseTo(2 * 0.75 * ratedWatts / Math.E, withinPercentage(3));
    }

    @Test
    void residentsOverrideAndSomeDevicesIgnoreCommands() {
        Map<String, Object> behavior =
                Map.of("thermostat_override_rate_by_hour", List.of(0, 0.5), "confirm_without_shed_fraction", 0.2);
        List<Appliance> fleet = startCurtailments(
                createStatistical(DeviceType.THERMOSTAT, ALWAYS_ACTIVE, behavior), new Action.SetpointOffset(20));

        assertThat(advanceAndMeasureShedWattHours(fleet, 1)).isCloseTo(800, withinPercentage(4));
        assertThat(fleet).noneMatch(Appliance::isOverridden);
        advanceAndMeasureShedWattHours(fleet, 3);
        assertThat(getMean(fleet, appliance -> appliance.isOverridden() ? 1 : 0))
                .isCloseTo(0.8 * 0.75, withinPercentage(6));
        assertThat(fleet)
                .filteredOn(Appliance::isOverridden)
                .allMatch(appliance -> appliance.getPowerWatts() == appliance.getBaselinePowerWatts());
    }

    @Test
    void predictsTheTimeOfEachOverride() {
        Map<String, Object> behavior = Map.of("thermostat_override_rate_by_hour", List.of(0.1, 0.5));
        List<Appliance> fleet = startCurtailments(
                createStatistical(DeviceType.THERMOSTAT, ALWAYS_ACTIVE, behavior), new Action.SetpointOffset(20));
        long untilMillis = ORIGIN_MILLIS + 2 * HOUR_MILLIS;

        for (Appliance appliance : fleet) {
            long overrideMillis = appliance.findOverrideMillis(untilMillis);
            appliance.advanceTo(overrideMillis - 1);
            assertThat(appliance.isOverridden()).isFalse();
            if (overrideMillis < untilMillis) {
                appliance.advanceTo(overrideMillis);
                assertThat(appliance.isOverridden()).isTrue();
            }
        }
        assertThat(fleet).anyMatch(Appliance::isOverridden);
    }

    @Test
    void statisticalBatteryEmptiesAfterItsDuration() {
        var settings = new DeviceTypeSettings(1.0, 0, 4, 0, 1.0);
        List<Appliance> fleet = createStatistical(
                DeviceType.BATTERY, settings, Map.of("battery_discharge_duration_min", List.of(30, 90)));

        assertThat(advanceAndMeasureShedWattHours(startCurtailments(fleet, getAction(DeviceType.BATTERY)), 3))
                .isCloseTo(4000, withinPercentage(3));
    }

    @Test
    void enrolledPowerCarriesRegionalError() {
        var behavior = Mappers.JSON.convertValue(
                Map.of("enrolled_kw_error_by_region", Map.of("north", 1.2)), BehaviorSettings.class);
        var model = new ApplianceModel(LoadModel.PHYSICAL, Map.of(), behavior, null, 1, ORIGIN_MILLIS);

        assertThat(model.getEnrolledWatts(0, DeviceType.BATTERY, "north")).isEqualTo(6000);
        assertThat(model.getEnrolledWatts(0, DeviceType.BATTERY, "south")).isEqualTo(5000);
    }

    @Test
    void refusesInvalidSettingsByName() {
        assertThatThrownBy(() -> Mappers.JSON.convertValue(Map.of("time_factor", 0), BehaviorSettings.class))
                .hasMessageContaining("time_factor=0.0");
        assertThatThrownBy(() -> ApplianceModel.checkSettings(
                        LoadModel.STATISTICAL, Map.of(DeviceType.BATTERY, DeviceTypeSettings.ofFraction(1))))
                .hasMessageContaining("device_types.battery.shed_kw_mean=0.0");
    }

    private static List<Appliance> createPhysical(DeviceType type, int deviceCount) {
        var model = new ApplianceModel(LoadModel.PHYSICAL, Map.of(), BehaviorSettings.DEFAULT, null, 1, ORIGIN_MILLIS);
        return IntStream.range(0, deviceCount)
                .mapToObj(number -> model.createAppliance(number, type))
                .toList();
    }

    private static List<Appliance> createStatistical(
            DeviceType type, DeviceTypeSettings settings, Map<String, Object> behavior) {
        var model = new ApplianceModel(
                LoadModel.STATISTICAL,
                Map.of(type, settings),
                Mappers.JSON.convertValue(behavior, BehaviorSettings.class),
                null,
                1,
                ORIGIN_MILLIS);
        return IntStream.range(0, DEVICE_COUNT)
                .mapToObj(number -> model.createAppliance(number, type))
                .toList();
    }

    private static List<Appliance> startCurtailments(List<Appliance> fleet, Action.Curtailment action) {
        fleet.forEach(appliance -> appliance.startCurtailment(action, ComfortLimit.APPLIANCE_DEFAULT));
        return fleet;
    }

    static Action.Curtailment getAction(DeviceType type) {
        return switch (type) {
            case THERMOSTAT -> new Action.SetpointOffset(20);
            case WATER_HEATER -> new Action.WaterHeaterShed();
            case BATTERY -> new Action.BatteryDischarge(5000);
            case EV_CHARGER -> new Action.ChargingLimit(0);
        };
    }

    /** Advances to {@code hourCount} hours after the origin, and returns the mean energy shed since the last advance. */
    private static double advanceAndMeasureShedWattHours(List<Appliance> fleet, int hourCount) {
        double beforeWattHours = getMean(fleet, ApplianceTest::getShedWattHours);
        fleet.forEach(appliance -> appliance.advanceTo(ORIGIN_MILLIS + hourCount * HOUR_MILLIS));
        return getMean(fleet, ApplianceTest::getShedWattHours) - beforeWattHours;
    }

    private static double getShedWattHours(Appliance appliance) {
        return appliance.getBaselineEnergyWattHours() - appliance.getEnergyWattHours();
    }

    private static double getMean(List<Appliance> fleet, ToDoubleFunction<Appliance> getValue) {
        return fleet.stream().mapToDouble(getValue).average().orElseThrow();
    }
}
