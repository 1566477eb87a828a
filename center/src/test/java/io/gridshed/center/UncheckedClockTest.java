package io.gridshed.center;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import io.gridshed.center.events.EventQuoter;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.log.CenterStateMachine;
import io.gridshed.center.reconciliation.CellLinks;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.operator.EventRequest;
import io.gridshed.client.operator.Scope;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.registry.results.ResultVersionChains;
import io.gridshed.registry.time.TimeSource;
import io.gridshed.replication.InMemoryLog;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.rpc.RpcServer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A center node whose wall clock is ahead, and which reaches a region for the first time during a request. */
class UncheckedClockTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final Closer closer = Closer.create();

    @AfterEach
    void stopServers() throws IOException {
        closer.close();
    }

    @Test
    void datesAnEventByTheCheckedClock(@TempDir Path dataDirectory) throws IOException {
        ClusterDirectory directory = ClusterDirectory.locateCluster(dataDirectory);
        ClusterConfig config =
                new ClusterLayout(List.of("north"), ZoneOffset.UTC, 1, 1, 0, 300).createConfigOnFreePorts();
        ClusterInitializer.initializeCluster(directory, config);
        closer.register(RpcServer.startServer(
                config.getNode("north-1"), directory.getSecrets(), List.of(new ScriptedCell()))::close);
        NodeContext context = NodeContext.openContext(directory, "center-1");
        closer.register(context::close);
        var links = new CellLinks(context, TIMEOUT);
        long trueMillis = 1_800_000_000_000L;
        TimeSource clock = new TimeSource() {
            @Override
            public long getEpochMillis() {
                return isUnchecked() ? trueMillis + 7_200_000 : trueMillis;
            }

            @Override
            public boolean isUnchecked() {
                return links.listContacts().isEmpty();
            }

            @Override
            public long getMonotonicNanos() {
                return System.nanoTime();
            }
        };
        var stateMachine = new CenterStateMachine(new ResultVersionChains());
        var replica = CenterReplica.createReplica(stateMachine, new InMemoryLog(stateMachine), clock, List.of("north"));
        var settings = new CenterSettings(TIMEOUT, TIMEOUT, TIMEOUT, TIMEOUT, TIMEOUT, 2, Duration.ofHours(8), 1000);
        OperatorRequest.Builder operation = OperatorRequest.newBuilder().setRequestId("create");

        new EventQuoter(() -> config, settings, replica, links)
                .prepareCreation(
                        EventRequest.createRequest("E1", Scope.ALL, 1, Instant.ofEpochMilli(trueMillis + 10_800_000)),
                        operation);

        assertThat(operation.getCreateEvent().getEvent().getStartMillis()).isEqualTo(trueMillis);
    }
}
