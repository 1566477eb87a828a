package io.gridshed.cli.operator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.client.config.NodeConfig;
import io.gridshed.server.cluster.SecretGenerator;
import io.gridshed.server.region.proto.GetRegionStatusRequest;
import io.gridshed.server.region.proto.RegionControlServiceGrpc;
import io.gridshed.server.rpc.RpcChannels;
import io.grpc.StatusRuntimeException;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class RemovedNodeEndToEndTest {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);

    @Test
    @ExpectedToFail(
            value = "A node accepts every certificate of the cluster's authority, also that of a removed node",
            withExceptions = AssertionError.class)
    void refusesTheCertificateOfANodeThatTheConfigurationDoesNotList(@TempDir Path directory) throws IOException {
        try (var cluster = new InProcessCluster(directory, List.of("north"), 300)) {
            NodeConfig member = cluster.config.getNode("center-1");
            var removed = new NodeConfig(
                    "center-2",
                    member.site(),
                    member.role(),
                    member.host(),
                    member.bindHost(),
                    member.publicHost(),
                    member.basePort());
            SecretGenerator.issueNodeCertificate(cluster.directory.getSecrets(), removed, Instant.now());

            try (var channels = new RpcChannels(
                    cluster.config, removed, cluster.directory.getSecrets(), new SimpleMeterRegistry())) {
                assertThatThrownBy(() -> channels.getSiteClient("north")
                                .callSite(
                                        CALL_TIMEOUT,
                                        CALL_TIMEOUT,
                                        channel -> RegionControlServiceGrpc.newBlockingStub(channel)
                                                .getRegionStatus(GetRegionStatusRequest.getDefaultInstance())))
                        .isInstanceOf(StatusRuntimeException.class);
            }
        }
    }
}
