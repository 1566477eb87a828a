package io.gridshed.cli.operator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.gridshed.client.config.NodeConfig;
import io.gridshed.server.cell.proto.GetRegionStatusRequest;
import io.gridshed.server.cell.proto.RegionControlServiceGrpc;
import io.gridshed.server.cluster.SecretGenerator;
import io.gridshed.server.rpc.RpcChannels;
import io.grpc.StatusRuntimeException;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RemovedNodeEndToEndTest {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);

    @Test
    void acceptsACertificateOnlyOnceTheConfigurationListsItsNode(@TempDir Path directory) throws IOException {
        try (var cluster = new InProcessCluster(directory, List.of("north"), 300)) {
            NodeConfig member = cluster.config.getNode("center-1");
            var removed = new NodeConfig(
                    "center-2",
                    member.site(),
                    member.role(),
                    member.host(),
                    member.bindHost(),
                    member.publicHost(),
                    member.basePort() + 1000);
            SecretGenerator.issueNodeCertificate(cluster.directory.getSecrets(), removed, Instant.now());

            try (var channels = new RpcChannels(
                    cluster.config, removed, cluster.directory.getSecrets(), new SimpleMeterRegistry())) {
                ThrowingRunnable call = () -> channels.getSiteClient("north")
                        .callSite(
                                CALL_TIMEOUT,
                                CALL_TIMEOUT,
                                channel -> RegionControlServiceGrpc.newBlockingStub(channel)
                                        .getRegionStatus(GetRegionStatusRequest.getDefaultInstance()));
                assertThatThrownBy(call::run)
                        .isInstanceOf(StatusRuntimeException.class)
                        .hasMessageContaining("does not list node=center-2");

                cluster.directory.writeConfig(
                        cluster.config.withNodes(Stream.concat(cluster.config.nodes().stream(), Stream.of(removed))
                                .toList()));

                await().atMost(CALL_TIMEOUT)
                        .ignoreException(StatusRuntimeException.class)
                        .untilAsserted(call);
            }
        }
    }
}
