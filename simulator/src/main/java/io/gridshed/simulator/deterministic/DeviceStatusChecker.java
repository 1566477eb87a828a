package io.gridshed.simulator.deterministic;

import static java.util.Objects.requireNonNull;

import io.gridshed.cell.control.DeviceStatusReader;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.ControlTiming;
import io.gridshed.client.operator.DeviceDetails;
import io.gridshed.client.operator.DeviceDetails.Phase;
import io.gridshed.dispatch.PartitionReader;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.server.registry.RegionViews;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.deterministic.runtime.Invariant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Compares the live state of {@code device show} with what each device does. It reads the nodes directly, and draws no
 * random number, so a seed runs the same with and without it.
 */
final class DeviceStatusChecker {
    private static final long CHECK_INTERVAL_MICROS = EventQueue.SECOND;

    /** Covers the error of region time. */
    private static final long CLOCK_TOLERANCE_MILLIS = ControlTiming.MAX_SERVER_SKEW.toMillis();

    /** The earliest end that was shown while the device had applied {@code sequenceNumber}. */
    private record ShownEnd(SequenceNumber sequenceNumber, long endMillis, Supplier<String> describeAnswer) {}

    private final SimulationContext context;
    private final SimulatedCluster cluster;
    private final List<SimulatedHome> homes;
    private final Map<String, ShownEnd> shownEnds = new HashMap<>();

    DeviceStatusChecker(SimulationContext context, SimulatedCluster cluster, List<SimulatedHome> homes) {
        this.context = context;
        this.cluster = cluster;
        this.homes = homes;
    }

    /** Checks every device at each of its replicas, until the run ends. */
    void startChecks() {
        context.queue().scheduleTask(CHECK_INTERVAL_MICROS, () -> {
            homes.forEach(this::checkShownEnd);
            for (String region : cluster.listCells()) {
                long committedIndex = cluster.getCellState(region).getAppliedIndex();
                // Only such a node can pass the read barrier of a request.
                cluster.getCellPrograms(region).stream()
                        .filter(node -> !node.process.isKilled()
                                && node.awaitReady().isDone()
                                && node.getState().getAppliedIndex() == committedIndex)
                        .forEach(node -> checkNode(region, node));
            }
            startChecks();
        });
    }

    private void checkNode(String region, CellProgram node) {
        CellStateMachine state = node.getState();
        var reader = new DeviceStatusReader(
                state,
                PartitionReader.readWholeRegion(
                        state,
                        node.getObservations().local(),
                        context.parameters().createDispatchSettings()));
        for (SimulatedHome home : homes) {
            int deviceIndex = state.getRegistry().findDeviceIndex(home.deviceId);
            if (deviceIndex != DeviceIdTable.NOT_FOUND
                    && state.getRegistry().isOwned(deviceIndex)
                    && node.getDigests().getRanks().isLocalReplica(deviceIndex)) {
                DeviceDetails device = RegionViews.describeDevice(
                        region,
                        reader.findDeviceStatus(home.deviceId, getNowMillis()).orElseThrow());
                checkDevice(home, requireNonNull(device.live()), node);
            }
        }
    }

    private void checkDevice(SimulatedHome home, DeviceDetails.Live live, CellProgram node) {
        DesiredState applied = home.getAppliedState();
        if (applied.sequenceNumber().isNewerThan(new SequenceNumber(live.epoch(), live.index()))) {
            // Another region commands the device, or the cell was restored from a backup.
            return;
        }
        DeviceDetails.Curtailment curtailment = live.curtailment();
        long shownMillis = getNowMillis();
        Supplier<String> describeAnswer = () -> "node=%s showed is_confirmed=%s, curtailment=%s at time_ms=%d"
                .formatted(node.process.getHost().getId(), live.isConfirmed(), curtailment, shownMillis);
        if (curtailment == null && !live.isConfirmed()) {
            return;
        }
        long endMillis =
                curtailment == null ? getNowMillis() : curtailment.until().toEpochMilli();
        ShownEnd earlier = shownEnds.get(home.deviceId);
        if (earlier == null
                || !earlier.sequenceNumber().equals(applied.sequenceNumber())
                || endMillis < earlier.endMillis()) {
            shownEnds.put(home.deviceId, new ShownEnd(applied.sequenceNumber(), endMillis, describeAnswer));
        }
        if (curtailment == null || !live.isConfirmed() || home.hasChangedLocally()) {
            return;
        }
        checkAnswer(Invariant.SHOWN_STATE_APPLIED, holdsCurtailment(home, curtailment), home, describeAnswer);
    }

    /**
     * Compares with the applied state and not with the appliance, which begins late and ends early by the width of the
     * device's bounds on region time. A reply from a paused node widens those by the length of the pause.
     */
    private boolean holdsCurtailment(SimulatedHome home, DeviceDetails.Curtailment shown) {
        DesiredState applied = home.getAppliedState();
        if (shown.phase() == Phase.CANCEL_RAMP) {
            return applied.action() instanceof Action.Release release
                    && release.releaseAtMillis() >= shown.until().toEpochMilli()
                    && home.wasCurtailedAtLastCommand();
        }
        return applied.isCurtailment()
                && applied.eventId().equals(shown.eventId())
                && applied.expiresAtMillis() > getNowMillis()
                && (applied.notBeforeMillis() > getNowMillis()) == (shown.phase() == Phase.SCHEDULED);
    }

    /** Only a later command may keep a device curtailed after an end that was shown, confirmed or not. */
    private void checkShownEnd(SimulatedHome home) {
        ShownEnd shown = shownEnds.get(home.deviceId);
        if (shown != null
                && home.isCurtailed()
                && shown.sequenceNumber().equals(home.getAppliedState().sequenceNumber())) {
            checkAnswer(
                    Invariant.SHOWN_END_KEPT,
                    getNowMillis() <= shown.endMillis() + CLOCK_TOLERANCE_MILLIS,
                    home,
                    shown.describeAnswer());
        }
    }

    private void checkAnswer(Invariant invariant, boolean isKept, SimulatedHome home, Supplier<String> describeAnswer) {
        context.observer()
                .checkInvariant(
                        invariant,
                        isKept,
                        () -> "Device status: device_id=%s has is_curtailed=%s and state=%s, but %s"
                                .formatted(
                                        home.deviceId,
                                        home.isCurtailed(),
                                        home.getAppliedState(),
                                        describeAnswer.get()));
    }

    private long getNowMillis() {
        return context.getNowMicros() / 1000;
    }
}
