package io.gridshed.core.dispatch;

import io.gridshed.core.dispatch.proto.RoundMeasurement;
import io.gridshed.core.observation.proto.TelemetryValue;
import io.gridshed.core.region.CommandTimes;
import io.gridshed.core.region.EventSteps;
import io.gridshed.core.region.RegionEvent;
import java.util.Collection;

/** Adds up the measured shed of a region's events, their rebounds included. */
public final class RegionShed {
    private static final double MAX_SILENT_FRACTION = 0.2;

    private RegionShed() {}

    /** The result has no watts if an event affects the load and has no current measurement. */
    public static TelemetryValue sumEvents(Collection<RegionEvent> events, long nowMillis, DispatchSettings settings) {
        TelemetryValue.Builder total = TelemetryValue.newBuilder().setWatts(0).setTimeMillis(nowMillis);
        int measuredCount = 0;
        boolean hasUnmeasuredRebound = false;
        for (RegionEvent event : events) {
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
