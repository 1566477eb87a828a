package io.gridshed.simulator.runner;

import static com.google.common.base.Preconditions.checkState;

import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.readings.ReadingFileReport;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.simulator.check.Promise;
import io.gridshed.simulator.fault.ServerStep;
import io.gridshed.simulator.fleet.Fleet;
import io.gridshed.simulator.fleet.PremisesExport;
import io.gridshed.simulator.fleet.Shard;
import io.gridshed.simulator.fleet.step.DeviceStep;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.HistoryWriter;
import io.gridshed.simulator.history.RunRecord;
import io.gridshed.simulator.history.ServerFaultRecord;
import io.gridshed.simulator.scenario.OperatorStep;
import io.gridshed.simulator.scenario.Scenario;
import io.gridshed.simulator.scenario.Step;
import io.gridshed.simulator.scenario.Timeline;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One pass through a scenario's timeline, on a cluster and a fleet that are ready. */
final class TimelineRun implements Timeline.StepExecutor, AutoCloseable {
    private final Scenario scenario;
    private final ClusterDirectory directory;
    private final Fleet fleet;
    private final HistoryWriter history;
    private final RunLog log;
    private final Deployment.ServerStepExecutor serverSteps;
    private final Shard shard;
    private final PremisesExport premises;
    private final Map<String, OperatorClient> clientsBySite;
    private final OperatorClient center;
    private final RequestSender sender;
    private final ResultRecorder results;
    private final PaymentRecorder payments;
    private final OperatorStepRunner operatorSteps;
    private final StatusClient statusClient;
    private final EventMonitor monitor;
    private final StormProbe stormProbe = new StormProbe();

    TimelineRun(
            Scenario scenario,
            ClusterDirectory directory,
            Fleet fleet,
            HistoryWriter history,
            RunLog log,
            Deployment.ServerStepExecutor serverSteps,
            Shard shard,
            PremisesExport premises) {
        this.premises = premises;
        this.shard = shard;
        this.scenario = scenario;
        this.directory = directory;
        this.fleet = fleet;
        this.history = history;
        this.log = log;
        this.serverSteps = serverSteps;
        ClusterConfig config = directory.readConfig();
        clientsBySite = Stream.concat(Stream.of(ClusterConfig.CENTER), config.getCellMap().listRegions().stream())
                .collect(Collectors.toMap(
                        site -> site,
                        site -> OperatorClient.connectToSite(
                                directory, config.listNodes(site), OperatorClient.DEFAULT_RETRY_TIMEOUT)));
        center = Objects.requireNonNull(clientsBySite.get(ClusterConfig.CENTER));
        sender = new RequestSender(clientsBySite, history, fleet, log);
        results = new ResultRecorder(center, history, log);
        payments = new PaymentRecorder(center, history, log);
        operatorSteps = new OperatorStepRunner(sender, results, payments, fleet, log.getStartMicros());
        statusClient = new StatusClient(center, scenario.deviceCount(), history);
        monitor = new EventMonitor(statusClient, sender::getAcceptedEventIds, fleet, shard, history, log);
    }

    /** Returns at {@code duration_s}, or when the last step has ended, with the fleet stopped. */
    void runTimeline() throws IOException, InterruptedException {
        history.appendRecord(
                HistoryFile.RUN,
                new RunRecord(
                        RunRecord.FORMAT_VERSION,
                        scenario.name(),
                        scenario.seed(),
                        scenario.deviceCount(),
                        log.getStartMicros(),
                        scenario.durationSeconds(),
                        scenario.telemetry().intervalSeconds(),
                        shard.count() * shard.processCount(),
                        scenario.promises().stream().map(Promise::name).toList(),
                        listServers(directory.readConfig())));
        Timeline.sleepUntil(log.getStartMicros());
        fleet.startTimeline();
        try (fleet;
                monitor;
                stormProbe;
                var _ = new CollectionSchedule(CollectionSchedule.listTimes(scenario, shard), log.getStartMicros());
                var usage = new UsageSampler(history, log.getStartMicros())) {
            usage.startSamplingFleet(fleet);
            if (shard.index() == 0) {
                monitor.startPolling();
                stormProbe.startProbing(statusClient, sender::getAcceptedEventIds);
                usage.startSamplingNodes(directory);
            }
            new Timeline(scenario, log.getStartMicros(), this).runSteps();
        }
    }

    private static List<RunRecord.Node> listServers(ClusterConfig config) {
        return Stream.concat(
                        RunRecord.Node.listNodes(config).stream(),
                        ConnectorConfig.listProcessIds(config.connectors()).stream()
                                .map(id -> new RunRecord.Node(
                                        id,
                                        ServerFaultRecord.Server.describeProcess(config, id)
                                                .site(),
                                        /* isVoter= */ false)))
                .toList();
    }

    /** Records the rounds and results of every event. Every site must be reachable. */
    void recordServerState(ServerRowWriter serverRows, Deployment deployment) throws IOException {
        List<String> eventIds = sender.findExistingEventIds(center);
        RoundRecorder.recordRounds(center, eventIds, serverRows);
        results.readVersions(eventIds);
        results.readRegionalVersions();
        payments.checkRuns();
        List<RegionalManifest> manifests = results.listRequestedManifests();
        if (!deployment.deferResultRows(manifests)) {
            ResultRowRecorder.recordRows(manifests, center, Shard.WHOLE_FLEET, serverRows);
        }
        if (premises.findSettings() != null) {
            results.recordPremisesResults();
        }
    }

    @Override
    public void waitForTrigger(Step step, Step.Trigger trigger, long dueMicros) throws InterruptedException {
        monitor.waitForTrigger(trigger, dueMicros);
    }

    @Override
    public void runStep(Step step, int stepIndex, Runnable startedCallback) throws IOException, InterruptedException {
        switch (step.action()) {
            case Step.OnDevices(DeviceStep action) -> {
                fleet.runStep(action, stepIndex, step.saveAs());
                stormProbe.observeStep(action);
                log.printProgress(step.source().path("action").asText());
            }
            case Step.OnServers(ServerStep action) -> serverSteps.runStep(action, step.saveAs(), startedCallback);
            case Step.ByOperator action
            when shard.index() != 0 -> operatorSteps.observeStep(step, action.step(), stepIndex);
            case Step.ByOperator action -> {
                if (action.step() instanceof OperatorStep.RequestResults && premises.findSettings() != null) {
                    importPremisesMeters();
                }
                operatorSteps.runStep(step, action, stepIndex, startedCallback);
            }
        }
    }

    private void importPremisesMeters() throws IOException {
        checkState(shard.count() == 1, "fleet.premises_meters needs the whole fleet on one machine");
        try {
            ReadingFileReport report = premises.importFiles(fleet, center);
            log.printProgress("Premises readings: outcome=%s, counted_count=%d, problems=%s"
                    .formatted(report.outcome(), report.countedCount(), report.problems()));
        } catch (ProblemException e) {
            log.printProgress("The import of the premises meters failed: " + e.getMessage());
        }
    }

    @Override
    public void close() {
        clientsBySite.values().forEach(OperatorClient::close);
    }
}
