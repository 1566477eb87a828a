package io.gridshed.simulator.capacity;

import static io.gridshed.simulator.capacity.ExperimentRun.CANCEL_COMMIT_SECONDS;
import static io.gridshed.simulator.capacity.ExperimentRun.ROUND_COMMIT_SECONDS;

import io.gridshed.files.format.Checks;
import io.gridshed.simulator.fleet.settings.Distribution;
import io.gridshed.simulator.fleet.settings.NetworkSettings;
import io.gridshed.simulator.fleet.settings.NetworkSettings.LinkClass;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;

/** The timelines that the capacity model runs. docs/internals/capacity-model.md describes each. */
public enum CapacityExperiment {
    QUIET,
    STORM_BURST,
    UNEVEN_STORM,
    CANCEL_IN_STORM,
    RETURN_IN_EVENT,
    POWER_LOSS,
    FEEDER_OUTAGE,
    DISPATCH_AFTER_LOSS,
    CANCEL_AFTER_LOSS,
    SUCCESSIVE_LOSSES,
    ZONE_LOSS,
    ZONE_LOSS_WITHOUT_READINGS,
    OVERLOAD;

    /** The demands of {@link #OVERLOAD}, as multiples of the cell's capacity. */
    public static final List<Integer> DEMAND_FACTORS = List.of(1, 2, 5, 10);

    /** By then the fleet has connected. */
    private static final double START_SECONDS = 70;

    /** By then nearly every device has probed its router. */
    private static final double PROBING_SECONDS = 730;

    private static final double OVERLOAD_SECONDS = 10;
    private static final List<LinkClass> HOME_LINKS =
            List.of(new LinkClass("home", 1, 0.05, 0.02, new Distribution.LogNormal(40, 400), 1000));
    private static final List<LinkClass> UNEVEN_LINKS = List.of(
            new LinkClass("cable", 0.82, 0.02, 0.01, new Distribution.LogNormal(30, 200), 2000),
            new LinkClass("weak_wifi", 0.15, 0.10, 0.02, new Distribution.LogNormal(70, 1000), 300),
            new LinkClass("poor_cellular", 0.03, 0.22, 0.04, new Distribution.LogNormal(450, 5000), 24));

