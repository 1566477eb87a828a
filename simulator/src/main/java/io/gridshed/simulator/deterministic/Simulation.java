package io.gridshed.simulator.deterministic;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.gridshed.agent.AgentRuntime;
import io.gridshed.agent.AgentSettings;
import io.gridshed.cellstate.ControlTiming;
import io.gridshed.protocol.credential.DeviceCredentials;
import io.gridshed.simulator.check.CheckReport;
import io.gridshed.simulator.check.HistoryChecker;
import io.gridshed.simulator.check.Promise;
import io.gridshed.simulator.deterministic.model.ReferenceModel;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.deterministic.runtime.Invariant;
import io.gridshed.simulator.deterministic.runtime.RunObserver;
import io.gridshed.simulator.deterministic.runtime.SeededRandom;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystem;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs one seed: faults and requests, then convergence, then the checks. One JVM runs one seed at a time. */
public final class Simulation {
    /** Longer than a device's longest reconnect backoff and keepalive interval together. */
    private static final long CONVERGENCE_TIMEOUT_MICROS = 600 * EventQueue.SECOND;

    /** The longest lease, and a minute for the clocks' margin and the request's repetition. */
    private static final long LOST_LEASE_MICROS = (ControlTiming.MAX_LEASE.toSeconds() + 60) * EventQueue.SECOND;

    private static final Set<Promise> MODELED_PROMISES =
            Set.of(Promise.P3, Promise.P4, Promise.P5, Promise.P6, Promise.P7, Promise.P8);

    /** Not a divisor of any round interval, so that some checks fall between two rounds. */
    private static final long CONVERGENCE_POLL_MICROS = 730 * EventQueue.MILLISECOND;

    private final SimulationContext context;
    private final Path root;
    private final HomeNetwork homeNetwork;
    private final SimulatedCluster cluster;
    private final SimulatedOperator operator;
    private final SimulatedConnectors connectors;
    private final Map<String, Long> caseCounts = new LinkedHashMap<>();

    private Simulation(long seed, Path root, @Nullable Consumer<String> traceOutput) throws IOException {
        this.root = root;
        var queue = new EventQueue();
        var random = new SeededRandom(seed);
        var observer = new RunObserver(queue, traceOutput);
        SimulationParameters parameters = SimulationParameters.drawParameters(seed, random);
        observer.writeTrace(parameters::toString);
        context = new SimulationContext(
                parameters,
                queue,
                random,
                observer,
                new SimulationHistory(seed, parameters, queue, observer),
                new ReferenceModel(observer::checkModelCase));
        homeNetwork = new HomeNetwork(context);
        cluster = new SimulatedCluster(context, root, homeNetwork);
        context.model().registry.setCellMap(cluster.getCellMap());
        operator = new SimulatedOperator(context, cluster);
        connectors = new SimulatedConnectors(context, cluster);
    }

