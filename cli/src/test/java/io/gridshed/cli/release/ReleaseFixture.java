package io.gridshed.cli.release;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ObjectArrays;
import com.google.common.io.MoreFiles;
import io.gridshed.cli.operator.InProcessCluster;
import io.gridshed.cli.operator.InProcessCluster.Output;
import io.gridshed.cli.operator.OffsetTimeSource;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.config.RegionConfig;
import io.gridshed.registry.time.TimeSource;
import io.gridshed.replication.DurableFiles;
import io.gridshed.server.cluster.SecretGenerator;
import io.gridshed.server.node.SystemTimeSource;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;

/** An unpacked archive of {@code write-fixture.sh}, with free ports and unexpired certificates. */
final class ReleaseFixture {
    private final Path dataDirectory;
    private final ClusterConfig config;
    private final ClusterSecrets secrets;
    private final Instant stopTime;
    private final TimeSource timeSource;

    ReleaseFixture(String release, Path directory) throws IOException {
        try (FileSystem archive = FileSystems.newFileSystem(Path.of("src/test/fixtures", release + ".zip"))) {
            for (Path entry : DurableFiles.listTree(archive.getPath(""))) {
                if (Files.isRegularFile(entry)) {
                    Path file = directory.resolve(entry.toString());
                    MoreFiles.createParentDirectories(file);
                    Files.setPosixFilePermissions(
                            Files.copy(entry, file), PosixFilePermissions.fromString("rw-------"));
                }
            }
        }
        stopTime =
                Instant.parse(Files.readString(directory.resolve("stop-time")).strip());
        timeSource = new OffsetTimeSource(stopTime.plusSeconds(1).toEpochMilli() - System.currentTimeMillis());
        dataDirectory = directory.resolve("cluster");
        ClusterDirectory cluster = ClusterDirectory.locateCluster(dataDirectory);
        ClusterConfig stored = cluster.readConfig();
        ClusterConfig layout = InProcessCluster.createConfig(
                stored.regions().stream().map(RegionConfig::name).toList(),
                stored.regions().getFirst().timeZone(),
                stored.readingIntervalS());
        // With the version of the logged topology, the file's ports count.
        config = stored.withNodes(layout.nodes())
                .withSettings(ClusterConfig.CENTER, layout.settings().get(ClusterConfig.CENTER));
        Files.delete(cluster.configFile());
        cluster.writeConfig(config);
        secrets = cluster.getSecrets();
        SecretGenerator.addAuthority(secrets, Instant.now());
        for (NodeConfig node : config.nodes()) {
            SecretGenerator.issueNodeCertificate(secrets, node, Instant.now());
        }
    }

    Path getDataDirectory() {
        return dataDirectory;
    }

    Instant getStopTime() {
        return stopTime;
    }

    /** The nodes' clocks continue from {@link #getStopTime}, so that the fixture's last event is still running. */
    InProcessCluster startCluster() throws IOException {
        var cluster = new InProcessCluster(dataDirectory, timeSource);
        cluster.awaitRegions();
        return cluster;
    }

    /** The nodes use the host's clock, as the restore did. */
    InProcessCluster startRestoredCluster() throws IOException {
        var cluster = new InProcessCluster(dataDirectory, SystemTimeSource.INSTANCE);
        for (RegionConfig region : config.regions()) {
            await().atMost(InProcessCluster.TIMEOUT)
                    .until(
                            () -> runCli(
                                    "region rebuild --old-nodes-retired --exemptions-reconciled --scheduled-events keep",
                                    region.name()),
                            output -> output.exitStatus() == 0);
        }
        cluster.awaitRegions();
        return cluster;
    }

    Output runCli(String command, Object... arguments) {
        return InProcessCluster.runOffline(
                command, ObjectArrays.concat(arguments, (Object) ("--data-dir=" + dataDirectory)));
    }

    Output sendRequest(String site, String path, String... curlOptions) throws IOException, InterruptedException {
        return InProcessCluster.runCurl(secrets, config.getNode(site + "-1"), path, curlOptions);
    }

    /** Returns the body of a GET request that must succeed. */
    byte[] readResponse(String site, String path) throws IOException, InterruptedException {
        Output output = sendRequest(site, path, "--oauth2-bearer", secrets.readAdministratorToken());
        assertThat(output.exitStatus()).as("%s: %s", path, output).isEqualTo(200);
        return output.out().getBytes(UTF_8);
    }
}
