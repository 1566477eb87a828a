package io.gridshed.settlement.results;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.EventWindow;
import io.gridshed.settlement.results.DeviceTimeline.Period;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.CurtailedSpan;
import io.gridshed.settlement.verification.CurtailedSpan.Source;
import io.gridshed.settlement.verification.IntervalRange;
import io.gridshed.settlement.verification.IntervalShare;
import io.gridshed.settlement.verification.VerificationParameters;
import io.gridshed.settlement.verification.Verifier;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Turns the weights of {@link DeviceTimeline} into one event's shares of a device's intervals. The shares of all events sum to one,
 * so each reading is credited once.
 *
 * <p>A control that a concurrent event curtails leaves the control group for good, because it rebounds afterwards. One
 * of an event that had finished before the survey is left out only during its periods: such devices were divided
 * between the arms at random.
 */
final class IntervalOwnership {
    /** The values of {@link io.gridshed.settlement.verification.Participant}'s fields of the same names. The ranges may overlap. */
    record Shares(List<IntervalRange> excludedIntervals, List<IntervalShare> intervalShares, int handoverSeconds) {}

    /**
     * @param surveyMillis when the device's stratum was surveyed
     * @param firstOffset the first interval in which that stratum is measured
     */
    record Member(String deviceId, int deviceIndex, boolean isTreated, long surveyMillis, int firstOffset) {}

    private final VerificationParameters parameters;
    private final IntervalRange measured;
    private final IntervalRange compared;
    private final long reboundMillis;
    private final EventExtent ownExtent;
    private final List<EventExtent> otherExtents;
    private final boolean hasHandovers;
    private final List<IntervalRange> pauses;

    /** The parts of the adjustment periods that lie outside {@link #measured}. */
    private final List<IntervalRange> adjustmentRanges = new ArrayList<>();

    IntervalOwnership(
            CellEvent event,
            List<CellEvent> otherEvents,
            RoaringBitmap participants,
            VerificationParameters parameters) {
        this.parameters = parameters;
        measured = parameters.computeMeasuredRange();
        compared = parameters.computeComparedRange();
        reboundMillis = computeStartMillis(parameters.countReboundIntervals()) - computeStartMillis(0);
        for (IntervalRange range : parameters.listAdjustmentRanges()) {
            int start = range.start() < 0 ? range.start() : Math.max(range.start(), measured.end());
            int end = range.start() < 0 ? Math.min(range.end(), measured.start()) : range.end();
            if (start < end) {
                adjustmentRanges.add(new IntervalRange(start, end));
            }
        }
        pauses = WindowIntervals.listPauses(event, parameters);
        ownExtent = new EventExtent(event, participants, parameters);
        otherExtents = otherEvents.stream()
                .filter(other -> RoaringBitmap.intersects(participants, other.selectedDevices()))
                .filter(other -> affectsRange(other, compared)
                        || adjustmentRanges.stream().anyMatch(range -> affectsRange(other, range)))
                .map(other -> new EventExtent(other, participants, parameters))
                .toList();
        var adjusted = new IntervalRange(0, parameters.countAdjustedIntervals());
        hasHandovers = parameters.method() == BaselineMethod.CONTROL_GROUP
                && otherExtents.stream().anyMatch(other -> affectsRange(other.getEvent(), adjusted));
    }

    /** Returns the timelines of a page's selected devices by slot, or none if it has neither another event's device nor an overrun. */
    Map<Integer, DeviceTimeline> buildTimelines(int firstIndex) {
        Map<Integer, DeviceTimeline> bySlot = new HashMap<>();
        if (ownExtent.mayOverrun(firstIndex, firstIndex + Verifier.PAGE_SIZE)
                || otherExtents.stream().anyMatch(extent -> extent.hasDevicesInPage(firstIndex))) {
            for (EventExtent extent : Iterables.concat(List.of(ownExtent), otherExtents)) {
                extent.fillTimelines(firstIndex, slot -> bySlot.computeIfAbsent(slot, _ -> new DeviceTimeline()));
            }
        }
        return bySlot;
    }

    /** Returns one timeline of all {@code deviceIndexes}, or null if no other event has selected any and none has an overrun. */
    @Nullable
    DeviceTimeline buildHomeTimeline(int[] deviceIndexes) {
        var timeline = new DeviceTimeline();
        otherExtents.forEach(extent -> extent.fillHomeTimeline(deviceIndexes, timeline));
        if (timeline.getSelections().isEmpty()
                && IntStream.of(deviceIndexes).noneMatch(index -> ownExtent.mayOverrun(index, index + 1))) {
            return null;
        }
        ownExtent.fillHomeTimeline(deviceIndexes, timeline);
        return timeline;
    }

    void addExclusions(List<IntervalRange> ranges, List<IntervalShare> shares) {
        for (IntervalRange range : ranges) {
            if (range.countIntervalsWithin(compared.start(), compared.end()) > 0) {
                shares.add(IntervalShare.createExclusion(range));
            }
        }
    }

