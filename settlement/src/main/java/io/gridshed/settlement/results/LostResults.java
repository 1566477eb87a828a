package io.gridshed.settlement.results;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellState;
import io.gridshed.cellstate.ControlTiming;
import io.gridshed.cellstate.EventRevision;
import io.gridshed.cellstate.EventWindow;
import io.gridshed.proto.cell.EarlierResults;
import io.gridshed.proto.cell.LogGap;
import io.gridshed.proto.cell.TimePeriod;
import io.gridshed.registry.results.VersionNumbers;
import io.gridshed.settlement.verification.IntervalRange;
import io.gridshed.settlement.verification.VerificationParameters;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a rebuilt or restored cell knows of the commands and results that were lost with its predecessors. A restore from the
 * archive loses no published version, so only one by an earlier release leaves credited periods.
 *
 * @param creditedPeriods the windows and ramps of the versions that the center lists and that the cell lacks
 */
public record LostResults(EarlierResults earlier, List<LogGap> gaps, List<TimePeriod> creditedPeriods) {
    /** @param isVersionLost tests, by event, whether the cell lacks the version that the center lists */
    public static LostResults findLostResults(CellState state, Predicate<String> isVersionLost) {
        EarlierResults earlier = state.getEarlierResults();
        return new LostResults(
                earlier,
                state.getLogGaps(),
                List.copyOf(Maps.filterKeys(earlier.getListedPeriodsMap(), isVersionLost::test)
                        .values()));
    }

    /** Returns whether all that this cell has of {@code event} follows the version that the center listed at the rebuild. */
    public static boolean followsListedVersion(EarlierResults earlier, CellEvent event, int intervalSeconds) {
        EventWindow window = EventWindow.computeWindow(event, intervalSeconds);
        return !event.selectedDevices().isEmpty()
                && window.startMillis() < window.endMillis()
                && earlier.containsListedPeriods(event.getEventId())
                && window.startMillis()
                        >= earlier.getListedPeriodsOrThrow(event.getEventId()).getEndMillis();
    }

    /** Returns the lowest version number that no previous cell can have used for {@code event}. */
    public int getMinVersion(CellEvent event) {
        boolean precedesLoss = earlier.containsListedPeriods(event.getEventId())
                || VersionNumbers.computeMinVersion(event.revisions().getFirst().timeMillis())
                        <= earlier.getMinVersion();
        return precedesLoss ? Math.max(1, earlier.getMinVersion()) : 1;
    }

    /**
     * Returns the intervals that a lost version may have credited on the basis of commands that this cell lacks. It cannot
     * have credited one that ended after the rebuild.
     */
    public List<IntervalRange> listCreditedIntervals(VerificationParameters parameters) {
        IntervalRange measured = parameters.computeMeasuredRange();
        List<IntervalRange> intervals = new ArrayList<>();
        for (LogGap gap : gaps) {
            for (TimePeriod period : creditedPeriods) {
                Instant start = Instant.ofEpochMilli(Math.max(period.getStartMillis(), gap.getStartMillis()));
                Instant end = Instant.ofEpochMilli(Math.min(period.getEndMillis(), gap.getEndMillis()));
                if (start.isBefore(end)) {
                    intervals.add(new IntervalRange(
                            Math.max(measured.start(), parameters.computeIntervalOffset(start)),
                            Math.min(measured.end(), parameters.computeIntervalOffset(end))));
                }
            }
        }
        intervals.removeIf(range -> range.countIntervals() <= 0);
        return intervals;
    }

    /** Streams the windows of the lost versions and the lost periods of {@code events}, whose days must not serve as baseline days. */
    public Stream<EventWindow> streamWindows(List<CellEvent> events) {
        return Stream.concat(
                creditedPeriods.stream().map(period -> createWindow(period.getStartMillis(), period.getEndMillis())),
                events.stream()
                        .flatMap(event -> Stream.ofNullable(findLostPeriod(event)))
                        .map(period -> createWindow(
                                period.start().toEpochMilli(), period.end().toEpochMilli())));
    }

    private static EventWindow createWindow(long startMillis, long endMillis) {
        return new EventWindow(startMillis, startMillis, endMillis, endMillis);
    }

    /** Returns the part of the event's planned period whose commands are lost, or null if there is none. */
    public @Nullable LostPeriod findLostPeriod(CellEvent event) {
        boolean wasKnownAtRebuild =
                earlier.containsPlannedPeriods(event.getEventId()) || earlier.containsListedPeriods(event.getEventId());
        TimePeriod planned = earlier.getPlannedPeriodsOrDefault(
                event.getEventId(),
                TimePeriod.newBuilder()
                        .setStartMillis(event.getSpec().getStartMillis())
                        .setEndMillis(event.getSpec().getEndMillis())
                        .build());
        RangeSet<Instant> lost = TreeRangeSet.create();
        for (LogGap gap : gaps) {
            List<EventRevision> kept = event.revisions().stream()
                    .filter(revision -> revision.logIndex() <= gap.getPrecedingLogIndex()
                            && revision.timeMillis() <= gap.getStartMillis())
                    .toList();
            // An event that came after a gap's end has lost nothing in it.
            boolean precedesGapEnd =
                    gap.getEndMillis() == 0 || event.revisions().getFirst().timeMillis() <= gap.getEndMillis();
            if (kept.isEmpty()
                    ? wasKnownAtRebuild && precedesGapEnd
                    : kept.getLast().isOpen()) {
                // A restore by an earlier release cancelled a running event at the last logged time, which may precede
                // the gap.
                long startMillis = Math.max(
                        Math.min(planned.getStartMillis(), event.getSpec().getStartMillis()),
                        event.getCancelMillis() == 0
                                ? gap.getStartMillis()
                                : Math.min(gap.getStartMillis(), event.getCancelMillis()));
                // An offline device keeps a lost command until its lease ends.
                long endMillis = Math.min(
                        Math.max(planned.getEndMillis(), event.getSpec().getEndMillis()),
                        gap.getEndMillis() + ControlTiming.MAX_LEASE.toMillis());
                if (startMillis < endMillis) {
                    lost.add(Range.closedOpen(Instant.ofEpochMilli(startMillis), Instant.ofEpochMilli(endMillis)));
                }
            }
        }
        return lost.isEmpty()
                ? null
                : new LostPeriod(lost.span().lowerEndpoint(), lost.span().upperEndpoint());
    }
}
