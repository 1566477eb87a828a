package io.gridshed.core.dispatch;

import io.gridshed.core.dispatch.proto.ResponseSample;
import io.gridshed.core.dispatch.proto.StratumDesign;
import io.gridshed.core.dispatch.proto.TypeSettling;
import io.gridshed.core.region.RegionEvent;
import io.gridshed.protocol.message.DeviceType;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;

/**
 * For each device type, the shed by time since a curtailment began, relative to the controllable power before it.
 * Each period is a mean over the events that measured it, weighted by precision and recency, and otherwise a default.
 * It includes the rebound of devices that reach their program's duration limit, and so may be negative.
 */
final class ResponseCurves {
    static final int PERIODS_PER_HOUR = 12;

    /** With fewer reporting controls, the variance of a mostly idle load is unreliable. */
    private static final int MINIMUM_CONTROL_COUNT = 100;

    /** A ratio with a larger standard error is worse than the default, even averaged over an hour. */
    private static final double MAXIMUM_STANDARD_ERROR = 1;

    /** The first round relies on a single period, so that period must be more precise. */
    private static final double MAXIMUM_INITIAL_STANDARD_ERROR = 0.15;

    /** The assumed standard deviation of the change in a true ratio from one event to the next. */
    private static final double EVENT_TO_EVENT_DEVIATION = 0.03;

    /** Measurements whose rotated fractions differ by more than this were made under different duration limits. */
    private static final double ROTATED_FRACTION_TOLERANCE = 0.15;

    /** The default extra load in the hour after a release, relative to the controllable power. */
    private static final double DEFAULT_REBOUND_RATIO = 0.5;

    private static final int CONSULTED_EVENT_COUNT = 10;

    /** A settling curve with fewer reports is too noisy for a later event. */
    private static final int MINIMUM_SETTLING_REPORT_COUNT = 100;

    /** Ratios at hours 0, 1, 2 and so on, linear in between. They follow the physical load model. */
    private static final Map<DeviceType, double[]> DEFAULT_RATIOS = Map.of(
            DeviceType.THERMOSTAT, new double[] {1, 0.75, 0.2, 0.1},
            DeviceType.WATER_HEATER, new double[] {0.3, 0.6},
            DeviceType.BATTERY, new double[] {1, 1, 0},
            DeviceType.EV_CHARGER, new double[] {1});

    /** The shed in one period, relative to the controllable power. */
    record Response(double ratio, boolean isMeasured) {}

    /** @param rotatedFraction the share of the measured devices that were past their duration limit */
    private record Measurement(double ratio, double variance, double rotatedFraction) {
        boolean matchesRotation(double otherFraction) {
            return Math.abs(rotatedFraction - otherFraction) <= ROTATED_FRACTION_TOLERANCE;
        }

        /** One step of a Kalman filter for a random walk. */
        Measurement combineWith(Measurement newer) {
            if (!matchesRotation(newer.rotatedFraction)) {
                return newer;
            }
            double priorVariance = variance + EVENT_TO_EVENT_DEVIATION * EVENT_TO_EVENT_DEVIATION;
            double gain = priorVariance / (priorVariance + newer.variance);
            return new Measurement(ratio + gain * (newer.ratio - ratio), gain * newer.variance, newer.rotatedFraction);
        }
    }

    private final Map<DeviceType, TreeMap<Integer, Measurement>> measurementsByType = new EnumMap<>(DeviceType.class);

    private final Map<DeviceType, SettlingCurve> settlingCurvesByType = new EnumMap<>(DeviceType.class);

    /** @param events oldest first */
    ResponseCurves(List<RegionEvent> events, DispatchSettings settings) {
        for (RegionEvent event : events.subList(Math.max(0, events.size() - CONSULTED_EVENT_COUNT), events.size())) {
            for (TypeSettling settling : event.controllerState().getSettlingList()) {
                var curve = SettlingCurve.fromAdditions(
                        settling.getAdditions(), settling.getPriorRatio(), getResponseTimeoutMillis(settings));
                if (curve.isComplete() && curve.getReportCount() >= MINIMUM_SETTLING_REPORT_COUNT) {
                    settlingCurvesByType.put(DeviceType.valueOf(settling.getDeviceType()), curve);
                }
            }
            for (ResponseSample sample : event.controllerState().getResponseSamplesList()) {
                double controllableWatts = sample.getControllableWatts();
                if (sample.getStandardErrorWatts() < MAXIMUM_STANDARD_ERROR * controllableWatts) {
                    double standardError = sample.getStandardErrorWatts() / controllableWatts;
                    var measurement = new Measurement(
                            sample.getShedWatts() / controllableWatts,
                            standardError * standardError,
                            sample.getRotatedWatts() / controllableWatts);
                    getMeasurements(DeviceType.valueOf(sample.getDeviceType()))
                            .merge(sample.getPeriodIndex(), measurement, Measurement::combineWith);
                }
            }
        }
    }

    static long getPeriodMillis(DispatchSettings settings) {
        return Math.max(1, settings.previewInterval().toMillis() / PERIODS_PER_HOUR);
    }

    /**
     * Returns how long a confirmed command without a reported effect is still taken to be settling. One period is 5
     * appliance minutes, which covers a compressor's minimum run time and the polling interval of a vendor's cloud.
     */
    static long getResponseTimeoutMillis(DispatchSettings settings) {
        return getPeriodMillis(settings);
    }

    /** Returns the newest response to additions that was observed for the whole response timeout. */
    Optional<SettlingCurve> findSettlingCurve(DeviceType type) {
        return Optional.ofNullable(settlingCurvesByType.get(type));
    }

