package io.gridshed.cli.cluster;

import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Marks a site's only voter for removal by {@code log set-members}. It stays in cluster.yaml until then, because its
 * replacement and that command know no other source of the logs.
 */
public final class PendingReplacement {
    private PendingReplacement() {}

    static void markNode(ClusterDirectory directory, NodeConfig node) throws IOException {
        Files.writeString(getMarkerFile(directory, node), "");
    }

    public static Optional<NodeConfig> findMarkedVoter(ClusterDirectory directory, ClusterConfig config, String site) {
        return config.getVoters(site).stream()
                .filter(voter -> config.getVoters(site).size() > 1 && Files.exists(getMarkerFile(directory, voter)))
                .findFirst();
    }

    public static void deleteMark(ClusterDirectory directory, NodeConfig node) throws IOException {
        Files.delete(getMarkerFile(directory, node));
    }

    private static Path getMarkerFile(ClusterDirectory directory, NodeConfig node) {
        return directory.resolvePath(node.id() + ".replaced");
    }
}
