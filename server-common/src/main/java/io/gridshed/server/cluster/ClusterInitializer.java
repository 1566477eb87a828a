package io.gridshed.server.cluster;

import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.replication.raft.OfflineReplicas;
import io.gridshed.server.auth.TokenAuthority;
import io.gridshed.server.node.LogKind;
import io.gridshed.server.node.SystemTimeSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Creates a new cluster: its configuration, its secrets, and the empty logs of every node. */
public final class ClusterInitializer {
    private ClusterInitializer() {}

    /** Refuses a directory that holds any part of a cluster, because new secrets would lock out its devices. */
    public static void initializeCluster(ClusterDirectory directory, ClusterConfig config) throws IOException {
        ClusterSecrets secrets = directory.getSecrets();
        for (Path path : List.of(
                directory.configFile(),
                secrets.directory(),
                directory.resolvePath("nodes"),
                directory.resolvePath("archive"))) {
            if (Files.exists(path)) {
                throw new InvalidInputException(path + " already exists. Choose another directory for a new cluster.");
            }
        }
        Files.createDirectories(directory.configFile().getParent());
        SecretGenerator.generateSecrets(secrets, config, SystemTimeSource.INSTANCE.getInstant());
        SecretGenerator.writeSecret(
                secrets.getAdministratorTokenFile(), TokenAuthority.issueInitialToken(secrets) + "\n");
        for (String site : config.getSiteNames()) {
            createLogs(directory, config, site);
        }
        // Written last, so that an interrupted initialization leaves nothing that a node could start from.
        directory.writeConfig(config);
    }

    /** Creates the empty logs of one site's nodes. A node never does this by itself. */
    public static void createLogs(ClusterDirectory directory, ClusterConfig config, String site) throws IOException {
        for (NodeConfig node : config.getSiteNodes(site)) {
            Path nodeDirectory = ClusterDirectory.createPrivateDirectories(directory.getNodeDirectory(node.id()));
            for (LogKind kind : LogKind.getKinds(node)) {
                OfflineReplicas.createGroup(kind.getOptions(config, node, directory.getSecrets(), nodeDirectory));
            }
        }
    }
}
