package io.gridshed.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.http.MediaTypes;
import io.gridshed.client.http.Problem;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.operator.Outcome;
import io.gridshed.files.format.Mappers;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.server.cluster.ClusterLayout;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What the client reports when the nodes of a site fail in different ways. */
@Timeout(120)
class ClientFailoverTest {
    private static final ApiRequest CHANGE = ApiRequest.createRequest("POST", "/change");

    private static ClusterDirectory directory;

    private final Closer closer = Closer.create();

    @BeforeAll
    static void createCertificates(@TempDir Path dataDirectory) throws IOException {
        directory = ClusterDirectory.locateCluster(dataDirectory);
        ClusterInitializer.initializeCluster(
                directory, new ClusterLayout(List.of("north"), ZoneOffset.UTC, 1, 1, 0, 300).createConfigOnFreePorts());
    }

    @AfterEach
    void stopNodes() throws IOException {
        closer.close();
    }

    @ParameterizedTest
    @EnumSource(names = {"UNAUTHENTICATED", "OVERLOADED"})
    void reportsAnUnknownOutcomeIfARejectionFollowsAnAttemptThatMayHaveCommitted(ProblemType type) throws IOException {
        URI rejectingNode = startFailingNode(type);

        for (URI firstNode :
                List.of(startFailingNode(ProblemType.OUTCOME_UNKNOWN), startNode(exchange -> exchange.close()))) {
            assertThat(createClient(firstNode, rejectingNode)
                            .sendChange("key", CHANGE)
                            .outcome())
                    .isEqualTo(Outcome.UNKNOWN);
        }
        URI stoppedNode = directory.readConfig().getNode("center-1").getOperatorUri();
        assertThatThrownBy(() -> createClient(stoppedNode, rejectingNode).sendChange("key", CHANGE))
                .isInstanceOfSatisfying(
                        ProblemException.class,
                        e -> assertThat(e.getProblem().hasType(type)).isTrue());
    }

    @Test
    void stopsWaitingForAnImportWhoseNodeAnswersNoProbe(@TempDir Path workDirectory) throws IOException {
        ApiRequest upload = ApiRequest.createRequest("POST", "/import")
                .withFile(MediaTypes.CSV, Files.writeString(workDirectory.resolve("devices.csv"), "device_id"))
                .withAttemptTimeout(Duration.ofSeconds(8));

        assertThatThrownBy(() -> createClient(startNode(_ -> {})).openResponse(upload))
                .hasMessageContaining("/health/live");
    }

    private OperatorClient createClient(URI... nodes) {
        var client = new OperatorClient(
                List.of(nodes), directory.getSecrets().getAuthorityCertificateFile(), "token", Duration.ZERO);
        closer.register(client::close);
        return client;
    }

    private URI startFailingNode(ProblemType type) throws IOException {
        Problem problem = type.createProblem("The node failed");
        return startNode(exchange -> {
            try (exchange) {
                exchange.getResponseHeaders().set("Content-Type", Problem.MEDIA_TYPE);
                exchange.sendResponseHeaders(problem.status(), 0);
                exchange.getResponseBody().write(Mappers.JSON.writeValueAsBytes(problem));
            }
        });
    }

    private URI startNode(HttpHandler handler) throws IOException {
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", handler);
        server.start();
        closer.register(() -> server.stop(0));
        return URI.create("http://localhost:" + server.getAddress().getPort());
    }
}
