package io.gridshed.cli.forecast;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.Converters;
import io.gridshed.cli.operator.OperatorCommand;
import io.gridshed.cli.operator.TextTable;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.Forecast;
import io.gridshed.client.operator.OperatorClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code gridshed forecast}. */
@Command(
        name = "forecast",
        description = "Forecast the capacity for the next 48 hours.",
        subcommands = ForecastCommand.Show.class)
public final class ForecastCommand {
    @Command(
            name = "show",
            description =
                    "Show the MW that an event from each hour could hold. Exits with 1 if a region is unreachable.")
    static final class Show extends OperatorCommand {
        private static final double MAX_UNMEASURED_FRACTION = 0.1;

        @Option(names = "--region", paramLabel = "NAME", split = ",", description = "Only these regions.")
        private @Nullable List<String> regions;

        @Option(
                names = "--device-type",
                paramLabel = "TYPE",
                split = ",",
                description = "Only these of thermostat, water_heater, battery and ev_charger.")
        private @Nullable List<String> deviceTypes;

        @Option(
                names = "--duration",
                paramLabel = "DURATION",
                converter = Converters.Seconds.class,
                description = "The event's length (default: 1h).")
        private @Nullable Long durationS;

        @Option(names = "--priority", paramLabel = "N", description = "The event's priority (default: 50).")
        private @Nullable Integer priority;

        @Override
        protected int runCommand(OperatorClient client) throws IOException {
            Forecast forecast = client.sendRequest(
                    ApiRequest.createRequest("GET", Forecast.PATH)
                            .withQuery("region", regions == null ? null : String.join(",", regions))
                            .withQuery("device_type", deviceTypes == null ? null : String.join(",", deviceTypes))
                            .withQuery("duration_s", durationS)
                            .withQuery("priority", priority),
                    Forecast.class);
            printResult(forecast, out -> printForecast(forecast, out));
            return forecast.unreachableRegions().isEmpty() ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
        }

        private void printForecast(Forecast forecast, PrintWriter out) {
            boolean hasOneRegion = forecast.regions().size() == 1;
            List<String> headings = new ArrayList<>(List.of("START", "P10_MW", "P50_MW", "P90_MW"));
            forecast.regions()
                    .forEach(region -> headings.add(
                            hasOneRegion ? "TEMPERATURE_C" : region.region().toUpperCase(Locale.ROOT) + "_P50_MW"));
            var table = new TextTable(headings);
            for (int index = 0; index < forecast.hours().size(); index++) {
                Forecast.Hour hour = forecast.hours().get(index);
                List<@Nullable Object> row =
                        new ArrayList<>(List.of(hour.start(), hour.p10Mw(), hour.p50Mw(), hour.p90Mw()));
                for (Forecast.Region region : forecast.regions()) {
                    row.add(
                            hasOneRegion
                                    ? hour.temperatureC()
                                    : Double.valueOf(region.hours().get(index).p50Mw()));
                }
                table.addRow(row.toArray());
            }
            table.printTable(out, getTimes().selectRegions(regions));
            TextTable.ofFields()
                    .addField("UNREACHABLE, and omitted", forecast.unreachableRegions())
                    .addField(
                            "Without a day of readings, so with a constant load",
                            listRegions(forecast, hour -> !hour.hasLoadHistory()))
                    .addField(
                            "Without weather for some hours",
                            listRegions(forecast, hour -> hour.temperatureC() == null))
                    .addField(
                            "Not measured by an earlier event",
                            listRegions(forecast, hour -> hour.unmeasuredFraction() > MAX_UNMEASURED_FRACTION))
                    .addField(
                            "At the limit on commanded load in some hours",
                            listRegions(forecast, Forecast.Hour::isCommandLimited))
                    .printTable(out);
        }

        private static List<String> listRegions(Forecast forecast, Predicate<Forecast.Hour> isAffected) {
            return forecast.regions().stream()
                    .filter(region -> region.hours().stream().anyMatch(isAffected))
                    .map(Forecast.Region::region)
                    .toList();
        }
    }
}
