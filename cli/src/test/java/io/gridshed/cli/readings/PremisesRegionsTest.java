package io.gridshed.cli.readings;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cli.operator.InProcessCluster;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.files.readings.HomeSeries;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which regions store the readings of home h1, whose only device is enrolled in north. */
class PremisesRegionsTest {
    @TempDir
    Path directory;

    private InProcessCluster cluster;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new InProcessCluster(directory.resolve("cluster"), List.of("north", "south"), 300);
        cluster.runForJson(
                "device import", writeFile("device_id,region,device_type,rated_kw,home_id\nd1,north,battery,5,h1\n"));
        cluster.runForJson("meter import", writeFile("meter_id,home_id,account_id\nm1,h1,a\n"));
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    @ExpectedToFail(value = "A move copies no premises readings", withExceptions = AssertionError.class)
    void givesTheHistoryOfAMovedHomeToItsNewRegion() throws IOException {
        importReading();
        cluster.runForJson("device move d1 --to south");

        assertThat(listNetValues("south")).containsExactly(1000L);
    }

    @Test
    void importsTheReadingsOfAHomeWhileAnotherRegionIsDown() throws IOException {
        cluster.stopSite("south");
        importReading();

        assertThat(listNetValues("north")).containsExactly(1000L);
    }

    private void importReading() throws IOException {
        Instant start = Instant.now().truncatedTo(ChronoUnit.HOURS).minus(Duration.ofDays(1));
        cluster.runForJson(
                "readings import",
                writeFile("meter_id,interval_start,interval_seconds,energy_wh\nm1,%s,900,1000\n".formatted(start)));
    }

    private List<Long> listNetValues(String region) throws IOException {
        ApiRequest request = ApiRequest.createRequest("GET", "/v1/readings")
                .withQuery("home_id", "h1")
                .withQuery("region", region);
        try (var client = OperatorClient.connectToSite(cluster.directory, ClusterConfig.CENTER)) {
            return client.sendRequest(request, HomeSeries.class).readings().stream()
                    .map(HomeSeries.HomeReading::netWh)
                    .toList();
        }
    }

    private Path writeFile(String content) throws IOException {
        return Files.writeString(directory.resolve("input.csv"), content);
    }
}
