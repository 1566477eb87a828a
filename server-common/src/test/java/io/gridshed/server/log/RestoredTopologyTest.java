package io.gridshed.server.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.Topology;
import io.gridshed.server.cluster.ClusterLayout;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoredTopologyTest {
    @Test
    void removesANodeThatOnlyANewerConfigurationHad() {
        var logged = new LoggedTopology(createTopology(2, 3), List.of(), List.of());

        assertThat(logged.catchUpWith(createTopology(3, 5))
                        .createSuccessor(createTopology(4, 3))
                        .removedNodeIds())
                .containsExactly("north-4", "north-5");
        assertThat(logged.catchUpWith(createTopology(1, 5))).isEqualTo(logged);
    }

    private static Topology createTopology(int version, int voterCount) {
        ClusterConfig config =
                new ClusterLayout(List.of("north"), ZoneOffset.UTC, 1, voterCount, 0, 300).createConfig(7000);
        return new Topology(version, config.regions(), config.nodes());
    }
}
