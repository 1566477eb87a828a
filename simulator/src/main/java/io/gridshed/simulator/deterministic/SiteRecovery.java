package io.gridshed.simulator.deterministic;

import com.google.common.collect.Lists;
import io.gridshed.archive.LogArchive;
import io.gridshed.archive.LogRestorer;
import io.gridshed.cell.control.ControlStateMachine;
import io.gridshed.cell.readings.ReadingsStateMachine;
import io.gridshed.cell.results.ResultStore;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.center.log.CenterStateMachine;
import io.gridshed.centerstate.CenterRecovery;
import io.gridshed.client.operator.CenterFence;
import io.gridshed.client.operator.Outcome;
import io.gridshed.registry.results.ResultVersionChains;
import io.gridshed.registry.store.MemoryRecordStore;
import io.gridshed.replication.StateMachine;
import io.gridshed.server.node.LogKind;
import io.gridshed.server.store.RecordStorage;
import io.gridshed.server.task.TimedWaiter;
import io.gridshed.settlement.readings.ReadingGrid;
import io.gridshed.simulator.deterministic.SimulatedOperator.Description;
import io.gridshed.simulator.deterministic.log.LogGroup;
import io.gridshed.simulator.deterministic.log.SimulatedArchive;
import io.gridshed.simulator.deterministic.model.Operation;
import io.gridshed.simulator.deterministic.runtime.Coverage;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.history.OperatorRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Injects faults into the archive, loses a site or the center with a region, and restores them by the documented procedure. */
final class SiteRecovery extends RequestSource {
    /** Exceeds the delay of any message of the lost site. */
    static final long MIN_OUTAGE_MICROS = 7 * EventQueue.SECOND;

    private final RegistryRequests registry;
    private final Set<String> lostSites = new LinkedHashSet<>();

    /** Whether the regions have received the first import, which is not repeated after a restore. */
    private boolean isEnrolled;

    SiteRecovery(Dependencies dependencies, RegistryRequests registry) {
        super(dependencies);
        this.registry = registry;
    }

    /** Makes the archive fail for one node or one site. */
    void impairArchive() {
        List<SimulatedServer<?>> site = cluster.getSite(chooseCellOrCenter(0.5));
        List<SimulatedServer<?>> servers = random.drawBoolean(0.3) ? List.of(random.chooseItem(site)) : site;
        SimulatedArchive.Fault fault = random.chooseItem(List.of(SimulatedArchive.Fault.values()));
        context.observer()
                .writeTrace(() -> "archive has fault=" + fault + " for "
                        + Lists.transform(servers, server -> server.host.getId()));
        servers.forEach(server -> cluster.getArchive().setFault(server.host, fault));
        context.scheduleRecovery(
                5 * EventQueue.SECOND,
                90 * EventQueue.SECOND,
                () -> servers.forEach(server -> cluster.getArchive().clearFault(server.host)));
    }

    void loseSites() {
        String site = chooseCellOrCenter(0.6);
        isEnrolled |= SimulatedCluster.REGIONS.stream()
                .allMatch(region -> cluster.getCellMap().listCells(region).stream()
                                .mapToInt(cell ->
                                        cluster.getCellState(cell).getRegistry().getDeviceCount())
                                .sum()
                        >= homes.size() / 2);
        if (!lostSites.isEmpty() || !isEnrolled) {
            return;
        }
        lostSites.add(site);
        if (random.drawBoolean(0.3)) {
            lostSites.add(CENTER);
        }
        for (String lost : lostSites) {
            context.observer().writeTrace(() -> "site=" + lost + " is lost");
            cluster.getSite(lost).forEach(SimulatedServer::retireNode);
            operator.getOpenTasks().add(lost);
        }
        context.observer().countCaseIf(lostSites.size() > 1, Coverage.CENTER_LOST_WITH_CELL);
        context.queue().scheduleTask(MIN_OUTAGE_MICROS, () -> restoreSites(site));
    }

    private String chooseCellOrCenter(double cellProbability) {
        return random.drawBoolean(cellProbability) ? random.chooseItem(cluster.listCells()) : CENTER;
    }

