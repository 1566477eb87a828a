package io.gridshed.center.events;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.gridshed.center.CenterSettings;
import io.gridshed.center.imports.FileUpload;
import io.gridshed.center.imports.ImportLifecycle;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.reconciliation.CellLinks;
import io.gridshed.center.requests.RequestRunner;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.operator.EventRequest;
import io.gridshed.client.operator.Forecast;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.Outcome;
import io.gridshed.client.operator.Scope;
import io.gridshed.client.operator.WeatherImportReport;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.forecast.CapacityForecast;
import io.gridshed.proto.forecast.ForecastHour;
import io.gridshed.server.registry.RegionViews;
import java.io.IOException;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Imports weather, and collects the regions' forecasts of their capacity. */
public record ForecastService(
        Supplier<ClusterConfig> getConfig, CenterSettings settings, CenterReplica replica, CellLinks links) {
    /** Commits the whole file as one entry, or nothing. */
    public WeatherImportReport importWeather(FileUpload upload) throws IOException {
        FileUpload.Options options = upload.getOptions();
        try (CsvReader reader = upload.openReader(WeatherFileParser.REQUIRED_COLUMNS)) {
            WeatherFileParser.Result file = new WeatherFileParser(reader, replica.getCellMap())
                    .parseRows(Instant.ofEpochMilli(replica.getEpochMillis()));
            if (options.isDryRun()) {
                return new WeatherImportReport(
                        Outcome.ACKNOWLEDGED,
                        ImportLifecycle.DRY_RUN_DETAIL,
                        /* dryRun= */ true,
                        file.rowCount(),
                        file.expiredCount(),
                        file.emptyCount(),
                        file.emptyLines(),
                        List.of(),
                        reader.getIgnoredColumns());
            }
            var runner = new RequestRunner(replica);
            Decision decision = runner.commitRequest(
                    options.caller(),
                    "import_weather",
                    ImmutableMap.of("sha256", upload.computeFileHash(), "arguments", options.arguments()),
                    request -> request.setImportWeather(file.weather()));
            OperationResponse response = runner.awaitDelivery(decision, settings.deliveryTimeout());
            return new WeatherImportReport(
                    response.outcome(),
                    response.detail(),
                    /* dryRun= */ false,
                    file.rowCount(),
                    file.expiredCount(),
                    file.emptyCount(),
                    file.emptyLines(),
                    response.pendingRegions(),
                    reader.getIgnoredColumns());
        }
    }

    public Forecast forecastCapacity(Scope scope, long durationS, int priority) {
        Instant start = Instant.ofEpochMilli(replica.getEpochMillis());
        EventSpec spec = new EventQuoter(getConfig, settings, replica, links)
                        .createPreviewSpec(
                                EventRequest.createRequest("forecast", scope, 1, start.plusSeconds(durationS)))
                        .toBuilder()
                        .setStartMillis(start.toEpochMilli())
                        .setPriority(priority)
                        .build();
        CellMap cellMap = replica.getCellMap();
        CellLinks.Answers<CapacityForecast> answers = links.readRegions(
                cellMap.listCells(Objects.requireNonNullElseGet(scope.regions(), cellMap::listRegions)),
                link -> link.fetchForecast(spec));
        List<String> unreachableRegions = cellMap.listRegions(answers.unreachableRegions());
        Map<String, CapacityForecast> forecasts =
                Maps.filterKeys(answers.byRegion(), cell -> !unreachableRegions.contains(cellMap.getRegion(cell)));
        var forecastsByRegion = cellMap.groupByRegion(forecasts);
        return new Forecast(
                durationS,
                sumForecasts(forecasts.values(), /* isOneRegion= */ forecastsByRegion.size() == 1),
                forecastsByRegion.entrySet().stream()
                        .map(region -> new Forecast.Region(
                                region.getKey(), sumForecasts(region.getValue().values(), /* isOneRegion= */ true)))
                        .toList(),
                unreachableRegions);
    }

    private static List<Forecast.Hour> sumForecasts(Collection<CapacityForecast> forecasts, boolean isOneRegion) {
        return IntStream.range(
                        0,
                        forecasts.stream()
                                .mapToInt(CapacityForecast::getHoursCount)
                                .min()
                                .orElse(0))
                .mapToObj(index -> sumHours(
                        forecasts.stream()
                                .map(forecast -> forecast.getHours(index))
                                .toList(),
                        isOneRegion))
                .toList();
    }

    private static Forecast.Hour sumHours(List<ForecastHour> hours, boolean isOneRegion) {
        ForecastHour first = hours.getFirst();
        double medianWatts = sumValues(hours, ForecastHour::getP50Watts);
        return new Forecast.Hour(
                Instant.ofEpochMilli(first.getStartMillis()),
                RegionViews.toMegawatts(sumValues(hours, ForecastHour::getP10Watts)),
                RegionViews.toMegawatts(medianWatts),
                RegionViews.toMegawatts(sumValues(hours, ForecastHour::getP90Watts)),
                isOneRegion && first.hasTemperatureCelsius()
                        ? Math.round(10 * first.getTemperatureCelsius()) / 10.0
                        : null,
                hours.stream().allMatch(ForecastHour::getHasLoadHistory),
                sumValues(hours, hour -> hour.getUnmeasuredFraction() * hour.getP50Watts()) / Math.max(1, medianWatts),
                hours.stream().anyMatch(ForecastHour::getIsCommandLimited));
    }

    private static double sumValues(List<ForecastHour> hours, ToDoubleFunction<ForecastHour> getValue) {
        return hours.stream().mapToDouble(getValue).sum();
    }
}
