package io.gridshed.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.io.Closer;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.operator.ExemptionKind;
import io.gridshed.client.operator.ExemptionRequest;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.operator.Outcome;
import io.gridshed.connector.api.AdapterContext;
import io.gridshed.connector.api.AttachedDevice;
import io.gridshed.connector.api.CellUnavailableException;
import io.gridshed.connector.api.DeviceListener;
import io.gridshed.connector.api.DeviceProfile;
import io.gridshed.connector.api.Directive;
import io.gridshed.connector.link.ConnectorLink;
import io.gridshed.connector.link.GrpcLinkTransport;
import io.gridshed.connector.link.ProcessProbe.Readiness;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.protocol.message.MeteringKind;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.server.node.NodeRuntime;
import io.gridshed.server.node.SystemTimeSource;
import io.gridshed.server.task.TaskRunner;
import io.gridshed.settlement.readings.MeterRegister;
import io.gridshed.settlement.readings.RegisterSet;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Acts as an adapter on the real link to a running cluster. */
class ConnectorEndToEndTest {
    private static final int DEVICE_COUNT = 30;
    private static final Closer CLOSER = Closer.create();

    private static Path workDirectory;
    private static InProcessCluster cluster;

    /** Counts removals, and confirms each directive unless it is told to withhold confirmations. */
    private static final class Equipment implements DeviceListener {
        final Set<String> removedIds = ConcurrentHashMap.newKeySet();
        volatile boolean withholdsConfirmations;

        @Override
        public void handleDirectiveChange(AttachedDevice device) {
            device.findDirective().filter(_ -> !withholdsConfirmations).ifPresent(directive -> {
                device.confirmDirective(directive);
                device.reportPower(directive.isCurtailment() ? 0 : 7000, directive.isCurtailment());
            });
        }

