package io.gridshed.simulator.deterministic;

import com.google.protobuf.ByteString;
import io.gridshed.cell.control.CapacityQuoter;
import io.gridshed.cell.control.ControlPlane;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.dispatch.RoundSchedule;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.dispatch.CapacityQuote;
import io.gridshed.proto.dispatch.ControllerState;
import io.gridshed.proto.dispatch.EventDesign;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.deterministic.runtime.SimulatedProcess;
import java.util.Comparator;
import org.roaringbitmap.RoaringBitmap;

/** A faulty planner, whose rounds add and release arbitrary devices. Safety must not depend on the planner. */
final class RandomRounds implements CapacityQuoter {
    private static final long POLL_INTERVAL_MICROS = 100 * EventQueue.MILLISECOND;

    private final SimulationParameters parameters;
    private final SimulatedProcess process;
    private final ControlPlane control;
    private final DispatchSettings settings;

    private boolean isRoundInFlight;

    RandomRounds(SimulationParameters parameters, SimulatedProcess process, ControlPlane control) {
        this.parameters = parameters;
        this.process = process;
        this.control = control;
        settings = parameters.createDispatchSettings();
    }

    @Override
    public CapacityQuote quoteCapacity(EventSpec spec) {
        return CapacityQuote.newBuilder()
                .setCapacityWatts((double) parameters.deviceCount() * HomeHardware.RATED_WATTS)
                .build();
    }

    /** Returns the delay of the next call. */
    long startDueRound() {
        if (isRoundInFlight
                || !control.isLeader()
                || !control.isClockValid()
                || !control.getState().isDispatchEnabled()) {
            return POLL_INTERVAL_MICROS;
        }
        long nowMillis = control.getRegionTimeMillis();
        control.getState().getEvents().stream()
                .filter(event -> RoundSchedule.isRoundDue(event, nowMillis, settings))
                .min(Comparator.comparingLong(event -> event.controllerState().getTimeMillis()))
                .ifPresent(event -> startRound(event, nowMillis));
        return POLL_INTERVAL_MICROS;
    }

    private void startRound(CellEvent event, long nowMillis) {
        isRoundInFlight = true;
        var _ = control.appendRound(createRandomRound(event, nowMillis))
                .whenComplete((_, _) -> isRoundInFlight = false);
    }

    /** Ignores scope, exemptions, ownership and other events, all of which the state machine must check. */
    private RoundEntry createRandomRound(CellEvent event, long nowMillis) {
        RoundEntry.Builder round = RoundEntry.newBuilder()
                .setEventId(event.getEventId())
                .setEventRevision(event.getSpec().getRevision())
                .setStepLogIndex(event.getSpec().getPosition().getStepLogIndex())
                .setPreviousRoundNumber(event.getRoundNumber())
                .setNotBeforeMillis(event.getSpec().getStartMillis())
                .setControllerState(ControllerState.newBuilder().setTimeMillis(nowMillis))
                .setAddedDevices(drawDevices(0.3))
                .setReleasedDevices(drawDevices(0.08));
        if (event.getRoundNumber() == 0) {
            round.setDesign(EventDesign.getDefaultInstance());
        }
        return round.build();
    }

    private ByteString drawDevices(double probability) {
        var devices = new RoaringBitmap();
        for (int index = 0; index < control.getState().getRegistry().getDeviceCount(); index++) {
            if (process.getRandom().drawBoolean(probability)) {
                devices.add(index);
            }
        }
        return Bitmaps.encodeBitmap(devices);
    }
}
