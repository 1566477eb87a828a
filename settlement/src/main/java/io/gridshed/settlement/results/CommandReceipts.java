package io.gridshed.settlement.results;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.ControlTiming;
import io.gridshed.cellstate.PeriodCohort;
import io.gridshed.proto.cell.LogGap;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.verification.IntervalRange;
import io.gridshed.settlement.verification.ReadingLoader;
import io.gridshed.settlement.verification.VerificationParameters;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Proves from a device's readings that it never received an event's commands. A device stores a command's sequence number before it
 * acts, so an older one is such a proof. A missing reading or status is none, and neither is {@code curtailed_s=0}, which is a default.
 *
 * @param statusLoader returns blocks with applied indexes
 */
record CommandReceipts(VerificationParameters parameters, ReadingLoader statusLoader) {
    /** Returns whether a lost log may have commanded devices for {@code event}. Its indexes can be below those of this log. */
    static boolean mayLackCommands(CellEvent event, List<LogGap> gaps) {
        long firstMillis = event.revisions().getFirst().timeMillis() - ControlTiming.MAX_LEASE.toMillis();
        return gaps.stream()
                .anyMatch(gap -> gap.getStartMillis() < event.getHardEndMillis()
                        && (gap.getEndMillis() == 0 || gap.getEndMillis() > firstMillis));
    }

    /**
     * Returns whether every interval from the device's first period to its last has a reading with an index before the first command.
     *
     * @param cohorts the device's periods in the order of their commands
     */
    boolean hasMissedAllCommands(int deviceIndex, List<PeriodCohort> cohorts) {
        long startMillis =
                cohorts.stream().mapToLong(PeriodCohort::getStartMillis).min().orElse(0);
        long endMillis = cohorts.stream()
                .mapToLong(cohort -> cohort.getEndMillis(deviceIndex))
                .max()
                .orElse(0);
        IntervalRange measured = parameters.computeMeasuredRange();
        // Only the measured range is an input of the version, which retention keeps and late readings restate.
        if (startMillis >= endMillis
                || startMillis
                        < parameters.computeIntervalStart(measured.start()).toEpochMilli()
                || endMillis > parameters.computeIntervalStart(measured.end()).toEpochMilli()) {
            return false;
        }
        var intervals = new IntervalRange(
                parameters.computeIntervalOffset(Instant.ofEpochMilli(startMillis)),
                parameters.computeIntervalOffset(Instant.ofEpochMilli(endMillis - 1)) + 1);
        ReadingBlock readings = statusLoader.loadReadings(deviceIndex, deviceIndex + 1, intervals);
        long firstCommandIndex = cohorts.getFirst().period().getCommandIndex();
        return readings != null
                && IntStream.range(0, intervals.countIntervals()).allMatch(column -> {
                    long appliedIndex = readings.getAppliedIndex(deviceIndex, column);
                    return appliedIndex > 0
                            && appliedIndex < firstCommandIndex
                            && readings.getCurtailedSeconds(deviceIndex, column) == 0;
                });
    }
}
