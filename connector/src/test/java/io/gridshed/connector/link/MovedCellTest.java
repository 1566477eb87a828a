package io.gridshed.connector.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.connector.link.ProcessProbe.Readiness;
import io.gridshed.gateway.link.ConnectorHub;
import io.gridshed.gateway.link.LinkStream;
import io.gridshed.gateway.link.proto.CellNode;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.node.SystemTimeSource;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.ZoneOffset;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MovedCellTest {
    @Test
    @SuppressWarnings("unchecked") // The proxy ignores every message.
    void connectsToTheNodesOfANewerConfigurationWhileNoneServes() {
        var layout = new ClusterLayout(List.of("north"), ZoneOffset.UTC, 1, 3, 0, 300);
        ClusterConfig restored = layout.createConfig(8000);
        Set<CellNode> contactedNodes = new HashSet<>();
        LinkTransport transport = (node, _, _, _) -> {
            contactedNodes.add(node);
            return Reflection.newProxy(
                    LinkStream.class, (_, method, _) -> method.getReturnType() == boolean.class ? false : null);
        };
        var link = new ConnectorLink(
                layout.createConfig(7000),
                "north",
                transport,
                () -> CompletableFuture.completedFuture(Readiness.UNREACHABLE),
                SystemTimeSource.INSTANCE,
                new SimpleMeterRegistry());
        link.runOnce();

        link.replaceNodes(restored);
        link.runOnce();

        assertThat(contactedNodes).containsAll(ConnectorHub.listCellNodes(restored.nodes()));
    }
}