    /** Returns the intervals of the event's pauses, less those that a device of {@code timeline} has missed. */
    List<IntervalRange> listPauses(@Nullable DeviceTimeline timeline) {
        if (timeline == null || pauses.isEmpty()) {
            return pauses;
        }
        RangeSet<Integer> offsets = IntervalRange.toRangeSet(pauses);
        for (Period period : timeline.getPeriods()) {
            Range<Long> missed = period.missedPause();
            if (missed != null && period.extent().equals(ownExtent)) {
                offsets.remove(
                        Range.closedOpen(computeOffset(missed.lowerEndpoint()), computeOffset(missed.upperEndpoint())));
            }
        }
        return IntervalRange.fromRangeSet(offsets);
    }

    Shares divideIntervals(Member member, @Nullable DeviceTimeline timeline) {
        List<IntervalRange> excluded = new ArrayList<>();
        if (member.firstOffset > measured.start()) {
            excluded.add(new IntervalRange(measured.start(), member.firstOffset));
        }
        if (timeline == null || timeline.getSelections().stream().allMatch(ownExtent::equals)) {
            return new Shares(excluded, timeline == null ? List.of() : listOverrunShares(timeline), 0);
        }
        List<IntervalShare> shares = new ArrayList<>();
        double handoverMillis = 0;
        int start = compared.start();
        for (int end : listBoundaries(timeline).subSet(start, false, measured.end(), true)) {
            var range = new IntervalRange(start, end);
            Optional<IntervalShare> share = findShare(member, timeline, range);
            share.ifPresent(value -> appendShare(shares, value));
            double fraction = share.map(IntervalShare::computeFraction).orElse(1.0);
            if (fraction == 0 && end > measured.start()) {
                excluded.add(new IntervalRange(Math.max(start, measured.start()), end));
            }
            if (member.isTreated
                    && start >= Math.max(0, member.firstOffset)
                    && start < parameters.countWindowIntervals()) {
                handoverMillis += countHandoverMillis(member, timeline, start, fraction);
            }
            start = end;
        }
        addAdjustmentOverlaps(timeline, excluded);
        return new Shares(excluded, shares, (int) (handoverMillis / 1000));
    }

    /** Returns the shares of a device or home that no other event has selected. */
    private List<IntervalShare> listOverrunShares(DeviceTimeline timeline) {
        int windowCount = parameters.countWindowIntervals();
        int endOffset = timeline.getPeriods().stream()
                .mapToInt(period -> computeOffset(period.overrunEndMillis()))
                .reduce(windowCount, Math::max);
        return endOffset == windowCount
                ? List.of()
                : List.of(new IntervalShare(windowCount, endOffset, 1, 1, IntervalShare.CURTAILED_WINDOW_PRECEDENCE));
    }

    /** Returns the device's periods up to the end of the ramp-out, from the last one that began before the window. */
    List<CurtailedSpan> listSpans(Member member, @Nullable DeviceTimeline timeline) {
        if (!hasHandovers || timeline == null) {
            return List.of();
        }
        List<CurtailedSpan> spans = new ArrayList<>();
        for (Period period : ImmutableList.sortedCopyOf(
                Comparator.comparingLong(timeline::getEffectiveStartMillis), timeline.getPeriods())) {
            int previousEndSeconds =
                    spans.isEmpty() ? Integer.MIN_VALUE : spans.getLast().endSeconds();
            int startSeconds =
                    Math.max(previousEndSeconds, computeWindowSeconds(timeline.getEffectiveStartMillis(period)));
            int endSeconds = computeWindowSeconds(period.endMillis());
            if (startSeconds >= endSeconds) {
                continue;
            }
            Source source = period.extent().equals(ownExtent)
                    ? Source.OWN
                    : period.extent().getEvent().wasFinishedBy(member.surveyMillis)
                            ? Source.FINISHED
                            : Source.CONCURRENT;
            if (startSeconds <= 0) {
                spans.clear();
            } else if (startSeconds == previousEndSeconds && spans.getLast().source() == source) {
                startSeconds = spans.removeLast().startSeconds();
            }
            spans.add(new CurtailedSpan(startSeconds, endSeconds, source));
        }
        return spans;
    }

    /** Rounds up, so that a span reaches into the same last interval as its period. */
    private int computeWindowSeconds(long timeMillis) {
        long limitedMillis = Math.min(timeMillis, computeStartMillis(parameters.countAdjustedIntervals()));
        return (int) Math.ceilDiv(limitedMillis - parameters.windowStart().toEpochMilli(), 1000);
    }

    /** Returns whether {@code other} measures an interval of {@code range}, or one of its periods or their rebound reaches into it. */
    private boolean affectsRange(CellEvent other, IntervalRange range) {
        long fromMillis = computeStartMillis(range.start()) - reboundMillis;
        long toMillis = computeStartMillis(range.end());
        EventWindow window = EventWindow.computeWindow(other, parameters.intervalSeconds());
        return (window.rampInStartMillis() < toMillis && window.rampOutEndMillis() > fromMillis)
                || Iterables.any(
                        other.periods().getCohorts(),
                        cohort -> cohort.getStartMillis() < toMillis && cohort.getLatestEndMillis() > fromMillis);
    }

