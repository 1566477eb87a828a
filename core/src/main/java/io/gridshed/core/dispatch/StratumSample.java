package io.gridshed.core.dispatch;

import io.gridshed.core.observation.PowerMeasurement;
import io.gridshed.core.region.AssignmentChange;
import io.gridshed.core.region.proto.AssignmentCause;
import io.gridshed.protocol.message.DeviceType;
import org.roaringbitmap.RoaringBitmap;

/** The state of both arms of one stratum at one instant, collected device by device. */
final class StratumSample {
    /** A command that is unconfirmed after this long is overdue, unless its device has reported since. */
    private static final long IN_FLIGHT_TIMEOUT_MILLIS = 15_000;

    /** The same for a device that has reported since, so that its command is only delayed. */
    private static final long REPORTING_IN_FLIGHT_TIMEOUT_MILLIS = 300_000;

    /** A device may begin this long after a change takes effect, because its bound on region time is conservative. */
    private static final long START_TOLERANCE_MILLIS = 3000;

    /** The weight of the survey in the controllable power, in controls. It matters only where controls are few. */
    private static final double SURVEY_WEIGHT = 10;

    /** Says until when a device that can no longer be reached stays curtailed. */
    @FunctionalInterface
    interface LeaseLookup {
        long getExpiryMillis(int deviceIndex);
    }

    final Moments controlPower = new Moments();
    final Moments controllablePower = new Moments();
    final Cohorts curtailed;
    final Cohorts released;

    /** The curtailed devices, and those that a round released, by step of a {@link SettlingCurve}. */
    final Cohorts settlingAdditions = new Cohorts(SettlingCurve.STEP_MILLIS);

    final Cohorts settlingReleases = new Cohorts(SettlingCurve.STEP_MILLIS);

    /** All assigned devices, whatever they report, by period of a {@link ResponseCurves} since they began. */
    final int[] assignedCountsByPeriod = new int[Cohorts.PERIOD_COUNT];

    /** Reports that contradict the desired state. They count as they are, and are not used for imputation. */
    final Moments deviatingPower = new Moments();

    /** Reports of the devices that began with the event, whether they still comply or not. */
    final Moments initialCohortPower = new Moments();

    final Moments reportAgeMillis = new Moments();
    /** The devices of {@link #initialCohortPower} that are past their program's duration limit. */
    int rotatedInitialCount;

    int treatedCount;
    int reportingTreatedCount;
    int curtailedCount;
    int pendingAdditionCount;
    int pendingReleaseCount;

    /** The pending additions that are late although their devices are reachable. */
    int delayedCount;

    /** Assigned devices whose command is overdue. They are not among the pending additions. */
    final RoaringBitmap overdueDevices = new RoaringBitmap();

    /** Unreachable devices whose lease ends before the next round. */
    int expiringCount;

    private final DeviceType type;
    private final DeviceReports reports;
    private final LeaseLookup leases;
    private final long roundIntervalMillis;
    private final long periodMillis;

    StratumSample(DeviceType type, DeviceReports reports, LeaseLookup leases, DispatchSettings settings) {
        this.type = type;
        this.reports = reports;
        this.leases = leases;
        roundIntervalMillis = settings.roundInterval().toMillis();
        periodMillis = ResponseCurves.getPeriodMillis(settings);
        curtailed = new Cohorts(periodMillis);
        released = new Cohorts(periodMillis);
    }

    boolean hasControls() {
        return controlPower.getCount() > 0;
    }

    /** Returns the mean controllable power of a member, given that it was {@code surveyWatts} at the survey. */
    double estimateControllableWatts(double surveyWatts) {
        double controlCount = (double) controllablePower.getCount();
        return (controlCount * controllablePower.getMean() + SURVEY_WEIGHT * surveyWatts)
                / (controlCount + SURVEY_WEIGHT);
    }

    void addControlDevice(int deviceIndex) {
        long measurement = reports.getMeasurement(deviceIndex);
        if (measurement != PowerMeasurement.UNKNOWN) {
            int powerWatts = PowerMeasurement.getPowerWatts(measurement);
            controlPower.addValue(powerWatts);
            controllablePower.addValue(DeviceReports.getControllableWatts(
                    type, reports.registry().getRatedWatts(deviceIndex), powerWatts));
        }
    }

    /** Counts the device's report if it is recent and was taken after {@code beginMillis}. */
    void addInitialCohortDevice(int deviceIndex, long beginMillis, boolean isRotated) {
        long measurement = reports.getMeasurement(deviceIndex);
        if (measurement != PowerMeasurement.UNKNOWN
                && (PowerMeasurement.isCurtailed(measurement)
                        || PowerMeasurement.getTimeMillis(measurement) > beginMillis + START_TOLERANCE_MILLIS)) {
            initialCohortPower.addValue(PowerMeasurement.getPowerWatts(measurement));
            rotatedInitialCount += isRotated ? 1 : 0;
        }
    }

