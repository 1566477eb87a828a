package io.gridshed.settlement.verification;

import static io.gridshed.settlement.verification.PageReadings.MISSING;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What an event is credited with of one device's readings: a share of each, and the period in which it counts. A long row is one
 * reading, so all of its positions have one share and one period. It reuses its buffers from device to device.
 */
final class DeviceCredit {
    private final Positions eventPositions;
    private final VerificationParameters parameters;
    private final boolean[] isExcluded;
    private final long[] ownWeights;
    private final long[] totalWeights;
    private final long[] handoverMilliwattHours;
    private final List<IntervalRange> longRows = new ArrayList<>();
    private final RangeSet<Integer> unsettledOffsets = TreeRangeSet.create();
    private Positions positions;
    private int overrunStart;

    DeviceCredit(Positions eventPositions, VerificationParameters parameters) {
        this.parameters = parameters;
        this.eventPositions = eventPositions;
        positions = eventPositions;
        isExcluded = new boolean[eventPositions.measuredCount()];
        ownWeights = new long[isExcluded.length];
        totalWeights = new long[isExcluded.length];
        handoverMilliwattHours = new long[parameters.countAdjustedIntervals()];
    }

    /**
     * Computes the shares, and sets the {@code values} that the result must not use to {@code MISSING}.
     *
     * @param rowOffsets the intervals of each long row that has a measured position
     */
    void assignShares(Participant participant, List<IntervalRange> rowOffsets, long[] values) {
        Arrays.fill(isExcluded, false);
        Arrays.fill(ownWeights, 1);
        Arrays.fill(totalWeights, 1);
        Arrays.fill(handoverMilliwattHours, 0);
        List<IntervalShare> shares = participant.resolveIntervalShares();
        shares.forEach(this::setShare);
        for (IntervalRange excluded : participant.excludedIntervals()) {
            IntervalRange range = convertOffsets(excluded.start(), excluded.end());
            Arrays.fill(isExcluded, range.start(), range.end(), true);
            Arrays.fill(ownWeights, range.start(), range.end(), 0);
        }
        positions = eventPositions;
        if (!unsettledOffsets.isEmpty()) {
            unsettledOffsets.clear();
        }
        longRows.clear();
        for (IntervalRange row : rowOffsets) {
            IntervalRange range = convertOffsets(row.start(), row.end());
            longRows.add(range);
            positions = positions.includeRow(range);
            if (participant.excludesPauseRow(row.start(), row.end(), parameters)) {
                Arrays.fill(isExcluded, range.start(), range.end(), true);
                setShare(IntervalShare.createExclusion(row));
                unsettledOffsets.add(Range.closedOpen(row.start(), row.end()));
            } else {
                setShare(participant.computeShare(row.start(), row.end()));
            }
        }
        overrunStart = positions.windowEnd();
        int overrunEnd = participant.findSettledEnd(eventPositions.countWindowIntervals());
        int settledEnd = overrunEnd;
        for (IntervalRange row : rowOffsets) {
            if (row.start() < settledEnd && !Participant.isHalfSettled(row.start(), row.end(), settledEnd)) {
                settledEnd = row.start();
            }
        }
        positions = positions.extendWindow(convertOffsets(0, settledEnd).end());
        longRows.forEach(row -> positions = positions.includeRow(row));
        int windowEnd = positions.windowEnd() - eventPositions.windowStart();
        if (settledEnd < overrunEnd && windowEnd < overrunEnd) {
            unsettledOffsets.add(Range.closedOpen(windowEnd, overrunEnd));
        }
        if (!unsettledOffsets.isEmpty()) {
            unsettledOffsets.removeAll(IntervalRange.toRangeSet(participant.excludedIntervals()));
        }
        if (participant.treated() || participant.intervalShares() == null) {
            for (int position = 0; position < isExcluded.length; position++) {
                if (!usesReading(position)) {
                    values[position] = MISSING;
                }
            }
        } else {
            removeContaminatedValues(shares, values);
        }
    }

