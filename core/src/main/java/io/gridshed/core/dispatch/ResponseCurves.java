package io.gridshed.core.dispatch;

import io.gridshed.core.dispatch.proto.ResponseSample;
import io.gridshed.core.dispatch.proto.StratumDesign;
import io.gridshed.core.region.RegionEvent;
import io.gridshed.protocol.message.DeviceType;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * For each device type, the shed by time since a curtailment began, relative to the controllable power before it.
 * Each period comes from the newest event that measured it, and otherwise from a default.
 */
final class ResponseCurves {
    static final int PERIODS_PER_HOUR = 12;

    /** A sample is used only if both arms had this many reports. */
    private static final int MINIMUM_REPORT_COUNT = 300;

    private static final int CONSULTED_EVENT_COUNT = 10;

    /** Ratios at hours 0, 1, 2 and so on, linear in between. They follow the physical load model. */
    private static final Map<DeviceType, double[]> DEFAULT_RATIOS = Map.of(
            DeviceType.THERMOSTAT, new double[] {1, 0.75, 0.2, 0.1},
            DeviceType.WATER_HEATER, new double[] {0.3, 0.6},
            DeviceType.BATTERY, new double[] {1, 1, 0},
            DeviceType.EV_CHARGER, new double[] {1});

    private final Map<DeviceType, TreeMap<Integer, Double>> measuredRatios = new EnumMap<>(DeviceType.class);

    /** @param events oldest first */
    ResponseCurves(List<RegionEvent> events) {
        for (RegionEvent event : events.subList(Math.max(0, events.size() - CONSULTED_EVENT_COUNT), events.size())) {
            for (ResponseSample sample : event.controllerState().getResponseSamplesList()) {
                if (sample.getReportCount() >= MINIMUM_REPORT_COUNT && sample.getControllableWatts() > 0) {
                    measuredRatios
                            .computeIfAbsent(DeviceType.valueOf(sample.getDeviceType()), _ -> new TreeMap<>())
                            .put(
                                    sample.getPeriodIndex(),
                                    Math.max(0, sample.getShedWatts() / sample.getControllableWatts()));
                }
            }
        }
    }

    static long getPeriodMillis(DispatchSettings settings) {
        return Math.max(1, settings.previewInterval().toMillis() / PERIODS_PER_HOUR);
    }

    /** Returns the ratio just after a curtailment begins. Unmeasured, it is 1, so that a first round never overshoots. */
    double getInitialRatio(DeviceType type) {
        TreeMap<Integer, Double> ratios = measuredRatios.get(type);
        return ratios == null ? 1 : ratios.getOrDefault(0, 1.0);
    }

    /** Returns the ratio in one period. After the last measured period it decays as the default does. */
    double getRatio(DeviceType type, int periodIndex) {
        TreeMap<Integer, Double> ratios = measuredRatios.get(type);
        Map.Entry<Integer, Double> measured = ratios == null ? null : ratios.floorEntry(periodIndex);
        double defaultRatio = getDefaultRatio(type, periodIndex);
        if (measured == null) {
            return defaultRatio;
        }
        double measuredDefaultRatio = getDefaultRatio(type, measured.getKey());
        return measured.getValue() * (measuredDefaultRatio > 0 ? defaultRatio / measuredDefaultRatio : 1);
    }

    /**
     * Returns the event's response samples with the reports of one more round.
     *
     * @param samples parallel to the strata of the event's design
     * @param elapsedPeriods whole periods since the event's first devices began
     */
    static List<ResponseSample> addReports(RegionEvent event, List<StratumSample> samples, long elapsedPeriods) {
        var totals = new TreeMap<Integer, ResponseSample.Builder>();
        for (ResponseSample total : event.controllerState().getResponseSamplesList()) {
            totals.put(getKey(total.getDeviceType(), total.getPeriodIndex()), total.toBuilder());
        }
        for (int i = 0; i < samples.size() && elapsedPeriods >= 0 && elapsedPeriods < Cohorts.PERIOD_COUNT; i++) {
            StratumDesign stratum = event.design().getStrata(i);
            Moments controls = samples.get(i).controlPower;
            Moments reports = samples.get(i).initialCohortPower;
            if (controls.getCount() > 0 && reports.getCount() > 0) {
                var total = totals.computeIfAbsent(
                        getKey(stratum.getDeviceType(), (int) elapsedPeriods), _ -> ResponseSample.newBuilder());
                total.setDeviceType(stratum.getDeviceType())
                        .setPeriodIndex((int) elapsedPeriods)
                        .setReportCount(
                                Math.max(total.getReportCount(), Math.min(reports.getCount(), controls.getCount())))
                        .setControllableWatts(
                                total.getControllableWatts() + reports.getCount() * stratum.getControllableWatts())
                        .setShedWatts(
                                total.getShedWatts() + reports.getCount() * (controls.getMean() - reports.getMean()));
            }
        }
        return totals.values().stream().map(ResponseSample.Builder::build).toList();
    }

    private static int getKey(String deviceType, int periodIndex) {
        return DeviceType.valueOf(deviceType).ordinal() * Cohorts.PERIOD_COUNT + periodIndex;
    }

    private static double getDefaultRatio(DeviceType type, int periodIndex) {
        double[] ratios = DEFAULT_RATIOS.getOrDefault(type, new double[] {1});
        double hour = Math.min((double) periodIndex / PERIODS_PER_HOUR, ratios.length - 1);
        int lowerIndex = (int) hour;
        return ratios[lowerIndex]
                + (hour - lowerIndex) * (ratios[Math.min(lowerIndex + 1, ratios.length - 1)] - ratios[lowerIndex]);
    }
}
