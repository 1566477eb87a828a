package io.gridshed.core.plan;

import io.gridshed.core.plan.proto.TracePoint;
import java.util.List;

/** How the load of one type's control groups has changed with the time of day. It is constant where no trace covers it. Immutable. */
final class DailyProfile {
    private static final int SLOT_COUNT = 288;
    /** The differences between days, in the unit of a load ratio. No trace counts as more precise than this. */
    private static final double DAILY_DEVIATION = 0.005;
    /** A change that was measured with this standard error counts half. */
    private static final double PRIOR_DEVIATION = 0.05;

    private final double slotMillis;
    private final double[] weights = new double[SLOT_COUNT];
    /** The change of the load ratio from midnight UTC to the start of each slot. */
    private final double[] cumulativeChanges = new double[SLOT_COUNT + 1];

    DailyProfile(List<WeightedTrace> traces, double hourMillis) {
        slotMillis = 24 * hourMillis / SLOT_COUNT;
        var changes = new double[SLOT_COUNT];

        for (WeightedTrace trace : traces) {
            // One weight for the whole trace lets the sampling errors of consecutive changes cancel.
            double errorRatio = trace.points().stream()
                    .mapToDouble(TracePoint::getLoadErrorRatio)
                    .average()
                    .orElse(1);
            double weight = trace.weight() * Math.pow(PRIOR_DEVIATION / Math.hypot(DAILY_DEVIATION, errorRatio), 2);
            for (int i = 1; i < trace.points().size(); i++) {
                TracePoint from = trace.points().get(i - 1);
                TracePoint to = trace.points().get(i);
                double fromSlot = (double) (trace.beginMillis() + from.getElapsedMillis()) / slotMillis;
                double toSlot = (double) (trace.beginMillis() + to.getElapsedMillis()) / slotMillis;
                for (long slot = (long) fromSlot; slot < toSlot && fromSlot < toSlot; slot++) {
                    double slotWeight = weight * (Math.min(toSlot, slot + 1.0) - Math.max(fromSlot, (double) slot));
                    changes[Math.floorMod(slot, SLOT_COUNT)] +=
                            slotWeight * (to.getLoadRatio() - from.getLoadRatio()) / (toSlot - fromSlot);
                    weights[Math.floorMod(slot, SLOT_COUNT)] += slotWeight;
                }
            }
        }
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            cumulativeChanges[slot + 1] = cumulativeChanges[slot] + changes[slot] / (1 + weights[slot]);
        }
    }

    /** Returns the forecast that has {@code loadRatio} at {@code originMillis}, and again at that time of each later day. */
    LoadForecast createForecast(long originMillis, double loadRatio) {
        double originSlot = (double) originMillis / slotMillis % SLOT_COUNT;
        return timeMillis -> {
            double slot = (double) timeMillis / slotMillis % SLOT_COUNT;
            double change = interpolateChange(slot) - interpolateChange(originSlot);
            return Math.max(0, loadRatio + change + (slot < originSlot ? cumulativeChanges[SLOT_COUNT] : 0));
        };
    }

    /** Returns whether the traces outweigh the assumption of a constant load at this time of day. */
    boolean isMeasured(long timeMillis) {
        return weights[(int) ((double) timeMillis / slotMillis % SLOT_COUNT)] >= 1;
    }

    private double interpolateChange(double slot) {
        int index = (int) slot;
        return cumulativeChanges[index] + (slot - index) * (cumulativeChanges[index + 1] - cumulativeChanges[index]);
    }
}
