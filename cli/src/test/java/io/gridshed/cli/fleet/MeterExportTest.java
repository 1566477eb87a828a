package io.gridshed.cli.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridshed.cli.operator.InProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MeterExportTest {
    private static final String SCENARIO = """
            name: meters
            duration_s: 1
            seed: 1
            device_count: 40
            feeder_count: 1
            fleet:
              region_fractions: {north: 1}
              devices_per_home_mean: 2
              load_model: statistical
              premises_meters: {interval_s: 2, other_load_kw_mean: 0, solar_fraction: 0}
              device_types:
                ev_charger: {fraction: 1, load_kw_mean: 18, shed_kw_mean: 18, shed_kw_sigma: 0, active_fraction: 1}
            telemetry: {interval_s: 1, history_h: 0.005}
            """;

    @Test
    void exportsTheLoadOfEveryDeviceInFilesThatImport(@TempDir Path directory) throws IOException {
        try (var cluster = new InProcessCluster(directory.resolve("cluster"), List.of("north"), 1)) {
            Path scenario = Files.writeString(directory.resolve("scenario.yaml"), SCENARIO);
            InProcessCluster.Output run = cluster.runCli(
                    "fleet run --enroll --duration-s 7 --scenario", scenario, "--export-meters", directory);
            assertThat(run.exitStatus()).as(run.err()).isZero();
            int homeCount = cluster.runForJson("meter import", directory.resolve("meters.csv"))
                    .get("new_count")
                    .asInt();
            cluster.runForJson("readings import", directory.resolve("meter-readings.csv"));

            Map<String, Integer> wattHoursByStart = new TreeMap<>();
            for (int home = 0; home < homeCount; home++) {
                for (JsonNode reading :
                        cluster.runForJson("readings show --home h" + home).get("readings")) {
                    wattHoursByStart.merge(
                            reading.get("interval_start").asText(),
                            reading.get("net_wh").asInt(),
                            Integer::sum);
                }
            }
            // The history has 9 intervals. 40 devices of 18 kW use 400 Wh in each.
            assertThat(wattHoursByStart.values())
                    .hasSizeGreaterThanOrEqualTo(12)
                    .allSatisfy(wattHours -> assertThat(wattHours).isBetween(360, 440));
        }
    }
}
