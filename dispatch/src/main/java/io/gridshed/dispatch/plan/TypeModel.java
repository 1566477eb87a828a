package io.gridshed.dispatch.plan;

import io.gridshed.dispatch.forecast.LoadModel;
import io.gridshed.proto.plan.ResponseTrace;
import io.gridshed.proto.plan.TracePoint;
import io.gridshed.protocol.message.DeviceType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a region's events and readings have shown about one device type. It is a function of the committed state. Immutable. */
public final class TypeModel {
    /** A higher rate is a single incident, such as an imported list, and does not continue. */
    private static final double MAXIMUM_OPT_OUTS_PER_HOUR = 0.3;

    private static final double OPT_OUT_PRIOR_HOURS = 0.25;

    private final DeviceType type;
    private final List<WeightedTrace> traces;
    private final ResponseFit.Result fit;
    private final LoadModel load;
    private final double loadErrors;
    private final long measuredMillis;

    private TypeModel(TypeModel fitted, LoadModel load, double loadErrors) {
        type = fitted.type;
        traces = fitted.traces;
        fit = fitted.fit;
        measuredMillis = fitted.measuredMillis;
        this.load = load;
        this.loadErrors = loadErrors;
    }

    private TypeModel(DeviceType type, List<WeightedTrace> traces, LoadModel load, double hourMillis) {
        this.type = type;
        this.traces = traces;
        TypeResponse defaults = TypeResponse.getDefault(
                type,
                traces.stream()
                        .flatMap(trace -> trace.points().stream())
                        .mapToDouble(TracePoint::getLoadRatio)
                        .average()
                        .orElse(0));
        var prior = new TypeResponse(
                defaults.gain(),
                defaults.storageHours(),
                defaults.leakPerHour(),
                defaults.recoveryRatio(),
                defaults.minimumHeadroomRatio(),
                defaults.paybackRatio(),
                estimateOptOutsPerHour(traces, defaults.optOutsPerHour(), hourMillis),
                defaults.uniformity());
        fit = new ResponseFit(prior, traces, hourMillis).fitResponse();
        this.load = load;
        loadErrors = 0;
        measuredMillis = traces.stream()
                .mapToLong(WeightedTrace::getMeasuredMillis)
                .max()
                .orElse(0);
    }

    /**
     * Returns the model that follows from {@code traces}, with the fit of {@code previous} if that rests on the same points.
     *
     * @param hourMillis the length of an appliance hour
     */
    public static TypeModel fitModel(
            DeviceType type,
            List<ResponseTrace> traces,
            LoadModel load,
            long hourMillis,
            @Nullable TypeModel previous) {
        List<WeightedTrace> selected = WeightedTrace.selectTraces(traces);
        return previous != null && previous.traces.equals(selected)
                ? new TypeModel(previous, load, 0)
                : new TypeModel(type, selected, load, (double) hourMillis);
    }

    /** @param loadRatio the present one, which matters only before any event */
    public TypeResponse getResponse(double loadRatio) {
        return traces.isEmpty() ? TypeResponse.getDefault(type, loadRatio) : fit.response();
    }

    public double getGain() {
        return fit.response().gain();
    }

    /** Returns the standard error of the response's gain, relative to it. */
    public double getGainError() {
        return fit.gainError();
    }

    /** Returns whether an event has measured this type for {@code elapsedMillis}. */
    boolean isMeasured(long elapsedMillis) {
        return elapsedMillis <= measuredMillis;
    }

    public LoadModel getLoadModel() {
        return load;
    }

    /** Returns this model with a load that is {@code standardErrors} above the median forecast. */
    public TypeModel withLoadErrors(double standardErrors) {
        return new TypeModel(this, load, standardErrors);
    }

    /** Returns a forecast that starts from {@code loadRatio} at {@code originMillis}. */
    public LoadForecast createForecast(long originMillis, double loadRatio) {
        return load.createForecast(originMillis, loadRatio, loadErrors);
    }

    private static double estimateOptOutsPerHour(List<WeightedTrace> traces, double priorPerHour, double hourMillis) {
        double totalFraction = priorPerHour * OPT_OUT_PRIOR_HOURS;
        double totalHours = OPT_OUT_PRIOR_HOURS;
        for (WeightedTrace trace : traces) {
            for (int i = 1; i < trace.points().size(); i++) {
                TracePoint from = trace.points().get(i - 1);
                TracePoint to = trace.points().get(i);
                double curtailedWatts = (from.getCurtailedRatedWatts() + to.getCurtailedRatedWatts()) / 2;
                if (curtailedWatts > 0) {
                    double hours = (double) (to.getElapsedMillis() - from.getElapsedMillis()) / hourMillis;
                    double fraction = (to.getOptedOutRatedWatts() - from.getOptedOutRatedWatts()) / curtailedWatts;
                    totalFraction += trace.weight() * Math.min(MAXIMUM_OPT_OUTS_PER_HOUR * hours, fraction);
                    totalHours += trace.weight() * hours;
                }
            }
        }
        return totalFraction / totalHours;
    }
}
