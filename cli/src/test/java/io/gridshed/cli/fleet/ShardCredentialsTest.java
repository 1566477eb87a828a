package io.gridshed.cli.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.gridshed.cli.operator.InProcessCluster;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.simulator.fleet.Enrollment;
import io.gridshed.simulator.fleet.Shard;
import io.gridshed.simulator.fleet.population.Population;
import io.gridshed.simulator.scenario.ScenarioFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardCredentialsTest {
    private static final int SHARD_COUNT = 3;

    @Test
    void exportsEachDevicesCredentialsToItsOwnShardOnly(@TempDir Path directory) throws Exception {
        Path scenarioFile = Path.of(Resources.getResource("io/gridshed/cli/scenario/leader-loss.yaml")
                .toURI());
        var population = new Population(ScenarioFiles.readScenario(scenarioFile, ScenarioFiles.Overrides.NONE)
                .scenario()
                .getFleetDefinition());
        try (var cluster = new InProcessCluster(directory.resolve("cluster"), List.of("north"), 5);
                var client = OperatorClient.connectToSite(cluster.directory, ClusterConfig.CENTER)) {
            Enrollment.enrollFleet(population, client, directory, _ -> {});

            List<String> allShardRows = new ArrayList<>();
            for (int index = 0; index < SHARD_COUNT; index++) {
                var shard = new Shard(index, SHARD_COUNT);
                List<String> lines =
                        Files.readAllLines(Enrollment.exportCredentials(population, shard, client, directory));
                List<String> rows = lines.subList(1, lines.size());
                assertThat(rows)
                        .map(row -> population.getHome(population.findDevice(row.substring(0, row.indexOf(',')))))
                        .isNotEmpty()
                        .allMatch(shard::containsHome);
                allShardRows.addAll(rows);
            }

            List<String> fleetLines =
                    Files.readAllLines(Enrollment.exportCredentials(population, Shard.WHOLE_FLEET, client, directory));
            assertThat(allShardRows)
                    .hasSize(population.getDeviceCount())
                    .containsExactlyInAnyOrderElementsOf(fleetLines.subList(1, fleetLines.size()));
        }
    }
}