    /** Returns the figures by name. {@code trace} takes a line of rates for each simulated second. */
    public Map<String, Double> runExperiment(CapacityParameters parameters, Consumer<String> trace) {
        NetworkSettings network = this == UNEVEN_STORM ? createNetwork(UNEVEN_LINKS, 2) : createHomeNetwork();
        int readingIntervalSeconds = this == QUIET || this == POWER_LOSS ? 60 : 300;
        var run = new ExperimentRun(new ModelCell(parameters, network, readingIntervalSeconds, ModelHooks.NONE));
        run.startTrace(trace);
        run.cell.runFor(START_SECONDS);
        switch (this) {
            case QUIET -> runQuiet(run);
            case STORM_BURST -> runStormBurst(run);
            case UNEVEN_STORM -> runUnevenStorm(run);
            case CANCEL_IN_STORM -> runCancelInStorm(run);
            case RETURN_IN_EVENT -> runReturnInEvent(run);
            case POWER_LOSS -> runPowerLoss(run);
            case FEEDER_OUTAGE -> runFeederOutage(run);
            case DISPATCH_AFTER_LOSS -> runDispatchAfterLoss(run, /* gapSeconds= */ 0);
            case CANCEL_AFTER_LOSS -> runCancelAfterLoss(run);
            case SUCCESSIVE_LOSSES -> runDispatchAfterLoss(run, /* gapSeconds= */ 150);
            case ZONE_LOSS -> runZoneLoss(run, /* hasReadingsLog= */ true);
            case ZONE_LOSS_WITHOUT_READINGS -> runZoneLoss(run, /* hasReadingsLog= */ false);
            case OVERLOAD -> runOverload(run);
        }
        return run.figures;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    static NetworkSettings createHomeNetwork() {
        return createNetwork(HOME_LINKS, 1);
    }

    private static NetworkSettings createNetwork(List<LinkClass> links, double lossBurstLength) {
        return new NetworkSettings(links, lossBurstLength, new Distribution.Uniform(30, 180), 0.2, null, Map.of(), 1);
    }

    private static void runQuiet(ExperimentRun run) {
        run.measureRates("idle", 60);
        run.measureRound("event", 0.3, ROUND_COMMIT_SECONDS, 20);
        run.measureCancel(CANCEL_COMMIT_SECONDS, 30);
    }

    private static void runStormBurst(ExperimentRun run) {
        ModelCell cell = run.cell;
        List<ModelHome> storm = disconnectHomes(cell, 0.53, /* addsBacklog= */ true);
        cell.runFor(60);
        long startMillis = cell.getNowMillis();
        long handshakeCount = cell.handshakeCount;
        run.scheduleReconnects(storm, 0.465, 2);
        cell.runFor(10);
        cell.cutLeaderPower();
        run.measureRound("event", 0.32, ModelCell.ELECTION_SECONDS + ROUND_COMMIT_SECONDS, 15);
        run.measureCancel(CANCEL_COMMIT_SECONDS, 60);
        run.recordReconnects(storm, startMillis, handshakeCount);
    }

    private static void runUnevenStorm(ExperimentRun run) {
        ModelCell cell = run.cell;
        List<ModelHome> storm = disconnectHomes(cell, 0.53, /* addsBacklog= */ true);
        cell.runFor(70);
        run.measureRound("event", 0.6, ROUND_COMMIT_SECONDS, 70);
        long startMillis = cell.getNowMillis();
        long handshakeCount = cell.handshakeCount;
        run.scheduleReconnects(storm, 0.5, 3);
        cell.runFor(6);
        cell.cutLeaderPower();
        run.measureRound("amend", 0.35, ModelCell.ELECTION_SECONDS + ROUND_COMMIT_SECONDS, 54);
        cell.nodes.getFirst().startProcess();
        cell.runFor(10);
        run.measureCancel(CANCEL_COMMIT_SECONDS, 90);
        run.recordReconnects(storm, startMillis, handshakeCount);
    }

    /** Many routers have forgotten their mappings, so only a device's own sync can deliver its release. */
    private static void runCancelInStorm(ExperimentRun run) {
        ModelCell cell = run.cell;
        run.measureRound("event", 0.3, ROUND_COMMIT_SECONDS, 30);
        List<ModelHome> storm = disconnectHomes(cell, 0.64, /* addsBacklog= */ true);
        cell.runFor(60);
        long startMillis = cell.getNowMillis();
        long handshakeCount = cell.handshakeCount;
        run.scheduleReconnects(storm, 0, 30);
        cell.runFor(10);
        cell.cutLeaderPower();
        run.measureCancel(ModelCell.ELECTION_SECONDS + CANCEL_COMMIT_SECONDS, 110);
        run.recordReconnects(storm, startMillis, handshakeCount);
        run.recordDelays(
                "curtailed_return_to_state",
                storm.stream().filter(run::wasCurtailed).toList(),
                home -> home.linkUpMillis,
                home -> home.syncedMillis);
    }

    /** Devices that missed a cancel return while the pushes of a larger event and of its cancel wait. */
    private static void runReturnInEvent(ExperimentRun run) {
        ModelCell cell = run.cell;
        run.measureRound("first_event", 0.24, ROUND_COMMIT_SECONDS, 40);
        List<ModelHome> homes =
                cell.sampleHomes(cell.homes.stream().filter(run::wasCurtailed).toList(), 0.2);
        homes.forEach(home -> home.disconnectLink(/* addsBacklog= */ false));
        cell.runFor(30);
        run.measureCancel(CANCEL_COMMIT_SECONDS, 70);
        run.clearCurtailedDevices();
        run.scheduleReconnects(homes, 1, 100);
        run.measureRound("event", 0.72, ROUND_COMMIT_SECONDS, 70);
        List<ModelHome> confirmedHomes = cell.homes.stream()
                .filter(home -> run.wasCurtailed(home) && home.confirmedMillis != ModelHome.NEVER)
                .toList();
        confirmedHomes.forEach(home -> home.updatedMillis = ModelHome.NEVER);
        long cancelMillis = cell.getNowMillis();
        run.measureCancel(CANCEL_COMMIT_SECONDS, 110);
        run.recordDelays("cancel_to_release", confirmedHomes, _ -> cancelMillis, home -> home.updatedMillis);
        run.recordDelays("return_to_release", homes, home -> home.linkUpMillis, home -> home.updatedMillis);
    }

    /** The cancel's times count from the return of power. */
    private static void runPowerLoss(ExperimentRun run) {
        ModelCell cell = run.cell;
        run.measureRound("event", 0.3, ROUND_COMMIT_SECONDS, 30);
        cell.nodes.forEach(ModelNode::cutPower);
        cell.runFor(16);
        cell.scheduleAction(10, () -> cell.nodes.forEach(ModelNode::startProcess));
        long startMillis = cell.getNowMillis();
        cell.homes.forEach(home -> home.syncedMillis = ModelHome.NEVER);
        run.measureCancel(12, 120);
        run.recordDelays("power_to_state", cell.homes, _ -> startMillis, home -> home.syncedMillis);
    }

    /** Unanswered pushes to devices that have just lost power must not pass for congestion. */
    private static void runFeederOutage(ExperimentRun run) {
        var _ = disconnectHomes(run.cell, 0.4, /* addsBacklog= */ false);
        run.cell.runFor(5);
        run.measureRound("event", 0.3, ROUND_COMMIT_SECONDS, 20);
        run.measureCancel(CANCEL_COMMIT_SECONDS, 30);
    }

    private static void runDispatchAfterLoss(ExperimentRun run, double gapSeconds) {
        run.cell.runFor(PROBING_SECONDS);
        run.measureRates("idle", 100);
        loseTwoNodes(run.cell, gapSeconds);
        run.measureRound("event", 0.5, ROUND_COMMIT_SECONDS, 150);
        run.measureRates("degraded", 50);
    }

    private static void runCancelAfterLoss(ExperimentRun run) {
        run.cell.runFor(PROBING_SECONDS);
        run.measureRound("event", 0.5, ROUND_COMMIT_SECONDS, 100);
        loseTwoNodes(run.cell, /* gapSeconds= */ 0);
        run.measureCancel(CANCEL_COMMIT_SECONDS, 120);
    }

    /** The leader's zone loses power for 80 s, while the devices upload their first reading. */
    private static void runZoneLoss(ExperimentRun run, boolean hasReadingsLog) {
        ModelCell cell = run.cell;
        int zoneCount = cell.parameters.zoneCount();
        Checks.checkInput(zoneCount >= 3, "zone_count=" + zoneCount + " must be at least 3");
        List<ModelNode> zone = cell.nodes.stream()
                .filter(node -> node.nodeIndex % zoneCount == 0)
                .toList();
        cell.runFor(2 * cell.readingIntervalSeconds - START_SECONDS - 50);
        run.measureRates("idle", 55);
        cell.isReadingsLogStalled = !hasReadingsLog;
        cell.cutLeaderPower();
        zone.forEach(ModelNode::cutPower);
        run.measureRound("event", 0.25, ModelCell.ELECTION_SECONDS + ROUND_COMMIT_SECONDS, 62);
        cell.scheduleAction(18, () -> zone.forEach(ModelNode::startProcess));
        run.measureCancel(CANCEL_COMMIT_SECONDS, 68);
        run.measureRates("returned", 20);
    }

    /** The fourth node and then the first, which is the leader, lose power. Of three zones, they share one. */
    private static void loseTwoNodes(ModelCell cell, double gapSeconds) {
        Checks.checkInput(cell.nodes.size() >= 5, "node_count=" + cell.nodes.size() + " must be at least 5");
        cell.nodes.get(3).cutPower();
        cell.runFor(gapSeconds);
        cell.cutLeaderPower();
        cell.runFor(1);
    }

    /** The links of random homes return, again and again. Each return asks for one sync with each of two nodes. */
    private static void runOverload(ExperimentRun run) {
        ModelCell cell = run.cell;
        CapacityParameters parameters = cell.parameters;
        double capacityPerSecond = parameters.nodeCount()
                * Math.min(parameters.linkPacketsPerS(), parameters.shardCores() * 1e6 / ModelThread.EXCHANGE_MICROS);
        run.figures.put("capacity_exchanges_per_s", capacityPerSecond);
        run.measureRates("idle", 25);
        for (int factor : DEMAND_FACTORS) {
            int returnCount = (int) (factor * capacityPerSecond / 2 / parameters.scale() * OVERLOAD_SECONDS);
            for (int index = 0; index < returnCount; index++) {
                cell.scheduleAction(
                        OVERLOAD_SECONDS * index / returnCount,
                        cell.homes.get(cell.random.nextInt(cell.homes.size()))::reconnectLink);
            }
            String name = "demand_" + factor;
            cell.runFor(2);
            run.measureRates(name, OVERLOAD_SECONDS - 2);
            long endMillis = cell.getNowMillis();
            cell.runFor(10);
            run.measureRates(name + "_recovered", 15);
            run.recordDelays(name + "_end_to_state", cell.homes, _ -> endMillis, home -> home.syncedMillis);
        }
    }

    private static List<ModelHome> disconnectHomes(ModelCell cell, double fraction, boolean addsBacklog) {
        List<ModelHome> homes = cell.sampleHomes(cell.homes, fraction);
        homes.forEach(home -> home.disconnectLink(addsBacklog));
        return homes;
    }
}
