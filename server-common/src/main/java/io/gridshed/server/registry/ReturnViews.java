package io.gridshed.server.registry;

import static io.gridshed.server.registry.RegionViews.toMegawatts;

import io.gridshed.client.operator.LoadReturn;
import io.gridshed.client.operator.LoadShape;
import io.gridshed.proto.cell.ActionSettings;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.ReturnLimits;
import io.gridshed.proto.plan.ReturnForecast;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Builds the operator API's descriptions of an event's action and of the return of its load. */
public final class ReturnViews {
    private ReturnViews() {}

    public static LoadReturn describeReturn(ReturnForecast forecast) {
        Map<String, Double> feeders = new TreeMap<>();
        forecast.getFeederExcessesList()
                .forEach(excess -> feeders.put(excess.getFeeder(), toMegawatts(excess.getExcessWatts())));
        return new LoadReturn(
                toMegawatts(forecast.getPeakReboundWatts()),
                toMegawatts(forecast.getRampWattsPerMinute()),
                toMegawatts(forecast.getReboundExcessWatts()),
                toMegawatts(forecast.getRampExcessWattsPerMinute()),
                toMegawatts(forecast.getLeaseExcessWattsPerMinute()),
                feeders);
    }

    /** Returns null if {@code parts} is empty. */
    public static @Nullable LoadReturn sumReturns(List<LoadReturn> parts) {
        // Each region has its own part of a feeder's limit, so the excesses add up.
        Map<String, Double> feeders = new TreeMap<>();
        parts.forEach(part -> part.feederExcessMw()
                .forEach((feeder, excessMw) -> feeders.merge(
                        feeder,
                        excessMw,
                        (firstMw, secondMw) -> toMegawatts(RegionViews.toWatts(firstMw + secondMw)))));
        return parts.isEmpty()
                ? null
                : new LoadReturn(
                        sumMegawatts(parts, LoadReturn::peakReboundMw),
                        sumMegawatts(parts, LoadReturn::rampMwPerMinute),
                        sumMegawatts(parts, LoadReturn::reboundExcessMw),
                        sumMegawatts(parts, LoadReturn::rampExcessMwPerMinute),
                        sumMegawatts(parts, LoadReturn::leaseExcessMwPerMinute),
                        feeders);
    }

    /** Returns null if {@code spec} has neither an action nor a limit of its own. */
    public static @Nullable LoadShape describeShape(EventSpec spec) {
        ReturnLimits limits = spec.getReturnLimits();
        ActionSettings actions = spec.getActions();
        var shape = new LoadShape(
                limits.getMaxReboundWatts() == 0 ? null : toMegawatts(limits.getMaxReboundWatts()),
                limits.getMaxRampWattsPerMinute() == 0 ? null : toMegawatts(limits.getMaxRampWattsPerMinute()),
                actions.hasSetpointOffsetTenthsCelsius() ? actions.getSetpointOffsetTenthsCelsius() / 10.0 : null,
                actions.hasCyclingOffPercent() ? actions.getCyclingOffPercent() : null,
                spec.getPrecoolMillis() == 0 ? null : spec.getPrecoolMillis() / 1000);
        return shape.equals(LoadShape.NONE) ? null : shape;
    }

    private static double sumMegawatts(List<LoadReturn> parts, ToDoubleFunction<LoadReturn> getMegawatts) {
        return toMegawatts(parts.stream()
                .mapToDouble(getMegawatts)
                .mapToLong(RegionViews::toWatts)
                .sum());
    }
}