    /** Adds the intervals of the adjustment periods in which another event may have curtailed the device, or it rebounded. */
    private void addAdjustmentOverlaps(DeviceTimeline timeline, List<IntervalRange> excluded) {
        for (IntervalRange range : adjustmentRanges) {
            for (Period period : timeline.getPeriods()) {
                long fromMillis = Math.max(period.startMillis(), computeStartMillis(range.start()));
                long toMillis = Math.min(period.endMillis() + reboundMillis, computeStartMillis(range.end()));
                if (fromMillis < toMillis && !period.extent().equals(ownExtent)) {
                    excluded.add(new IntervalRange(computeOffset(fromMillis), computeOffset(toMillis - 1) + 1));
                }
            }
        }
    }

    /** Returns the offsets at which the outcome can change. */
    private NavigableSet<Integer> listBoundaries(DeviceTimeline timeline) {
        NavigableSet<Integer> boundaries = new TreeSet<>(List.of(measured.end()));
        long minMillis = computeStartMillis(compared.start());
        long maxMillis = computeStartMillis(measured.end());
        LongConsumer addInterval = timeMillis -> {
            int offset = computeOffset(Math.clamp(timeMillis, minMillis, maxMillis));
            boundaries.add(offset);
            boundaries.add(offset + 1);
        };
        for (Period period : timeline.getPeriods()) {
            addInterval.accept(period.startMillis());
            addInterval.accept(period.endMillis());
            Optional.ofNullable(period.missedPause()).ifPresent(missed -> addInterval.accept(missed.upperEndpoint()));
        }
        timeline.getSelections().forEach(extent -> extent.forEachBoundary(addInterval));
        return boundaries;
    }

    /** Returns the share of each interval of {@code range}, which no boundary divides, or nothing if no event claims them. */
    private Optional<IntervalShare> findShare(Member member, DeviceTimeline timeline, IntervalRange range) {
        if (!member.isTreated) {
            return isContaminated(member, timeline, range.start())
                    ? Optional.of(IntervalShare.createExclusion(range))
                    : Optional.empty();
        }
        DeviceTimeline.Weights weights =
                timeline.computeWeights(computeStartMillis(range.start()), computeStartMillis(range.start() + 1));
        return weights.millisByEvent().values().stream()
                .reduce(Long::sum)
                .map(totalMillis -> new IntervalShare(
                        range.start(),
                        range.end(),
                        weights.millisByEvent().getOrDefault(ownExtent, 0L),
                        totalMillis,
                        weights.precedence()));
    }

    private static void appendShare(List<IntervalShare> shares, IntervalShare share) {
        boolean continuesLast = !shares.isEmpty()
                && shares.getLast()
                        .withRange(shares.getLast().end(), share.end())
                        .equals(share);
        shares.add(continuesLast ? share.withRange(shares.removeLast().start(), share.end()) : share);
    }

    private boolean isContaminated(Member control, DeviceTimeline timeline, int offset) {
        return timeline.getPeriods().stream()
                .anyMatch(period -> period.startMillis() < computeStartMillis(offset + 1)
                        && isVisibleAgainstControls(control, period, offset));
    }

    /** Returns false for a period that has ended before {@code offset}, and whose rebound is in both arms. */
    private boolean isVisibleAgainstControls(Member member, Period period, int offset) {
        return period.endMillis() > computeStartMillis(offset)
                || !period.extent().getEvent().wasFinishedBy(member.surveyMillis);
    }

    /** Returns how much of an interval's time is credited to another event than the one that had curtailed the device last. */
    private double countHandoverMillis(Member member, DeviceTimeline timeline, int offset, double ownShare) {
        long fromMillis = computeStartMillis(offset);
        long untilMillis = computeStartMillis(offset + 1);
        double handoverMillis = 0;
        for (Period period : timeline.getPeriods().reversed()) {
            long sinceMillis = Math.max(fromMillis, timeline.getEffectiveStartMillis(period));
            if (sinceMillis < untilMillis) {
                if (period.extent().getReboundEndMillis() > fromMillis
                        && isVisibleAgainstControls(member, period, offset)) {
                    handoverMillis += (period.extent().equals(ownExtent) ? 1 - ownShare : ownShare)
                            * (double) (untilMillis - sinceMillis);
                }
                untilMillis = sinceMillis;
            }
        }
        return handoverMillis;
    }

    private int computeOffset(long timeMillis) {
        return parameters.computeIntervalOffset(Instant.ofEpochMilli(timeMillis));
    }

    private long computeStartMillis(int offset) {
        return parameters.computeIntervalStart(offset).toEpochMilli();
    }
}
