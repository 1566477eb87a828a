package io.gridshed.center;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import io.gridshed.centerstate.CenterState;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.Topology;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.log.LoggedTopology;
import io.gridshed.server.node.LogKind;
import io.gridshed.server.node.NodeContext;
import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TopologyAdoptionTest {
    /** The entry stands for one that another node has proposed. */
    @Test
    void knowsAnAddedRegionAsSoonAsItsEntryIsApplied(@TempDir Path dataDirectory) throws IOException {
        ClusterConfig next =
                new ClusterLayout(List.of("north", "west"), ZoneOffset.UTC, 1, 1, 0, 300).createConfigOnFreePorts();
        ClusterDirectory directory = ClusterDirectory.locateCluster(dataDirectory);
        ClusterInitializer.initializeCluster(
                directory,
                next.withTopology(new Topology(
                        0, next.regions().subList(0, 1), List.of(next.getNode("center-1"), next.getNode("north-1")))));
        var entry = CenterEntry.newBuilder().setFormatVersion(CenterState.FORMAT.currentVersion());
        entry.getRequestBuilder()
                .setRequestId("add")
                .setPutTopology(new LoggedTopology(new Topology(1, next.regions(), next.nodes()), List.of(), List.of())
                        .toRecord());

        try (var context = NodeContext.openContext(directory, "center-1");
                Closer closer = Closer.create()) {
            ReplicatedLog log =
                    CenterNode.startSubsystems(context, closer).logs().get(LogKind.CENTER.getLogName());
            log.awaitReady().join();
            log.appendEntry(entry.build().toByteArray()).join();

            assertThat(context.config().getCellMap().listRegions()).containsExactly("north", "west");
        }
    }
}