        @Override
        public void handleRemoval(AttachedDevice device) {
            removedIds.add(device.getProfile().deviceId());
        }
    }

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        workDirectory = directory;
        cluster = CLOSER.register(new InProcessCluster(directory.resolve("cluster")));
        for (String name : List.of("acme", "other", "polled")) {
            cluster.runForJson("connector add " + name + " --kind external --process-count 2");
        }
    }

    @AfterAll
    static void stopCluster() throws IOException {
        CLOSER.close();
    }

    @Test
    void servesOnlyTheConnectorsOwnDevices() throws IOException {
        importDevices("own,north,battery,5,acme", "foreign,north,battery,5,other", "direct,north,battery,5,");
        ConnectorLink link = startLink("acme-north-1", "north");

        assertThat(logIn(link, "own", readKey("own"))).isPresent();
        assertThat(logIn(link, "own", readKey("foreign"))).isEmpty();
        var equipment = new Equipment();
        for (String deviceId : List.of("foreign", "direct")) {
            assertThat(logIn(link, deviceId, readKey(deviceId))).isEmpty();
            AttachedDevice device = link.attachDevice(
                    new DeviceProfile(deviceId, "north", DeviceType.BATTERY, 5000, MeteringKind.METERED, 0, "", 0),
                    equipment);
            waitUntil(() -> equipment.removedIds.contains(deviceId));
            assertThat(device.findLastDirective()).contains(Directive.createRelease(SequenceNumber.ZERO, ""));
            assertThatThrownBy(device.mergeRegisters(RegisterSet.EMPTY)::join)
                    .hasCauseInstanceOf(CellUnavailableException.class);
        }
        JsonNode shown = cluster.runForJson("device show own");
        assertThat(shown.path("connector").asText()).isEqualTo("acme");
        assertThat(shown.path("expiry_enforcer").asText()).isEqualTo("vendor");
        waitUntil(() -> cluster.runForJson("connector list")
                .get(0)
                .path("state")
                .asText()
                .equals("connected"));
        assertThat(cluster.runForJson("connector list").findValuesAsText("state"))
                .contains("disconnected");
    }

    @Test
    void suspendsAGroupWhileItsMembersDifferFromTheVendorsList() throws IOException {
        String header = "device_id,region,device_type,rated_kw,connector,vendor_group\n";
        Path file = workDirectory.resolve("group.csv");
        cluster.runForJson("device import", Files.writeString(file, header + "member-1,north,battery,5,other,g\n"));
        Files.writeString(file, header + "member-1,north,battery,5,other,g\nmember-2,north,battery,5,other,g\n");

        assertThat(cluster.runCli("vendor-group import", file).out()).contains("acknowledged", "[other/g]");
        assertThat(cluster.runCli("vendor-group list").out()).containsPattern("other +g +suspended +member-2");
        assertThat(cluster.runCli("device show member-1").out()).contains("its group is suspended");

        cluster.runForJson("device import", file);
        assertThat(cluster.runCli("vendor-group list").out()).contains("confirmed");
        assertThat(cluster.runCli("device show member-1").out()).doesNotContain("its group is suspended");
    }

    @Test
    void refusesASecondSpellingOfAGroup() throws IOException {
        String header = "device_id,region,device_type,rated_kw,connector,vendor_group\n";
        Path file = workDirectory.resolve("spelling.csv");
        cluster.runForJson("device import", Files.writeString(file, header + "elm-1,north,battery,5,other,Elm-1\n"));

        Files.writeString(file, header + "elm-2,north,battery,5,other,ELM 1\n");

        String expectedMessage = "line 2: vendor_group='ELM 1' is spelled 'Elm-1' in the registry";
        assertThat(List.of(
                        cluster.runCli("device import", file).err(),
                        cluster.runCli("vendor-group import", file).err()))
                .allSatisfy(message -> assertThat(message).contains(expectedMessage));
    }

    @Test
    void refusesInvalidConnectors() throws IOException {
        assertThat(cluster.runCli("device import", writeDeviceFile("typo,north,battery,5,acne"))
                        .err())
                .contains("acne", "connector add");
        assertThat(cluster.runCli("connector add acme --kind mqtt").err()).contains("already has kind=external");
        assertThat(cluster.runCli("connector add new --kind vendor_cloud").err())
                .contains("settings of connector=new");
        assertThat(cluster.runCli("connector add new --kind zigbee").err()).contains("--kind=zigbee must be one of");
        assertThat(cluster.runCli(
                                "connector add new --kind mqtt --base-port",
                                cluster.config.getNode("north-1").basePort())
                        .err())
                .contains("overlaps");
    }

    @Test
    void keepsAnExemptionPendingUntilItsReleaseIsConfirmed() throws IOException {
        importDevices(IntStream.range(0, DEVICE_COUNT)
                .mapToObj(index -> "charger-" + index + ",south,ev_charger,7,polled")
                .toArray(String[]::new));
        ConnectorLink link = startLink("polled-south-1", "south");
        var equipment = new Equipment();
        Queue<AttachedDevice> devices = new ConcurrentLinkedQueue<>();
        link.subscribeToEnrollments(profile -> devices.add(link.attachDevice(profile, equipment)));
        waitUntil(() -> devices.stream()
                        .filter(device -> device.findLastDirective().isPresent())
                        .count()
                == DEVICE_COUNT);
        waitUntil(() -> cluster.runCli("event create --region south --target-mw 0.05 --duration 1h --confirm")
                        .exitStatus()
                == 0);
        Predicate<AttachedDevice> isCurtailed =
                device -> device.findLastDirective().orElseThrow().isCurtailment();
        waitUntil(() -> devices.stream().anyMatch(isCurtailed));
        equipment.withholdsConfirmations = true;
        AttachedDevice device = devices.stream().filter(isCurtailed).findFirst().orElseThrow();
        var request = ExemptionRequest.ofDevices(
                ExemptionKind.EXEMPTION, List.of(device.getProfile().deviceId()), "medical");
        Function<String, OperationResponse> sendExemption = site -> {
            try (var client = OperatorClient.connectToSite(cluster.directory, site)) {
                return client.addExemption("exemption-at-" + site, request);
            }
        };

        for (String site : List.of("south", "center")) {
            waitUntil(() -> !String.valueOf(sendExemption.apply(site).detail()).contains("Delivery continues"));
            OperationResponse response = sendExemption.apply(site);
            assertThat(response.outcome()).isEqualTo(Outcome.PENDING);
            assertThat(response.pendingRegions()).containsExactly("south");
            assertThat(response.effectiveRegions()).doesNotContain("south");
        }
        for (String command : List.of("exemption list", "exemption list --site south")) {
            assertThat(cluster.runForJson(command).findValues("pending_regions"))
                    .as(command)
                    .isNotEmpty()
                    .allMatch(regions -> regions.toString().equals("[\"south\"]"));
        }
        assertThat(cluster.runCli("device import", writeDeviceFile("unrelated,south,battery,5,"))
                        .exitStatus())
                .isZero();
        assertThat(cluster.runCli(
                                "device import",
                                writeDeviceFile(device.getProfile().deviceId() + ",south,ev_charger,7,polled"))
                        .exitStatus())
                .isEqualTo(3);

        waitUntil(() -> !isCurtailed.test(device));
        device.setReachable(false);
        device.setExclusion("it has two outlets");
        device.confirmDirective(device.findDirective().orElseThrow());
        for (String site : List.of("south", "center")) {
            waitUntil(() -> sendExemption.apply(site).outcome() == Outcome.ACKNOWLEDGED);
        }
        waitUntil(() -> {
            awaitAnswer(() -> link.refreshDirectives(List.of(device)));
            return cluster.runCli("device show " + device.getProfile().deviceId())
                    .out()
                    .contains("it has two outlets");
        });
    }

    @Test
    void continuesAtAnotherProcessAndFollowsAMove() throws IOException {
        importDevices("roaming,north,ev_charger,7,other");
        ConnectorLink first = startLink("other-north-1", "north");
        ConnectorLink second = startLink("other-north-2", "north");
        DeviceProfile profile = logIn(first, "roaming", readKey("roaming")).orElseThrow();
        AttachedDevice earlier = first.attachDevice(profile, new Equipment());
        long boundaryMillis = Instant.now().truncatedTo(ChronoUnit.HOURS).toEpochMilli();
        var register = new MeterRegister(boundaryMillis, 1234, /* isInterpolated= */ false);
        awaitAnswer(() ->
                earlier.storeReadings(List.of(new Reading(boundaryMillis - 300_000, 500, 0, SequenceNumber.ZERO))));
        var futureRegister =
                new MeterRegister(boundaryMillis + Duration.ofDays(1).toMillis(), 1, /* isInterpolated= */ false);
        awaitAnswer(() -> earlier.mergeRegisters(RegisterSet.fromRegisters(List.of(register))));
        awaitAnswer(() -> earlier.mergeRegisters(RegisterSet.fromRegisters(List.of(futureRegister))));
        earlier.detachDevice();

        var equipment = new Equipment();
        AttachedDevice later = second.attachDevice(profile, equipment);
        assertThat(awaitAnswer(() -> later.mergeRegisters(RegisterSet.EMPTY)).listRegisters())
                .containsExactly(register);
        waitUntil(() -> later.findLastDirective().isPresent());
        long firstEpoch =
                later.findLastDirective().orElseThrow().sequenceNumber().epoch();
        cluster.runForJson("device move roaming --to south");
        waitUntil(() -> {
            awaitAnswer(() -> second.refreshDirectives(List.of(later)));
            return later.findLastDirective().orElseThrow().sequenceNumber().epoch() > firstEpoch;
        });
        assertThat(equipment.removedIds).isEmpty();

        cluster.runForJson("device rotate-key roaming");
        awaitAnswer(() -> second.refreshDirectives(List.of(later)));
        waitUntil(() -> equipment.removedIds.contains("roaming"));
    }

    private static ConnectorLink startLink(String processId, String region) {
        ClusterSecrets secrets = cluster.directory.getSecrets();
        var transport = new GrpcLinkTransport(new AdapterContext.CredentialFiles(
                secrets.getAuthorityCertificateFile(),
                secrets.getConnectorCertificateFile(processId),
                secrets.getConnectorKeyFile(processId),
                workDirectory));
        CLOSER.register(transport::close);
        var link = new ConnectorLink(
                cluster.config,
                region,
                transport,
                () -> CompletableFuture.completedFuture(Readiness.UNREACHABLE),
                SystemTimeSource.INSTANCE,
                new SimpleMeterRegistry());
        var tasks = new TaskRunner(NodeRuntime.SYSTEM, new SimpleMeterRegistry());
        CLOSER.register(tasks::closeAndWait);
        tasks.repeatTask("link", Duration.ofMillis(10), link::runOnce);
        return link;
    }

    private static Optional<DeviceProfile> logIn(ConnectorLink link, String deviceId, String password) {
        return awaitAnswer(() -> link.authenticateDevice(deviceId, password));
    }

    /** Repeats {@code request} while the cell is unavailable, as an adapter does. */
    private static <T> T awaitAnswer(Supplier<CompletableFuture<T>> request) {
        var answer = new AtomicReference<T>();
        waitUntil(() -> request.get()
                .thenAccept(answer::set)
                .handle((_, failure) -> failure == null)
                .join());
        return answer.get();
    }

    private static void waitUntil(Callable<Boolean> condition) {
        await().atMost(InProcessCluster.TIMEOUT)
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(500))
                .until(condition);
    }

    private static String readKey(String deviceId) throws IOException {
        Path file = workDirectory.resolve(UUID.randomUUID() + ".csv");
        assertThat(cluster.runCli("device credentials " + deviceId + " --output", file)
                        .exitStatus())
                .isZero();
        return Splitter.on(',').splitToList(Files.readAllLines(file).getLast()).get(1);
    }

    private static void importDevices(String... rows) throws IOException {
        cluster.runForJson("device import", writeDeviceFile(rows));
    }

    private static Path writeDeviceFile(String... rows) throws IOException {
        return Files.writeString(
                Files.createTempFile(workDirectory, "devices", ".csv"),
                "device_id,region,device_type,rated_kw,connector\n" + String.join("\n", rows) + "\n");
    }
}
