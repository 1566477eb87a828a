package io.gridshed.region.dispatch;

import io.gridshed.client.operator.EventAlarm;
import io.gridshed.core.dispatch.proto.RoundMeasurement;
import io.gridshed.core.format.EnumNames;
import io.gridshed.region.control.ControlPlane;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.function.ToDoubleFunction;

/** Exports the newest rounds of a region's running events, summed over those events. Every replica has the same values. */
record DispatchMetrics(ControlPlane control, String region) implements MeterBinder {
    @Override
    public void bindTo(MeterRegistry metrics) {
        defineGauge("target.watts", "The shed that is due", RoundMeasurement::getTargetWatts)
                .register(metrics);
        defineGauge(
                        "measured.watts",
                        "The measured shed; NaN while that of an event is unknown",
                        round -> round.hasShedWatts() ? round.getShedWatts() : Double.NaN)
                .register(metrics);
        defineGauge(
                        "estimated.watts",
                        "The part of the measured shed that rests on run time",
                        RoundMeasurement::getEstimatedWatts)
                .register(metrics);
        defineGauge(
                        "shortfall.watts",
                        "The part of the target that cannot be delivered",
                        RoundMeasurement::getShortfallWatts)
                .register(metrics);
        defineGauge("commanded.watts", "The commanded load", RoundMeasurement::getCommandedWatts)
                .register(metrics);
        defineGauge("command.limit.watts", "The limit on commanded load", RoundMeasurement::getCommandLimitWatts)
                .register(metrics);
        for (EventAlarm alarm : EventAlarm.values()) {
            defineGauge(
                            "alarms",
                            "Running events with this alarm",
                            round -> EventAlarm.listAlarms(round).contains(alarm) ? 1 : 0)
                    .tag("alarm", EnumNames.formatConstant(alarm))
                    .register(metrics);
        }
    }

    private Gauge.Builder<?> defineGauge(String name, String description, ToDoubleFunction<RoundMeasurement> getValue) {
        return Gauge.builder("gridshed.dispatch." + name, () -> sumOverEvents(getValue))
                .description(description)
                .tag("region", region);
    }

    private double sumOverEvents(ToDoubleFunction<RoundMeasurement> getValue) {
        return control.getState().getEvents().stream()
                .filter(event -> event.isRunning() && !event.rounds().isEmpty())
                .map(event -> event.rounds().getLast().measurement())
                .mapToDouble(getValue)
                .sum();
    }
}
