package io.gridshed.simulator.deterministic;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.ShadowTable;
import io.gridshed.dispatch.observation.CellObservations;
import io.gridshed.gateway.digest.DigestExchange;
import io.gridshed.proto.observation.ObservationAnswer;
import io.gridshed.proto.observation.ObservationQuery;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.simulator.deterministic.runtime.Coverage;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.deterministic.runtime.Invariant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.roaringbitmap.RoaringBitmap;

/** Checks the queries over a cell's partitioned observations against what the devices have really applied. */
record ObservationChecker(
        SimulationContext context,
        SimulatedCluster cluster,
        List<SimulatedHome> homes,
        List<SimulatedEquipment> equipment) {
    private static final long MEAN_CHECK_INTERVAL_MICROS = 2 * EventQueue.SECOND;

    /** Runs queries on random nodes until the faults stop. */
    void startChecks() {
        context.queue().scheduleTask(context.random().nextLong(2 * MEAN_CHECK_INTERVAL_MICROS), () -> {
            for (String region : cluster.listCells()) {
                CellProgram node = context.random()
                        .shuffleItems(cluster.getCellPrograms(region))
                        .getFirst();
                node.process.startThread(() -> checkQueries(node));
            }
            if (context.hasFaults()) {
                startChecks();
            }
        });
    }

    /** Returns why a converged cell does not know all that its devices have confirmed, if it does not. */
    Optional<String> findMissingObservation() {
        return cluster.listCells().stream()
                .flatMap(region -> cluster.getCellPrograms(region).stream())
                .flatMap(node -> findMissingObservation(node).stream()
                        .map(reason -> "node=" + node.process.getHost().getId() + " " + reason))
                .findFirst();
    }

    private static Optional<String> findMissingObservation(CellProgram node) {
        DigestExchange digests = node.getDigests();
        if (Integer.bitCount(digests.getPeers().findSynchronizedNodes(0))
                < digests.getRanks().getNodeCount()) {
            return Optional.of("leaves a node out of its queries");
        }
        return node.getState().findOwnedDevices().stream()
                .filter(digests.getRanks()::isLocalReplica)
                .filter(deviceIndex -> digests.getObservations().getConfirmedIndex(deviceIndex)
                        < node.getState().getShadows().getCommandIndex(deviceIndex))
                .mapToObj(deviceIndex -> "lacks the confirmation of device_index=" + deviceIndex)
                .findFirst();
    }

    private void checkQueries(CellProgram node) {
        CellStateMachine state = node.getState();
        CellObservations observations = node.getObservations();
        long centerSequence = state.getHeader().getLastCenterSequence();
        RoaringBitmap owned = state.findOwnedDevices();
        List<ObservationAnswer> answers = observations
                .executor()
                .executeQuery(ObservationQuery.newBuilder()
                        .setLogIndex(state.getAppliedIndex())
                        .setCountHeardSinceMillis(0)
                        .build());
        boolean isCurrent = node.getControl()
                .startReadBarrier()
                .handle((_, failure) -> failure == null)
                .join();
        if (!isCurrent || state.getHeader().getLastCenterSequence() != centerSequence) {
            return;
        }
        context.observer()
                .countCaseIf(
                        answers.size() < node.getDigests().getRanks().getNodeCount(), Coverage.QUERY_LEFT_OUT_A_NODE);
        int deviceCount =
                answers.stream().mapToInt(ObservationAnswer::getDeviceCount).sum();
        context.observer()
                .checkInvariant(
                        Invariant.PARTITIONS_COVER_DEVICES,
                        deviceCount == owned.getCardinality(),
                        () -> "The partitions have device_count=" + deviceCount + " instead of "
                                + owned.getCardinality());
        checkConfirmations(state, observations, owned);
    }

    private void checkConfirmations(CellStateMachine state, CellObservations observations, RoaringBitmap devices) {
        ShadowTable shadows = state.getShadows();
        Map<Integer, SequenceNumber> commands = Maps.toMap(
                devices,
                deviceIndex -> new SequenceNumber(shadows.getEpoch(deviceIndex), shadows.getCommandIndex(deviceIndex)));
        Map<String, SequenceNumber> appliedByDeviceId = new HashMap<>();
        RoaringBitmap confirmed = observations.filterConfirmedDevices(devices);
        homes.forEach(
                home -> appliedByDeviceId.put(home.deviceId, home.loadState().sequenceNumber()));
        equipment.forEach(device -> appliedByDeviceId.put(device.deviceId, device.getSequenceNumber()));
        for (int deviceIndex : confirmed) {
            String deviceId = state.getRegistry().getDeviceId(deviceIndex);
            SequenceNumber command = requireNonNull(commands.get(deviceIndex));
            SequenceNumber applied = requireNonNull(appliedByDeviceId.get(deviceId));
            // A renewal can raise the epoch of a state and keep its command index.
            context.observer()
                    .checkInvariant(
                            Invariant.CONFIRMED_STATE_APPLIED,
                            !command.isNewerThan(applied) || command.index() <= applied.index(),
                            () -> "device_id=" + deviceId + " counts as confirmed, but has not applied " + command);
        }
    }
}