    /** Removes each long row of which {@code baseline} lacks a position. */
    void removeIncomparableRows(Baseline baseline, long[] values) {
        for (IntervalRange row : longRows) {
            for (int position = row.start(); position < row.end(); position++) {
                if (!baseline.isDefined(position)) {
                    Arrays.fill(values, row.start(), row.end(), MISSING);
                    break;
                }
            }
        }
    }

    /** Returns the event's periods, rounded outward to the device's own grid. The window includes any overrun. */
    Positions getPositions() {
        return positions;
    }

    /** Returns the end of the window on the device's own grid, without its overrun. */
    int getOverrunStart() {
        return overrunStart;
    }

    /** Returns the value of {@link MissedRelease#unsettledIntervals}. */
    List<IntervalRange> listUnsettledIntervals() {
        return unsettledOffsets.isEmpty() ? List.of() : IntervalRange.fromRangeSet(unsettledOffsets);
    }

    /** Returns the positions of each long row. */
    List<IntervalRange> getLongRows() {
        return longRows;
    }

    /** Returns whether {@code position} is an interval of the event's window that the row does not exclude. */
    boolean isExpected(int position) {
        return position >= eventPositions.windowStart()
                && position < eventPositions.windowEnd()
                && !isExcluded[position];
    }

    /** Returns false for an excluded interval, unless it is part of a long row in which the event has a share. */
    boolean usesReading(int position) {
        return !isExcluded[position] || ownWeights[position] > 0;
    }

    void setHandoverWh(int windowOffset, double wattHours) {
        handoverMilliwattHours[windowOffset] = Math.round(1000 * wattHours);
    }

    /** Returns, for each adjusted interval, the value of {@link Exposure#computeHandoverWh} in mWh. */
    long[] getHandoverMilliwattHours() {
        return handoverMilliwattHours;
    }

    /** Returns the adjustments of the settled intervals. */
    long sumHandoverMilliwattHours() {
        return ProfileBuilder.sumValues(handoverMilliwattHours, 0, countSettledAdjustments());
    }

    double sumRampOutHandoverWh() {
        return (double) ProfileBuilder.sumValues(
                        handoverMilliwattHours, countSettledAdjustments(), handoverMilliwattHours.length)
                / 1000;
    }

    private int countSettledAdjustments() {
        return Math.min(handoverMilliwattHours.length, positions.windowEnd() - eventPositions.windowStart());
    }

    long getOwnWeight(int position) {
        return ownWeights[position];
    }

    long getTotalWeight(int position) {
        return totalWeights[position];
    }

    double getShare(int position) {
        return ownWeights[position] == totalWeights[position]
                ? 1
                : (double) ownWeights[position] / (double) totalWeights[position];
    }

    /**
     * A control has no share where another event or region has it. It still serves in a pause and before its survey, which a
     * treated device's long row can span.
     */
    private void removeContaminatedValues(List<IntervalShare> exclusions, long[] values) {
        for (IntervalShare exclusion : exclusions) {
            IntervalRange range = convertOffsets(exclusion.start(), exclusion.end());
            Arrays.fill(values, range.start(), range.end(), MISSING);
            for (IntervalRange row : longRows) {
                if (row.countIntervalsWithin(range.start(), range.end()) > 0) {
                    Arrays.fill(values, row.start(), row.end(), MISSING);
                }
            }
        }
    }

    private void setShare(IntervalShare share) {
        IntervalRange range = convertOffsets(share.start(), share.end());
        Arrays.fill(ownWeights, range.start(), range.end(), share.ownWeight());
        Arrays.fill(totalWeights, range.start(), range.end(), share.totalWeight());
    }

    private IntervalRange convertOffsets(int startOffset, int endOffset) {
        long windowStart = eventPositions.windowStart();
        int start = Math.clamp(windowStart + startOffset, 0, isExcluded.length);
        return new IntervalRange(start, Math.clamp(windowStart + endOffset, start, isExcluded.length));
    }
}
