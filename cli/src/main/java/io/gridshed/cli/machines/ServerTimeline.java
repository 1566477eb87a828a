package io.gridshed.cli.machines;

import static java.util.Objects.requireNonNull;

import io.gridshed.cli.deployment.FaultyCluster;
import io.gridshed.cli.deployment.ServerSelections;
import io.gridshed.cli.deployment.ServerStepRunner;
import io.gridshed.cli.process.ClusterMonitor;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.simulator.fault.ServerStep;
import io.gridshed.simulator.scenario.Scenario;
import io.gridshed.simulator.scenario.Step;
import io.gridshed.simulator.scenario.Timeline;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Performs a timeline's server steps on the nodes of one machine. Every machine resolves a step's selector by itself, shortly before
 * its {@code at_s}. At that time a fault on one machine could otherwise change the leader that another sees.
 */
final class ServerTimeline implements Timeline.StepExecutor {
    private static final long SELECTION_LEAD_MICROS = 1_000_000;

    private final Scenario scenario;
    private final ServerStepRunner runner;
    private final ServerSelections selections;

    /** Of any machine, after the steps that have been resolved. */
    private final Set<String> pausedIds = ConcurrentHashMap.newKeySet();

    private final Set<String> unpoweredIds = ConcurrentHashMap.newKeySet();
    private final Map<Integer, Future<ServerSelections.Selection>> selectionsByStepIndex = new HashMap<>();

    ServerTimeline(Scenario scenario, FaultyCluster cluster, ClusterMonitor monitor, ServerStepRunner runner) {
        this.scenario = scenario;
        this.runner = runner;
        ClusterConfig config = cluster.getConfig();
        List<String> sites = MachinePlan.hasLinkFaults(scenario)
                ? config.getSiteNames()
                : cluster.getOwnIds().stream()
                        .map(id -> config.getNode(id).site())
                        .toList();
        selections = new ServerSelections(
                config, monitor, sites, id -> !pausedIds.contains(id) && !unpoweredIds.contains(id));
    }

    /** Returns when the timeline has ended. */
    void runSteps(long startMicros) throws InterruptedException {
        ExecutorService selector = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name("selector").daemon().factory());
        try {
            List<Step> steps = scenario.timeline();
            for (int index : IntStream.range(0, steps.size())
                    .boxed()
                    .sorted(Comparator.comparingDouble(i -> steps.get(i).atSeconds()))
                    .toList()) {
                Step step = steps.get(index);
                if (step.action() instanceof Step.OnServers(ServerStep action)) {
                    selectionsByStepIndex.put(index, selector.submit(() -> {
                        Timeline.sleepUntil(startMicros + Timeline.toMicros(step.atSeconds()) - SELECTION_LEAD_MICROS);
                        return selectNodes(action, step.saveAs());
                    }));
                }
            }
            new Timeline(scenario, startMicros, this).runSteps();
        } finally {
            selector.shutdownNow();
        }
    }

    /** No server step depends on a trigger; see {@link MachinePlan}. */
    @Override
    public void waitForTrigger(Step step, Step.Trigger trigger, long dueMicros) {}

    @Override
    public void runStep(Step step, int stepIndex, Runnable startedCallback)
            throws IOException, InterruptedException, ExecutionException {
        if (step.action() instanceof Step.OnServers(ServerStep action)) {
            runner.runStep(
                    action, requireNonNull(selectionsByStepIndex.get(stepIndex)).get(), startedCallback);
        }
    }

    private ServerSelections.Selection selectNodes(ServerStep step, @Nullable String saveAs) {
        ServerSelections.Selection selection = selections.selectNodes(step, saveAs);
        switch (step) {
            case ServerStep.Pause _ -> pausedIds.addAll(selection.nodeIds());
            case ServerStep.CutPower _ -> unpoweredIds.addAll(selection.nodeIds());
            case ServerStep.Resume _ -> selection.nodeIds().forEach(pausedIds::remove);
            case ServerStep.Restart _ -> {
                selection.nodeIds().forEach(pausedIds::remove);
                selection.nodeIds().forEach(unpoweredIds::remove);
            }
            default -> {}
        }
        return selection;
    }
}
