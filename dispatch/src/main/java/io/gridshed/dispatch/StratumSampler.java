package io.gridshed.dispatch;

import io.gridshed.cellstate.AssignmentChange;
import io.gridshed.cellstate.selection.Telemetry;
import io.gridshed.dispatch.forecast.LoadSurveyor;
import io.gridshed.dispatch.observation.PowerMeasurement;
import io.gridshed.proto.cell.AssignmentCause;
import io.gridshed.protocol.message.DeviceType;

/** Classifies the devices of one stratum by their reports, and adds each to a {@link StratumSample}. */
final class StratumSampler {
    /** A command that is unconfirmed after this long is overdue, unless its device has reported since. */
    private static final long IN_FLIGHT_TIMEOUT_MILLIS = 15_000;

    /** The same for a device that has reported since, so that its command is only delayed. */
    private static final long REPORTING_IN_FLIGHT_TIMEOUT_MILLIS = 300_000;

    /** A device may begin this long after a change takes effect, because its bound on region time is conservative. */
    private static final long START_TOLERANCE_MILLIS = 3000;

    /** Says until when a device that can no longer be reached stays curtailed. */
    @FunctionalInterface
    interface LeaseLookup {
        long getExpiryMillis(int deviceIndex);
    }

    private final StratumSample sample;
    private final DeviceType type;
    private final Telemetry telemetry;
    private final DeviceReports reports;
    private final LeaseLookup leases;
    private final long roundIntervalMillis;
    private final long periodMillis;

    StratumSampler(
            DeviceType type,
            Telemetry telemetry,
            DeviceReports reports,
            LeaseLookup leases,
            DispatchSettings settings) {
        sample = new StratumSample(settings);
        this.type = type;
        this.telemetry = telemetry;
        this.reports = reports;
        this.leases = leases;
        roundIntervalMillis = settings.roundInterval().toMillis();
        periodMillis = ApplianceTimes.getPeriodMillis(settings);
    }

    StratumSample getSample() {
        return sample;
    }

    /** Counts the commanded load of an assigned device, covered or not, that begins at {@code effectiveMillis}. */
    void countAssignedDevice(long effectiveMillis) {
        long ageMillis = reports.nowMillis() - effectiveMillis;
        sample.assignedCountsByPeriod[Math.clamp(ageMillis / periodMillis, 0, Cohorts.PERIOD_COUNT - 1)]++;
    }

    void addControlDevice(int deviceIndex) {
        long measurement = reports.getMeasurement(deviceIndex);
        if (measurement != PowerMeasurement.UNKNOWN) {
            int powerWatts = PowerMeasurement.getPowerWatts(measurement);
            sample.controlPower.addValue(powerWatts);
            sample.controllablePower.addValue(
                    LoadSurveyor.getControllableWatts(type, reports.registry().getRatedWatts(deviceIndex), powerWatts));
        }
    }

    /** Adds a device that {@code change} assigned to the event, to begin at {@code effectiveMillis}. */
    void addAssignedDevice(int deviceIndex, AssignmentChange change, long effectiveMillis) {
        long measurement = reports.getLastMeasurement(deviceIndex);

        long ageMillis = reports.nowMillis() - effectiveMillis;
        boolean isRecent = countTreatedDevice(deviceIndex);
        if (ageMillis < 0) {
            addScheduledDevice(deviceIndex, change, effectiveMillis, isRecent);
        } else if (measurement == PowerMeasurement.UNKNOWN) {
            addSilentCurtailedDevice(deviceIndex, ageMillis);
        } else if (PowerMeasurement.isCurtailed(measurement)) {
            if (isRecent) {
                sample.curtailedCount++;
                countIfSilent(deviceIndex);
                countContact(deviceIndex, ageMillis);
                sample.curtailed.addReport(ageMillis, readPowerWatts(measurement));
                sample.settlingAdditions.addReport(
                        centerInStep(ageMillis), PowerMeasurement.getPowerWatts(measurement));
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
            sample.pendingAdditionCount++;
        } else if (PowerMeasurement.getTimeMillis(measurement) < effectiveMillis + START_TOLERANCE_MILLIS) {
            addSilentCurtailedDevice(deviceIndex, ageMillis);
        } else if (isRecent) {
            sample.deviatingPower.addValue(readPowerWatts(measurement));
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
                sample.released.addReport(ageMillis, readPowerWatts(measurement));
                if (change.cause() == AssignmentCause.ASSIGNMENT_CAUSE_ROUND) {
                    sample.settlingReleases.addReport(
                            centerInStep(ageMillis), PowerMeasurement.getPowerWatts(measurement));
                }
            } else {
                sample.released.addUnreportedDevice(ageMillis);
            }
        } else if (isRecent) {
            sample.deviatingPower.addValue(readPowerWatts(measurement));
            countIfSilent(deviceIndex);
            boolean isConfirmed = reports.observations().getConfirmedIndex(deviceIndex) >= change.logIndex();
            sample.pendingReleaseCount +=
                    ageMillis < (isConfirmed ? IN_FLIGHT_TIMEOUT_MILLIS : REPORTING_IN_FLIGHT_TIMEOUT_MILLIS) ? 1 : 0;
        } else {
            addSilentCurtailedDevice(deviceIndex, ageMillis);
        }
    }

