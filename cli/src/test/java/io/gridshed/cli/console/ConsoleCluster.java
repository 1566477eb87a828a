package io.gridshed.cli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import com.google.common.io.Closer;
import com.google.common.io.Resources;
import io.gridshed.cli.Main;
import io.gridshed.cli.deployment.FaultyCluster;
import io.gridshed.cli.deployment.ServerNetwork;
import io.gridshed.cli.process.ClusterMonitor;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.files.format.Mappers;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.simulator.fleet.Enrollment;
import io.gridshed.simulator.fleet.Fleet;
import io.gridshed.simulator.fleet.FleetOptions;
import io.gridshed.simulator.fleet.Shard;
import io.gridshed.simulator.fleet.SimulatedFleet;
import io.gridshed.simulator.fleet.population.Population;
import io.gridshed.simulator.fleet.step.DeviceSelector;
import io.gridshed.simulator.fleet.step.DeviceStep;
import io.gridshed.simulator.history.HistoryWriter;
import io.gridshed.simulator.runner.ScenarioSettings;
import io.gridshed.simulator.scenario.Scenario;
import io.gridshed.simulator.scenario.ScenarioFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Server processes, one per region, behind proxies that can cut a region off, with simulated devices in this process. */
final class ConsoleCluster implements Closeable {
    static final Duration TIMEOUT = Duration.ofSeconds(90);
    static final ZoneId TIME_ZONE = ZoneId.of("America/Chicago");

    private final Closer closer = Closer.create();
    private final Path dataDirectory;
    final ClusterDirectory directory;
    final Population population;
    private final Scenario scenario;
    private FaultyCluster servers;
    OperatorClient center;
    Fleet fleet;

    ConsoleCluster(Path dataDirectory) throws IOException {
        this(dataDirectory, "console.yaml");
    }

    ConsoleCluster(Path dataDirectory, String scenarioResource) throws IOException {
        this.dataDirectory = dataDirectory;
        directory = ClusterDirectory.locateCluster(dataDirectory);
        ObjectNode document = Mappers.YAML.readValue(
                Resources.toByteArray(ConsoleCluster.class.getResource(scenarioResource)), ObjectNode.class);
        scenario = ScenarioFiles.resolveScenario(document, ScenarioFiles.Overrides.NONE)
                .scenario();
        population = new Population(scenario.getFleetDefinition());
    }

    void startServers(int centerNodeCount) throws IOException {
        var layout = new ClusterLayout(
                scenario.getRegions(),
                TIME_ZONE,
                centerNodeCount,
                1,
                0,
                scenario.telemetry().intervalSeconds(),
                scenario.cluster().cellCounts());
        ClusterConfig config = ServerNetwork.assignHostNames(
                ScenarioSettings.applySettings(scenario, layout.createConfigOnFreePorts()));
        ClusterInitializer.initializeCluster(directory, config);
        servers = new FaultyCluster(
                directory,
                config,
                ServerNetwork.startNetwork(config, directory.resolvePath("hosts"), (_, _) -> Duration.ZERO));
        closer.register(servers::close);
        for (String nodeId : config.getNodeIds()) {
            servers.startNode(nodeId);
        }
        try (var monitor = new ClusterMonitor(directory, config)) {
            monitor.waitUntilReady(servers.getProcesses(), _ -> {});
        }
        center = OperatorClient.connectToSite(directory, ClusterConfig.CENTER);
        closer.register(center::close);
    }