    /** @param traceOutput receives one line per fault, request, commit and device message, unless it is null */
    public static synchronized SimulationResult runSeed(long seed, @Nullable Consumer<String> traceOutput) {
        try (FileSystem files = Jimfs.newFileSystem(Configuration.unix())) {
            var simulation = new Simulation(seed, files.getPath("/"), traceOutput);
            SimulationContext context = simulation.context;
            try {
                simulation.runPhases();
            } catch (RuntimeException e) {
                context.observer().reportViolation(Throwables.getStackTraceAsString(e));
            }
            simulation.cluster.closeNodes();
            return new SimulationResult(
                    seed,
                    context.observer().getViolations(),
                    context.observer().getCoverage(),
                    simulation.caseCounts,
                    Duration.of(context.getNowMicros() - EventQueue.START_MICROS, ChronoUnit.MICROS),
                    context.history().getEntries());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void runPhases() throws IOException {
        List<SimulatedHome> homes = homeNetwork.getHomes();
        Optional<RollingUpgrade> upgrade = context.parameters().hasUpgrade()
                ? Optional.of(new RollingUpgrade(context, cluster, operator, homes))
                : Optional.empty();
        upgrade.ifPresent(RollingUpgrade::startUpgrade);
        cluster.listServers().forEach(SimulatedServer::startProcess);
        Map<String, List<SimulatedHome>> homesByRegion = Maps.toMap(SimulatedCluster.REGIONS, this::createHomes);
        // The first few homes are the preferred subjects of requests, and should be of both regions.
        var dependencies = new RequestSource.Dependencies(
                context, cluster, operator, context.random().shuffleItems(homes), new ArrayList<>());
        var workload = new Workload(dependencies);
        var equipment = new EquipmentRequests(dependencies);
        homesByRegion.forEach((region, regionHomes) ->
                workload.registry.enrollDevices(region, regionHomes, equipment.createEquipment(connectors, region)));
        equipment.startRequests();
        connectors.startFaults();
        var homeFaults = new HomeFaults(context, homes);
        var serverFaults = new ServerFaults(context, cluster, homeFaults);
        workload.startRequests(homeFaults, serverFaults);
        homeFaults.startFaults();
        serverFaults.startFaults();
        new ObservationChecker(context, cluster, homes, equipment.getEquipment()).startChecks();
        new DeviceStatusChecker(context, cluster, homes).startChecks();
        var periods = new PeriodChecker(context, cluster, homes);
        periods.startSampling();
        context.queue().runFor(context.parameters().faultMicros());

        context.observer().writeTrace(() -> "Faults stop");
        var checker = new ConvergenceChecker(context, cluster, operator, homes, equipment.getEquipment());
        boolean isConverged = awaitCompletion(
                () -> checker.findUnfinishedWork().or(() -> upgrade.flatMap(RollingUpgrade::findLaggingLog)));
        var recorder = new FinalStateRecorder(context, cluster, homes);
        recorder.recordReadings();
        if (isConverged) {
            checker.compareReplicas(root.resolve("final"));
            new DeviceComparison(dependencies).compareDevices();
            new OwnershipChecker(context, cluster).checkCurtailments();
            workload.events.compareEnds();
            awaitCompletion(checker::findOperatorWork);
            if (context.parameters().hasResults()) {
                settleEvents(workload, checker);
            }
        }

        cluster.listCells().forEach(recorder::recordRounds);

        periods.checkCurtailments();
        new ArmChecker(context, cluster).checkEvents();
        context.model().checkCurtailments();
        checkHistory();
        for (Invariant invariant : Invariant.values()) {
            caseCounts.put(invariant.name(), (long) context.observer().countInvariantCases(invariant));
        }
    }

    /** Ends all events, brings their results up to date, and compares those with the model. */
    private void settleEvents(Workload workload, ConvergenceChecker checker) {
        long requestedMicros = context.getNowMicros();
        for (Runnable step : List.<Runnable>of(
                workload.events::cancelRunningEvents,
                workload.results::requestRegionalResults,
                workload.results::requestEventResults)) {
            step.run();
            if (!awaitCompletion(checker::findOperatorWork)) {
                return;
            }
        }
        context.model().results.checkSettlement(workload.results.listSettledManifests(), requestedMicros);
    }

    private List<SimulatedHome> createHomes(String region) {
        SeededRandom random = context.random();
        // Each seed covers both ways of sending readings.
        AgentSettings settings = AgentSettings.DEFAULTS
                .withCarriesReadings(region.equals(SimulatedCluster.REGIONS.getFirst()))
                .withReadingIntervalSeconds(SimulationParameters.READING_INTERVAL_SECONDS)
                .withKeepaliveMillis(25_000, context.parameters().probesRouters() ? 50_000 : 25_000);
        var runtime = new AgentRuntime(settings, random);

        List<SimulatedHome> homes = new ArrayList<>();
        for (int index = 0; index < context.parameters().deviceCount() / SimulatedCluster.REGIONS.size(); index++) {
            String deviceId = region + "-device-" + index;

            DeviceCredentials credentials = SimulatedHome.createCredentials(cluster, deviceId, region);
            homes.add(new SimulatedHome(
                    context, cluster, homeNetwork, runtime, credentials, SimulatedHome.drawClock(random)));
            if (context.parameters().hasConnectors() && index % 2 == 0) {
                homes.getLast().enableRelay(connectors);
            }
            SimulatedHome home = homes.getLast();
            home.bootDevice();
            cluster.awaitPlacement(deviceId, region, cell -> {
                if (!cell.equals(region)) {
                    home.enrollInCell(cell);
                }
            });
        }
        return homes;
    }

    /** Runs until {@code findUnfinishedWork} finds none, or reports a violation and returns false. */
    private boolean awaitCompletion(Supplier<Optional<String>> findUnfinishedWork) {
        long deadlineMicros = context.getNowMicros() + CONVERGENCE_TIMEOUT_MICROS;
        Optional<String> unfinishedWork;
        do {
            context.queue().runFor(CONVERGENCE_POLL_MICROS);
            unfinishedWork = findUnfinishedWork.get();
        } while (unfinishedWork.isPresent() && (context.getNowMicros() < deadlineMicros || mayAwaitLostLease()));
        unfinishedWork.ifPresent(reason -> context.observer().reportViolation("No convergence: " + reason));
        return unfinishedWork.isEmpty();
    }

    /** An exemption of a charger stays pending while a lease of a lost cell may run, unless the charger confirms its release there. */
    private boolean mayAwaitLostLease() {
        long rebuildMicros = context.model().readings.findLastRebuildMicros();
        return rebuildMicros > 0
                && operator.hasUnreleasedEquipment()
                && context.getNowMicros() < rebuildMicros + LOST_LEASE_MICROS;
    }

    private void checkHistory() {
        for (CheckReport.PromiseResult result :
                HistoryChecker.checkHistory(context.history()).promises()) {
            if (MODELED_PROMISES.contains(result.promise())) {
                caseCounts.put(
                        "model_" + result.promise(), (long) context.observer().countModelCases(result.promise()));
            }
            // The history's manifests only carry the stored readings. The model checks the published ones.
            if (result.promise() != Promise.P8) {
                caseCounts.put("history_" + result.promise(), result.caseCount());
                result.samples()
                        .forEach(sample -> context.observer().reportViolation(result.promise() + ": " + sample));
            }
        }
    }
}
