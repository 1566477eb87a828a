package io.gridshed.simulator.deterministic;

import static java.util.Objects.requireNonNull;

import io.gridshed.center.log.CenterStateMachine;
import io.gridshed.client.operator.CenterFence;
import io.gridshed.client.operator.Outcome;
import io.gridshed.core.region.RegionEvent;
import io.gridshed.core.region.RegionStateMachine;
import io.gridshed.core.results.ResultVersionChains;
import io.gridshed.region.control.ControlStateMachine;
import io.gridshed.server.node.LogKind;
import io.gridshed.simulator.deterministic.SimulatedOperator.Description;
import io.gridshed.simulator.deterministic.log.LogBackup;
import io.gridshed.simulator.deterministic.log.LogGroup;
import io.gridshed.simulator.deterministic.model.Operation;
import io.gridshed.simulator.deterministic.runtime.Coverage;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.history.OperatorRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Takes backups, loses one site at a time, and restores or rebuilds it by the documented procedure. */
final class SiteRecovery extends RequestSource {
    /** Exceeds the delay of any message of the lost site. */
    private static final long MIN_OUTAGE_MICROS = 7 * EventQueue.SECOND;

    private final RegistryRequests registry;
    private final Map<String, LogBackup> backups = new HashMap<>();
    private final Map<String, LogBackup> readingsBackups = new HashMap<>();
    private boolean isRecovering;

    /** Whether the regions have received the first import, which is not repeated after a restore. */
    private boolean isEnrolled;

    SiteRecovery(Dependencies dependencies, RegistryRequests registry) {
        super(dependencies);
        this.registry = registry;
    }

    /** A site that does not answer keeps its earlier backup. */
    void createBackup() {
        exportLog(CENTER, LogKind.CENTER, backup -> backups.put(CENTER, backup));
        for (String region : SimulatedCluster.REGIONS) {
            exportLog(
                    region,
                    LogKind.READINGS,
                    readings -> exportLog(region, LogKind.CONTROL, control -> {
                        backups.put(region, control);
                        readingsBackups.put(region, readings);
                    }));
        }
    }

    void loseSite() {
        String site = chooseSite(0.6);
        isEnrolled |= SimulatedCluster.REGIONS.stream()
                .allMatch(region -> cluster.getCellState(region).getRegistry().getDeviceCount() >= homes.size() / 2);
        if (isRecovering || !isEnrolled || (site.equals(CENTER) && !backups.containsKey(CENTER))) {
            return;
        }
        isRecovering = true;
        context.observer().writeTrace(() -> "site=" + site + " is lost");
        cluster.getSite(site).forEach(SimulatedServer::retireNode);
        operator.getOpenTasks().add(site);
        context.queue().scheduleTask(MIN_OUTAGE_MICROS, () -> {
            operator.abandonRequests(site);
            model.results.forgetVersions(site);
            if (site.equals(CENTER)) {
                registry.forgetPendingImports();
                fenceCenter(SimulatedCluster.REGIONS);
            } else {
                replaceCell(site);
            }
        });
    }

    private void exportLog(String site, LogKind kind, Consumer<LogBackup> listener) {
        NodeProgram program = random.chooseItem(cluster.getSite(site)).getProgram();
        program.process.scheduleTask(0, () -> {
            var _ = program.getLog(kind)
                    .createBackup()
                    .thenAccept(backup -> program.process.scheduleTask(0, () -> {
                        context.observer()
                                .writeTrace(() ->
                                        "site=" + site + " exports log=" + kind + " at index=" + backup.lastIndex());
                        listener.accept(backup);
                    }));
        });
    }

    private void fenceCenter(List<String> remainingRegions) {
        if (remainingRegions.isEmpty()) {
            restoreCenter(new TreeMap<>());
            return;
        }
        operator.fetchJson(
                remainingRegions.getFirst(),
                ApiCall.createCall("POST", CenterFence.PATH)
                        .withJson(new CenterFence(context.getNow().toEpochMilli(), /* centerRetired= */ true)),
                CenterFence.class,
                _ -> fenceCenter(remainingRegions.subList(1, remainingRegions.size())));
    }

    /** @param cells the present states of the regions that have answered so far */
    private void restoreCenter(Map<String, RegionStateMachine> cells) {
        if (cells.size() < SimulatedCluster.REGIONS.size()) {
            SimulatedCluster.REGIONS.forEach(
                    region -> exportLog(region, LogKind.CONTROL, backup -> cells.put(region, loadCell(backup))));
            operator.retryLater("restore of the center", () -> restoreCenter(cells));
            return;
        }
        LogBackup backup = requireNonNull(backups.get(CENTER));
        var center = new CenterStateMachine(new ResultVersionChains());
        backup.restoreInto(center);
        center.recoverFromCells(cells, Set.of(), context.getNow().toEpochMilli(), "Restored from a backup");
        LogGroup log = cluster.getCenter().getFirst().logs.getFirst();
        log.recreateLog(log.writeBackup(center, backup.lastIndex(), backup.startMillis()));
        cluster.getCenter().forEach(SimulatedServer::startReplacement);
        finishRecovery(CENTER, Coverage.CENTER_RESTORED);
    }

    private void replaceCell(String region) {
        model.readings.addRebuild(region, Operation.NEVER);
        var recorder = new FinalStateRecorder(context, cluster, homes);
        recorder.recordRounds(region);
        recorder.recordLostReadings(region);
        List<LogGroup> logs = cluster.getCell(region).getFirst().logs;
        LogBackup backup = random.drawBoolean(0.7) ? backups.get(region) : null;
        if (backup == null) {
            logs.forEach(log -> log.recreateLog(null));
        } else {
            RegionStateMachine state = loadCell(backup);
            // A restore cancels the events of the backup in this region.
            for (RegionEvent event : state.getEvents()) {
                operator.recordPossibleChange(
                        Description.ofEvent(OperatorRecord.CANCEL_EVENT, event.getEventId(), null));
                model.events.addCancel(new Operation(region, context.getNowMicros()), event.getEventId());
            }
            LogBackup readings = requireNonNull(readingsBackups.get(region));
            state.detachFromCell(backup.lastIndex() + 1, readings.startMillis());
            logs.getFirst()
                    .recreateLog(logs.getFirst()
                            .writeBackup(new ControlStateMachine(state), backup.lastIndex() + 1, backup.startMillis()));
            logs.getLast().recreateLog(readings);
        }
        context.observer().writeTrace(() -> "site=" + region + " is replaced from backup=" + backup);
        cluster.getCell(region).forEach(SimulatedServer::startReplacement);
        rebuildCell(region, backup == null ? Coverage.CELL_REBUILT : Coverage.CELL_RESTORED);
    }

    private void rebuildCell(String region, Coverage situation) {
        ApiCall call = ApiCall.createCall("POST", "/v1/regions/{region}/rebuild")
                .withParameter("region", region)
                .withParameter("exemptions_reconciled", true);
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
        cluster.getSite(site).forEach(SimulatedServer::finishRebuild);
        operator.getOpenTasks().remove(site);
        isRecovering = false;
    }

    private static RegionStateMachine loadCell(LogBackup backup) {
        var state = new RegionStateMachine();
        backup.restoreInto(new ControlStateMachine(state));
        return state;
    }
}
