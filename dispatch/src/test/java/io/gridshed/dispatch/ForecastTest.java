package io.gridshed.dispatch;

import static io.gridshed.dispatch.PlannerFixture.RATED_WATTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.TimeSeriesStore;
import io.gridshed.dispatch.forecast.LoadModel;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.Program;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.forecast.ForecastHour;
import io.gridshed.proto.forecast.TimeSeries;
import io.gridshed.protocol.message.DeviceType;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.function.LongToDoubleFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Forecasts of 400 thermostats whose load is proportional to the temperature above 20 °C, from a cool morning. */
class ForecastTest {
    private static final int DEVICE_COUNT = 400;
    private static final int DISPATCHABLE_COUNT = 250;
    private static final long HOUR_MILLIS = 3_600_000;
    private static final int HISTORY_HOUR_COUNT = 240;

    private final PlannerFixture region = new PlannerFixture();
    private final long originMillis = region.nowMillis;

    @BeforeEach
    void enrollThermostats() {
        region.enrollDevices(DEVICE_COUNT, (device, _) -> device.setProgram("summer"));
        region.advanceRound(DEVICE_COUNT);
        region.commitPresence();
    }

    @Test
    void previewsALaterEventFromItsWeatherDespiteAnOutageInTheHistory() {
        commitHistory();
        reportLoad(0);
        EventSpec.Builder tomorrow = createSpec(36);

        importWeather(1, 60, _ -> 35);
        double hotWatts = region.quoteCapacity(tomorrow).getCapacityWatts();
        importWeather(1, 60, _ -> 26);

        assertThat(hotWatts).isCloseTo(0.5 * RATED_WATTS * DISPATCHABLE_COUNT, withinPercentage(4));
        assertThat(region.quoteCapacity(tomorrow).getCapacityWatts())
                .isCloseTo(0.2 * RATED_WATTS * DISPATCHABLE_COUNT, withinPercentage(4));
    }

    @Test
    void agreesWithThePreviewOfEachHourWhileDevicesRest() {
        commitHistory();
        importWeather(1, 60, _ -> 35);
        region.applyChange(RegistryChange.newBuilder()
                .setPutProgram(Program.newBuilder().setName("summer").setMinRestMillis(20 * HOUR_MILLIS)));
        region.dispatchEvent(region.createSpec("E1", 200, 50));
        region.advanceRound(DEVICE_COUNT);
        region.commitConfirmations();

        List<ForecastHour> hours = forecastHours();

        assertThat(hours).hasSize(48).allSatisfy(hour -> {
            int offset = (int) ((hour.getStartMillis() - originMillis) / HOUR_MILLIS);
            assertThat(hour.getP50Watts())
                    .isEqualTo(
                            region.quoteCapacity(createSpec(offset)).getPlan().getSustainedCapacityWatts())
                    .isStrictlyBetween(hour.getP10Watts(), hour.getP90Watts());
        });
        assertThat(hours.get(17).getP50Watts()).isLessThan(0.6 * hours.get(25).getP50Watts());
    }

    @Test
    void widensTheRangeWithoutReadings() {
        reportLoad(0.3);
        ForecastHour unknown = forecastHours().getLast();
        commitHistory();
        importWeather(1, 60, _ -> 29);
        ForecastHour known = forecastHours().getLast();

        assertThat(unknown.getHasLoadHistory()).isFalse();
        assertThat(known.getHasLoadHistory()).isTrue();
        assertThat(known.getTemperatureCelsius()).isEqualTo(29);
        assertThat(unknown.getP10Watts()).isLessThan(0.7 * known.getP10Watts());
    }

    @Test
    void followsTheLocalClockAcrossItsChange() {
        ZoneId zone = ZoneId.of("America/Chicago");
        long changeMillis = Instant.parse("2027-03-14T08:00:00Z").toEpochMilli();
        TimeSeries loads = createSeries(
                        changeMillis - HISTORY_HOUR_COUNT * HOUR_MILLIS,
                        HISTORY_HOUR_COUNT,
                        timeMillis ->
                                Instant.ofEpochMilli(timeMillis).atZone(zone).getHour() == 18 ? 0.5 : 0)
                .setTimeZone(zone.getId())
                .build();

        assertThat(LoadModel.fitModel(DeviceType.EV_CHARGER, loads, TimeSeries.getDefaultInstance(), HOUR_MILLIS, null)
                        .createForecast(changeMillis, 0, 0)
                        .getLoadRatio(Instant.parse("2027-03-15T18:30:00-05:00").toEpochMilli()))
                .isCloseTo(0.5, within(0.02));
    }

