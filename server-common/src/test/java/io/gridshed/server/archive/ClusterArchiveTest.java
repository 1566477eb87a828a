package io.gridshed.server.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.archive.DirectoryStore;
import io.gridshed.archive.LogRestorer;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.operator.ArchiveStatus;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.node.LogKind;
import io.gridshed.server.node.SystemTimeSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterArchiveTest {
    private final Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);

    @TempDir
    private Path directory;

    private ClusterArchive archive;

    /** The writer's clock is an hour ahead. */
    @BeforeEach
    void archiveControlLog() throws IOException {
        ClusterConfig config = new ClusterLayout(List.of("north"), ZoneOffset.UTC, 1, 1, 0, 300).createConfig(7000);
        ClusterDirectory cluster = ClusterDirectory.locateCluster(directory.resolve("cluster"));
        ClusterInitializer.initializeCluster(cluster, config);
        archive = new ClusterArchive(new DirectoryStore(directory.resolve("archive")), config, cluster.getSecrets());
        var _ = LogRestorer.openArchive(archive.openLog("north", LogKind.CONTROL))
                .startGeneration(
                        Files.createDirectory(directory.resolve("snapshot")),
                        1,
                        now.plus(Duration.ofHours(1)).toEpochMilli());
        Files.setLastModifiedTime(
                directory.resolve("archive/north/control/records/0000000000000000001"),
                FileTime.from(now.minus(Duration.ofMinutes(1))));
    }

    @Test
    void takesNoTimeFromTheFutureForProofThatASiteIsAlive() {
        assertControlLogIsStale();
    }

    @Test
    void reportsARegionsLogsWithOnlyTheCentersSecret() throws IOException {
        Files.writeString(archive.secrets().getBackupSecretFile(), "ab".repeat(32) + " for center\n");

        assertControlLogIsStale();
    }

    private void assertControlLogIsStale() {
        ArchiveStatus.Log log =
                archive.readStatus(SystemTimeSource.INSTANCE).logs().get(1);
        assertThat(log.state()).isEqualTo(ArchiveStatus.State.STALE);
        assertThat(log.writtenAt()).isEqualTo(now.minus(Duration.ofMinutes(1)));
    }
}
