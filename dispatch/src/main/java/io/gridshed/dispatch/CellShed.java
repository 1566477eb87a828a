package io.gridshed.dispatch;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CommandTimes;
import io.gridshed.cellstate.EventSteps;
import io.gridshed.proto.dispatch.RoundMeasurement;
import io.gridshed.proto.observation.TelemetryValue;
import java.util.Collection;

/** Adds up the measured shed of a region's events, their rebounds included. */
public final class CellShed {
    private static final double MAX_SILENT_FRACTION = 0.2;

    private CellShed() {}

    /** The result has no watts if an event affects the load and has no current measurement. */
    public static TelemetryValue sumEvents(Collection<CellEvent> events, long nowMillis, DispatchSettings settings) {
        TelemetryValue.Builder total = TelemetryValue.newBuilder().setWatts(0).setTimeMillis(nowMillis);
        int measuredCount = 0;
        boolean hasUnmeasuredRebound = false;
        for (CellEvent event : events) {
            boolean isCurtailing = event.isRunning()
                    ? !event.selectedDevices().isEmpty() && nowMillis >= CommandTimes.getPlannedBeginMillis(event)
                    : !event.assignedDevices().isEmpty();
            if (!event.isRunning() && !ReboundMeter.isRebounding(event, nowMillis, settings)) {
                continue;
            }
            if (event.isRunning() && !isCurtailing && !Measurements.hasAffectedLoad(event, nowMillis)) {
                continue;
            }
            RoundMeasurement measurement =
                    Measurements.findCurrent(event, nowMillis).orElse(null);
            if (measurement != null) {
                measuredCount++;
                total.setWatts(total.getWatts() + measurement.getShedWatts())
                        .setTimeMillis(Math.min(total.getTimeMillis(), measurement.getTimeMillis()))
                        .setIsUncertain(
                                total.getIsUncertain() || measurement.getSilentFraction() > MAX_SILENT_FRACTION);
            } else if (isCurtailing) {
                return TelemetryValue.getDefaultInstance();
            } else {
                hasUnmeasuredRebound |= !event.isRunning() || !EventSteps.hasFirstStart(event.getSpec());
            }
        }
        // A later event often takes an earlier one's controls, which must not hide the later one's shed.
        return hasUnmeasuredRebound && measuredCount == 0
                ? TelemetryValue.getDefaultInstance()
                : total.setIsUncertain(total.getIsUncertain() || hasUnmeasuredRebound)
                        .build();
    }
}
