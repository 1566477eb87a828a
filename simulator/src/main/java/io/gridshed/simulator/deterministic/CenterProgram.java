package io.gridshed.simulator.deterministic;

import com.google.common.collect.Lists;
import io.gridshed.api.task.TaskRunner;
import io.gridshed.center.CenterSettings;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.log.CenterStateMachine;
import io.gridshed.center.reconciliation.Reconciler;
import io.gridshed.center.reconciliation.RegionLinks;
import io.gridshed.center.service.DeviceService;
import io.gridshed.center.service.EventService;
import io.gridshed.center.service.ExemptionService;
import io.gridshed.core.center.CenterState;
import io.gridshed.core.center.DeviceDirectory;
import io.gridshed.core.center.proto.CenterEntry;
import io.gridshed.core.center.proto.DeviceBatch;
import io.gridshed.core.results.ResultVersionChains;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.replication.StateMachine;
import io.gridshed.simulator.deterministic.log.LogGroup;
import io.gridshed.simulator.deterministic.runtime.SimulatedProcess;
import io.gridshed.simulator.deterministic.runtime.SimulatedSiteCaller;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.concurrent.CompletableFuture;

/** A center node: the production state machine, reconciler and services, on simulated threads. */
final class CenterProgram implements NodeProgram {
    final CenterReplica replica;
    final EventService events;
    final ExemptionService exemptions;
    final DeviceService devices;

    private final SimulatedProcess process;
    private final CenterStateMachine stateMachine;
    private final ReplicatedLog log;

    CenterProgram(SimulatedProcess process, LogGroup group, SimulatedCluster cluster) {
        this.process = process;
        CenterSettings settings = CenterSettings.DEFAULT;
        stateMachine = new CenterStateMachine(new ResultVersionChains(), process);
        log = group.startReplica(process, stateMachine);
        replica = CenterReplica.createReplica(stateMachine, log, process.getHost(), SimulatedCluster.REGIONS);
        var links = new RegionLinks(
                SimulatedCluster.REGIONS,
                region -> new SimulatedSiteCaller(
                        process, () -> Lists.transform(cluster.getCellPrograms(region), program -> program.endpoint)),
                process.getHost(),
                settings.quoteTimeout());
        events = new EventService(cluster.getConfig(), settings, replica, links);
        exemptions = new ExemptionService(settings, replica);
        devices = new DeviceService(cluster.getConfig(), SimulatedCluster.DEVICE_SECRET, settings, replica, links);
        Reconciler.startReconciler(
                new TaskRunner(process, new SimpleMeterRegistry()), replica, links, settings.rebalanceInterval());
    }

    /** Imports a device that the directory knows into its last region. Call this on a simulated thread. */
    void enrollAgain(String deviceId) {
        DeviceDirectory directory = replica.readState(CenterState::getDirectory);
        int index = directory.findDeviceIndex(deviceId);
        replica.appendEntry(CenterEntry.newBuilder()
                .setImportDevices(DeviceBatch.newBuilder()
                        .setRegion(directory.getRegion(index))
                        .addDevices(directory.getRecord(index))));
    }

    @Override
    public SimulatedProcess getProcess() {
        return process;
    }

    @Override
    public CompletableFuture<Void> awaitReady() {
        return log.awaitReady();
    }

    @Override
    public StateMachine getStateMachine() {
        return stateMachine;
    }
}
