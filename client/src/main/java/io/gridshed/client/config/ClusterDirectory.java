package io.gridshed.client.config;

import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.format.Mappers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** The layout that {@code cluster init} writes: the configuration file, with secrets and node data beside it. */
public record ClusterDirectory(Path configFile) {
    public ClusterDirectory {
        configFile = configFile.toAbsolutePath().normalize();
    }

    public static ClusterDirectory locateCluster(Path dataDirectory) {
        return new ClusterDirectory(dataDirectory.resolve("cluster.yaml"));
    }

    public ClusterConfig readConfig() {
        if (!Files.exists(configFile)) {
            throw new InvalidInputException(
                    configFile + " does not exist. Run 'gridshed cluster init', or pass the cluster's --data-dir.");
        }
        return Mappers.readYamlFile(configFile, ClusterConfig.class);
    }

    public void writeConfig(ClusterConfig config) throws IOException {
        Files.writeString(configFile, Mappers.YAML.writeValueAsString(config));
    }

    public ClusterSecrets getSecrets() {
        return new ClusterSecrets(resolvePath("secrets"));
    }

    /** Returns the directory that holds all durable state of a node. */
    public Path getNodeDirectory(String nodeId) {
        return resolvePath("nodes").resolve(nodeId);
    }

    /** Creates {@code directory} and its missing parents, accessible to their owner alone. */
    public static Path createPrivateDirectories(Path directory) throws IOException {
        return Files.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }

    public Path resolvePath(String name) {
        return configFile.resolveSibling(name);
    }
}
