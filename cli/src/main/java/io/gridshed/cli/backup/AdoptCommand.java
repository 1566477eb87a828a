package io.gridshed.cli.backup;

import static java.util.Objects.requireNonNullElse;

import io.gridshed.archive.ObjectStore;
import io.gridshed.cell.readings.OldReadings;
import io.gridshed.cli.common.DataDirectoryOption;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.operator.ArchiveStatus;
import io.gridshed.files.format.Checks;
import io.gridshed.server.archive.ArchiveLocations;
import io.gridshed.server.archive.ClusterArchive;
import io.gridshed.server.node.LogKind;
import io.gridshed.server.node.SystemTimeSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code gridshed archive adopt}. */
@Command(
        name = "adopt",
        description = "Copy the old readings that the configured location lacks, and let the nodes move more there.")
final class AdoptCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Mixin
    private DataDirectoryOption dataDirectory;

    @Option(
            names = "--from",
            paramLabel = "SOURCE",
            description = "The URL of an earlier location or of a copy, or a backup's directory.")
    private @Nullable String source;

    @Option(
            names = "--from-credentials",
            paramLabel = "FILE",
            description = "For s3: the source's credentials (default: those of the configured location).")
    private @Nullable Path credentialsFile;

    @Option(names = "--accept-data-loss", description = "Adopt the location although old readings stay missing.")
    private boolean acceptsDataLoss;

    @Override
    public Integer call() throws IOException {
        ClusterDirectory cluster = dataDirectory.getClusterDirectory();
        boolean isComplete = true;
        try (var location =
                OldReadingsArchive.openArchive(cluster, command.commandLine().getErr())) {
            checkRegionsAreWriting(location.archive());
            for (String region : location.archive().config().getCellNames()) {
                OldReadings oldReadings = location.listOldReadings(region);
                List<String> defects = copyFiles(location, region, oldReadings);
                if (!defects.isEmpty()) {
                    command.commandLine().getErr().println(OldReadingsArchive.describeDefects(region, defects));
                    if (acceptsDataLoss) {
                        location.acceptLosses(region, oldReadings);
                    }
                }
                if (defects.isEmpty() || acceptsDataLoss) {
                    location.archive().openFiles(region).createMarker();
                    command.commandLine().getOut().println("The location is now that of the old readings of " + region);
                } else {
                    isComplete = false;
                }
            }
        }
        return isComplete ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
    }

    /** Only then is this directory the one that the nodes see, and its list of files the present one. */
    private static void checkRegionsAreWriting(ClusterArchive archive) {
        for (ArchiveStatus.Log log :
                archive.readStatus(SystemTimeSource.INSTANCE).logs()) {
            Checks.checkInput(
                    !log.log().equals(LogKind.READINGS.getLogName()) || log.state() == ArchiveStatus.State.CURRENT,
                    "site=%s does not write to the configured location yet. Restart its nodes, and wait for 'gridshed archive status'."
                            .formatted(log.site()));
        }
    }

    private List<String> copyFiles(OldReadingsArchive location, String region, OldReadings oldReadings)
            throws IOException {
        if (source == null) {
            return location.repairFiles(region, oldReadings, OldReadingsArchive.NO_SOURCE);
        }
        if (!source.startsWith("file:") && !ArchiveLocations.needsCredentials(source)) {
            var _ = BackupManifest.readManifest(Path.of(source));
            return location.repairFromBackup(region, oldReadings, Path.of(source));
        }
        try (ObjectStore store = ArchiveLocations.openStore(
                source,
                requireNonNullElse(
                        credentialsFile, location.cluster().getSecrets().getArchiveCredentialsFile()))) {
            return location.repairFiles(region, oldReadings, store);
        }
    }
}