    /** Adds a device that {@code change} assigned to the event, to begin at {@code effectiveMillis}. */
    void addAssignedDevice(int deviceIndex, AssignmentChange change, long effectiveMillis) {
        long measurement = reports.getLastMeasurement(deviceIndex);

        long ageMillis = reports.nowMillis() - effectiveMillis;
        boolean isRecent = countTreatedDevice(deviceIndex);
        assignedCountsByPeriod[Math.clamp(ageMillis / periodMillis, 0, Cohorts.PERIOD_COUNT - 1)]++;
        if (ageMillis < 0) {
            pendingAdditionCount += isRecent ? 1 : 0;
        } else if (measurement == PowerMeasurement.UNKNOWN) {
            addSilentCurtailedDevice(deviceIndex, ageMillis);
        } else if (PowerMeasurement.isCurtailed(measurement)) {
            if (isRecent) {
                curtailedCount++;
                curtailed.addReport(ageMillis, readPowerWatts(measurement));
                settlingAdditions.addReport(centerInStep(ageMillis), PowerMeasurement.getPowerWatts(measurement));
            } else {
                addSilentCurtailedDevice(deviceIndex, ageMillis);
            }
        } else if (reports.observations().getConfirmedIndex(deviceIndex) < change.logIndex()) {
            addUnconfirmedDevice(
                    deviceIndex,
                    ageMillis,
                    isRecent && PowerMeasurement.getTimeMillis(measurement) > effectiveMillis + START_TOLERANCE_MILLIS);
        } else if (isRecent && ageMillis < reports.timeoutMillis()) {
            // It confirmed a scheduled command, and has yet to report that its own clock reached the begin.
            pendingAdditionCount++;
        } else if (PowerMeasurement.getTimeMillis(measurement) < effectiveMillis + START_TOLERANCE_MILLIS) {
            addSilentCurtailedDevice(deviceIndex, ageMillis);
        } else if (isRecent) {
            deviatingPower.addValue(readPowerWatts(measurement));
        }
    }

    /** Adds a device that {@code change} released. It stays in the treated arm, so its rebound counts. */
    void addReleasedDevice(int deviceIndex, AssignmentChange change) {
        long measurement = reports.getLastMeasurement(deviceIndex);
        long ageMillis = reports.nowMillis() - change.timeMillis();
        if (measurement != PowerMeasurement.UNKNOWN
                && !PowerMeasurement.isCurtailed(measurement)
                && change.cause() == AssignmentCause.ASSIGNMENT_CAUSE_ROUND
                && PowerMeasurement.getTimeMillis(measurement) < change.timeMillis() - IN_FLIGHT_TIMEOUT_MILLIS) {
            // Its command was withdrawn before it began, so it has no rebound.
            return;
        }
        boolean isRecent = countTreatedDevice(deviceIndex);
        if (measurement == PowerMeasurement.UNKNOWN || !PowerMeasurement.isCurtailed(measurement)) {
            if (isRecent) {
                released.addReport(ageMillis, readPowerWatts(measurement));
                if (change.cause() == AssignmentCause.ASSIGNMENT_CAUSE_ROUND) {
                    settlingReleases.addReport(centerInStep(ageMillis), PowerMeasurement.getPowerWatts(measurement));
                }
            } else {
                released.addUnreportedDevice(ageMillis);
            }
        } else if (isRecent) {
            deviatingPower.addValue(readPowerWatts(measurement));
            boolean isConfirmed = reports.observations().getConfirmedIndex(deviceIndex) >= change.logIndex();
            pendingReleaseCount +=
                    ageMillis < (isConfirmed ? IN_FLIGHT_TIMEOUT_MILLIS : REPORTING_IN_FLIGHT_TIMEOUT_MILLIS) ? 1 : 0;
        } else {
            addSilentCurtailedDevice(deviceIndex, ageMillis);
        }
    }

    private void addUnconfirmedDevice(int deviceIndex, long ageMillis, boolean hasReportedSince) {
        if (ageMillis < IN_FLIGHT_TIMEOUT_MILLIS) {
            pendingAdditionCount++;
        } else if (hasReportedSince && ageMillis < REPORTING_IN_FLIGHT_TIMEOUT_MILLIS) {
            pendingAdditionCount++;
            delayedCount++;
        } else {
            overdueDevices.add(deviceIndex);
        }
    }

    private boolean countTreatedDevice(int deviceIndex) {
        boolean isRecent = reports.isReporting(deviceIndex);
        treatedCount++;
        reportingTreatedCount += isRecent ? 1 : 0;
        return isRecent;
    }

    private void addSilentCurtailedDevice(int deviceIndex, long ageMillis) {
        long remainingMillis = leases.getExpiryMillis(deviceIndex) - reports.nowMillis();
        if (remainingMillis > 0) {
            curtailed.addUnreportedDevice(ageMillis);
            settlingAdditions.addUnreportedDevice(centerInStep(ageMillis));
            expiringCount += remainingMillis <= roundIntervalMillis ? 1 : 0;
        } else {
            released.addUnreportedDevice(-remainingMillis);
        }
    }

    private int readPowerWatts(long measurement) {
        reportAgeMillis.addValue((double) (reports.nowMillis() - PowerMeasurement.getTimeMillis(measurement)));
        return PowerMeasurement.getPowerWatts(measurement);
    }

    /** Rounds see ages near multiples of a step. The offset keeps their jitter from moving a cohort between steps. */
    private static long centerInStep(long ageMillis) {
        return ageMillis + SettlingCurve.STEP_MILLIS / 2;
    }
}
