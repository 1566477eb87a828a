package io.gridshed.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.ClassPath;
import com.google.protobuf.Empty;
import io.gridshed.cli.cluster.TopologyPublisher;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.client.config.ConnectorProcessConfig;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.config.NodePort;
import io.gridshed.gateway.link.proto.ConnectorLinkServiceGrpc;
import io.gridshed.server.cluster.SecretGenerator;
import io.gridshed.server.rpc.RpcChannels;
import io.grpc.CallOptions;
import io.grpc.ChannelCredentials;
import io.grpc.ClientCall;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServiceDescriptor;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.grpc.protobuf.ProtoUtils;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.ratis.proto.grpc.AdminProtocolServiceGrpc;
import org.apache.ratis.proto.grpc.RaftClientProtocolServiceGrpc;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Calls every RPC method of real nodes with every kind of certificate. */
class RpcAccessTest {
    /** The callers that north-1 accepts, or center-1 for the services that only the center has. */
    private static final Map<String, Set<String>> EXPECTED_CALLERS = Map.ofEntries(
            Map.entry("CenterTokenService", Set.of("north-1", "south-1")),
            Map.entry("ConnectorLinkService", Set.of("chargers-1")),
            Map.entry("DigestService", Set.of("north-1")),
            Map.entry("MeterService", Set.of("center-1")),
            Map.entry("NodeVersionService", Set.of("center-1", "north-1")),
            Map.entry("RegionPremisesService", Set.of("center-1")),
            Map.entry("PartitionService", Set.of("north-1")),
            Map.entry("ReadingForwardingService", Set.of("south-1")),
            Map.entry("RegionClockService", Set.of("center-1", "north-1", "south-1")),
            Map.entry("RegionConnectorService", Set.of("center-1")),
            Map.entry("RegionConnectorService/FindUnreleasedEquipment", Set.of("center-1", "south-1")),
            Map.entry("RegionControlService", Set.of("center-1")),
            Map.entry("RegionOperatorService", Set.of("north-1")),
            Map.entry("RegionReadingsService", Set.of("center-1")),
            Map.entry("RegionResultsService", Set.of("center-1", "north-1")),
            Map.entry("RegionResultsService/ComputeSummedLoad", Set.of("center-1")),
            Map.entry("RegionResultsService/ComputePage", Set.of("north-1")),
            Map.entry("RegionResultsService/ListNewVersions", Set.of("center-1")),
            Map.entry("RegionResultsService/ReadMeasuredRows", Set.of("center-1")),
            Map.entry("RegionRoundService", Set.of("north-1")),
            Map.entry("RelayService", Set.of("center-1")),
            Map.entry("UploadRelayService", Set.of("north-1")));

    private static final Set<Status.Code> REFUSAL_CODES = Set.of(
            Status.Code.PERMISSION_DENIED,
            Status.Code.UNAUTHENTICATED,
            Status.Code.UNAVAILABLE,
            Status.Code.UNIMPLEMENTED);

