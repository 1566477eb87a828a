package io.gridshed.simulator.deterministic;

import com.google.protobuf.ByteString;
import io.gridshed.core.dispatch.DispatchSettings;
import io.gridshed.core.dispatch.RoundPlanner;
import io.gridshed.core.dispatch.RoundSchedule;
import io.gridshed.core.dispatch.proto.CapacityQuote;
import io.gridshed.core.dispatch.proto.ControllerState;
import io.gridshed.core.dispatch.proto.EventDesign;
import io.gridshed.core.observation.DeviceObservations;
import io.gridshed.core.region.Bitmaps;
import io.gridshed.core.region.RegionEvent;
import io.gridshed.core.region.proto.EventSpec;
import io.gridshed.core.region.proto.RoundEntry;
import io.gridshed.region.control.CapacityQuoter;
import io.gridshed.region.control.ControlPlane;
import io.gridshed.simulator.deterministic.runtime.SeededRandom;
import io.gridshed.simulator.deterministic.runtime.SimulatedProcess;
import java.util.Comparator;
import org.roaringbitmap.RoaringBitmap;

/** Plans rounds while its node believes that it leads, and appends each after a delay in which it can become stale. */
final class RoundDriver implements CapacityQuoter {
    private final SimulationParameters parameters;
    private final SimulatedProcess process;
    private final ControlPlane control;
    private final DispatchSettings settings;
    private final RoundPlanner planner;
    private boolean isRoundInFlight;

    RoundDriver(
            SimulationParameters parameters,
            SimulatedProcess process,
            ControlPlane control,
            DeviceObservations observations) {
        this.parameters = parameters;
        this.process = process;
        this.control = control;
        // Minimum on and off times shrink to seconds, so that short events release and add devices again.
        settings = DispatchSettings.DEFAULT.scaleByTimeFactor(20).withRoundInterval(parameters.roundInterval());
        planner = new RoundPlanner(control.getState(), observations, settings);
    }

    @Override
    public CapacityQuote quoteCapacity(EventSpec spec) {
        // The planner cannot read an event whose devices are not among its candidates.
        return parameters.hasRandomRounds()
                ? CapacityQuote.newBuilder()
                        .setCapacityWatts((double) parameters.deviceCount() * HomeHardware.RATED_WATTS)
                        .build()
                : planner.quoteCapacity(spec, control.getRegionTimeMillis());
    }

    void startDueRound() {
        if (isRoundInFlight
                || !control.isLeader()
                || !control.isClockValid()
                || !control.getState().isDispatchEnabled()) {
            return;
        }
        long nowMillis = control.getRegionTimeMillis();
        control.getState().getEvents().stream()
                .filter(event -> RoundSchedule.isRoundDue(event, nowMillis, settings))
                .min(Comparator.comparingLong(event -> event.controllerState().getTimeMillis()))
                .ifPresent(event -> startRound(event, nowMillis));
    }

    private void startRound(RegionEvent event, long nowMillis) {
        SeededRandom random = process.getRandom();
        RoundEntry round = parameters.hasRandomRounds()
                ? createRandomRound(event, nowMillis)
                : planner.planRound(event, nowMillis, random.nextLong());
        isRoundInFlight = true;
        process.scheduleTask(random.nextLong(parameters.maxPlanningMicros()), () -> {
            var _ = control.appendRound(round).whenComplete((_, _) -> isRoundInFlight = false);
        });
    }

    /** Ignores scope, exemptions, ownership and other events, all of which the state machine must check. */
    private RoundEntry createRandomRound(RegionEvent event, long nowMillis) {
        RoundEntry.Builder round = RoundEntry.newBuilder()
                .setEventId(event.getEventId())
                .setEventRevision(event.getSpec().getRevision())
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