    /** A silent device that holds its command begins by its own clock. One that lacks it could still receive it. */
    private void addScheduledDevice(int deviceIndex, AssignmentChange change, long effectiveMillis, boolean isRecent) {
        // After a restart, this node may never have heard the device.
        boolean mayHoldCommand = reports.getLastMeasurement(deviceIndex) == PowerMeasurement.UNKNOWN
                || reports.observations().getConfirmedIndex(deviceIndex) >= change.logIndex();
        if (isRecent || (mayHoldCommand && leases.getExpiryMillis(deviceIndex) > effectiveMillis)) {
            sample.pendingAdditionCount++;
        } else {
            sample.overdueDevices.add(deviceIndex);
        }
    }

    private void addUnconfirmedDevice(int deviceIndex, long ageMillis, boolean hasReportedSince) {
        if (ageMillis < IN_FLIGHT_TIMEOUT_MILLIS) {
            sample.pendingAdditionCount++;
        } else if (hasReportedSince && ageMillis < REPORTING_IN_FLIGHT_TIMEOUT_MILLIS) {
            sample.pendingAdditionCount++;
            sample.delayedCount++;
        } else {
            sample.overdueDevices.add(deviceIndex);
        }
    }

    private boolean countTreatedDevice(int deviceIndex) {
        boolean isRecent = reports.isReporting(deviceIndex);
        sample.treatedCount++;
        sample.reportingTreatedCount += isRecent ? 1 : 0;
        if (isRecent && telemetry == Telemetry.LATE) {
            sample.powerAges.addUnreportedDevice(reports.getPowerAgeMillis(deviceIndex));
        }
        return isRecent;
    }

    private void addSilentCurtailedDevice(int deviceIndex, long ageMillis) {
        long remainingMillis = leases.getExpiryMillis(deviceIndex) - reports.nowMillis();
        if (remainingMillis > 0) {
            countIfSilent(deviceIndex);
            sample.curtailed.addUnreportedDevice(ageMillis);
            sample.settlingAdditions.addUnreportedDevice(centerInStep(ageMillis));
            sample.expiringCount += remainingMillis <= roundIntervalMillis ? 1 : 0;
        } else {
            sample.released.addUnreportedDevice(-remainingMillis);
        }
    }

    private void countContact(int deviceIndex, long ageMillis) {
        if (ageMillis > reports.timeoutMillis() / 3 && !reports.isSilent(deviceIndex)) {
            sample.expectedContactCount++;
            sample.recentContactCount += reports.isHeardRecently(deviceIndex) ? 1 : 0;
        }
    }

    private void countIfSilent(int deviceIndex) {
        sample.silentCount += reports.isSilent(deviceIndex) ? 1 : 0;
    }

    private int readPowerWatts(long measurement) {
        sample.reportAgeMillis.addValue((double) (reports.nowMillis() - PowerMeasurement.getTimeMillis(measurement)));
        return PowerMeasurement.getPowerWatts(measurement);
    }

    /** Rounds see ages near multiples of a step. The offset keeps their jitter from moving a cohort between steps. */
    private static long centerInStep(long ageMillis) {
        return ageMillis + SettlingCurve.STEP_MILLIS / 2;
    }
}
