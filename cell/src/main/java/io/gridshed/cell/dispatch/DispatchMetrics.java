package io.gridshed.cell.dispatch;

import io.gridshed.cell.control.ControlPlane;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.client.operator.EventAlarm;
import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.dispatch.Measurements;
import io.gridshed.dispatch.ReboundMeter;
import io.gridshed.proto.dispatch.RoundMeasurement;
import io.gridshed.proto.plan.EventPlan;
import io.gridshed.registry.format.EnumNames;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;

/** Exports the newest measurements of a region's events, summed over those events. Every replica has the same values. */
record DispatchMetrics(ControlPlane control, String region, DispatchSettings settings) implements MeterBinder {
    @Override
    public void bindTo(MeterRegistry metrics) {
        defineGauge("target.watts", "The shed that is due", RoundMeasurement::getTargetWatts)
                .register(metrics);
        defineShedGauge(
                        "measured.watts",
                        "The measured shed, negative during a rebound",
                        RoundMeasurement::getShedWatts)
                .register(metrics);
        defineShedGauge(
                        "estimated.watts",
                        "The part of the measured shed that rests on run time",
                        RoundMeasurement::getEstimatedWatts)
                .register(metrics);
        defineShedGauge("silent.watts", "The presumed shed of silent devices", RoundMeasurement::getSilentWatts)
                .register(metrics);
        createGauge(
                        "measurement.age.seconds",
                        "The age of the oldest part of the measured shed; NaN while one is unknown",
                        () -> streamShedValues(measurement ->
                                        Math.max(0, control.getRegionTimeMillis() - measurement.getTimeMillis())
                                                / 1000.0)
                                .max()
                                .orElse(0))
                .register(metrics);
        createGauge(
                        "sustainable.seconds",
                        "The time until the first planned shortfall; +Inf if there is none",
                        this::findSustainableSeconds)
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
        return createGauge(name, description, () -> sumOverEvents(getValue));
    }

    private Gauge.Builder<?> defineShedGauge(
            String name, String description, ToDoubleFunction<RoundMeasurement> getValue) {
        return createGauge(
                name,
                description + "; NaN while that of an event is unknown",
                () -> streamShedValues(getValue).sum());
    }

    /** Returns a value, or NaN, for each event that can affect the load. */
    private DoubleStream streamShedValues(ToDoubleFunction<RoundMeasurement> getValue) {
        long nowMillis = control.getRegionTimeMillis();
        return control.getState().getEvents().stream()
                .filter(event -> (event.isRunning() && !event.selectedDevices().isEmpty())
                        || ReboundMeter.isRebounding(event, nowMillis, settings))
                .mapToDouble(event -> Measurements.findCurrent(event, nowMillis)
                        .map(getValue::applyAsDouble)
                        .orElse(Double.NaN));
    }

    private double findSustainableSeconds() {
        return control.getState().getEvents().stream()
                .filter(CellEvent::isRunning)
                .map(event -> event.controllerState().getPlan())
                .filter(EventPlan::getHasShortfall)
                .mapToDouble(
                        plan -> Math.max(0, plan.getSustainableUntilMillis() - control.getRegionTimeMillis()) / 1000.0)
                .min()
                .orElse(Double.POSITIVE_INFINITY);
    }

    private Gauge.Builder<?> createGauge(String name, String description, Supplier<Number> getValue) {
        return Gauge.builder("gridshed.dispatch." + name, getValue)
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
