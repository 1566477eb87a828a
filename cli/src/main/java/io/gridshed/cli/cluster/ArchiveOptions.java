package io.gridshed.cli.cluster;

import static java.util.Objects.requireNonNullElse;

import io.gridshed.archive.LogArchive;
import io.gridshed.archive.ObjectStore;
import io.gridshed.client.config.ArchiveSettings;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.files.format.Checks;
import io.gridshed.server.archive.ArchiveLocations;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.server.cluster.SecretGenerator;
import io.gridshed.server.node.LogKind;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that give a new cluster its archive, as a picocli mixin. */
final class ArchiveOptions {
    @Option(
            names = "--archive",
            paramLabel = "URL",
            description =
                    "Where every voter archives its logs: file:/PATH, or s3://BUCKET/PREFIX?endpoint=URL&region=NAME (default for a local cluster: archive/ in its data directory).")
    private @Nullable String url;

    @Option(
            names = "--archive-credentials",
            paramLabel = "FILE",
            description = "For s3: a YAML file with access_key_id and secret_access_key.")
    private @Nullable Path credentialsFile;

    /** Checks the options before anything is written. */
    void initializeCluster(ClusterDirectory directory, ClusterConfig config, PrintWriter warnings) throws IOException {
        Checks.checkInput(
                (url != null && ArchiveLocations.needsCredentials(url)) == (credentialsFile != null),
                "--archive s3:... and --archive-credentials need each other");
        if (url == null) {
            if (ArchiveLocations.lacksSharedLocation(config)) {
                warnings.println(
                        "Without --archive, these nodes can run only from this directory. Set settings.archive.url in cluster.yaml before 'gridshed cluster bundle'.");
            }
            ClusterInitializer.initializeCluster(directory, config);
            return;
        }
        Path storedCredentialsFile = directory.getSecrets().getArchiveCredentialsFile();
        try (ObjectStore store =
                ArchiveLocations.openStore(url, requireNonNullElse(credentialsFile, storedCredentialsFile))) {
            Checks.checkInput(
                    new LogArchive(store, List.of(), ClusterConfig.CENTER, LogKind.CENTER.getLogName()).isEmpty(),
                    "--archive=" + url + " already holds the archive of a cluster");
        }
        ClusterInitializer.initializeCluster(
                directory, config.withSettings(ArchiveSettings.SECTION, new ArchiveSettings(url)));
        if (credentialsFile != null) {
            SecretGenerator.writeSecret(storedCredentialsFile, Files.readString(credentialsFile));
        }
    }
}
