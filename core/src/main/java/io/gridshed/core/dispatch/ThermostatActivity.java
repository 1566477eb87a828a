package io.gridshed.core.dispatch;

import io.gridshed.core.observation.PowerMeasurement;
import io.gridshed.core.observation.proto.ThermostatCounts;
import java.util.List;
import java.util.Optional;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RoaringBitmapWriter;

/**
 * Detects that many control thermostats never report running while the others mostly run. If their meters are dead,
 * the selected ones shed more than is measured. Each node observes its own partition, and does so anew after a restart.
 */
final class ThermostatActivity {
    /** A thermostat that mostly runs has started at least once in this many preview intervals. */
    private static final double OBSERVATION_HOURS = 0.5;

    private static final double NEVER_RUNNING_FRACTION = 1.0 / 3;
    private static final double HIGH_DUTY_FRACTION = 0.65;
    private static final int MINIMUM_CONTROL_COUNT = 200;
    private static final int RUNNING_WATTS = 50;

    private final RoaringBitmap startedDevices = new RoaringBitmap();
    private long firstMillis = Long.MAX_VALUE;

    /** The partition at the first call. A device that joins it later may have run unobserved. */
    private final RoaringBitmap observedDevices;

    ThermostatActivity(RoaringBitmap observedDevices) {
        this.observedDevices = observedDevices;
    }

    /** Takes in the reports of {@code controls}, and returns their counts once the observation is long enough. */
    Optional<ThermostatCounts> addReports(RoaringBitmap controls, DeviceReports reports, DispatchSettings settings) {
        RoaringBitmapWriter<RoaringBitmap> running =
                RoaringBitmapWriter.writer().constantMemory().get();
        RoaringBitmapWriter<RoaringBitmap> idle =
                RoaringBitmapWriter.writer().constantMemory().get();
        RoaringBitmap.and(controls, observedDevices).forEach((int deviceIndex) -> {
            long measurement = reports.getMeasurement(deviceIndex);
            if (measurement != PowerMeasurement.UNKNOWN) {
                (PowerMeasurement.getPowerWatts(measurement) > RUNNING_WATTS ? running : idle).add(deviceIndex);
            }
        });
        startedDevices.or(running.get());
        firstMillis = Math.min(firstMillis, reports.nowMillis());
        if (reports.nowMillis() - firstMillis
                < OBSERVATION_HOURS * settings.previewInterval().toMillis()) {
            return Optional.empty();
        }
        int runningCount = running.get().getCardinality();
        return Optional.of(ThermostatCounts.newBuilder()
                .setRunningCount(runningCount)
                .setReportingCount(runningCount + idle.get().getCardinality())
                .setNeverRunningCount(RoaringBitmap.andNotCardinality(idle.get(), startedDevices))
                .build());
    }

    /** Returns whether the counts of several partitions indicate dead meters. */
    static boolean hasDeadMeters(List<ThermostatCounts> counts) {
        int runningCount =
                counts.stream().mapToInt(ThermostatCounts::getRunningCount).sum();
        int reportingCount =
                counts.stream().mapToInt(ThermostatCounts::getReportingCount).sum();
        int neverRunningCount =
                counts.stream().mapToInt(ThermostatCounts::getNeverRunningCount).sum();
        return reportingCount >= MINIMUM_CONTROL_COUNT
                && neverRunningCount >= NEVER_RUNNING_FRACTION * reportingCount
                && runningCount >= HIGH_DUTY_FRACTION * (reportingCount - neverRunningCount);
    }
}
