package io.gridshed.cli.release;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridshed.cli.operator.InProcessCluster.Output;
import io.gridshed.files.format.Mappers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Release 0.1.0 enrolled devices without a meter range. */
class UnknownMeterRangeTest {
    @Test
    void countsTheReadingsThatTheReleaseAndItsSettingsAllowed(@TempDir Path directory) throws IOException {
        var fixture = new ReleaseFixture("36f9b54", directory);
        Path configFile = fixture.getDataDirectory().resolve("cluster.yaml");
        JsonNode config = Mappers.YAML.readTree(configFile.toFile());
        config.withObject("/settings/readings").put("max_rated_power_factor", 5).put("always_possible_kw", 48);
        Mappers.YAML.writeValue(configFile.toFile(), config);
        // An export of 36 kW.
        Path readings = Files.writeString(
                directory.resolve("solar.csv"),
                "device_id,interval_start,interval_seconds,energy_wh\nearly-1,%s,10,-100\n"
                        .formatted(fixture.getStopTime()
                                .truncatedTo(ChronoUnit.MINUTES)
                                .minusSeconds(10)));

        try (var cluster = fixture.startCluster()) {
            Output output = cluster.runCli("readings import", readings);
            assertThat(output.out()).as("%s", output).contains("1 counted");
        }
    }
}