    /**
     * Returns the ratio once a curtailment has settled. Unmeasured, it is 1, so that a first round never overshoots. The
     * first period alone understates it, because it includes the response delay.
     */
    double getInitialRatio(DeviceType type) {
        Measurement first = getMeasurements(type).get(0);
        SettlingCurve settling = settlingCurvesByType.get(type);
        return first == null || settling == null || Math.sqrt(first.variance) > MAXIMUM_INITIAL_STANDARD_ERROR
                ? 1
                : Math.max(first.ratio, settling.getGain());
    }

    /**
     * Returns the response in one period. A period that no event measured under the same duration limits continues from
     * the last one measured before any device left, with the default's decay and rebound.
     *
     * @param rotatedFractionByPeriod the share of the devices that are past their duration limit
     */
    Response predictResponse(DeviceType type, int periodIndex, IntToDoubleFunction rotatedFractionByPeriod) {
        double rotatedFraction = rotatedFractionByPeriod.applyAsDouble(periodIndex);
        Measurement measurement = getMeasurements(type).get(periodIndex);
        if (measurement != null && measurement.matchesRotation(rotatedFraction)) {
            return new Response(measurement.ratio, true);
        }
        double reboundingFraction =
                rotatedFraction - rotatedFractionByPeriod.applyAsDouble(periodIndex - PERIODS_PER_HOUR);
        return new Response(
                (1 - rotatedFraction) * extrapolateRatio(type, periodIndex)
                        - DEFAULT_REBOUND_RATIO * reboundingFraction,
                false);
    }

    /** Returns the ratio of devices without a duration limit. */
    private double extrapolateRatio(DeviceType type, int periodIndex) {
        double defaultRatio = getDefaultRatio(type, periodIndex);
        for (var entry :
                getMeasurements(type).headMap(periodIndex, true).reversed().entrySet()) {
            if (entry.getValue().matchesRotation(0)) {
                double measuredDefaultRatio = getDefaultRatio(type, entry.getKey());
                return Math.max(0, entry.getValue().ratio)
                        * (measuredDefaultRatio > 0 ? defaultRatio / measuredDefaultRatio : 1);
            }
        }
        return defaultRatio;
    }

    private NavigableMap<Integer, Measurement> getMeasurements(DeviceType type) {
        return measurementsByType.computeIfAbsent(type, _ -> new TreeMap<>());
    }

    /**
     * Returns the event's response samples with the reports of one more round.
     *
     * @param samples parallel to the strata of the event's design
     * @param elapsedMillis the time since the event's first devices began
     */
    static List<ResponseSample> addReports(
            RegionEvent event, List<StratumSample> samples, long elapsedMillis, DispatchSettings settings) {
        var totals = new TreeMap<Integer, ResponseSample.Builder>();
        for (ResponseSample total : event.controllerState().getResponseSamplesList()) {
            totals.put(getKey(total.getDeviceType(), total.getPeriodIndex()), total.toBuilder());
        }
        var variancesByKey = new TreeMap<Integer, Double>();
        for (int i = 0; i < samples.size() && elapsedMillis >= 0; i++) {
            // Dating the reports at the round would delay the whole curve by their age.
            double reportMillis =
                    Math.max(0, elapsedMillis - samples.get(i).reportAgeMillis.getMean());
            int periodIndex = (int) (reportMillis / getPeriodMillis(settings));
            StratumDesign stratum = event.design().getStrata(i);
            Moments controls = samples.get(i).controlPower;
            Moments reports = samples.get(i).initialCohortPower;
            double reportCount = (double) reports.getCount();
            if (controls.getCount() >= MINIMUM_CONTROL_COUNT && reportCount > 0 && periodIndex < Cohorts.PERIOD_COUNT) {
                int key = getKey(stratum.getDeviceType(), periodIndex);
                var total = totals.computeIfAbsent(key, _ -> ResponseSample.newBuilder());
                total.setDeviceType(stratum.getDeviceType())
                        .setPeriodIndex(periodIndex)
                        .setControllableWatts(
                                total.getControllableWatts() + reportCount * stratum.getControllableWatts())
                        .setRotatedWatts(total.getRotatedWatts()
                                + samples.get(i).rotatedInitialCount * stratum.getControllableWatts())
                        .setShedWatts(total.getShedWatts() + reportCount * (controls.getMean() - reports.getMean()));
                variancesByKey.merge(
                        key,
                        controls.getVariance() * reportCount * (1 + reportCount / (double) controls.getCount()),
                        Double::sum);
            }
        }
        variancesByKey.forEach((key, variance) -> totals.computeIfPresent(
                key, (_, total) -> total.setStandardErrorWatts(total.getStandardErrorWatts() + Math.sqrt(variance))));
        return totals.values().stream().map(ResponseSample.Builder::build).toList();
    }

    private static int getKey(String deviceType, int periodIndex) {
        return DeviceType.valueOf(deviceType).ordinal() * Cohorts.PERIOD_COUNT + periodIndex;
    }

    static double getDefaultRatio(DeviceType type, int periodIndex) {
        double[] ratios = DEFAULT_RATIOS.getOrDefault(type, new double[] {1});
        double hour = Math.min((double) periodIndex / PERIODS_PER_HOUR, ratios.length - 1);
        int lowerIndex = (int) hour;
        return ratios[lowerIndex]
                + (hour - lowerIndex) * (ratios[Math.min(lowerIndex + 1, ratios.length - 1)] - ratios[lowerIndex]);
    }
}
