package io.gridshed.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.server.cluster.ClusterLayout;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FaultToleranceTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        6 | 3 | 0 | 6 voters in 3 zones. It survives the loss of 2 voters or of any zone, and a restart while that zone is down.
        5 | 3 | 0 | 5 voters in 3 zones. It survives the loss of 2 voters or of any zone, but no restart while that zone is down.
        3 | 3 | 0 | 3 voters in 3 zones. It survives the loss of 1 voter or of any zone, but no restart while that zone is down.
        6 | 2 | 0 | 6 voters in 2 zones. It survives the loss of 2 voters, but not of its largest zone.
        3 | 0 | 0 | 3 voters without zones. It survives the loss of 1 voter.
        6 | 3 | 1 | 5 of 6 voters in 3 zones. It survives the loss of 1 voter, but not of its largest zone.
        6 | 3 | 2 | 4 of 6 voters in 3 zones. The loss of one stops the site.
        6 | 3 | 3 | 3 of 6 voters in 3 zones. That is no majority.
        """)
    void describesTheFailuresThatASiteSurvives(int voterCount, int zoneCount, int lostCount, String expectedSummary) {
        List<NodeConfig> voters = createConfig(voterCount)
                .withZones(List.of("a", "b", "c").subList(0, zoneCount))
                .getVoters("north");

        var tolerance = FaultTolerance.computeTolerance(voters, voter -> voters.indexOf(voter) >= lostCount);

        assertThat(tolerance.formatSummary("north")).isEqualTo("north: " + expectedSummary);
    }

    @Test
    void refusesANodeWithoutAZoneInASiteWithZones() {
        ClusterConfig config = createConfig(3).withZones(List.of("a", "b", "c"));
        List<NodeConfig> nodes = new ArrayList<>(config.nodes());
        nodes.add(nodes.removeLast().withZone(null));

        assertThatThrownBy(() -> config.withNodes(nodes))
                .hasMessage("site north: either every node or none must have a zone");
    }

    private static ClusterConfig createConfig(int voterCount) {
        return new ClusterLayout(List.of("north"), ZoneOffset.UTC, 1, voterCount, 0, 300).createConfig(7400);
    }
}
