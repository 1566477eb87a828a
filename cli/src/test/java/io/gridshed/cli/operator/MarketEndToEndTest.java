package io.gridshed.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MarketEndToEndTest {
    private static final int INTERVAL_SECONDS = 10;
    private static final String READINGS_HEADER = "device_id,interval_start,interval_seconds,energy_wh\n";

    @TempDir
    Path directory;

    @Test
    void exportsTheSignedPerformanceOfTheMembersAtTheEventsStart() throws IOException {
        try (var cluster = new InProcessCluster(directory.resolve("cluster"), List.of("north"), INTERVAL_SECONDS)) {
            cluster.runForJson(
                    "device import",
                    writeFile("device_id,region,device_type,rated_kw,home_id\n"
                            + formatRows(
                                    List.of("a", "b", "c", "d"),
                                    name -> name + ",north,water_heater,4.5,home-" + name)));
            assertThat(cluster.runCli("resource set R1 --market pjm --add-homes", writeFile("home_id\nunknown\n"))
                            .err())
                    .contains("home_id=unknown");
            cluster.runForJson(
                    "resource set R1 --market pjm --zone PECO --loss-factor 1.25 --commitment-mw 0.0108 --from 2020-01-01 --add-homes",
                    writeFile("home_id\nhome-a\nhome-b\nhome-c\nhome-d\n"));
            cluster.runForJson(
                    "resource set R2 --market caiso --from 2021-01-01 --add-homes", writeFile("home_id\nhome-c\n"));
            // The commitment begins when the region has the event, so the start is at least one interval ahead.
            Instant start =
                    Instant.ofEpochSecond((Instant.now().getEpochSecond() / INTERVAL_SECONDS + 2) * INTERVAL_SECONDS);
            cluster.runForJson(
                    "event create --event-id E1 --target-mw 0.01 --duration 10s --restore-window 0s --confirm --start",
                    start);
            cluster.runForJson(
                    "resource set R1 --remove-homes", writeFile("home_id\nhome-b\n"), "--from", start.plusSeconds(1));
            List<String> reportingDevices = List.of("a", "b", "c");
            cluster.runForJson(
                    "readings import",
                    writeFile(READINGS_HEADER
                            + formatRows(
                                    reportingDevices,
                                    name -> IntStream.rangeClosed(1, 16 * 24)
                                            .mapToObj(hour -> name + ","
                                                    + start.truncatedTo(ChronoUnit.HOURS)
                                                            .minus(Duration.ofHours(hour)) + ",3600,3600")
                                            .collect(Collectors.joining("\n")))));
            await().atMost(InProcessCluster.TIMEOUT)
                    .until(() -> cluster.runCli("results request E1").exitStatus() == 0);
            cluster.runForJson(
                    "readings import",
                    writeFile(READINGS_HEADER + formatRows(reportingDevices, name -> name + "," + start + ",10,4")));

            cluster.runForJson(
                    "device import",
                    writeFile("device_id,region,device_type,rated_kw,home_id\na,north,water_heater,4.5,home-later\n"));

            Path output = directory.resolve("pjm");
            cluster.runForJson("settlement export E1 --market pjm --output", output);

            // Homes a and b count: 20 Wh less 8 Wh, times 1.25, against 30 Wh.
            Path hoursFile = output.resolve("performance.csv");
            assertThat(Files.readAllLines(hoursFile))
                    .hasSize(2)
                    .last()
                    .isEqualTo("E1,R1,PECO,pjm_4_of_5," + start.truncatedTo(ChronoUnit.HOURS)
                            + ",10,20,8,1.250000,15,30,0.500");
            assertThat(cluster.runCli("resource members R1").out().lines())
                    .containsExactly("home_id", "home-a", "home-d");
            Path publicKey = directory.resolve("cluster/secrets/results-public.pem");
            assertThat(InProcessCluster.runOffline("settlement verify", output, "--public-key", publicKey)
                            .exitStatus())
                    .isZero();
            for (Path file : List.of(hoursFile, output.resolve("settlement.json"))) {
                Files.writeString(file, Files.readString(file).replace("PECO", "BGE"));
                assertThat(InProcessCluster.runOffline("settlement verify", output, "--public-key", publicKey)
                                .out())
                        .contains("FAILED: " + file);
            }
        }
    }

    private static String formatRows(List<String> names, UnaryOperator<String> formatRow) {
        return names.stream().map(formatRow).collect(Collectors.joining("\n", "", "\n"));
    }

    private Path writeFile(String content) throws IOException {
        return Files.writeString(Files.createTempFile(directory, "input", ".csv"), content);
    }
}
