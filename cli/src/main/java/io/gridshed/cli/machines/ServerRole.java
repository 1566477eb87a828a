package io.gridshed.cli.machines;

import com.google.common.io.MoreFiles;
import io.gridshed.cli.deployment.FaultyCluster;
import io.gridshed.cli.deployment.ServerStepRunner;
import io.gridshed.cli.process.ClusterMonitor;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.simulator.history.HistoryWriter;
import io.gridshed.simulator.runner.Polling;
import io.gridshed.simulator.scenario.Scenario;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Runs the nodes of one machine, with their faults, and gives the coordinator its records. */
final class ServerRole implements Closeable {
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(5);

    private final Machine machine;
    private final ExchangeClient exchange;
    private final Scenario scenario;
    private final List<NodeConfig> nodes;
    private final FaultyCluster cluster;
    private final ClusterMonitor monitor;

    ServerRole(Machine machine) throws IOException {
        this.machine = machine;
        exchange = machine.exchange();
        scenario = machine.plan().getScenario();
        ClusterConfig config = machine.getCluster().readConfig();
        nodes = config.nodes().stream()
                .filter(node -> node.host().equals(machine.host()))
                .toList();
        cluster = new FaultyCluster(
                machine.getCluster(),
                config,
                nodes.stream().map(NodeConfig::id).toList(),
                new HostFirewall(config, MachinePlan.hasLinkFaults(scenario)));
        monitor = new ClusterMonitor(machine.getCluster(), config);
    }

    /** The nodes keep running afterwards, because the fleet's machines still read from them. */
    void runRole(long probeStartMicros) throws IOException, InterruptedException {
        LinkProbe.echoDatagrams(machine.host(), machine.plan().getEchoPort(), probeStartMicros);

        cluster.startNodes(scenario);
        waitUntilReady();
        exchange.putValue(machine.formatOwnName(Machine.NODES_READY_BY_HOST), true);
        exchange.awaitValue(Machine.ALL_FLEET_READY, Boolean.class);
        cluster.saveDisks(scenario);
        waitUntilReady();
        exchange.putValue(machine.formatOwnName(Machine.DISKS_SAVED_BY_HOST), true);
        runTimeline();
        List<String> crashes = cluster.describeCrashes().stream()
                .map(crash -> crash + " on " + machine.host())
                .toList();
        cluster.endFaults();
        waitUntilReady();
        Path directory = machine.getHistoryDirectory();
        exchange.putFiles(
                machine.formatOwnName(Machine.SERVER_FILES_BY_HOST), directory, MoreFiles.listFiles(directory));
        exchange.putValue(machine.formatOwnName(Machine.CRASHES_BY_HOST), crashes);
    }

    @Override
    public void close() throws IOException {
        try (cluster) {
            monitor.close();
        }
    }

    private void runTimeline() throws IOException, InterruptedException {
        Path directory = machine.getHistoryDirectory();
        try (var history = HistoryWriter.createForServerMachine(
                        directory, machine.plan().serverHosts().indexOf(machine.host()));
                var sampler =
                        new MachineSampler(MachineSampler.locateFile(directory, machine.host()), this::listProcesses)) {
            nodes.stream()
                    .filter(node -> !node.isCenter())
                    .forEach(node -> sampler.addGateway(machine.getCluster(), node));
            var runner = new ServerStepRunner(cluster, monitor, history, machine.progressListener());
            new ServerTimeline(scenario, cluster, monitor, runner)
                    .runSteps(exchange.awaitValue(Machine.TIMELINE_START, Long.class));
            exchange.awaitValue(Machine.TIMELINE_END, Boolean.class);
        }
    }

    private List<ProcessHandle> listProcesses() {
        return cluster.getOwnIds().stream()
                .flatMap(id -> cluster.getProcesses().findProcess(id).stream())
                .toList();
    }

    private void waitUntilReady() throws IOException {
        List<String> ids = cluster.getOwnIds();
        Polling.waitUntil(
                READY_TIMEOUT,
                () -> listProcesses().size() < ids.size()
                        || monitor.listReadyIds(ids).size() == ids.size());
        for (String id : ids) {
            if (cluster.getProcesses().findProcess(id).isEmpty()
                    || !Polling.waitUntil(
                            Duration.ofSeconds(30),
                            () -> !monitor.listReadyIds(List.of(id)).isEmpty())) {
                throw new IOException("Node %s has stopped or is not ready. See %s"
                        .formatted(id, cluster.getProcesses().getLogFile(id)));
            }
        }
    }
}
