package io.gridshed.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import io.gridshed.cli.Main;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.KeyFiles;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.dispatch.DispatchSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeploymentCommandsTest {
    @TempDir
    private Path directory;

    private ClusterDirectory cluster;
    private final StringWriter errors = new StringWriter();

    @BeforeEach
    void initializeCluster() {
        cluster = ClusterDirectory.locateCluster(directory.resolve("admin"));
        assertThat(runCli("cluster init --hosts center=a,b,c --hosts north=a,d,e"))
                .isEqualTo(2);
        String command = "cluster init --time-zone UTC --hosts center=a,b,c --hosts north=a,d,e";
        for (String archive : List.of(" --archive file:relative", " --archive ftp://a/b", " --archive s3://bucket")) {
            assertThat(runCli(command + archive)).as(archive).isEqualTo(2);
        }
        assertThat(runCli(command + " --archive " + directory.resolve("archive").toUri()))
                .isZero();
    }

    @Test
    void bundlesOtherHostsOnlyWithAnArchiveLocation() {
        cluster = ClusterDirectory.locateCluster(directory.resolve("without-archive"));
        assertThat(runCli("cluster init --time-zone UTC --hosts center=a --hosts north=b"))
                .isZero();

        assertThat(runCli("cluster bundle --output " + directory.resolve("bundles")))
                .isEqualTo(2);
    }

    @Test
    void givesANodeOnlyItsOwnSecretsAndMovesItsLogsOnce() throws IOException {
        Path bundle = directory.resolve("bundles/north-2");
        Files.writeString(cluster.getSecrets().directory().resolve("operator.secret"), "secret");
        cluster.writeConfig(cluster.readConfig()
                .withSettings("openadr", Map.of("servers", List.of(Map.of("client_secret_file", "operator.secret")))));

        assertThat(runCli("cluster bundle --with-logs --output " + directory.resolve("bundles")))
                .isZero();

        try (Stream<Path> files = Files.list(bundle.resolve("secrets"))) {
            assertThat(files.map(file -> file.getFileName().toString()))
                    .containsExactlyInAnyOrder(
                            "ca.pem",
                            "node-north-2.pem",
                            "node-north-2-key.pem",
                            "device-secret",
                            "backup-secret",
                            "token-verification-keys",
                            "results-key.pem",
                            "results-public.pem");
        }
        assertThat(Files.getPosixFilePermissions(bundle.resolve("secrets/device-secret")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThat(directory.resolve("bundles/center-1/secrets/operator.secret"))
                .hasContent("secret");
        assertThat(bundle.resolve("nodes/north-2/control-log/initialized")).exists();
        assertThat(runCli("cluster bundle --with-logs --output " + directory.resolve("again")))
                .isEqualTo(2);
        assertThat(directory.resolve("again")).doesNotExist();
    }

    @Test
    void givesACellsNodeNoSecretThatIssuesTokens() {
        runCli("cluster bundle --output " + directory.resolve("bundles"));

        assertThat(directory.resolve("bundles/north-2/secrets/token-secret")).doesNotExist();
    }

    @Test
    void replacesANodeWithoutCreatingLogsOrReusingItsIdentifier() {
        assertThat(runCli("cluster add-node north-4 --site north --host b --replace north-3"))
                .isZero();

        ClusterConfig config = cluster.readConfig();
        assertThat(config.getSiteNodes("north"))
                .extracting(NodeConfig::id)
                .containsExactly("north-1", "north-2", "north-4");
        assertThat(cluster.getSecrets().getNodeCertificateFile("north-4")).exists();
        assertThat(cluster.getNodeDirectory("north-4")).doesNotExist();
        for (String arguments : List.of(
                "north-3 --site north --host f",
                "../x --site north --host f",
                "x --site north --host a --base-port 7403",
                "x --site north --host f --replace center-1",
                "x --site nowhere --host f")) {
            assertThat(runCli("cluster add-node " + arguments)).as(arguments).isEqualTo(2);
        }
        assertThat(cluster.readConfig()).isEqualTo(config);
    }

    @Test
    void trustsBothAuthoritiesUntilEveryCertificateIsReissued() {
        Path authorityFile = cluster.getSecrets().getAuthorityCertificateFile();
        X509Certificate previous = KeyFiles.readCertificates(authorityFile).getFirst();

        assertThat(runCli("certificate add-authority")).isZero();
        assertThat(KeyFiles.readCertificates(authorityFile)).hasSize(2).contains(previous);
        assertThat(runCli("certificate add-authority")).isEqualTo(2);
        assertThat(runCli("certificate issue --site center")).isZero();
        assertThat(runCli("certificate retire-authority")).isEqualTo(2);
        assertThat(errors.toString()).contains("node-north-1.pem is signed by the previous authority");
        assertThat(runCli("certificate issue --site north")).isZero();
        assertThat(runCli("certificate retire-authority")).isZero();

        List<X509Certificate> authorities = KeyFiles.readCertificates(authorityFile);
        assertThat(authorities).hasSize(1).doesNotContain(previous);
        X509Certificate node = KeyFiles.readCertificates(cluster.getSecrets().getNodeCertificateFile("north-1"))
                .getFirst();
        assertThatCode(() -> node.verify(authorities.getFirst().getPublicKey())).doesNotThrowAnyException();
    }

    @Test
    void takesTheReadingIntervalAndSettingsFromAScenario() throws IOException {
        cluster = ClusterDirectory.locateCluster(directory.resolve("from-scenario"));
        Path scenarioFile = directory.resolve("scenario.yaml");
        String command = "cluster init --hosts center=a --hosts north=b --scenario " + scenarioFile + " --archive "
                + directory.resolve("archive").toUri();
        String scenario = Resources.toString(
                Resources.getResource("io/gridshed/cli/scenario/leader-loss.yaml"), StandardCharsets.UTF_8);

        Files.writeString(scenarioFile, scenario.replace("round_interval", "round_intervall"));
        assertThat(runCli(command)).isEqualTo(2);
        assertThat(errors.toString()).contains("round_intervall");
        assertThat(cluster.configFile()).doesNotExist();

        Files.writeString(scenarioFile, scenario);
        assertThat(runCli(command)).isZero();
        ClusterConfig config = cluster.readConfig();
        assertThat(config.readingIntervalS()).isEqualTo(5);
        assertThat(config.getSettings("dispatch", DispatchSettings.class, DispatchSettings.DEFAULT)
                        .roundInterval())
                .isEqualTo(Duration.ofSeconds(5));
    }

    private int runCli(String command) {
        return Main.createCommandLine()
                .setOut(new PrintWriter(new StringWriter()))
                .setErr(new PrintWriter(errors, true))
                .execute(Splitter.on(' ')
                        .splitToStream(
                                command + " --data-dir " + cluster.configFile().getParent())
                        .toArray(String[]::new));
    }
}
