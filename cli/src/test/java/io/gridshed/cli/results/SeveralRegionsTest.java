package io.gridshed.cli.results;

import static io.gridshed.cli.results.SimulatedRegion.TREATED;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cli.results.SimulatedRegion.Reading;
import io.gridshed.settlement.results.ResultVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Results of an event whose regions differ. */
class SeveralRegionsTest {
    @TempDir
    private Path directory;

    private ResultCluster cluster;
    private SimulatedRegion north;
    private SimulatedRegion south;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new ResultCluster(directory.resolve("cluster"), "north", "south");
        north = cluster.regions.getFirst();
        south = cluster.regions.getLast();
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void settlesAnEventInItsPeriodAlthoughOneRegionCancelledItEarlier() {
        Instant start = Instant.parse("2026-08-14T17:00:00Z");
        cluster.regions.forEach(region -> region.startEvent("E1", start, start.plusSeconds(3600), 0, TREATED));
        north.cancelEvent("E1");
        cluster.regions.forEach(region -> region.advanceTime(Duration.ofHours(2)));
        south.addReadings(ResultCluster.createReadings());
        cluster.client.requestVersion("E1");

        CommandOutput statement = cluster.runResultsCommand(
                "statement", "--from", start, "--to", start.plusSeconds(3600), "--output", directory.resolve("hour"));

        assertThat(statement.getSuccessfulOutput()).contains("4.000 kWh shed");
    }

    /** Each region measures the device in one hour, against controls that use 1,500 Wh. */
    @Test
    void provesTheRowsOfADeviceInEveryRegion() throws IOException {
        for (SimulatedRegion region : cluster.regions) {
            int deviceIndex = region.enrollDevice("moved");
            region.startEvent("E1", Duration.ofHours(2), 0, TREATED);
            region.addDevices("E1", List.of(deviceIndex));
            region.advanceTime(Duration.ofHours(2));
            region.addReadings(ResultCluster.createReadings());
            region.addReadings(List.of(new Reading(deviceIndex, cluster.regions.indexOf(region), 0)));
        }
        ResultVersion version = cluster.client.requestVersion("E1");
        Path file = Files.writeString(
                directory.resolve("proof.json"),
                cluster.runResultsCommand("proof", "E1", "moved", "--json").getSuccessfulOutput());

        CommandOutput audit = CommandOutput.runCommand(
                "results",
                "audit",
                file,
                "--newest-hash",
                version.event().hash(),
                "--public-key",
                cluster.directory.getSecrets().getResultsPublicKeyFile());

        assertThat(audit.getSuccessfulOutput()).contains("shed 3000 Wh in north and south");
    }

    @Test
    void reportsAListedRegionThatWasNotRecomputed() {
        cluster.runEvent(ResultCluster.createReadings());
        cluster.client.requestVersion("E1");
        north.log.setAvailable(false);

        CommandOutput request = cluster.runResultsCommand("request", "E1");

        assertThat(request.exitStatus()).isEqualTo(3);
        assertThat(request.err()).contains("NOT RECOMPUTED: regions=[north]");
    }
}
