package io.gridshed.dispatch.plan;

import io.gridshed.proto.plan.ResponseTrace;
import io.gridshed.proto.plan.TracePoint;
import java.util.List;

/** Maintains a {@link ResponseTrace}. The number of its points grows with the logarithm of the event's length. */
public final class Traces {
    /** Points are at most this share of the elapsed time apart. */
    private static final double SPACING_FRACTION = 1.0 / 16;
    /** A change of this share of all added devices gets points of its own, so that a replay dates it correctly. */
    private static final double BURST_FRACTION = 0.25;

    private Traces() {}

    /** Appends {@code point}. It replaces the provisional last point, unless the gap that results would be too large. */
    public static void appendPoint(ResponseTrace.Builder trace, TracePoint point, long minimumSpacingMillis) {
        int pointCount = trace.getPointsCount();
        if (pointCount >= 2) {
            TracePoint kept = trace.getPoints(pointCount - 2);
            double spacingMillis = Math.max((double) minimumSpacingMillis, SPACING_FRACTION * kept.getElapsedMillis());
            if (point.getElapsedMillis() - kept.getElapsedMillis() <= spacingMillis
                    && getChangedWatts(point) - getChangedWatts(kept) <= BURST_FRACTION * point.getAddedRatedWatts()) {
                trace.removePoints(pointCount - 1);
            }
        }
        trace.addPoints(point);
    }

    /** Returns the points that no later measurement replaces. */
    static List<TracePoint> getFinalPoints(ResponseTrace trace) {
        return trace.getPointsList().subList(0, Math.max(0, trace.getPointsCount() - 1));
    }

    static double getReleasedWatts(TracePoint point) {
        return Math.max(0, point.getAddedRatedWatts() - point.getCurtailedRatedWatts());
    }

    /** Returns the cumulative rated power of all additions and releases. */
    static double getChangedWatts(TracePoint point) {
        return point.getAddedRatedWatts() + getReleasedWatts(point);
    }
}
