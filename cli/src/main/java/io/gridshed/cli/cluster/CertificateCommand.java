package io.gridshed.cli.cluster;

import io.gridshed.cli.common.DataDirectoryOption;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.client.config.ConnectorProcessConfig;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.server.cluster.SecretGenerator;
import io.gridshed.server.node.SystemTimeSource;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The {@code certificate} command group. It changes files only; a running process reloads them. */
@Command(name = "certificate", description = "Renew the nodes' certificates, or replace their authority.")
public final class CertificateCommand {
    @Spec
    private CommandSpec command;

    @Command(name = "issue", description = "Give nodes a new key and certificate, for the hosts in cluster.yaml.")
    int issueCertificates(@Mixin DataDirectoryOption dataDirectory, @Mixin NodeSelection selection) throws IOException {
        ClusterDirectory directory = dataDirectory.getClusterDirectory();
        List<NodeConfig> nodes = selection.selectNodes(directory.readConfig());
        for (NodeConfig node : nodes) {
            SecretGenerator.issueNodeCertificate(directory.getSecrets(), node, SystemTimeSource.INSTANCE.getInstant());
        }
        Map<ConnectorProcessConfig, String> processes = selection.selectConnectorProcesses(directory.readConfig());
        for (var process : processes.entrySet()) {
            SecretGenerator.issueConnectorCertificate(
                    directory.getSecrets(),
                    process.getValue(),
                    process.getKey(),
                    SystemTimeSource.INSTANCE.getInstant());
        }
        return printResult("Issued " + (nodes.size() + processes.size()) + " certificates.");
    }

    @Command(name = "add-authority", description = "Create a new authority, and trust both it and the present one.")
    int addAuthority(@Mixin DataDirectoryOption dataDirectory) throws IOException {
        SecretGenerator.addAuthority(
                dataDirectory.getClusterDirectory().getSecrets(), SystemTimeSource.INSTANCE.getInstant());
        return printResult("ca.pem has both authorities. Every node and client needs it before 'certificate issue'.");
    }

    @Command(name = "retire-authority", description = "Stop trusting the previous authority.")
    int retireAuthority(@Mixin DataDirectoryOption dataDirectory) throws IOException {
        ClusterDirectory directory = dataDirectory.getClusterDirectory();
        ClusterConfig config = directory.readConfig();
        ClusterSecrets secrets = directory.getSecrets();
        SecretGenerator.retireAuthority(
                secrets,
                Stream.concat(
                                config.getNodeIds().stream().map(secrets::getNodeCertificateFile),
                                ConnectorConfig.listProcessIds(config.connectors()).stream()
                                        .map(secrets::getConnectorCertificateFile))
                        .toList());
        return printResult("ca.pem has only the new authority.");
    }

    private int printResult(String result) {
        command.commandLine()
                .getOut()
                .println(result + " Install the bundles on every host. No process needs a restart.");
        return ExitStatus.SUCCESS;
    }
}