    /** Enrolls and starts the fleet. Each of {@code miskeyedDeviceIds} gets the key of {@code keyOwnerId}. */
    void startFleet(List<String> miskeyedDeviceIds, String keyOwnerId) throws IOException {
        Enrollment.enrollFleet(population, center, directory.resolvePath("fleet"), _ -> {});
        Path credentials =
                Enrollment.exportCredentials(population, Shard.WHOLE_FLEET, center, directory.resolvePath("fleet"));
        List<String> lines = Files.readAllLines(credentials);
        Map<String, String> keys = lines.stream()
                .distinct()
                .map(Splitter.on(',')::splitToList)
                .collect(Collectors.toMap(fields -> fields.get(0), fields -> fields.get(1)));
        String text = String.join("\n", lines);
        for (String deviceId : miskeyedDeviceIds) {
            text = text.replace(keys.get(deviceId), keys.get(keyOwnerId));
        }
        Files.writeString(credentials, text);
        fleet = closer.register(SimulatedFleet.startFleet(new FleetOptions(
                population,
                Shard.WHOLE_FLEET,
                credentials,
                directory.getSecrets().getAuthorityCertificateFile(),
                HistoryWriter.createDiscarding(),
                /* threadCount= */ 1)));
        await().atMost(TIMEOUT)
                .until(() ->
                        fleet.getProgress().connectedCount() >= population.getDeviceCount() - miskeyedDeviceIds.size());
    }

    /** Returns the identifier of the last simulated device whose index passes {@code filter}. */
    String findDeviceId(IntPredicate filter) {
        return Population.formatDeviceId(IntStream.range(0, population.getDeviceCount())
                .filter(filter)
                .max()
                .orElseThrow());
    }

    String getConsoleUrl(String site) {
        return getNodeUrl(site + "-1");
    }

    String getNodeUrl(String nodeId) {
        return servers.getConfig().getNode(nodeId).getOperatorUri() + "/";
    }

    void killNode(String nodeId) {
        servers.cutPower(List.of(nodeId));
    }

    /** Drops the traffic of the devices that {@code eventId} curtails, until {@link #reconnectDevices}. */
    void disconnectDevices(String eventId) {
        var devices = new DeviceSelector(null, null, null, eventId, null, null, null);
        fleet.runStep(new DeviceStep.Disconnect(devices, DeviceStep.DisconnectMode.SILENT, 0, 0, 0), 0, "offline");
    }

    void reconnectDevices() {
        fleet.runStep(new DeviceStep.Reconnect(DeviceSelector.ofName("offline"), 0, 0), 1, null);
    }

    void pauseSite(String site) throws IOException, InterruptedException {
        servers.pauseNodes(List.of(site + "-1"));
    }

    void resumeSites() throws IOException, InterruptedException {
        for (String nodeId : List.copyOf(servers.getPausedNodeIds())) {
            servers.resumeNodes(List.of(nodeId));
        }
    }

    /** Drops or restores the traffic between the center and {@code region}. Devices and browsers still reach both. */
    void setCutOff(String region, boolean isCutOff) {
        for (NodeConfig node : servers.getConfig().getSiteNodes(ClusterConfig.CENTER)) {
            servers.getNetwork().setPartitioned(List.of(node.id()), List.of(region + "-1"), isCutOff);
            servers.getNetwork().setPartitioned(List.of(region + "-1"), List.of(node.id()), isCutOff);
        }
    }

    /** Runs a command against the cluster, and returns its standard output. It must succeed. */
    String runCli(String command, Object... moreArguments) {
        List<Object> arguments = new ArrayList<>(Arrays.asList(moreArguments));
        arguments.addAll(List.of("--data-dir", dataDirectory));
        return runOfflineCli(command, arguments.toArray());
    }

    static String runOfflineCli(String command, Object... moreArguments) {
        List<String> arguments = new ArrayList<>(Splitter.on(' ').splitToList(command));
        Arrays.stream(moreArguments).map(Object::toString).forEach(arguments::add);
        var output = new StringWriter();
        var errors = new StringWriter();
        int exitStatus = Main.createCommandLine()
                .setOut(new PrintWriter(output, true))
                .setErr(new PrintWriter(errors, true))
                .execute(arguments.toArray(String[]::new));
        assertThat(exitStatus).as("%s: %s%s", command, output, errors).isZero();
        return output.toString();
    }

    @Override
    public void close() throws IOException {
        closer.close();
    }
}
