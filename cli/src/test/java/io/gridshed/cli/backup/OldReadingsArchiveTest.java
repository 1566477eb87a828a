package io.gridshed.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.gridshed.archive.FileArchive;
import io.gridshed.cell.readings.OldReadings;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.server.cluster.ClusterLayout;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OldReadingsArchiveTest {
    @TempDir
    private Path directory;

    @Test
    void countsOnlyMissingFilesWhoseLossWasNotAccepted() throws IOException {
        var cluster = ClusterDirectory.locateCluster(directory.resolve("cluster"));
        ClusterInitializer.initializeCluster(
                cluster, new ClusterLayout(List.of("north"), ZoneOffset.UTC, 1, 1, 0, 300).createConfigOnFreePorts());
        var acceptedFile = new FileArchive.StoredFile("partitions/1", ByteString.copyFromUtf8("a".repeat(32)), 1);
        var otherFile = new FileArchive.StoredFile("partitions/1", ByteString.copyFromUtf8("b".repeat(32)), 1);
        var oldReadings = new OldReadings(List.of(acceptedFile, otherFile), true);
        try (var location = OldReadingsArchive.openArchive(cluster, new PrintWriter(Writer.nullWriter()))) {
            assertThat(location.repairFiles("north", oldReadings, OldReadingsArchive.NO_SOURCE))
                    .hasSize(2);

            location.acceptLosses("north", new OldReadings(List.of(acceptedFile), true));

            assertThat(location.repairFiles("north", oldReadings, OldReadingsArchive.NO_SOURCE))
                    .hasSize(1);
            assertThat(location.exportFiles("north", oldReadings, directory.resolve("export.zip")))
                    .isOne();
        }
    }
}
