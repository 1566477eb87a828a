package io.gridshed.simulator.runner;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Futures;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.simulator.fleet.Shard;
import io.gridshed.simulator.scenario.ScenarioFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;

/**
 * Makes this JVM compile the code with which simulated devices handle commands, by running a small copy of the fleet
 * against a temporary cluster. A real device handles one command, but a simulator process handles tens of thousands
 * at once, and would add its interpreter's time to the first event's reach time. The measured servers take no part.
 * journal/separate-machines.md has the gain.
 */
public final class SimulatorWarmUp {
    /** A smaller process handles its first event in time without a warm-up. */
    private static final int MIN_DEVICE_COUNT = 150_000;

    private static final int DEVICE_COUNT = 40_000;
    private static final Map<String, String> VALUES_BY_KEY = Map.ofEntries(
            Map.entry("device_count", Integer.toString(DEVICE_COUNT)),
            Map.entry("duration_s", "12"),
            Map.entry("feeder_count", "10"),
            Map.entry("cluster", "{nodes_per_region: 1, center_nodes: 1}"),
            Map.entry("fleet.region_fractions", "{north: 1}"),
            Map.entry("fleet.hot_feeders", "[]"),
            Map.entry("fleet.mqtt_fraction", "0"),
            Map.entry("behavior.enrolled_kw_error_by_region", "{}"),
            Map.entry("telemetry.history_h", "0"),
            Map.entry("network", "{device_links: [{class: home, fraction: 1, delay_ms: [1, 50]}]}"),
            Map.entry("timeline", """
                    - {at_s: 0, action: submit_event, event_id: E1, scope: all, target_mw: 6, end_at_s: 3600}
                    - {at_s: 4, action: cancel_event, event_id: E1}
                    - {at_s: 7, action: submit_event, event_id: E2, scope: all, target_mw: 6, end_at_s: 3600}
                    - {at_s: 10, action: cancel_event, event_id: E2}
                    """));

    private final Future<Boolean> completion;

    private SimulatorWarmUp(Future<Boolean> completion) {
        this.completion = completion;
    }

    /**
     * Starts the warm-up in the background, so that it overlaps the start of the measured cluster and the enrollment. Does
     * nothing for a small shard. Uses a subdirectory of {@code outputDirectory}, and deletes it on success.
     */
    public static SimulatorWarmUp startWarmUp(
            ScenarioFiles.Resolved measured,
            Shard shard,
            Deployment.Launcher launcher,
            Path outputDirectory,
            Consumer<String> progressListener) {
        if (measured.scenario().deviceCount() / shard.count() < MIN_DEVICE_COUNT) {
            return new SimulatorWarmUp(CompletableFuture.completedFuture(true));
        }
        progressListener.accept("Warming up the simulator on a temporary cluster");
        var task = new FutureTask<>(() -> {
            runScenario(measured, launcher, outputDirectory);
            return true;
        });
        Thread.ofPlatform().name("warm-up").daemon().start(task);
        return new SimulatorWarmUp(task);
    }

    /** Call it before time 0. */
    public void awaitCompletion() {
        var _ = Futures.getUnchecked(completion);
    }

    private static void runScenario(ScenarioFiles.Resolved measured, Deployment.Launcher launcher, Path outputDirectory)
            throws IOException, InterruptedException {
        ScenarioFiles.Resolved resolved = createScenario(measured);
        Path directory = outputDirectory.resolve("warm-up");
        ClusterDirectory cluster = ScenarioRunner.prepareOutput(resolved, directory);
        try (var deployment = launcher.startDeployment(resolved.scenario(), cluster, _ -> {})) {
            new ScenarioRunner(resolved.scenario(), deployment, Shard.WHOLE_FLEET, _ -> {})
                    .recordHistory(directory, () -> null);
        }
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    /** Keeps the load model and the device types, which select the code that a command runs. */
    static ScenarioFiles.Resolved createScenario(ScenarioFiles.Resolved measured) {
        ObjectNode document = measured.document().deepCopy();
        document.findParents("transports").forEach(type -> ((ObjectNode) type).remove("transports"));
        document.withObjectProperty("fleet").remove("vendor_clouds");
        return ScenarioFiles.resolveScenario(document, new ScenarioFiles.Overrides(null, null, VALUES_BY_KEY));
    }
}
