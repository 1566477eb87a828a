package io.gridshed.dispatch;

import io.gridshed.cellstate.selection.Strata;
import io.gridshed.cellstate.selection.Telemetry;
import io.gridshed.dispatch.observation.PowerMeasurement;
import io.gridshed.proto.observation.EventAggregate;
import io.gridshed.proto.observation.ThermostatCounts;
import io.gridshed.protocol.message.DeviceType;
import java.util.List;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RoaringBitmapWriter;

/**
 * Detects that many control thermostats have not reported running for a long time while the others mostly run. If their meters are dead,
 * the selected ones shed more than is measured. Each node observes its own partition, and does so anew after a restart.
 */
final class ThermostatActivity {
    /** A thermostat that mostly runs has started at least once in this many preview intervals. */
    private static final double OBSERVATION_HOURS = 0.5;

    /** A meter is suspect once it has reported in this many parts of the observation without a start. It can fail at any time. */
    private static final int OBSERVATION_PART_COUNT = 6;

    private static final double NEVER_RUNNING_FRACTION = 1.0 / 3;
    private static final double HIGH_DUTY_FRACTION = 0.65;
    private static final int MINIMUM_CONTROL_COUNT = 200;
    private static final int RUNNING_WATTS = 50;

    /** It keeps {@link #computeHiddenRatio} finite while no thermostat runs. */
    private static final double MINIMUM_VERIFIED_FRACTION = 0.1;

    /** At index i: the devices that have reported in more than i completed parts since that of their last start. */
    private final List<RoaringBitmap> idleByPartCount =
            Stream.generate(RoaringBitmap::new).limit(OBSERVATION_PART_COUNT).toList();

    private final RoaringBitmap idleInPart = new RoaringBitmap();
    private final RoaringBitmap startedInPart = new RoaringBitmap();
    private final RoaringBitmap startedDevices = new RoaringBitmap();
    private long partStartMillis = Long.MAX_VALUE;
    private long firstMillis = Long.MAX_VALUE;

    /** The partition at the first call. A device that joins it later may have run unobserved. */
    private final RoaringBitmap observedDevices;

    ThermostatActivity(RoaringBitmap observedDevices) {
        this.observedDevices = observedDevices;
    }

    /** Takes in the reports of {@code controls}, and sets their counts in {@code aggregate}; those for the alarm once the observation is long enough. */
    void addReports(
            RoaringBitmap controls,
            DeviceReports reports,
            DispatchSettings settings,
            EventAggregate.Builder aggregate) {
        RoaringBitmapWriter<RoaringBitmap> running =
                RoaringBitmapWriter.writer().constantMemory().get();
        RoaringBitmapWriter<RoaringBitmap> idle =
                RoaringBitmapWriter.writer().constantMemory().get();
        RoaringBitmap.and(controls, observedDevices).forEach((int deviceIndex) -> {
            long measurement = reports.getMeasurement(deviceIndex);
            if (measurement != PowerMeasurement.UNKNOWN) {
                (isRunning(measurement) ? running : idle).add(deviceIndex);
            }
        });
        double observationMillis =
                OBSERVATION_HOURS * settings.previewInterval().toMillis();
        partStartMillis = Math.min(partStartMillis, reports.nowMillis());
        long partMillis = Math.max(1, (long) (observationMillis / OBSERVATION_PART_COUNT));
        long elapsedMillis = reports.nowMillis() - partStartMillis;
        if (elapsedMillis >= partMillis) {
            completePart();
            partStartMillis = reports.nowMillis() - elapsedMillis % partMillis;
        }
        idleInPart.or(idle.get());
        startedInPart.or(running.get());
        startedDevices.or(running.get());
        idleByPartCount.forEach(devices -> devices.andNot(running.get()));
        firstMillis = Math.min(firstMillis, reports.nowMillis());
        int runningCount = running.get().getCardinality();
        int reportingCount = runningCount + idle.get().getCardinality();
        RoaringBitmap neverRunning = RoaringBitmap.and(idle.get(), idleByPartCount.getLast());
        aggregate
                .setControlThermostatCount(reportingCount)
                .setUnverifiedThermostatCount(
                        RoaringBitmap.orCardinality(neverRunning, RoaringBitmap.andNot(idle.get(), startedDevices)));
        if (reports.nowMillis() - firstMillis >= observationMillis) {
            aggregate.setThermostats(ThermostatCounts.newBuilder()
                    .setRunningCount(runningCount)
                    .setReportingCount(reportingCount)
                    .setNeverRunningCount(neverRunning.getCardinality()));
        }
    }

    /** A part does not count for a device that was silent or no control throughout, since it may have run. */
    private void completePart() {
        idleInPart.andNot(startedInPart);
        for (int index = OBSERVATION_PART_COUNT - 1; index > 0; index--) {
            idleByPartCount.get(index).or(RoaringBitmap.and(idleByPartCount.get(index - 1), idleInPart));
        }
        idleByPartCount.getFirst().or(idleInPart);
        idleInPart.clear();
        startedInPart.clear();
    }

    /**
     * Returns the most shed that dead meters can hide, relative to the measured shed of thermostats.
     *
     * @param devicesWithHistory those whose meter a survey of their readings has checked
     */
    static double computeHiddenRatio(List<EventAggregate> partitions, Strata strata, RoaringBitmap devicesWithHistory) {
        RoaringBitmap thermostats = findThermostats(strata);
        double uncheckedFraction = RoaringBitmap.andNotCardinality(thermostats, devicesWithHistory)
                / Math.max(1.0, thermostats.getCardinality());
        int controlCount = partitions.stream()
                .mapToInt(EventAggregate::getControlThermostatCount)
                .sum();
        double unverifiedCount = Math.min(
                uncheckedFraction * controlCount,
                partitions.stream()
                        .mapToInt(EventAggregate::getUnverifiedThermostatCount)
                        .sum());
        return unverifiedCount
                / Math.max(1, Math.max(MINIMUM_VERIFIED_FRACTION * controlCount, controlCount - unverifiedCount));
    }

    /** Returns a new bitmap of the thermostats that have a meter. */
    static RoaringBitmap findThermostats(Strata strata) {
        return RoaringBitmap.or(strata.streamStrata(DeviceType.THERMOSTAT)
                .filter(i -> strata.getTelemetry(i) != Telemetry.NONE)
                .mapToObj(strata::getMembers)
                .iterator());
    }

    static boolean isRunning(long measurement) {
        return measurement != PowerMeasurement.UNKNOWN && PowerMeasurement.getPowerWatts(measurement) > RUNNING_WATTS;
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
