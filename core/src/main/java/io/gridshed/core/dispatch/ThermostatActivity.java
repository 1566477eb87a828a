package io.gridshed.core.dispatch;

import io.gridshed.core.observation.PowerMeasurement;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RoaringBitmapWriter;

/**
 * Detects that many control thermostats never report running while the others mostly run. If their meters are dead,
 * the selected ones shed more than is measured. The observation is not logged, so a new leader repeats it.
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
    private boolean hasDeadMeters;

    /**
     * Takes in the reports of {@code controls}, and decides whether they indicate dead meters.
     *
     * @param wasDetected the previous round's result, which holds until the observation is long enough
     */
    void addReports(RoaringBitmap controls, DeviceReports reports, boolean wasDetected, DispatchSettings settings) {
        RoaringBitmapWriter<RoaringBitmap> running =
                RoaringBitmapWriter.writer().constantMemory().get();
        RoaringBitmapWriter<RoaringBitmap> idle =
                RoaringBitmapWriter.writer().constantMemory().get();
        controls.forEach((int deviceIndex) -> {
            long measurement = reports.getMeasurement(deviceIndex);
            if (measurement != PowerMeasurement.UNKNOWN) {
                (PowerMeasurement.getPowerWatts(measurement) > RUNNING_WATTS ? running : idle).add(deviceIndex);
            }
        });
        startedDevices.or(running.get());
        firstMillis = Math.min(firstMillis, reports.nowMillis());
        if (reports.nowMillis() - firstMillis
                < OBSERVATION_HOURS * settings.previewInterval().toMillis()) {
            hasDeadMeters = wasDetected;
            return;
        }
        int runningCount = running.get().getCardinality();
        int reportingCount = runningCount + idle.get().getCardinality();
        int neverRunningCount = RoaringBitmap.andNotCardinality(idle.get(), startedDevices);
        hasDeadMeters = reportingCount >= MINIMUM_CONTROL_COUNT
                && neverRunningCount >= NEVER_RUNNING_FRACTION * reportingCount
                && runningCount >= HIGH_DUTY_FRACTION * (reportingCount - neverRunningCount);
    }

    boolean hasDeadMeters() {
        return hasDeadMeters;
    }
}
