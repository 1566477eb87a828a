package io.gridshed.cli.common;

import io.gridshed.client.config.ClusterDirectory;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --data-dir} option, as a picocli mixin. */
public final class DataDirectoryOption {
    @Option(
            names = "--data-dir",
            paramLabel = "DIR",
            defaultValue = "${env:GRIDSHED_DATA_DIR:-gridshed-data}",
            description = "The directory with cluster.yaml and secrets (default: GRIDSHED_DATA_DIR, or gridshed-data).")
    private Path path = Path.of("");

    public ClusterDirectory getClusterDirectory() {
        return ClusterDirectory.locateCluster(path);
    }
}
