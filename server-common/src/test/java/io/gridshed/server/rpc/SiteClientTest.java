package io.gridshed.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.StringValue;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.config.NodePort;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.cluster.SecretGenerator;
import io.grpc.BindableService;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SiteClientTest {
    private static final Duration LONG_TIMEOUT = Duration.ofSeconds(60);
    private static final MethodDescriptor<StringValue, StringValue> GET_NAME = MethodDescriptor.newBuilder(
                    ProtoUtils.marshaller(StringValue.getDefaultInstance()),
                    ProtoUtils.marshaller(StringValue.getDefaultInstance()))
            .setType(MethodDescriptor.MethodType.UNARY)
            .setFullMethodName("Test/GetName")
            .build();

    @TempDir
    private Path directory;

    private final List<AutoCloseable> resources = new ArrayList<>();
    private ClusterConfig config;
    private ClusterSecrets secrets;

    @BeforeEach
    void createCluster() throws IOException {
        config = new ClusterLayout(List.of("north"), ZoneOffset.UTC, 3, 3, 0, 300).createConfigOnFreePorts();
        secrets = generateSecrets("secrets");
    }

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    @Test
    void failsEveryCallToAStoppingNodeAsRetryable() throws Exception {
        var answerCount = new AtomicInteger();
        BindableService service = () -> ServerServiceDefinition.builder("Test")
                .addMethod(GET_NAME, ServerCalls.asyncUnaryCall((request, observer) -> {
                    answerCount.incrementAndGet();
                    observer.onNext(request);
                    observer.onCompleted();
                }))
                .build();
        for (String nodeId : List.of("north-1", "north-2", "north-3", "center-2", "center-3")) {
            answerCount.set(0);
            try (var channels =
                            new RpcChannels(config, config.getNode("center-1"), secrets, new SimpleMeterRegistry());
                    var callers = Executors.newVirtualThreadPerTaskExecutor()) {
                List<Future<Status>> failures;
                try (var _ = RpcServer.startServer(config.getNode(nodeId), secrets, List.of(service))) {
                    failures = Stream.generate(
                                    () -> callers.submit(() -> callUntilFailure(channels.getChannel(nodeId))))
                            .limit(200)
                            .toList();
                    await().atMost(LONG_TIMEOUT).until(() -> answerCount.get() > 1000);
                }
                for (Future<Status> failure : failures) {
                    assertThat(failure.get()).matches(SiteClient::isRetryable);
                }
            }
        }
    }

    private static Status callUntilFailure(Channel channel) {
        try {
            while (true) {
                ClientCalls.blockingUnaryCall(channel, GET_NAME, CallOptions.DEFAULT, StringValue.getDefaultInstance());
            }
        } catch (StatusRuntimeException e) {
            return e.getStatus();
        }
    }

    @Test
    void failsARelayToAnUnknownSiteAsRetryable() {
        var client = new SiteClient("west", List.of(), List.of());

        assertThatThrownBy(client::getPreferredChannel)
                .matches(failure -> SiteClient.isRetryable(Status.fromThrowable(failure)));
    }

    @Test
    void skipsAStoppedNodeAndASilentNode() throws IOException {
        startServer("north-2", (_, _) -> {});
        startAnsweringServer("north-3");

        assertThat(getName(secrets, LONG_TIMEOUT)).isEqualTo("north-3");
    }

    @Test
    void skipsANodeWhoseTopologyLacksTheCaller() throws IOException {
        startOutdatedServer("north-1");
        startAnsweringServer("north-3");

        assertThat(getName(secrets, LONG_TIMEOUT)).isEqualTo("north-3");
    }

    @Test
    void callsThroughAPeerIfNoNodeListsTheCaller() throws IOException {
        startAnsweringServer("north-1");
        startOutdatedServer("north-2");
        startRelayAndRemoveRoute(false);

        assertThat(getName(secrets, LONG_TIMEOUT)).isEqualTo("north-1");
    }

    @Test
    void reportsThatNoNodeOrRelayListsTheCaller() throws IOException {
        for (String nodeId : List.of("north-1", "north-2", "north-3")) {
            startOutdatedServer(nodeId);
        }
        config = config.withNodes(config.nodes().stream()
                .filter(node -> !node.isCenter() || node.id().equals("center-1"))
                .toList());

        assertThatThrownBy(() -> getName(secrets, LONG_TIMEOUT)).hasMessage("UNAUTHENTICATED");
    }

    @Test
    void reportsARejectionWithoutRetrying() throws IOException {
        startServer("north-1", (_, response) -> response.onError(Status.NOT_FOUND.asException()));

        assertThatThrownBy(() -> getName(secrets, LONG_TIMEOUT)).hasMessageContaining("NOT_FOUND");
    }

    @Test
    void repeatsACallWhoseChannelClosed() {
        var attemptCount = new AtomicInteger();
        try (var channels = new RpcChannels(config, config.getNode("center-1"), secrets, new SimpleMeterRegistry())) {
            int answeredAttempt = channels.getSiteClient("north").callSite(LONG_TIMEOUT, LONG_TIMEOUT, _ -> {
                if (attemptCount.incrementAndGet() == 1) {
                    // The status that io.grpc.netty.Utils.statusFromThrowable gives a write to a killed peer.
                    throw Status.UNKNOWN
                            .withDescription("channel closed")
                            .withCause(new ClosedChannelException())
                            .asRuntimeException();
                }
                return attemptCount.get();
            });

            assertThat(answeredAttempt).isEqualTo(2);
        }
    }

    @Test
    void reportsAPeersUnknownErrorWithoutRetrying() throws IOException {
        startServer("north-1", (_, response) -> response.onError(Status.UNKNOWN.asException()));

        assertThatThrownBy(() -> getName(secrets, LONG_TIMEOUT)).hasMessage("UNKNOWN");
    }

    @Test
    void refusesANodeWithAnotherClustersCertificate() throws IOException {
        startAnsweringServer("north-1");
        ClusterSecrets otherSecrets = generateSecrets("other-secrets");
        // The client trusts the server, so only the server's check of the client can refuse the call.
        Files.copy(
                secrets.getAuthorityCertificateFile(),
                otherSecrets.getAuthorityCertificateFile(),
                StandardCopyOption.REPLACE_EXISTING);

        assertThat(getName(secrets, LONG_TIMEOUT)).isEqualTo("north-1");
        assertThatThrownBy(() -> getName(otherSecrets, Duration.ofSeconds(2)))
                .isInstanceOf(StatusRuntimeException.class)
                .hasMessageContaining("site=north did not answer");
    }

    /** A bound socket that nobody reads is a route that drops packets; a closed one is a route that rejects them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void callsThroughAPeerWithoutARouteOfItsOwn(boolean isRouteSilent) throws IOException {
        startAnsweringServer("north-1");
        startRelayAndRemoveRoute(isRouteSilent);

        assertThat(getName(secrets, LONG_TIMEOUT)).isEqualTo("north-1");
    }

    @Test
    void relaysARejection() throws IOException {
        startServer(
                "north-1",
                (_, response) -> response.onError(
                        Status.NOT_FOUND.withDescription("event_id=E1").asException()));
        startRelayAndRemoveRoute(false);

        assertThatThrownBy(() -> getName(secrets, LONG_TIMEOUT)).hasMessage("NOT_FOUND: event_id=E1");
    }

    /** Of the other center nodes, center-2 is down, and center-3 has the route. */
    private void startRelayAndRemoveRoute(boolean isRouteSilent) throws IOException {
        NodeConfig peer = config.getNode("center-3");
        var peerChannels = new RpcChannels(config, peer, secrets, new SimpleMeterRegistry());
        resources.add(peerChannels);
        resources.add(RpcServer.startServer(peer, secrets, peerChannels.createServices()));
        NodeConfig unreachable = config.getNode("north-2");
        if (isRouteSilent) {
            var socket = new ServerSocket();
            resources.add(socket);
            socket.bind(unreachable.getBindAddress(NodePort.RPC));
        }
        config = config.withNodes(config.nodes().stream()
                .filter(node -> node.isCenter() || node.equals(unreachable))
                .toList());
    }

    private ClusterSecrets generateSecrets(String name) throws IOException {
        var newSecrets = new ClusterSecrets(directory.resolve(name));
        SecretGenerator.generateSecrets(newSecrets, config, Instant.now());
        return newSecrets;
    }

    private void startOutdatedServer(String nodeId) throws IOException {
        startServer(nodeId, (_, response) -> response.onError(Status.UNAUTHENTICATED.asException()));
    }

    private void startAnsweringServer(String nodeId) throws IOException {
        startServer(nodeId, (_, response) -> {
            response.onNext(StringValue.of(nodeId));
            response.onCompleted();
        });
    }

    private void startServer(String nodeId, ServerCalls.UnaryMethod<StringValue, StringValue> handler)
            throws IOException {
        BindableService service = () -> ServerServiceDefinition.builder("Test")
                .addMethod(GET_NAME, ServerCalls.asyncUnaryCall(handler))
                .build();
        resources.add(RpcServer.startServer(config.getNode(nodeId), secrets, List.of(service)));
    }

    private String getName(ClusterSecrets clientSecrets, Duration timeout) {
        try (var channels =
                new RpcChannels(config, config.getNode("center-1"), clientSecrets, new SimpleMeterRegistry())) {
            return channels.getSiteClient("north")
                    .callSite(
                            timeout,
                            Duration.ofMillis(100),
                            channel -> ClientCalls.blockingUnaryCall(
                                    channel, GET_NAME, CallOptions.DEFAULT, StringValue.getDefaultInstance()))
                    .getValue();
        }
    }
}
