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

    /** Of the shed, or of the targets if they are higher. An unmeasured rebound counts with its event's highest target. */
    private static final double MAX_MARGIN_FRACTION = 0.25;

    private static final double STANDARD_ERRORS_PER_MARGIN = 1.96;

    private CellShed() {}

    /** The result has no watts if an event affects the load and has no current measurement. */
    public static TelemetryValue sumEvents(Collection<CellEvent> events, long nowMillis, DispatchSettings settings) {
        TelemetryValue.Builder total = TelemetryValue.newBuilder().setWatts(0).setTimeMillis(nowMillis);
        int measuredCount = 0;
        boolean hasUnmeasuredRebound = false;
        double variance = 0;
        double unobservedWatts = 0;
        double targetWatts = 0;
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
                variance += measurement.getStandardErrorWatts() * measurement.getStandardErrorWatts();
                unobservedWatts += measurement.getUnobservedWatts();
                targetWatts += measurement.getTargetWatts();
                total.setWatts(total.getWatts() + measurement.getShedWatts())
                        .setTimeMillis(Math.min(total.getTimeMillis(), measurement.getTimeMillis()))
                        .setIsUncertain(
                                total.getIsUncertain() || measurement.getSilentFraction() > MAX_SILENT_FRACTION);
            } else if (isCurtailing) {
                return TelemetryValue.getDefaultInstance();
            } else if (!event.isRunning() || !EventSteps.hasFirstStart(event.getSpec())) {
                hasUnmeasuredRebound = true;
                unobservedWatts += event.rounds().stream()
                        .mapToDouble(round -> round.measurement().getTargetWatts())
                        .reduce(0, Math::max);
            }
        }
        // A later event often takes an earlier one's controls, which must not hide the later one's shed.
        return hasUnmeasuredRebound && measuredCount == 0
                ? TelemetryValue.getDefaultInstance()
                : total.setIsUncertain(total.getIsUncertain()
                                || STANDARD_ERRORS_PER_MARGIN * Math.sqrt(variance) + unobservedWatts
                                        > MAX_MARGIN_FRACTION * Math.max(targetWatts, Math.abs(total.getWatts())))
                        .build();
    }
}