    @Test
    void replacesOnlyTheImportedTimesAndKeepsThemInASnapshot() {
        importWeather(0, 20, _ -> 10);
        region.applyChange(RegistryChange.newBuilder()
                .setPutTemperatures(TimeSeries.newBuilder()
                        .setName(TimeSeriesStore.TEMPERATURE)
                        .addAllTimeMillis(List.of(
                                originMillis - 2400 * HOUR_MILLIS,
                                originMillis,
                                originMillis + 3 * HOUR_MILLIS,
                                originMillis + 19 * HOUR_MILLIS))
                        .addAllValues(List.of(0f, 1f, 2f, 3f))));
        var restored = new CellStateMachine();

        restored.restoreSnapshot(region.state.captureSnapshot().iterator());

        assertThat(restored.getTimeSeries(TimeSeriesStore.TEMPERATURE).getValuesList())
                .hasSize(18)
                .startsWith(1f, 2f, 10f)
                .endsWith(10f, 3f);
    }

    private List<ForecastHour> forecastHours() {
        region.commitPresence();
        return region.planner
                .forecastCapacity(region.createSpec("preview", 0, 50).build(), region.nowMillis)
                .getHoursList();
    }

    private EventSpec.Builder createSpec(int hour) {
        return region.createSpec("preview", 0, 50)
                .setStartMillis(originMillis + hour * HOUR_MILLIS)
                .setEndMillis(originMillis + (hour + 1) * HOUR_MILLIS);
    }

    private void commitHistory() {
        LongToDoubleFunction getCelsius = timeMillis -> {
            double days = (double) (timeMillis - originMillis) / (24 * HOUR_MILLIS);
            return 20 + (7 + 3 * Math.sin(2 * days)) * (1 - Math.cos(2 * Math.PI * days));
        };
        importWeather(-HISTORY_HOUR_COUNT, HISTORY_HOUR_COUNT + 1, getCelsius);
        TimeSeries.Builder loads = createSeries(
                originMillis - HISTORY_HOUR_COUNT * HOUR_MILLIS,
                HISTORY_HOUR_COUNT,
                timeMillis -> Math.abs(originMillis - 12 * HOUR_MILLIS - timeMillis) < 4 * HOUR_MILLIS
                        ? 0
                        : (getCelsius.applyAsDouble(timeMillis + HOUR_MILLIS / 2) - 20) / 30);
        var _ = region.state.applyEntry(
                region.state.getAppliedIndex() + 1,
                CellStateMachine.createEntry(region.nowMillis)
                        .setLoads(loads.setName(DeviceType.THERMOSTAT.name()).setTimeZone("UTC"))
                        .build());
    }

    private void importWeather(int firstHour, int hourCount, LongToDoubleFunction getCelsius) {
        region.applyChange(RegistryChange.newBuilder()
                .setPutTemperatures(createSeries(originMillis + firstHour * HOUR_MILLIS, hourCount, getCelsius)
                        .setName(TimeSeriesStore.TEMPERATURE)));
    }

    private void reportLoad(double ratio) {
        region.advanceRound(0);
        for (int deviceIndex = 0; deviceIndex < DEVICE_COUNT; deviceIndex++) {
            region.reportPower(deviceIndex, (int) (ratio * RATED_WATTS));
        }
    }

    private static TimeSeries.Builder createSeries(long startMillis, int hourCount, LongToDoubleFunction getValue) {
        var series = TimeSeries.newBuilder();
        for (long timeMillis = startMillis; series.getValuesCount() < hourCount; timeMillis += HOUR_MILLIS) {
            series.addTimeMillis(timeMillis).addValues((float) getValue.applyAsDouble(timeMillis));
        }
        return series;
    }
}
