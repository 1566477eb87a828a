package io.gridshed.cli.deployment;

import io.gridshed.cli.process.ClusterMonitor;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.simulator.fleet.settings.NetworkSettings;
import io.gridshed.simulator.history.HistoryWriter;
import io.gridshed.simulator.runner.Deployment;
import io.gridshed.simulator.runner.ScenarioSettings;
import io.gridshed.simulator.scenario.Scenario;
import io.gridshed.simulator.scenario.Step;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A scenario's cluster on this machine, with its delays and clock offsets. No node outlives this process. */
public final class LocalDeployment implements Deployment {
    private final ClusterDirectory directory;
    private final FaultyCluster cluster;
    private final ClusterMonitor monitor;

    private LocalDeployment(ClusterDirectory directory, FaultyCluster cluster) {
        this.directory = directory;
        this.cluster = cluster;
        monitor = new ClusterMonitor(directory, cluster.getConfig());
        // A supervised node exits by itself when this process ends, but a paused one cannot.
        Runtime.getRuntime().addShutdownHook(new Thread(this::stopCluster, "cluster-shutdown"));
    }

    /** Creates the cluster in {@code directory} on free ports, and returns when every node is ready. */
    public static LocalDeployment startDeployment(
            Scenario scenario, ClusterDirectory directory, Consumer<String> progressListener) throws IOException {
        return startDeployment(scenario, directory, /* basePort= */ 0, progressListener);
    }

    /** @param basePort the first of the cluster's consecutive ports; 0 selects a free range */
    public static LocalDeployment startDeployment(
            Scenario scenario, ClusterDirectory directory, int basePort, Consumer<String> progressListener)
            throws IOException {
        return startDeployment(scenario, directory, basePort, /* previousInstallation= */ null, progressListener);
    }

    /** @param previousInstallation the unpacked distribution of the previous release, on which the cluster then starts */
    public static LocalDeployment startDeployment(
            Scenario scenario,
            ClusterDirectory directory,
            int basePort,
            @Nullable Path previousInstallation,
            Consumer<String> progressListener)
            throws IOException {
        ClusterConfig config = ScenarioSettings.createLocalConfig(scenario, basePort);
        if (previousInstallation != null) {
            config = config.withFormatVersion(1);
        }
        boolean isProxied = needsProxies(scenario);
        if (isProxied) {
            config = ServerNetwork.assignHostNames(config);
        }
        ClusterInitializer.initializeCluster(directory, config);
        ServerNetwork network = isProxied
                ? ServerNetwork.startNetwork(
                        config, directory.resolvePath("hosts"), (from, to) -> getRoundTrip(scenario, from, to))
                : null;
        var deployment = new LocalDeployment(directory, new FaultyCluster(directory, config, network));
        try {
            if (previousInstallation != null) {
                deployment.cluster.installPreviousRelease(previousInstallation);
            }
            deployment.startNodes(scenario, progressListener);
            return deployment;
        } catch (IOException | RuntimeException e) {
            deployment.close();
            throw e;
        }
    }

    @Override
    public ClusterDirectory getDirectory() {
        return directory;
    }

    /** Saves the disks that the timeline's restarts will need. */
    @Override
    public ServerStepExecutor prepareTimeline(
            Scenario scenario, HistoryWriter history, Consumer<String> progressListener)
            throws IOException, InterruptedException {
        cluster.saveDisks(scenario);
        monitor.waitUntilReady(cluster.getProcesses(), _ -> {});
        var selections = new ServerSelections(
                cluster.getConfig(), monitor, cluster.getConfig().getSiteNames(), cluster::isRunning);
        var runner = new ServerStepRunner(cluster, monitor, history, progressListener);
        return (step, saveAs, startedCallback) ->
                runner.runStep(step, selections.selectNodes(step, saveAs), startedCallback);
    }

    @Override
    public List<String> recoverCluster() throws IOException, InterruptedException {
        List<String> crashes = cluster.describeCrashes();
        cluster.endFaults();
        monitor.waitUntilReady(cluster.getProcesses(), _ -> {});
        return crashes;
    }

    @Override
    public void close() {
        monitor.close();
        stopCluster();
    }

    private void stopCluster() {
        try {
            cluster.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void startNodes(Scenario scenario, Consumer<String> progressListener) throws IOException {

        progressListener.accept("Starting %d server processes in %s"
                .formatted(cluster.getOwnIds().size(), directory.configFile().getParent()));
        cluster.startNodes(scenario);
        monitor.waitUntilReady(cluster.getProcesses(), _ -> {});
    }

    private static boolean needsProxies(Scenario scenario) {
        return scenario.network().intraSiteRoundTripMillis() > 0
                || !scenario.network().centerRegionRoundTripMillis().isEmpty()
                || scenario.timeline().stream().anyMatch(step -> step.action() instanceof Step.OnServers);
    }

    private static Duration getRoundTrip(Scenario scenario, NodeConfig from, NodeConfig to) {
        NetworkSettings network = scenario.network();
        CellMap cellMap = scenario.getCellMap();
        String fromRegion = cellMap.getRegion(from.site());
        String toRegion = cellMap.getRegion(to.site());
        // The cells of a region share its zones.
        if (fromRegion.equals(toRegion) && from.zone() != null && from.zone().equals(to.zone())) {
            return Duration.ZERO;
        }
        // The center has no entry of its own, so a path between two regions counts as passing through it.
        double millis = fromRegion.equals(toRegion)
                ? network.intraSiteRoundTripMillis()
                : network.centerRegionRoundTripMillis().getOrDefault(fromRegion, 0.0)
                        + network.centerRegionRoundTripMillis().getOrDefault(toRegion, 0.0);
        return Duration.ofNanos(Math.round(millis * 1e6));
    }
}
