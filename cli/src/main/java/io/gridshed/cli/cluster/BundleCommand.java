package io.gridshed.cli.cluster;

import com.google.common.io.MoreFiles;
import io.gridshed.cli.common.DataDirectoryOption;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.process.NodeProcesses;
import io.gridshed.client.config.ArchiveSettings;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.ConnectorProcessConfig;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.files.format.Checks;
import io.gridshed.server.archive.ArchiveLocations;
import io.gridshed.server.cluster.SecretGenerator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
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
        var secrets = new BundleSecrets(directory.getSecrets(), config);
        Map<NodeConfig, Map<Path, String>> filesByNode = new LinkedHashMap<>();
        var processes = new NodeProcesses(directory, config.nodes().size());
        for (NodeConfig node : nodes) {
            Path bundle = outputDirectory.resolve(node.id());
            Checks.checkInput(!Files.exists(bundle), bundle + " already exists");
            filesByNode.put(node, secrets.readNodeFiles(node));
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
            writeBundle(directory, id, secrets.readConnectorFiles(entry.getValue(), id));
            command.commandLine()
                    .getOut()
                    .println(outputDirectory.resolve(id) + " is for host "
                            + entry.getKey().publicHost());
        }
        for (var entry : filesByNode.entrySet()) {
            NodeConfig node = entry.getKey();
            writeBundle(directory, node.id(), entry.getValue());
            command.commandLine().getOut().println(outputDirectory.resolve(node.id()) + " is for host " + node.host());
        }
        return ExitStatus.SUCCESS;
    }

    private void writeBundle(ClusterDirectory directory, String nodeId, Map<Path, String> secretFiles)
            throws IOException {
        ClusterDirectory bundle = ClusterDirectory.locateCluster(outputDirectory.resolve(nodeId));
        for (var file : secretFiles.entrySet()) {
            Path relativePath = directory.getSecrets().directory().relativize(file.getKey());
            Path copy = bundle.getSecrets().directory().resolve(relativePath);
            ClusterDirectory.createPrivateDirectories(Objects.requireNonNull(copy.getParent()));
            SecretGenerator.writeSecret(copy, file.getValue());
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
