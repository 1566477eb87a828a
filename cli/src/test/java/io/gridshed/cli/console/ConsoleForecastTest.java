package io.gridshed.cli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.awaitility.Awaitility.await;

import io.gridshed.client.operator.Forecast;
import io.gridshed.files.format.Mappers;
import io.gridshed.simulator.fleet.population.Population;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows imported readings and weather to the forecast, a preview and the console, on real processes. */
class ConsoleForecastTest {
    private static final int FIRST_HOUR = -100;
    private static final int HISTORY_HOUR_COUNT = 72;
    private static final int CHECKED_HOUR = 40;

    private final Instant origin = Instant.now().truncatedTo(ChronoUnit.HOURS);

    @Test
    void forecastsFromReadingsAndWeather(@TempDir Path directory) throws IOException {
        try (var chromium = new Chromium();
                var cluster = new ConsoleCluster(directory.resolve("cluster"), "forecast.yaml")) {
            cluster.startServers(/* centerNodeCount= */ 1);
            cluster.startFleet(List.of(), Population.formatDeviceId(0));
            var readings = new StringBuilder("device_id,interval_start,interval_seconds,energy_wh\n");
            for (int device = 0; device < cluster.population.getDeviceCount(); device++) {
                for (int hour = FIRST_HOUR; hour < FIRST_HOUR + HISTORY_HOUR_COUNT; hour++) {
                    readings.append("%s,%s,3600,%d\n"
                            .formatted(
                                    Population.formatDeviceId(device),
                                    toInstant(hour),
                                    48 * (getPastCelsius(hour) - 20)));
                }
            }
            cluster.runCli("readings import", Files.writeString(directory.resolve("readings.csv"), readings));
            cluster.runCli(
                    "weather import",
                    writeWeather(
                            directory,
                            hour -> hour < 0 ? getPastCelsius(hour) : 34,
                            hour -> hour < 0 ? getPastCelsius(hour) : 27));

            await().atMost(ConsoleCluster.TIMEOUT)
                    .pollInterval(Duration.ofSeconds(1))
                    .untilAsserted(() -> assertForecast(cluster));

            try (ConsoleTab tab = chromium.openTab(cluster.getConsoleUrl("center"))
                    .signIn(cluster.directory.getSecrets().readAdministratorToken())) {
                tab.clickLink("Forecast");
                tab.awaitText("main", "P10 to P90", "Not measured by an earlier event: north, south");
                tab.clickLink("north");
                tab.awaitText("main table", "34.0");
                tab.inspectPage("forecast");
            }
        }
    }

    private static void assertForecast(ConsoleCluster cluster) throws IOException {
        Forecast forecast =
                Mappers.JSON.readValue(cluster.runCli("forecast show --duration 10m --json"), Forecast.class);
        Forecast.Hour hour = forecast.hours().get(CHECKED_HOUR);
        var preview = Mappers.JSON.readTree(
                cluster.runCli("event preview --target-mw 0.001 --duration 10m --json --start", hour.start()));

        assertThat(forecast.hours()).hasSize(48).allMatch(Forecast.Hour::hasLoadHistory);
        assertThat(preview.get("capacity_mw").asDouble()).isCloseTo(hour.p50Mw(), withinPercentage(2));
        for (int index = 0; index < 2; index++) {
            // Half of so few candidates are held out.
            double deviceWatts = 2e6
                    * forecast.regions().get(index).hours().get(CHECKED_HOUR).p50Mw()
                    / preview.get("regions").get(index).get("candidate_count").asInt();
            assertThat(deviceWatts).isCloseTo(index == 0 ? 48 * 14 : 48 * 7, withinPercentage(10));
        }
    }

    private Path writeWeather(Path directory, IntUnaryOperator getNorthCelsius, IntUnaryOperator getSouthCelsius)
            throws IOException {
        var text = new StringBuilder("region,time,temperature_c\n");
        for (int hour = FIRST_HOUR; hour < 60; hour++) {
            Instant time = toInstant(hour).plus(Duration.ofMinutes(30));
            text.append("north,%s,%d\nsouth,%s,%d\n"
                    .formatted(time, getNorthCelsius.applyAsInt(hour), time, getSouthCelsius.applyAsInt(hour)));
        }
        return Files.writeString(directory.resolve("weather.csv"), text);
    }

    private static int getPastCelsius(int hour) {
        return 22 + Math.floorMod(hour / 5 * 4, 15);
    }

    private Instant toInstant(int hour) {
        return origin.plus(Duration.ofHours(hour));
    }
}
