package io.gridshed.dispatch;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellState;
import io.gridshed.cellstate.ControlTiming;
import io.gridshed.cellstate.RampBudget;
import io.gridshed.cellstate.ReturnLimitShares;
import io.gridshed.dispatch.plan.ReturnModel;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.plan.EventPlan;
import io.gridshed.proto.plan.ReturnForecast;
import io.gridshed.protocol.message.DeviceType;
import java.util.Arrays;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * Plans the return of an event's load: the part of its plan after the end, the windows that its limits need, and their excesses.
 *
 * @param spec has the start, the end and the restore window of the plan
 */
record ReturnPlanner(
        CellState state,
        DispatchSettings settings,
        String eventId,
        EventSpec spec,
        RoaringBitmap assigned,
        DevicePools pools,
        SupplyCurve supply) {
    /** The share of a rebound limit that a controlled return aims at. */
    static final double AIMED_LIMIT_FRACTION = 0.9;

    /** Covers the model's error in the load that returns. */
    private static final double RETURN_MARGIN_RATIO = 1.15;

    /** A slope has a larger error: the default model's decay was 73% of the true one. */
    private static final double DECAY_MARGIN_RATIO = 1.5;

    /** Completes {@code plan} from the devices after its first step, and at its end. */
    void addReturn(EventPlan.Builder plan, ReturnModel present, ReturnModel last) {
        long holdMillis = ApplianceTimes.getPeriodMillis(settings);
        ReturnForecast.Builder forecast = plan.getReturnForecastBuilder()
                .setPresentReturnWatts((long) (RETURN_MARGIN_RATIO * present.computeReturnWatts(holdMillis)))
                .setFinalReturnWatts((long) (RETURN_MARGIN_RATIO * last.computeReturnWatts(holdMillis)))
                .setLargestGroupWatts(findLargestGroupWatts());
        if (spec.getRampShareWattsPerMinute() != 0 || Double.isFinite(ReturnLimitShares.getRampLimitWatts(spec))) {
            forecast.addAllPresentDecayWatts(computeDecayWatts(present)).addAllFinalDecayWatts(computeDecayWatts(last));
        }
        var budget = new RampBudget(state, spec);
        budget.addRamp(forecast);
        forecast.setRampWindowMillis(budget.computeWindowMillis(forecast.build()));

        var peaks = new WindowPeaks(state, settings, spec, pools.strata().getCandidates(), last);
        double limitWatts = ReturnLimitShares.getReboundLimitWatts(spec);
        ReturnModel.Curve curve = simulateReturn(last, peaks, limitWatts);
        for (int step = 0; step < curve.shedWatts().length; step++) {
            plan.addDurationMillis(curve.boundariesMillis()[step + 1] - curve.boundariesMillis()[step])
                    .addShedWatts((float) curve.shedWatts()[step]);
        }
        List<FeederShare> feeders = FeederShare.listShares(
                state,
                settings,
                eventId,
                spec,
                () -> ExpectedSelection.fromSupply(
                        state.getRegistry(),
                        last.isFullyReleased() ? getSelectedDevices() : assigned,
                        pools,
                        supply,
                        DeviceType.ALL.stream()
                                .mapToDouble(last::getReturningRatedWatts)
                                .sum()),
                last);
        long windowMillis = feeders.stream()
                .mapToLong(feeder -> feeder.findWindowMillis(peaks))
                .reduce(Double.isFinite(limitWatts) ? peaks.findWindowMillis(limitWatts) : 0, Math::max);
        forecast.setReboundWindowMillis(windowMillis > ReturnLimitShares.getMinWindowMillis(spec) ? windowMillis : 0)
                .setPeakReboundWatts((long) curve.getPeakReboundWatts())
                .setReboundExcessWatts((long) Math.max(0, curve.getPeakReboundWatts() - limitWatts))
                .addAllFeederExcesses(FeederShare.listExcesses(feeders, spec, peaks, curve.getPeakReboundWatts()));
    }

    private RoaringBitmap getSelectedDevices() {
        return state.findEvent(eventId).map(CellEvent::selectedDevices).orElse(assigned);
    }

    /** Covers the time until the last lease has expired. */
    private static List<Float> computeDecayWatts(ReturnModel model) {
        return Arrays.stream(model.computeDecayWatts((int) ControlTiming.MAX_LEASE.toMinutes()))
                .mapToObj(watts -> (float) (DECAY_MARGIN_RATIO * watts))
                .toList();
    }

    private long findLargestGroupWatts() {
        return state.getRegistry().listVendorGroups(pools.strata().getCandidates()).stream()
                .mapToLong(members -> members.stream()
                        .mapToLong(state.getRegistry()::getRatedWatts)
                        .sum())
                .reduce(0, Math::max);
    }

    private ReturnModel.Curve simulateReturn(ReturnModel last, WindowPeaks peaks, double limitWatts) {
        long windowMillis = spec.getRestoreWindowMillis();
        long minWindowMillis = ReturnLimitShares.getMinWindowMillis(spec);
        return minWindowMillis == windowMillis || Double.isInfinite(limitWatts)
                ? peaks.simulateWindow(minWindowMillis)
                : last.simulateControl(
                        peaks.createSchedule(windowMillis),
                        peaks.createBoundaries(windowMillis),
                        AIMED_LIMIT_FRACTION * limitWatts,
                        (double) windowMillis / Math.max(1, minWindowMillis));
    }
}
