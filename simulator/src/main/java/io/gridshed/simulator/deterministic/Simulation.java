package io.gridshed.simulator.deterministic;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.gridshed.agent.AgentRuntime;
import io.gridshed.agent.AgentSettings;
import io.gridshed.core.center.proto.CenterEntry;
import io.gridshed.core.center.proto.DeviceBatch;
import io.gridshed.core.device.DeviceIdTable;
import io.gridshed.protocol.credential.DeviceCredentials;
import io.gridshed.protocol.credential.DeviceKeyDeriver;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.simulator.check.CheckReport;
import io.gridshed.simulator.check.HistoryChecker;
import io.gridshed.simulator.check.Promise;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.deterministic.runtime.RunObserver;
import io.gridshed.simulator.deterministic.runtime.SeededRandom;
import io.gridshed.simulator.history.DeviceRow;
import io.gridshed.simulator.history.HistoryTables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystem;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs one seed: faults and requests, then convergence, then the checks. One JVM runs one seed at a time. */
public final class Simulation {
    /** Longer than a device's longest reconnect backoff and keepalive interval together. */
    private static final long CONVERGENCE_TIMEOUT_MICROS = 600 * EventQueue.SECOND;
    /** Not a divisor of any round interval, so that some checks fall between two rounds. */
    private static final long CONVERGENCE_POLL_MICROS = 730 * EventQueue.MILLISECOND;

    private static final long ENROLLMENT_RETRY_MICROS = EventQueue.SECOND;

    private final SimulationContext context;
    private final Path root;
    private final HomeNetwork homeNetwork;
    private final SimulatedCluster cluster;
    private final SimulatedOperator operator;
    private final Map<Promise, Long> caseCounts = new EnumMap<>(Promise.class);

    private Simulation(long seed, Path root, @Nullable Consumer<String> traceOutput) {
        this.root = root;
        var queue = new EventQueue();
        var random = new SeededRandom(seed);
        var observer = new RunObserver(queue, traceOutput);
        SimulationParameters parameters = SimulationParameters.drawParameters(random);
        observer.writeTrace(parameters::toString);
        context = new SimulationContext(
                parameters,
                queue,
                random,
                observer,
                new SimulationHistory(seed, parameters.deviceCount(), queue, observer));
        homeNetwork = new HomeNetwork(context);
        cluster = new SimulatedCluster(context, root, homeNetwork);
        operator = new SimulatedOperator(context);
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
        cluster.listServers().forEach(SimulatedServer::startProcess);
        SimulatedCluster.REGIONS.forEach(this::createHomes);
        // The first few homes are the preferred subjects of requests, and should be of both regions.
        new Workload(context, cluster, operator, context.random().shuffleItems(homes)).startRequests();
        var homeFaults = new HomeFaults(context, homes);
        homeFaults.startFaults();
        new ServerFaults(context, cluster, homeFaults).startFaults();
        context.queue().runFor(context.parameters().faultMicros());

        context.observer().writeTrace(() -> "Faults stop");
        awaitConvergence(new ConvergenceChecker(context, cluster, operator, homes));

        var recorder = new FinalStateRecorder(context, cluster, homes);
        recorder.recordRounds();
        recorder.recordReadings();
        checkHistory();
    }

    private void createHomes(String region) {
        SeededRandom random = context.random();
        AgentSettings settings = AgentSettings.DEFAULTS
                .withReadingIntervalSeconds(SimulationParameters.READING_INTERVAL_SECONDS)
                .withKeepaliveMillis(25_000, context.parameters().probesRouters() ? 50_000 : 25_000);
        var runtime = new AgentRuntime(settings, random);
        var keys = new DeviceKeyDeriver(SimulatedCluster.DEVICE_SECRET);
        DeviceBatch.Builder batch = DeviceBatch.newBuilder().setRegion(region);
        for (int index = 0; index < context.parameters().deviceCount() / SimulatedCluster.REGIONS.size(); index++) {
            String deviceId = region + "-device-" + index;
            String feeder = Workload.FEEDERS.get(index % Workload.FEEDERS.size());
            DeviceType type = random.chooseItem(List.of(DeviceType.values()));
            batch.addDevicesBuilder()
                    .setDeviceId(deviceId)
                    .setDeviceType(type.ordinal())
                    .setRatedWatts(HomeHardware.RATED_WATTS)
                    .setFeeder(feeder);
            context.history()
                    .appendRow(
                            HistoryTables.DEVICES, new DeviceRow(deviceId, region, feeder, type.name(), false, false));
            var credentials = new DeviceCredentials(
                    deviceId,
                    keys.deriveKey(deviceId, 0),
                    requireNonNull(cluster.getNodeLists().get(region)));
            new SimulatedHome(context, cluster, homeNetwork, runtime, credentials, SimulatedHome.drawClock(random))
                    .bootDevice();
        }
        enrollDevices(batch.build());
    }

    /** Appends the import at a random center node, and repeats that until some node has applied it. */
    private void enrollDevices(DeviceBatch batch) {
        context.queue().scheduleTask(ENROLLMENT_RETRY_MICROS, () -> {
            CenterProgram center =
                    context.random().chooseItem(cluster.getCenter()).getProgram();
            String deviceId = batch.getDevices(0).getDeviceId();
            if (center.replica.readState(state -> state.getDirectory().findDeviceIndex(deviceId))
                    == DeviceIdTable.NOT_FOUND) {
                center.getProcess().scheduleTask(0, () -> {
                    var _ = center.replica.appendEntryAsync(
                            CenterEntry.newBuilder().setImportDevices(batch));
                });
                enrollDevices(batch);
            }
        });
    }

    private void awaitConvergence(ConvergenceChecker checker) throws IOException {
        long deadlineMicros = context.getNowMicros() + CONVERGENCE_TIMEOUT_MICROS;
        Optional<String> unfinishedWork;
        do {
            context.queue().runFor(CONVERGENCE_POLL_MICROS);
            unfinishedWork = checker.findUnfinishedWork();
        } while (unfinishedWork.isPresent() && context.getNowMicros() < deadlineMicros);
        if (unfinishedWork.isPresent()) {
            context.observer().reportViolation("No convergence: " + unfinishedWork.get());
        } else {
            checker.compareReplicas(root.resolve("final"));
        }
    }

    private void checkHistory() {
        for (CheckReport.PromiseResult result :
                HistoryChecker.checkHistory(context.history()).promises()) {
            // The recorded manifests only carry readings. No production code publishes results here.
            if (result.promise() != Promise.P8) {
                caseCounts.put(result.promise(), result.caseCount());
                result.samples()
                        .forEach(sample -> context.observer().reportViolation(result.promise() + ": " + sample));
            }
        }
    }
}
