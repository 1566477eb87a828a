package io.gridshed.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import io.gridshed.cli.common.DataDirectoryOption;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.process.NodeProcesses;
import io.gridshed.client.config.ArchiveSettings;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.config.ConnectorProcessConfig;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.operator.Checks;
import io.gridshed.server.archive.ArchiveLocations;
import io.gridshed.server.cluster.SecretGenerator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "bundle",
        description =
                "Write a directory per node and connector process, with the configuration and only the secrets that it needs.")
final class BundleCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Mixin
    private DataDirectoryOption dataDirectory;

    @Mixin
    private NodeSelection selection;

    @Option(names = "--output", required = true, paramLabel = "DIR", description = "Gets the new directories DIR/NODE.")
    private Path outputDirectory;

    @Option(
            names = "--with-logs",
            description =
                    "Also move the logs that 'cluster init', 'region init-cell' or 'backup restore' created. DIR must be on their file system.")
    private boolean movesLogs;

    @Override
    public Integer call() throws IOException {
        ClusterDirectory directory = dataDirectory.getClusterDirectory();
        ClusterConfig config = directory.readConfig();
        Checks.checkInput(
                !ArchiveLocations.lacksSharedLocation(config),
                "cluster.yaml needs settings.archive.url, a location that every voter can reach and that survives the loss of a site");
        List<NodeConfig> nodes = selection.selectNodes(config);
        var processes = new NodeProcesses(directory, config.nodes().size());
        for (NodeConfig node : nodes) {
            Path bundle = outputDirectory.resolve(node.id());
            Checks.checkInput(!Files.exists(bundle), bundle + " already exists");
            for (Path file : listSecretFiles(directory.getSecrets(), config, node)) {
                Checks.checkInput(
                        Files.exists(file),
                        file + " does not exist. 'gridshed certificate issue' creates a node's certificate.");
            }
            if (movesLogs) {
                Path logs = directory.getNodeDirectory(node.id());
                Checks.checkInput(
                        Files.exists(logs),
                        logs + " does not exist. A node that joins a running site needs no --with-logs.");
                Checks.checkInput(
                        processes.findProcess(node.id()).isEmpty(), "node=" + node.id() + " is running on " + logs);
            }
        }
        Map<ConnectorProcessConfig, String> connectorNames = selection.selectConnectorProcesses(config);
        for (ConnectorProcessConfig process : connectorNames.keySet()) {
            Path bundle = outputDirectory.resolve(process.id());
            Checks.checkInput(!Files.exists(bundle), bundle + " already exists");
        }
        for (var entry : connectorNames.entrySet()) {
            String id = entry.getKey().id();
            ClusterSecrets secrets = directory.getSecrets();
            writeBundle(
                    directory,
                    id,
                    List.of(
                            secrets.getAuthorityCertificateFile(),
                            secrets.getConnectorCertificateFile(id),
                            secrets.getConnectorKeyFile(id),
                            secrets.getConnectorSecretFile(entry.getValue())));
            command.commandLine()
                    .getOut()
                    .println(outputDirectory.resolve(id) + " is for host "
                            + entry.getKey().publicHost());
        }
        for (NodeConfig node : nodes) {
            writeBundle(directory, node.id(), listSecretFiles(directory.getSecrets(), config, node));
            command.commandLine().getOut().println(outputDirectory.resolve(node.id()) + " is for host " + node.host());
        }
        return ExitStatus.SUCCESS;
    }

    /** A center node also needs the files in the secrets directory that its OpenADR settings name. */
    private static List<Path> listSecretFiles(ClusterSecrets secrets, ClusterConfig config, NodeConfig node)
            throws IOException {
        List<Path> files = new ArrayList<>(secrets.listNodeFiles(node.id()));
        if (node.isVoter()) {
            files.add(secrets.getBackupSecretFile());
            if (ArchiveLocations.needsCredentials(ArchiveLocations.resolveUrl(config, secrets))) {
                files.add(secrets.getArchiveCredentialsFile());
            }
        }
        JsonNode openAdr = config.settings().get("openadr");
        if (node.isCenter() && openAdr != null) {
            Stream.of("client_secret_file", "ca_file")
                    .flatMap(key -> openAdr.findValues(key).stream())
                    .filter(JsonNode::isTextual)
                    .map(name -> secrets.directory().resolve(name.asText()).normalize())
                    .filter(file -> file.startsWith(secrets.directory()))
                    .forEach(files::add);
        }
        return files;
    }

    private void writeBundle(ClusterDirectory directory, String nodeId, List<Path> secretFiles) throws IOException {
        ClusterDirectory bundle = ClusterDirectory.locateCluster(outputDirectory.resolve(nodeId));
        for (Path file : secretFiles) {
            Path relativePath = directory.getSecrets().directory().relativize(file);
            Path copy = bundle.getSecrets().directory().resolve(relativePath);
            ClusterDirectory.createPrivateDirectories(Objects.requireNonNull(copy.getParent()));
            SecretGenerator.writeSecret(copy, Files.readString(file));
        }
        ClusterConfig config = directory.readConfig();
        if (ArchiveSettings.readSettings(config).url() == null) {
            // The default location is relative to the administration directory.
            bundle.writeConfig(config.withSettings(
                    ArchiveSettings.SECTION,
                    new ArchiveSettings(ArchiveLocations.resolveUrl(config, directory.getSecrets()))));
        } else {
            Files.copy(directory.configFile(), bundle.configFile());
        }
        if (movesLogs && config.getNodeIds().contains(nodeId)) {
            // Moved, not copied: a second copy, installed later, would roll the node back.
            MoreFiles.createParentDirectories(bundle.getNodeDirectory(nodeId));
            Files.move(
                    directory.getNodeDirectory(nodeId),
                    bundle.getNodeDirectory(nodeId),
                    StandardCopyOption.ATOMIC_MOVE);
        }
    }
}