    private void restoreSites(String site) {
        Map<String, CellStateMachine> cells = new TreeMap<>();
        if (!site.equals(CENTER)) {
            cells.put(site, replaceCell(site));
        }
        if (lostSites.contains(CENTER)) {
            // Otherwise the cells have every acknowledged change.
            operator.abandonRequests(
                    CENTER,
                    site.equals(CENTER) ? Operation.NEVER : findUnarchivedMicros(CENTER, LogKind.CENTER),
                    /* isCenterLost= */ true);
            registry.forgetPendingImports();
            fenceCenter(
                    cluster.listCells().stream()
                            .filter(region -> !region.equals(site))
                            .toList(),
                    cells);
        }
    }

    private void fenceCenter(List<String> remainingRegions, Map<String, CellStateMachine> cells) {
        if (remainingRegions.isEmpty()) {
            restoreCenter(cells);
            return;
        }
        operator.fetchJson(
                cluster.qualifyCell(remainingRegions.getFirst()),
                ApiCall.createCall("POST", CenterFence.PATH)
                        .withJson(new CenterFence(context.getNow().toEpochMilli(), /* centerRetired= */ true)),
                CenterFence.class,
                _ -> fenceCenter(remainingRegions.subList(1, remainingRegions.size()), cells));
    }

    /** @param cells the states of the lost regions, and of the others that have answered so far */
    private void restoreCenter(Map<String, CellStateMachine> cells) {
        if (cells.size() < cluster.listCells().size()) {
            cluster.listCells().stream()
                    .filter(region -> !cells.containsKey(region))
                    .forEach(region -> readCell(region, state -> cells.put(region, state)));
            operator.retryLater("restore of the center", () -> restoreCenter(cells));
            return;
        }
        var center = new CenterStateMachine(new ResultVersionChains(), TimedWaiter.SYSTEM, createStorage());
        LogRestorer archive = replayArchive(CENTER, LogKind.CENTER, center);
        center.recoverFromCells(
                new CenterRecovery.Inputs(cells, lostSites, context.getNow().toEpochMilli(), /* isBackup= */ false));
        recreateLog(CENTER, LogKind.CENTER, archive, center);
        cluster.getCenter().forEach(SimulatedServer::startReplacement);
        finishRecovery(CENTER, Coverage.CENTER_RESTORED);
        lostSites.forEach(region -> rebuildCell(region, Coverage.CELL_RESTORED));
    }

    private void readCell(String region, Consumer<CellStateMachine> listener) {
        CellProgram program = random.chooseItem(cluster.getCellPrograms(region));
        program.process.scheduleTask(0, () -> {
            var _ = program.getMainLog()
                    .readBarrier()
                    .thenRun(() -> program.process.scheduleTask(0, () -> {
                        var copy = new CellStateMachine();
                        copy.restoreSnapshot(
                                program.getState().captureSnapshot().iterator(),
                                MemoryRecordStore.copyOf(program.getState().getRecordStore()));
                        listener.accept(copy);
                    }));
        });
    }

    private CellStateMachine replaceCell(String region) {
        boolean isCenterLost = lostSites.contains(CENTER);
        boolean discardsArchive = !isCenterLost && random.drawBoolean(0.2);
        long controlLossMicros = discardsArchive ? 0 : findUnarchivedMicros(region, LogKind.CONTROL);
        operator.abandonRequests(region, controlLossMicros, isCenterLost);
        model.readings.addLoss(region, discardsArchive ? 0 : findUnarchivedMicros(region, LogKind.READINGS));
        var recorder = new FinalStateRecorder(context, cluster, homes);
        recorder.recordRounds(region);
        var state = new CellStateMachine();
        var control = new ControlStateMachine(state, createStorage());
        ReadingsStateMachine readings = createReadings();
        LogRestorer controlArchive = openArchive(region, LogKind.CONTROL);
        LogRestorer readingsArchive = openArchive(region, LogKind.READINGS);
        if (discardsArchive) {
            model.results.forgetVersions(region);
            recorder.recordLostReadings(region);
        } else {
            readingsArchive = replayArchive(region, LogKind.READINGS, readings);
            controlArchive = replayArchive(region, LogKind.CONTROL, control);
            state.detachFromCell(controlArchive.getRestoredIndex());
            for (String eventId : state.listInterruptedEventIds()) {
                operator.recordPossibleChange(Description.ofEvent(OperatorRecord.CANCEL_EVENT, eventId, null));
                model.events.addCancel(new Operation(region, context.getNowMicros()), eventId);
            }
        }
        recreateLog(region, LogKind.CONTROL, controlArchive, control);
        recreateLog(region, LogKind.READINGS, readingsArchive, readings);
        context.observer().writeTrace(() -> "site=" + region + " is replaced with discards_archive=" + discardsArchive);
        cluster.getCell(region).forEach(SimulatedServer::startReplacement);
        if (!isCenterLost) {
            rebuildCell(region, discardsArchive ? Coverage.CELL_REBUILT : Coverage.CELL_RESTORED);
        }
        return state;
    }

