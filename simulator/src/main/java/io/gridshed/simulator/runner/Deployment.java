package io.gridshed.simulator.runner;

import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.simulator.fault.ServerStep;
import io.gridshed.simulator.history.HistoryWriter;
import io.gridshed.simulator.scenario.Scenario;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The running cluster against which a scenario is played. */
public interface Deployment extends AutoCloseable {
    /** Performs the steps that act on servers. */
    interface ServerStepExecutor {
        void runStep(ServerStep step, @Nullable String saveAs, Runnable startedCallback)
                throws IOException, InterruptedException;
    }

    /** Creates a scenario's cluster in {@code directory}, and returns when every node is ready. */
    interface Launcher {
        Deployment startDeployment(Scenario scenario, ClusterDirectory directory, Consumer<String> progressListener)
                throws IOException;
    }

    ClusterDirectory getDirectory();

    /** Called when the fleet is ready, just before the timeline starts. */
    ServerStepExecutor prepareTimeline(Scenario scenario, HistoryWriter history, Consumer<String> progressListener)
            throws IOException, InterruptedException;

    /** Returns when every site can be read again, with a description of each node that crashed by itself. */
    List<String> recoverCluster() throws IOException, InterruptedException;

    /** Returns whether the deployment has all shards share the reading of these versions' rows, so that the operator need not. */
    default boolean deferResultRows(List<RegionalManifest> manifests) {
        return false;
    }

    @Override
    void close();
}
