package io.gridshed.cli.machines;

import com.google.common.hash.Hashing;
import io.gridshed.client.config.ArchiveSettings;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.config.NodePort;
import io.gridshed.files.format.Checks;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.simulator.fault.ServerStep;
import io.gridshed.simulator.runner.ScenarioConnectors;
import io.gridshed.simulator.runner.ScenarioSettings;
import io.gridshed.simulator.scenario.Scenario;
import io.gridshed.simulator.scenario.ScenarioFiles;
import io.gridshed.simulator.scenario.Step;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What each machine of a run does. Every machine computes the same plan from the same arguments.
 *
 * @param serverHosts the cluster's nodes, those of the center first, are assigned to them in turn
 * @param fleetHosts each runs a shard of the fleet, and the first also coordinates the run and acts as the operator
 * @param basePort the first of the ports that the machines use
 */
record MachinePlan(
        ScenarioFiles.Resolved resolved,
        List<String> serverHosts,
        List<String> fleetHosts,
        String archiveHost,
        int basePort) {
    private static final int ECHO_PORT_OFFSET = 1;
    private static final int ARCHIVE_PORT_OFFSET = 2;
    private static final int WARM_UP_PORT_OFFSET = 20;
    private static final int CLUSTER_PORT_OFFSET = 100;

    MachinePlan {
        Scenario scenario = resolved.scenario();
        Checks.checkInput(
                Stream.concat(serverHosts.stream(), fleetHosts.stream())
                                .distinct()
                                .count()
                        == serverHosts.size() + fleetHosts.size(),
                "--servers and --fleet must name each host once");
        Checks.checkInput(
                serverHosts.size() <= scenario.countServers(),
                "--servers has %d hosts, but the scenario has only %d nodes"
                        .formatted(serverHosts.size(), scenario.countServers()));
        Checks.checkInput(
                new ScenarioConnectors(scenario).countPorts() == 0
                        && scenario.fleet().premisesMeters() == null,
                "A scenario with connectors or premises_meters runs only on one machine");
        Checks.checkInput(
                !hasLinkFaults(scenario) || serverHosts.size() == scenario.countServers(),
                "The timeline breaks links, so --servers needs a host for each of the %d nodes"
                        .formatted(scenario.countServers()));
        Checks.checkInput(
                basePort > 0
                        && basePort + CLUSTER_PORT_OFFSET + NodePort.COUNT * scenario.countServers()
                                <= NodeAddress.MAX_PORT,
                "--base-port=" + basePort + " must leave the ports of all nodes between 1 and " + NodeAddress.MAX_PORT);
        Checks.checkInput(
                scenario.timeline().stream().noneMatch(MachinePlan::isUpgradeStep),
                "A scenario with the steps of an upgrade runs only on one machine");
        checkTriggers(scenario);
    }

    Scenario getScenario() {
        return resolved.scenario();
    }

    String getCoordinatorHost() {
        return fleetHosts.getFirst();
    }

    List<String> listHosts() {
        return Stream.of(fleetHosts, serverHosts, List.of(archiveHost))
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    int getEchoPort() {
        return basePort + ECHO_PORT_OFFSET;
    }

    int getArchivePort() {
        return basePort + ARCHIVE_PORT_OFFSET;
    }

    int getWarmUpPort() {
        return basePort + WARM_UP_PORT_OFFSET;
    }

    /** Equal on machines that were given the same arguments and the same scenario. */
    String computeDigest() {
        return Hashing.sha256()
                .hashString(
                        List.of(resolved.document(), serverHosts, fleetHosts, archiveHost)
                                .toString(),
                        StandardCharsets.UTF_8)
                .toString();
    }

    ClusterConfig createConfig() throws IOException {
        ClusterConfig local = ScenarioSettings.createLocalConfig(getScenario(), basePort + CLUSTER_PORT_OFFSET);
        List<NodeConfig> nodes = new ArrayList<>();
        for (NodeConfig node : local.nodes()) {
            String host = serverHosts.get(nodes.size() % serverHosts.size());
            nodes.add(new NodeConfig(
                    node.id(),
                    node.site(),
                    node.zone(),
                    node.role(),
                    host,
                    ClusterLayout.selectBindHost(host),
                    host,
                    node.basePort()));
        }
        return new ClusterConfig(
                        local.formatVersion(),
                        local.readingIntervalS(),
                        local.regions(),
                        local.cells(),
                        nodes,
                        local.settings(),
                        local.connectors(),
                        local.topologyVersion())
                .withSettings(
                        ArchiveSettings.SECTION,
                        new ArchiveSettings(ArchiveServer.formatUrl(archiveHost, getArchivePort())));
    }

    static boolean hasLinkFaults(Scenario scenario) {
        return scenario.timeline().stream()
                .anyMatch(step -> step.action() instanceof Step.OnServers(ServerStep.OnLinks _));
    }

    private static boolean isUpgradeStep(Step step) {
        return step.action() instanceof Step.OnServers(ServerStep action)
                && (action instanceof ServerStep.ChangeRelease
                        || action instanceof ServerStep.FinalizeUpgrade
                        || action instanceof ServerStep.CompareReplicas);
    }

    /** A server's machine knows the time, but not what the devices have received. */
    private static void checkTriggers(Scenario scenario) {
        Set<String> triggeredStepIds = new HashSet<>();
        for (Step step : scenario.timeline()) {
            if (step.trigger() != null || triggeredStepIds.contains(step.afterStep())) {
                Checks.checkInput(
                        !(step.action() instanceof Step.OnServers),
                        "The step on servers with at_s=" + step.atSeconds()
                                + " waits for a trigger, which works only on one machine");
                Optional.ofNullable(step.stepId()).ifPresent(triggeredStepIds::add);
            }
        }
    }
}
