package io.gridshed.simulator.runner;

import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.simulator.history.HistoryWriter;
import io.gridshed.simulator.scenario.Scenario;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** A cluster that someone else runs, usually on other machines. Its faults must be injected there. */
public final class ExistingDeployment implements Deployment {
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(5);

    private final ClusterDirectory directory;
    private final ClusterConfig config;

    public ExistingDeployment(Scenario scenario, ClusterDirectory directory) {
        this.directory = directory;
        config = directory.readConfig();
        scenario.getRegions().forEach(config::getRegion);
        if (config.readingIntervalS() != scenario.telemetry().intervalSeconds()) {
            throw new InvalidInputException(
                    "The scenario's telemetry.interval_s=%d differs from reading_interval_s=%d in %s"
                            .formatted(
                                    scenario.telemetry().intervalSeconds(),
                                    config.readingIntervalS(),
                                    directory.configFile()));
        }
    }

    @Override
    public ClusterDirectory getDirectory() {
        return directory;
    }

    @Override
    public ServerStepExecutor prepareTimeline(
            Scenario scenario, HistoryWriter history, Consumer<String> progressListener) {
        return (step, _, _) ->
                progressListener.accept("skipped, because this process does not run the servers: " + step);
    }

    @Override
    public List<String> recoverCluster() throws IOException {
        for (String site : config.getSiteNames()) {
            try (var client = OperatorClient.connectToSite(directory, site)) {
                if (!Polling.waitUntil(RECOVERY_TIMEOUT, client::isReady)) {
                    throw new IOException(
                            "No node of " + site + " is ready after " + RECOVERY_TIMEOUT.toSeconds() + " s");
                }
            }
        }
        return List.of();
    }

    @Override
    public void close() {}
}