    private static final Map<String, ChannelCredentials> CREDENTIALS = new HashMap<>();
    private static InProcessCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory.resolve("cluster"));
        ClusterSecrets secrets = cluster.directory.getSecrets();
        NodeConfig unlisted = InProcessCluster.createConfig(List.of("west"), ZoneOffset.UTC, 300)
                .getNode("west-1");
        SecretGenerator.issueNodeCertificate(secrets, unlisted, Instant.now());
        for (String nodeId : List.of("center-1", "north-1", "south-1", "west-1")) {
            CREDENTIALS.put(nodeId, createCredentials(secrets, nodeId));
        }
        for (String processId : List.of("unlisted-1", "chargers-1")) {
            var process = new ConnectorProcessConfig(processId, "north", "127.0.0.1", "127.0.0.1", 1);
            SecretGenerator.issueConnectorCertificate(secrets, "chargers", process, Instant.now());
            TopologyPublisher.publishTopology(
                    cluster.directory,
                    cluster.directory
                            .readConfig()
                            .withConnectors(List.of(new ConnectorConfig("chargers", "ocpp", null, List.of(process)))));
            CREDENTIALS.put(
                    processId,
                    RpcChannels.readCredentials(
                            secrets.getConnectorCertificateFile(processId),
                            secrets.getConnectorKeyFile(processId),
                            secrets.getAuthorityCertificateFile()));
        }
        await().atMost(Duration.ofMinutes(1))
                .until(() -> findAcceptedCallers(
                                "north-1",
                                NodePort.RPC,
                                List.of(ConnectorLinkServiceGrpc.getExchangeBatchesMethod()
                                        .getFullMethodName()))
                        .containsValue(Set.of("chargers-1")));
        var otherSecrets = new ClusterSecrets(directory.resolve("other"));
        SecretGenerator.generateSecrets(otherSecrets, cluster.config, Instant.now());
        CREDENTIALS.put("other authority", createCredentials(otherSecrets, "center-1"));
        CREDENTIALS.put("no certificate", trustCluster().build());
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void acceptsEachMethodOnlyFromItsCallers() throws Exception {
        List<String> methods = listGeneratedMethods();
        methods.add("gridshed.RelayService/RelayCall");
        Map<String, Set<String>> callers = findAcceptedCallers("center-1", NodePort.RPC, methods);
        callers.putAll(findAcceptedCallers("north-1", NodePort.RPC, methods));

        assertThat(callers).hasSizeGreaterThan(20).containsOnlyKeys(methods).allSatisfy((method, acceptedCallers) -> {
            String name = method.substring(method.lastIndexOf('.') + 1);
            Set<String> serviceCallers = EXPECTED_CALLERS.get(MethodDescriptor.extractFullServiceName(name));
            assertThat(acceptedCallers).isEqualTo(EXPECTED_CALLERS.getOrDefault(name, serviceCallers));
        });
    }

    @ParameterizedTest
    @CsvSource({
        "center-1,CONTROL_LOG,center",
        "north-1,CONTROL_LOG,north-control",
        "north-1,READINGS_LOG,north-readings"
    })
    void acceptsALogsMethodsOnlyFromItsSite(String nodeId, NodePort port, String groupName) {
        String prefix = "gridshed.replication.Peer." + groupName + "/";
        List<String> methods = new ArrayList<>(
                List.of(prefix + "Propose", prefix + "ChangeMembers", prefix + "FenceTerm", prefix + "TransferFiles"));
        Stream.of(
                        RaftServerProtocolServiceGrpc.getServiceDescriptor(),
                        RaftClientProtocolServiceGrpc.getServiceDescriptor(),
                        AdminProtocolServiceGrpc.getServiceDescriptor())
                .flatMap(service -> service.getMethods().stream())
                .forEach(method -> methods.add(method.getFullMethodName()));

        assertThat(findAcceptedCallers(nodeId, port, methods))
                .containsOnlyKeys(methods)
                .allSatisfy((_, callers) -> assertThat(callers).containsExactly(nodeId));
        // A new node reads the term and the last index before the others list it.
        assertThat(findAcceptedCallers(nodeId, port, List.of(prefix + "GetStatus"))
                        .values())
                .containsExactly(Set.of(nodeId, "west-1"));
    }

    @Test
    @ExpectedToFail(value = "A node cannot tell a removed node from a new one", withExceptions = AssertionError.class)
    void refusesALogsStatusToAnUnlistedNode() {
        String method = "gridshed.replication.Peer.north-control/GetStatus";

        assertThat(findAcceptedCallers("north-1", NodePort.CONTROL_LOG, List.of(method))
                        .get(method))
                .doesNotContain("west-1");
    }

    @Test
    void answersACenterOfAnotherVersionAsACutOffRegionWould() {
        NodeConfig node = cluster.config.getNode("north-1");
        ManagedChannel channel = Grpc.newChannelBuilderForAddress(
                        node.host(), node.getPort(NodePort.RPC), CREDENTIALS.get("center-1"))
                .build();

        Status status = callWithoutMessage(channel, "gridshed.readings.v5.RegionReadingsService/CheckReadings");

        channel.shutdownNow();
        assertThat(status.getCode()).isEqualTo(Status.Code.UNAVAILABLE);
        assertThat(status.getDescription()).contains("node=north-1", "another version");
    }

    private static TlsChannelCredentials.Builder trustCluster() throws IOException {
        return TlsChannelCredentials.newBuilder()
                .trustManager(cluster.directory
                        .getSecrets()
                        .getAuthorityCertificateFile()
                        .toFile());
    }

    private static ChannelCredentials createCredentials(ClusterSecrets secrets, String nodeId) throws IOException {
        return trustCluster()
                .keyManager(
                        secrets.getNodeCertificateFile(nodeId).toFile(),
                        secrets.getNodeKeyFile(nodeId).toFile())
                .build();
    }

    private static List<String> listGeneratedMethods() throws IOException, ReflectiveOperationException {
        List<String> methods = new ArrayList<>();
        for (var type :
                ClassPath.from(RpcAccessTest.class.getClassLoader()).getTopLevelClassesRecursive("io.gridshed")) {
            if (type.getName().endsWith("ServiceGrpc")) {
                var service = (ServiceDescriptor)
                        type.load().getMethod("getServiceDescriptor").invoke(null);
                service.getMethods().forEach(method -> methods.add(method.getFullMethodName()));
            }
        }
        return methods;
    }

    private static Map<String, Set<String>> findAcceptedCallers(String nodeId, NodePort port, List<String> methods) {
        NodeConfig node = cluster.config.getNode(nodeId);
        Map<String, Set<String>> callersByMethod = new HashMap<>();
        CREDENTIALS.forEach((caller, credentials) -> {
            ManagedChannel channel = Grpc.newChannelBuilderForAddress(node.host(), node.getPort(port), credentials)
                    .build();
            for (String method : methods) {
                Status status = callWithoutMessage(channel, method);
                // Only a failure of the connection, such as a refused handshake, has a cause.
                if (status.getCause() == null && !REFUSAL_CODES.contains(status.getCode())) {
                    callersByMethod
                            .computeIfAbsent(method, _ -> new TreeSet<>())
                            .add(caller);
                }
            }
            channel.shutdownNow();
        });
        return callersByMethod;
    }

    /** An accepted call fails for its missing request, or ends as an empty stream, and so changes nothing. */
    private static Status callWithoutMessage(ManagedChannel channel, String methodName) {
        var marshaller = ProtoUtils.marshaller(Empty.getDefaultInstance());
        var call = channel.newCall(
                MethodDescriptor.newBuilder(marshaller, marshaller)
                        .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
                        .setFullMethodName(methodName)
                        .build(),
                CallOptions.DEFAULT.withDeadlineAfter(InProcessCluster.TIMEOUT));
        var result = new CompletableFuture<Status>();
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onClose(Status status, Metadata trailers) {
                        result.complete(status);
                    }
                },
                new Metadata());
        call.request(Integer.MAX_VALUE);
        call.halfClose();
        return result.join();
    }
}
