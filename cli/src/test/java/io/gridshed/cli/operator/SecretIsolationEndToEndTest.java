package io.gridshed.cli.operator;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import io.gridshed.archive.DirectoryStore;
import io.gridshed.archive.LogArchive;
import io.gridshed.archive.LogRestorer;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.config.KeyFiles;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.config.NodePort;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.protocol.credential.DeviceKeyDeriver;
import io.gridshed.protocol.credential.Secret;
import io.gridshed.server.auth.TokenAuthority;
import io.gridshed.server.node.SystemTimeSource;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Signature;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Runs each node from its own bundle, and checks what the files of south's node can and cannot do. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SecretIsolationEndToEndTest {
    private Path directory;
    private InProcessCluster cluster;
    private ClusterSecrets south;

    @BeforeAll
    void startCluster(@TempDir Path temporaryDirectory) throws IOException {
        directory = temporaryDirectory;
        cluster = new InProcessCluster(directory.resolve("cluster"));
        cluster.close();
        runCommand("cluster bundle --with-logs --output", directory.resolve("bundles"));
        for (String site : cluster.config.getSiteNames()) {
            startBundle(site);
        }
        cluster.awaitRegions();
        south = getBundle("south").getSecrets();
        cluster.runForJson("device import", Files.writeString(directory.resolve("devices.csv"), """
                device_id,region,device_type,rated_kw
                northern,north,battery,5
                moved,north,battery,5
                rotated,south,battery,5
                southern,south,battery,5
                """));
        cluster.runForJson("device move moved --to south");
    }

    @AfterAll
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void issuesNoToken() throws IOException {
        var issuer = new TokenAuthority(getBundle("center").getSecrets().readTokenSecrets());
        for (String site : cluster.config.getSiteNames()) {
            readHealth(site, issuer);
            for (Secret secret : listCandidateSecrets()) {
                assertThatThrownBy(() -> readHealth(site, new TokenAuthority(List.of(secret))))
                        .hasMessageContaining("not issued by this cluster");
            }
        }
    }

    @Test
    void yieldsOnlyTheKeysOfItsOwnDevices() throws IOException {
        assertThat(deriveCandidateKeys("southern")).contains(exportKey("southern"));
        assertThat(deriveCandidateKeys("northern")).doesNotContain(exportKey("northern"));
        assertThat(findKeysInSouth(List.of(exportKey("moved"), exportKey("northern"), exportKey("southern"))))
                .containsExactly(exportKey("moved"));
        assertThat(isLoginAccepted("north", "northern", exportKey("northern"))).isTrue();
        assertThat(isLoginAccepted(
                        "north", "northern", deriveCandidateKeys("northern").getFirst()))
                .isFalse();
    }

    @Test
    void derivesARotatedKeyFromTheSecretOfThePresentRegion() throws IOException {
        cluster.runForJson("device move rotated --to north");
        String earlierKey = exportKey("rotated");
        assertThat(isLoginAccepted("north", "rotated", earlierKey)).isTrue();

        cluster.runForJson("device rotate-key rotated");

        assertThat(isLoginAccepted("north", "rotated", earlierKey)).isFalse();
        assertThat(isLoginAccepted("north", "rotated", exportKey("rotated"))).isTrue();
        assertThat(deriveCandidateKeys("rotated")).contains(earlierKey).doesNotContain(exportKey("rotated"));
    }

    @Test
    void keepsAMovedDevicesKeyWithoutTheCenterAndThroughARebuild() throws IOException {
        String key = exportKey("moved");
        cluster.stopSite("center");
        cluster.stopSite("south");
        startBundle("south");
        await().atMost(InProcessCluster.TIMEOUT).ignoreExceptions().until(() -> isLoginAccepted("south", "moved", key));

        startBundle("center");
        cluster.stopSite("south");
        Path nodeDirectory = getBundle("south").getNodeDirectory("south-1");
        MoreFiles.deleteRecursively(nodeDirectory);
        MoreFiles.deleteRecursively(cluster.directory.resolvePath("archive/south"));
        runCommand("region init-cell south");
        Files.move(cluster.directory.getNodeDirectory("south-1"), nodeDirectory);
        startBundle("south");
        await().atMost(InProcessCluster.TIMEOUT)
                .untilAsserted(() -> runCommand("region rebuild south --old-nodes-retired --exemptions-reconciled"));
        cluster.awaitRegions();

        assertThat(isLoginAccepted("south", "moved", key)).isTrue();
    }

    @Test
    void signsForNoOtherSite() throws IOException, GeneralSecurityException {
        cluster.runForJson("event create --target-mw 1 --duration 1h --confirm --event-id E1 --region north");
        cluster.runForJson("event cancel E1");
        String hash = cluster.runForJson("results request E1").at("/event/hash").asText();
        Path export = directory.resolve("export");
        cluster.runForJson("results export E1 --output", export);
        Supplier<String> auditExport = () -> InProcessCluster.runOffline(
                        "results audit", export, "--newest-hash", hash, "--public-key", south.getResultsPublicKeyFile())
                .out();
        assertThat(auditExport.get()).startsWith("PASSED");

        List<Path> signatureFiles = listFiles(export).stream()
                .filter(file -> file.endsWith("manifest.sig"))
                .toList();
        assertThat(signatureFiles).hasSizeGreaterThanOrEqualTo(2);
        for (Path file : signatureFiles) {
            byte[] original = Files.readAllBytes(file);
            Signature signer = Signature.getInstance("Ed25519");
            signer.initSign(south.readResultsKey("south"));
            signer.update(Files.readAllBytes(file.resolveSibling("manifest.json")));
            Files.write(file, signer.sign());

            assertThat(auditExport.get()).startsWith("FAILED").contains("is signed by site=south");
            Files.write(file, original);
        }
    }

    @Test
    void readsNoOtherSitesArchive() throws IOException {
        var store = new DirectoryStore(cluster.directory.resolvePath("archive"));
        List<byte[]> secrets = listCandidateSecrets().stream()
                .map(secret -> secret.deriveSecret("north").bytes())
                .toList();

        await().atMost(InProcessCluster.TIMEOUT)
                .untilAsserted(() -> assertThatThrownBy(
                                () -> LogRestorer.openArchive(new LogArchive(store, secrets, "north", "control")))
                        .hasMessageContaining("backup-secret"));
        LogRestorer.openArchive(new LogArchive(store, secrets, "south", "control"));
    }

    private void readHealth(String site, TokenAuthority issuer) {
        try (OperatorClient client =
                cluster.createClient(site, issuer.issueToken(TokenAuthority.INITIAL_ADMINISTRATOR))) {
            client.getHealth();
        }
    }

    /** Lists every secret in south's bundle, both as a shared one and as a root. */
    private List<Secret> listCandidateSecrets() throws IOException {
        return listFiles(south.directory()).stream()
                .flatMap(file -> Pattern.compile("\\p{XDigit}{64}")
                        .matcher(KeyFiles.readText(file))
                        .results())
                .map(match -> HexFormat.of().parseHex(match.group()))
                .flatMap(bytes ->
                        Stream.of(new Secret(bytes, Secret.Scope.SHARED), new Secret(bytes, Secret.Scope.ROOT)))
                .toList();
    }

    private List<String> deriveCandidateKeys(String deviceId) throws IOException {
        return listCandidateSecrets().stream()
                .map(secret -> new DeviceKeyDeriver(List.of(secret)))
                .flatMap(deriver -> IntStream.range(0, 2 * DeviceKeyDeriver.MAX_REGION_COUNT)
                        .mapToObj(generation -> deriver.deriveKey(deviceId, generation)))
                .map(HexFormat.of()::formatHex)
                .toList();
    }

    private Set<String> findKeysInSouth(List<String> keys) throws IOException {
        cluster.stopSite("south");
        Set<String> storedKeys = new HashSet<>();
        for (Path file : listFiles(directory.resolve("bundles/south-1"))) {
            byte[] content = Files.readAllBytes(file);
            keys.stream()
                    .filter(key -> Bytes.indexOf(content, HexFormat.of().parseHex(key)) >= 0)
                    .forEach(storedKeys::add);
        }
        startBundle("south");
        cluster.awaitRegions();
        return storedKeys;
    }

    private boolean isLoginAccepted(String region, String deviceId, String key) throws IOException {
        var encoder = new EmbeddedChannel(MqttEncoder.INSTANCE);
        encoder.writeOutbound(MqttMessageBuilders.connect()
                .clientId(deviceId)
                .cleanSession(true)
                .keepAlive(60)
                .username(deviceId)
                .password(key.getBytes(US_ASCII))
                .build());
        ByteBuf packet = encoder.readOutbound();
        NodeConfig node = cluster.config.getNode(region + "-1");
        try (Socket socket = KeyFiles.createClientContext(south.getAuthorityCertificateFile())
                .getSocketFactory()
                .createSocket(node.publicHost(), node.getPort(NodePort.MQTT))) {
            socket.setSoTimeout((int) InProcessCluster.TIMEOUT.toMillis());
            socket.getOutputStream().write(ByteBufUtil.getBytes(packet));
            return Arrays.equals(socket.getInputStream().readNBytes(4), new byte[] {0x20, 2, 0, 0});
        } finally {
            packet.release();
        }
    }

    private String exportKey(String deviceId) throws IOException {
        Path file = Files.createTempDirectory(directory, "credentials").resolve("credentials.csv");
        runCommand("device credentials", deviceId, "--output", file);
        return Files.readAllLines(file).getLast().split(",", -1)[1];
    }

    private void runCommand(String command, Object... moreArguments) {
        InProcessCluster.Output output = cluster.runCli(command, moreArguments);
        assertThat(output.exitStatus()).as("%s", output).isZero();
    }

    private void startBundle(String site) throws IOException {
        cluster.startSite(site, SystemTimeSource.INSTANCE, getBundle(site));
    }

    private ClusterDirectory getBundle(String site) {
        return ClusterDirectory.locateCluster(directory.resolve("bundles/" + site + "-1"));
    }

    private static List<Path> listFiles(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.filter(Files::isRegularFile).toList();
        }
    }
}
