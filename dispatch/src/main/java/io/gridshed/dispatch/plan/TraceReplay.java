package io.gridshed.dispatch.plan;

import io.gridshed.dispatch.plan.TypeCohorts.Interval;
import io.gridshed.dispatch.plan.TypeCohorts.Shed;
import io.gridshed.proto.plan.TracePoint;
import java.util.ArrayList;
import java.util.List;

/**
 * The additions and releases of a trace, repeated on simulated cohorts.
 *
 * @param cohorts as of the last point
 * @param sheds the simulated shed at each point
 */
record TraceReplay(TypeCohorts cohorts, List<Shed> sheds) {
    /** The changes between two points are spread over steps of at most this length, up to {@link #MAXIMUM_STEP_COUNT}. */
    private static final double STEP_HOURS = 0.1;

    private static final int MAXIMUM_STEP_COUNT = 3;
    /** The shed at an instant is the mean over this time. */
    private static final double INSTANT_HOURS = 1e-4;

    static TraceReplay replayTrace(List<TracePoint> points, TypeResponse response, double hourMillis) {
        var cohorts = new TypeCohorts(response);
        List<Shed> sheds = new ArrayList<>();
        TracePoint previous = TracePoint.getDefaultInstance();
        for (TracePoint point : points) {
            double hours = Math.max(
                    INSTANT_HOURS, (double) (point.getElapsedMillis() - previous.getElapsedMillis()) / hourMillis);
            int stepCount = (int) Math.min(MAXIMUM_STEP_COUNT, Math.ceil(hours / STEP_HOURS));
            double addedWatts = (point.getAddedRatedWatts() - previous.getAddedRatedWatts()) / (double) stepCount;
            double optedOutWatts =
                    (point.getOptedOutRatedWatts() - previous.getOptedOutRatedWatts()) / (double) stepCount;
            double growthWatts =
                    (point.getCurtailedRatedWatts() - previous.getCurtailedRatedWatts()) / (double) stepCount;
            var half = Interval.fromHours(
                    response, hours / stepCount / 2, (previous.getLoadRatio() + point.getLoadRatio()) / 2);
            for (int step = 1; step <= stepCount; step++) {
                var _ = cohorts.advanceAll(half);
                cohorts.curtailed.add(cohorts.createCohort(addedWatts, 0));
                cohorts.releaseFraction(Math.min(1, optedOutWatts / Math.max(1, cohorts.getCurtailedRatedWatts())));
                var _ = cohorts.releaseOldest(
                        cohorts.getCurtailedRatedWatts() - previous.getCurtailedRatedWatts() - step * growthWatts);
                var _ = cohorts.advanceAll(half);
            }
            sheds.add(cohorts.advanceAll(Interval.fromHours(response, INSTANT_HOURS, point.getLoadRatio())));
            previous = point;
        }
        return new TraceReplay(cohorts, sheds);
    }
}
