package io.gridshed.cli.machines;

import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.simulator.history.HistoryWriter;
import io.gridshed.simulator.runner.Deployment;
import io.gridshed.simulator.scenario.Scenario;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The cluster of a run on many machines, as the fleet sees it. The servers' own machines inject its faults. */
final class RemoteDeployment implements Deployment {
    private final Machine machine;

    private List<RegionalManifest> resultManifests = List.of();

    RemoteDeployment(Machine machine) {
        this.machine = machine;
    }

    /** Returns the versions whose rows the shards are to read. Only the operator's instance knows them. */
    List<RegionalManifest> getResultManifests() {
        return resultManifests;
    }

    @Override
    public ClusterDirectory getDirectory() {
        return machine.getCluster();
    }

    @Override
    public ServerStepExecutor prepareTimeline(
            Scenario scenario, HistoryWriter history, Consumer<String> progressListener) {
        return (step, _, _) -> progressListener.accept(
                "on the servers' machines: " + step.getClass().getSimpleName());
    }

    @Override
    public List<String> recoverCluster() throws IOException, InterruptedException {
        ExchangeClient exchange = machine.exchange();
        exchange.putValue(Machine.TIMELINE_END, true);
        List<String> hosts = machine.plan().serverHosts();
        exchange.awaitFiles(Machine.SERVER_FILES_BY_HOST, hosts, machine.getHistoryDirectory(), Machine.STAGE_TIMEOUT);
        return exchange
                .awaitValues(Machine.CRASHES_BY_HOST, hosts, String[].class, Machine.STAGE_TIMEOUT)
                .values()
                .stream()
                .flatMap(Stream::of)
                .sorted()
                .toList();
    }

    @Override
    public boolean deferResultRows(List<RegionalManifest> manifests) {
        resultManifests = manifests;
        return true;
    }

    @Override
    public void close() {}
}
