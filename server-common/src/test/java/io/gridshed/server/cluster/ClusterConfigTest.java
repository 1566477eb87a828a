package io.gridshed.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.files.format.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.ZoneId;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterConfigTest {
    private static final ClusterConfig CONFIG =
            new ClusterLayout(List.of("north"), ZoneId.of("America/Chicago"), 1, 1, 1, 300).createConfig(7400);

    record ExampleSettings(int batchSize, String mode) {}

    @TempDir
    private Path dataDirectory;

    @Test
    void initializesOnceWithOwnerOnlySecrets() throws IOException {
        var directory = ClusterDirectory.locateCluster(dataDirectory);

        ClusterInitializer.initializeCluster(directory, CONFIG);

        assertThat(directory.readConfig()).isEqualTo(CONFIG);
        try (Stream<Path> files = Files.list(directory.getSecrets().directory())) {
            assertThat(files)
                    .isNotEmpty()
                    .allSatisfy(file -> assertThat(Files.getPosixFilePermissions(file))
                            .isEqualTo(PosixFilePermissions.fromString("rw-------")));
        }
        byte[] deviceSecret =
                directory.getSecrets().readDeviceSecrets().getLast().bytes();
        assertThatThrownBy(() -> ClusterInitializer.initializeCluster(directory, CONFIG))
                .hasMessageContaining("already exists");
        assertThat(directory.getSecrets().readDeviceSecrets().getLast().bytes()).isEqualTo(deviceSecret);
    }

    @Test
    void givesARepeatedHostTheNextPorts() {
        ClusterConfig config = new ClusterLayout(List.of("north"), ZoneId.of("UTC"), 3, 3, 1, 300)
                .createConfigOnHosts(
                        Map.of("center", List.of("a"), "north", List.of("b")), Map.of("north", List.of("b")), 7400);

        assertThat(config.getSiteNodes("north"))
                .containsExactly(
                        new NodeConfig("north-1", "north", NodeConfig.Role.VOTER, "b", "0.0.0.0", "b", 7400),
                        new NodeConfig("north-2", "north", NodeConfig.Role.NON_VOTER, "b", "0.0.0.0", "b", 7407));
    }

    @ParameterizedTest
    @CsvSource({"::1", "[::1]"})
    void acceptsAnIpv6AddressWithOrWithoutBrackets(String host) {
        var node = new NodeConfig("north-1", "north", NodeConfig.Role.VOTER, host, "::", host, 7400);

        assertThat(node.host()).isEqualTo("::1");
        assertThat(node.getOperatorUri()).hasToString("https://[::1]:7400");
    }

    @ParameterizedTest
    @CsvSource({"grid_north_1", "north.grid.test.", "north..test", "-north", "north-.test", "10.0.1"})
    void refusesAHostNameThatTlsRejects(String host) {
        assertThatThrownBy(() -> new NodeConfig("north-1", "north", NodeConfig.Role.VOTER, host, "::", "::1", 7400))
                .hasMessageContaining("host='" + host + "' is not valid in TLS");
    }

    @Test
    void refusesANodeListThatExceedsOneDatagram() {
        var layout = new ClusterLayout(List.of("north"), ZoneId.of("UTC"), 1, 1, 0, 300);
        List<String> hosts = Collections.nCopies(20, "n".repeat(51));

        assertThatThrownBy(() ->
                        layout.createConfigOnHosts(Map.of("center", List.of("a"), "north", hosts), Map.of(), 7400))
                .hasMessageContainingAll("region north", "use shorter public_host values");
    }

    @Test
    void mergesSettingsOverTheirDefaults() {
        var defaults = new ExampleSettings(10, "fast");

        assertThat(CONFIG.withSettings("gateway", Map.of("batch_size", 3))
                        .getSettings("gateway", ExampleSettings.class, defaults))
                .isEqualTo(new ExampleSettings(3, "fast"));
        assertThatThrownBy(() -> CONFIG.withSettings("gateway", Map.of("size", 3))
                        .getSettings("gateway", ExampleSettings.class, defaults))
                .hasMessageContainingAll("settings.gateway", "unknown key 'size'", "batch_size");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            format_version: 2       | format_version: 3      | format_version=3 is not supported
            reading_interval_s: 300 | reading_interval_s: 7  | reading_interval_s=7 must divide 3600
            id: north-2             | id: north-1            | node north-1 is listed twice
            site: north             | site: south            | site=south is not listed
            base_port: 7400         | base_port: 65535       | base_port=65535
            public_host: 127.0.0.1  | public_host: n1:7400   | without a port
            America/Chicago         | Mars/Olympus           | regions[0].time_zone
            """)
    void namesTheCauseOfAnInvalidFile(String original, String replacement, String expectedMessage) throws IOException {
        var directory = ClusterDirectory.locateCluster(dataDirectory);
        directory.writeConfig(CONFIG);
        Files.writeString(
                directory.configFile(), Files.readString(directory.configFile()).replace(original, replacement));

        assertThatThrownBy(directory::readConfig)
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContainingAll("cluster.yaml", expectedMessage);
    }
}