    private ReadingsStateMachine createReadings() {
        var results = new ResultStore(createStorage());
        return new ReadingsStateMachine(
                new ReadingGrid(SimulationParameters.READING_INTERVAL_SECONDS),
                new MemoryReadingStore(context.observer(), model.readings),
                results,
                results);
    }

    private RecordStorage createStorage() {
        return SimulatedDatabase.createStorage(getLog(CENTER, LogKind.CENTER).writeSnapshot(_ -> {}));
    }

    /** Returns when the first entry that the archive lacks was committed. Nothing that was acknowledged earlier may be lost. */
    private long findUnarchivedMicros(String site, LogKind kind) {
        long micros = getLog(site, kind)
                .findCommitMicrosAfter(
                        openArchive(site, kind).getHead().getPosition().getIndex());
        context.observer().countCaseIf(micros != Operation.NEVER, Coverage.UNARCHIVED_ENTRY_LOST);
        return micros;
    }

    private LogRestorer openArchive(String site, LogKind kind) {
        try {
            return LogRestorer.openArchive(new LogArchive(
                    cluster.getArchive(), List.of(SimulatedConfiguration.SECRET), site, kind.getLogName()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private LogRestorer replayArchive(String site, LogKind kind, StateMachine stateMachine) {
        LogRestorer archive = openArchive(site, kind);
        if (!archive.isEmpty()) {
            getLog(site, kind).writeSnapshot(directory -> archive.replayArchive(stateMachine, directory));
        }
        return archive;
    }

    private void recreateLog(String site, LogKind kind, LogRestorer archive, StateMachine stateMachine) {
        LogGroup log = getLog(site, kind);
        try {
            log.recreateLog(archive.startGeneration(
                    log.writeSnapshot(stateMachine.captureSnapshot()),
                    archive.getRestoredIndex(),
                    context.getNow().toEpochMilli()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private LogGroup getLog(String site, LogKind kind) {
        List<LogGroup> logs = cluster.getSite(site).getFirst().logs;
        return kind == LogKind.READINGS ? logs.getLast() : logs.getFirst();
    }

    private void rebuildCell(String region, Coverage situation) {
        ApiCall call = ApiCall.createCall("POST", "/v1/regions/{region}/rebuild")
                .withParameter("region", region)
                .withParameter("exemptions_reconciled", true)
                .withParameter("scheduled_events", "keep");
        operator.sendChange(Description.ofDevices("rebuild_cell", List.of()), CENTER, call)
                .addCompletionListener(response -> {
                    if (response.outcome() == Outcome.ACKNOWLEDGED) {
                        model.readings.addRebuild(region, context.getNowMicros());
                        finishRecovery(region, situation);
                    } else {
                        operator.retryLater(
                                "rebuild after: " + response.detail(), () -> rebuildCell(region, situation));
                    }
                });
    }

    private void finishRecovery(String site, Coverage situation) {
        context.observer().writeTrace(() -> "site=" + site + " is recovered");
        context.observer().countCase(situation);
        context.observer()
                .countCaseIf(
                        cluster.getCellMap().findVisibleName(site) != null, Coverage.ONE_OF_SEVERAL_CELLS_REPLACED);
        cluster.getSite(site).forEach(SimulatedServer::finishRebuild);
        operator.getOpenTasks().remove(site);
        lostSites.remove(site);
    }
}
