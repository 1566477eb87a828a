package io.gridshed.simulator.deterministic;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.centerstate.CenterState;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.proto.readings.OutboxBatch;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.store.MemoryRecordStore;
import io.gridshed.server.store.RecordStorage;
import io.gridshed.simulator.deterministic.log.LogGroup;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Decides whether the system has converged after its faults, and whether its replicas then agree. */
record ConvergenceChecker(
        SimulationContext context,
        SimulatedCluster cluster,
        SimulatedOperator operator,
        List<SimulatedHome> homes,
        List<SimulatedEquipment> equipment) {
    /** A running event has had a round within this time. */
    private static final long MAX_ROUND_AGE_MILLIS = 30_000;

    /** From an interval's end: the next keepalive, and the four until one is answered. */
    private static final long MAX_ACKNOWLEDGEMENT_DELAY_MICROS = 5 * 25 * EventQueue.SECOND;

    /** Returns one reason why the system has not converged, if there is any. */
    Optional<String> findUnfinishedWork() {
        return findOperatorWork()
                .or(() -> findFirst(cluster.listServers(), this::findServerWork))
                .or(() -> cluster.getCenter().getFirst().getProgram().readState(this::findCenterWork))
                .or(() -> findFirst(cluster.listCells(), this::findRegionWork))
                .or(() -> findFirst(homes, this::findDeviceWork))
                .or(() -> findFirst(equipment, this::findEquipmentWork))
                .or(new ObservationChecker(context, cluster, homes, equipment)::findMissingObservation);
    }

    Optional<String> findOperatorWork() {
        return operator.getOpenTasks().stream()
                .reduce((_, last) -> last)
                .map(task -> "the operator has not finished: " + task);
    }

    /** Reports each site whose nodes, having applied the same log, write different snapshots into {@code directory}. */
    void compareReplicas(Path directory) throws IOException {
        for (String site : cluster.getConfig().getSiteNames()) {
            Set<List<ByteString>> snapshots = new HashSet<>();
            for (SimulatedServer<?> server : cluster.getSite(site)) {
                Path nodeDirectory = Files.createDirectories(directory.resolve(server.host.getId()));
                server.getProgram()
                        .getMainLog()
                        .getStateMachine()
                        .captureSnapshot()
                        .writeTo(nodeDirectory);
                List<ByteString> contents = new ArrayList<>();
                contents.add(ByteString.copyFrom(Files.readAllBytes(
                        nodeDirectory.resolve(site.equals(ClusterConfig.CENTER) ? "center.pb" : "region-state.pb"))));
                // Replicas divide the same records differently between buffer and database.
                try (RecordStorage storage = SimulatedDatabase.createStorage(directory.resolve("restored"))) {
                    MemoryRecordStore.copyOf(storage.restoreStore(nodeDirectory))
                            .captureEntries()
                            .forEach(entry -> contents.add(entry.toByteString()));
                }
                snapshots.add(contents);
            }
            if (snapshots.size() > 1) {
                context.observer().reportViolation("The replicas of site=" + site + " have different states");
            }
        }
    }

    private Optional<String> findServerWork(SimulatedServer<?> server) {
        return describeUnless(
                server.logs.stream().allMatch(LogGroup::isFullyApplied),
                "a replica of site=" + server.host.getSite() + " has not caught up");
    }

    private Optional<String> findCenterWork(CenterState state) {
        return describeUnless(
                state.getDirectory().getDeviceCount() == homes.size() + equipment.size()
                        && state.getOutbox().countChanges(cluster.listCells(), Long.MAX_VALUE) == 0
                        && state.getEvents().listDeliveries().isEmpty(),
                "the center has undelivered changes");
    }

    private Optional<String> findRegionWork(String region) {
        List<CellProgram> nodes = cluster.getCellPrograms(region);
        CellStateMachine state = nodes.getFirst().getState();
        long nowMillis = nodes.getFirst().getControl().getRegionTimeMillis();
        long mergedSequence = cluster.getCenter()
                .getFirst()
                .getProgram()
                .readState(center -> center.getCells().getCell(region).getLocalActionSequence());
        return describeUnless(nodes.stream().allMatch(node -> node.getControl().isClockValid()), "has an invalid clock")
                .or(() -> describeUnless(mergedSequence == state.getLastAuditSequence(), "has unmerged local actions"))
                .or(() -> describeUnless(
                        nodes.getFirst().getReadings().getOutbox().getSizeBytes() == 0,
                        "has readings to forward to regions="
                                + Lists.transform(
                                        nodes.getFirst()
                                                .getReadings()
                                                .getOutbox()
                                                .listBatches(),
                                        OutboxBatch::getDestinationRegion)))
                .or(() -> describeUnless(!state.isWorkDue(nowMillis), "has not committed a renewal or an event's end"))
                .or(() -> describeUnless(
                        state.getEvents().stream()
                                .filter(CellEvent::isRunning)
                                .allMatch(event ->
                                        event.controllerState().getTimeMillis() > nowMillis - MAX_ROUND_AGE_MILLIS),
                        "has a running event without a recent round"))
                .map(reason -> "region=" + region + " " + reason);
    }

    private Optional<String> findDeviceWork(SimulatedHome home) {
        List<CellStateMachine> owners = cluster.listCells().stream()
                .map(region -> cluster.getCellPrograms(region).getFirst().getState())
                .filter(state -> isOwner(state.getRegistry(), home.deviceId))
                .toList();
        return describeUnless(owners.size() == 1, "has owner_count=" + owners.size())
                .or(() -> findFirst(cluster.listCells(), region -> findMissingRedirect(home, region)))
                .or(() -> describeUnless(home.isConnected(), "is not connected"))
                .or(() -> describeUnless(hasUploadedReadings(home), "has unacknowledged readings"))
                .or(() -> findShadowDifference(home, owners.getFirst()))
                .map(reason -> "device_id=" + home.deviceId + " " + reason);
    }

    private Optional<String> findEquipmentWork(SimulatedEquipment device) {
        return describeUnless(
                cluster.listCells().stream()
                        .map(cluster::getCellState)
                        .filter(state -> isOwner(state.getRegistry(), device.deviceId))
                        .map(state -> state.getShadows()
                                .getDesiredState(state.getRegistry().findDeviceIndex(device.deviceId)))
                        .anyMatch(desired -> desired.sequenceNumber().equals(device.getSequenceNumber())),
                "device_id=" + device.deviceId + " has not applied its desired state");
    }

    /** A device may have any former region's nodes as its bootstrap nodes. */
    private Optional<String> findMissingRedirect(SimulatedHome home, String region) {
        DeviceRegistry registry = cluster.getCellState(region).getRegistry();
        int deviceIndex = registry.findDeviceIndex(home.deviceId);
        return describeUnless(
                deviceIndex == DeviceIdTable.NOT_FOUND
                        || registry.isOwned(deviceIndex)
                        || !registry.getDestinationRegion(deviceIndex).isEmpty(),
                "has no redirect in region=" + region);
    }

    private Optional<String> findShadowDifference(SimulatedHome home, CellStateMachine owner) {
        int deviceIndex = owner.getRegistry().findDeviceIndex(home.deviceId);
        DesiredState desired = owner.getShadows().getDesiredState(deviceIndex);
        long nowMillis = context.getNowMicros() / 1000;
        boolean isCurtailmentDue = desired.isCurtailment()
                && desired.notBeforeMillis() <= nowMillis
                && nowMillis < desired.expiresAtMillis();
        return describeUnless(home.hasApplied(desired), "has not applied its desired state")
                .or(() -> describeUnless(
                        home.isCurtailed() == isCurtailmentDue, "has is_curtailed=" + home.isCurtailed()))
                .or(() -> describeUnless(
                        owner.isOptedOutLocally(deviceIndex) == home.loadState().isOptedOut(),
                        "has an opt-out state that its region lacks"));
    }

    static boolean isOwner(DeviceRegistry registry, String deviceId) {
        int deviceIndex = registry.findDeviceIndex(deviceId);
        return deviceIndex != DeviceIdTable.NOT_FOUND && registry.isOwned(deviceIndex);
    }

    /** Every interval that ended during the faults is acknowledged, and the later ones wait for one reply at most. A device that uploads each reading has at most one left. */
    private boolean hasUploadedReadings(SimulatedHome home) {
        long faultEndMicros = EventQueue.START_MICROS + context.parameters().faultMicros();
        long dueMillis = Math.max(faultEndMicros, context.getNowMicros() - MAX_ACKNOWLEDGEMENT_DELAY_MICROS) / 1000;
        return (home.carriesReadings() || home.getBufferedReadingCount() <= 1)
                && !home.hasReadingBefore(dueMillis - 1000L * SimulationParameters.READING_INTERVAL_SECONDS + 1);
    }

    private static Optional<String> describeUnless(boolean isConverged, String reason) {
        return isConverged ? Optional.empty() : Optional.of(reason);
    }

    private static <T> Optional<String> findFirst(List<T> items, Function<T, Optional<String>> findReason) {
        return items.stream().map(findReason).flatMap(Optional::stream).findFirst();
    }
}
