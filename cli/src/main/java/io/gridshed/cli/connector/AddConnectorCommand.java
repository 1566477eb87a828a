package io.gridshed.cli.connector;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Strings;
import io.gridshed.cli.cluster.TopologyChangeCommand;
import io.gridshed.cli.cluster.TopologyPublisher;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.client.config.ConnectorProcessConfig;
import io.gridshed.connector.ConnectorProcess;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.format.Mappers;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.cluster.ConnectorLayout;
import io.gridshed.server.cluster.SecretGenerator;
import io.gridshed.server.node.SystemTimeSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "add",
        description = {
            "Add a connector, or add processes to one, and issue their certificates.",
            "'cluster up' or 'connector run' starts them."
        })
final class AddConnectorCommand extends TopologyChangeCommand {
    private static final int MAX_PROCESS_COUNT = 1000;

    @Parameters(paramLabel = "NAME", description = "The value of its devices' connector column.")
    private String name;

    @Option(
            names = "--kind",
            paramLabel = "KIND",
            description = "The adapter of a new connector: mqtt, ocpp, openadr_vtn, vendor_cloud or external.")
    private @Nullable String kind;

    @Option(
            names = "--region",
            paramLabel = "REGION",
            split = ",",
            description = "The regions or cells in which to add processes (default: all).")
    private List<String> regions = new ArrayList<>();

    @Option(
            names = "--process-count",
            paramLabel = "N",
            description = "The processes to add in each cell (default: 1).")
    private int processCount = 1;

    @Option(
            names = "--public-host",
            paramLabel = "HOST",
            description = "The name that equipment dials (default: 127.0.0.1).")
    private String publicHost = ClusterLayout.LOOPBACK_ADDRESS;

    @Option(
            names = "--base-port",
            paramLabel = "N",
            description = "The first port; each process takes 2 (default: after the cluster's highest).")
    private @Nullable Integer basePort;

    @Option(names = "--settings", paramLabel = "FILE", description = "A YAML file with the adapter's settings.")
    private @Nullable Path settingsFile;

    @Override
    protected int changeTopology(ClusterDirectory directory, ClusterConfig config) throws IOException {
        List<String> cells = regions.isEmpty() ? config.getCellNames() : config.resolveSites(regions);
        Checks.checkInput(!cells.contains(ClusterConfig.CENTER), "--region must name regions or cells");
        Checks.checkInput(
                processCount >= 1 && processCount <= MAX_PROCESS_COUNT,
                "--process-count=" + processCount + " must be from 1 to " + MAX_PROCESS_COUNT);
        ClusterConfig newConfig;
        try {
            var layout = new ConnectorLayout(config, publicHost, basePort);
            ConnectorConfig connector = createConnector(config);
            ConnectorProcess.checkSettings(connector);
            layout.putConnector(connector);
            for (String cell : cells) {
                layout.addProcesses(
                        name,
                        cell,
                        processCount,
                        processId -> Files.exists(directory.getSecrets().getConnectorCertificateFile(processId)));
            }
            newConfig = layout.getConfig();
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException("Invalid connector: " + e.getMessage(), e);
        }
        List<String> earlierIds = ConnectorConfig.listProcessIds(config.connectors());
        List<ConnectorProcessConfig> added = newConfig.connectors().stream()
                .flatMap(connector -> connector.processes().stream())
                .filter(process -> !earlierIds.contains(process.id()))
                .toList();
        for (ConnectorProcessConfig process : added) {
            SecretGenerator.issueConnectorCertificate(
                    directory.getSecrets(), name, process, SystemTimeSource.INSTANCE.getInstant());
        }
        printOutcome(
                TopologyPublisher.publishTopology(directory, newConfig),
                added.stream()
                        .map(process -> "Added " + process.id() + " at " + process.formatAddress() + ".")
                        .collect(Collectors.joining("\n")));
        return ExitStatus.SUCCESS;
    }

    /** The kind never changes, since each device's record holds what follows from it. */
    private ConnectorConfig createConnector(ClusterConfig config) {
        JsonNode settings = settingsFile == null ? null : Mappers.readYamlFile(settingsFile, JsonNode.class);
        for (ConnectorConfig present : config.connectors()) {
            if (present.name().equals(name)) {
                checkArgument(
                        kind == null || kind.equals(present.kind()), "%s already has kind=%s", name, present.kind());
                return new ConnectorConfig(
                        name, present.kind(), requireNonNullElse(settings, present.settings()), present.processes());
            }
        }
        List<String> kinds = Stream.concat(
                        ConnectorProcess.listKinds().stream(), Stream.of(ConnectorConfig.EXTERNAL_KIND))
                .toList();
        checkArgument(
                kind != null && kinds.contains(kind), "--kind=%s must be one of %s", Strings.nullToEmpty(kind), kinds);
        return new ConnectorConfig(
                name, kind, requireNonNullElse(settings, Mappers.JSON.createObjectNode()), List.of());
    }
}
