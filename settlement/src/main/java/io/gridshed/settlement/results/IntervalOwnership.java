package io.gridshed.settlement.results;

import static java.util.Objects.requireNonNull;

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
import io.gridshed.settlement.verification.ReadingLoader;
import io.gridshed.settlement.verification.VerificationParameters;
import io.gridshed.settlement.verification.Verifier;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
    private final ReadingLoader statusLoader;
    private final long windowStartMillis;
    private final long intervalMillis;
    private final int windowCount;
    private final long adjustedEndMillis;
    private final IntervalRange measured;
    private final IntervalRange compared;
    private final long reboundMillis;
    private final EventExtent ownExtent;
    private final List<EventExtent> otherExtents;

    /** By event, the {@link #findBoundaries} of its phases. */
    private final Map<EventExtent, BitSet> boundariesByExtent = new HashMap<>();

    private final boolean hasHandovers;
    private final List<IntervalRange> pauses;

    /** The parts of the adjustment periods that lie outside {@link #measured}. */
    private final List<IntervalRange> adjustmentRanges = new ArrayList<>();

    IntervalOwnership(
            CellEvent event,
            List<CellEvent> otherEvents,
            RoaringBitmap participants,
            VerificationParameters parameters,
            ReadingLoader statusLoader) {
        this.parameters = parameters;
        this.statusLoader = statusLoader;
        windowStartMillis = parameters.windowStart().toEpochMilli();
        intervalMillis = parameters.intervalSeconds() * 1000L;
        windowCount = parameters.countWindowIntervals();
        adjustedEndMillis = computeStartMillis(parameters.countAdjustedIntervals());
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
        for (EventExtent extent : Iterables.concat(List.of(ownExtent), otherExtents)) {
            var boundaries = new BitSet();
            extent.forEachBoundary(timeMillis -> addBoundaries(boundaries, timeMillis));
            boundariesByExtent.put(extent, boundaries);
        }
        var adjusted = new IntervalRange(0, parameters.countAdjustedIntervals());
        hasHandovers = parameters.method() == BaselineMethod.CONTROL_GROUP
                && otherExtents.stream().anyMatch(other -> affectsRange(other.getEvent(), adjusted));
    }

    /** Returns the timelines of a page's selected devices by slot, or none if it has neither another event's device nor an overrun. */
    Int2ObjectMap<DeviceTimeline> buildTimelines(int firstIndex) {
        Int2ObjectMap<DeviceTimeline> bySlot = new Int2ObjectOpenHashMap<>(Verifier.PAGE_SIZE);
        if (ownExtent.mayOverrun(firstIndex, firstIndex + Verifier.PAGE_SIZE)
                || otherExtents.stream().anyMatch(extent -> extent.hasDevicesInPage(firstIndex))) {
            for (EventExtent extent : Iterables.concat(List.of(ownExtent), otherExtents)) {
                extent.fillTimelines(firstIndex, slot -> bySlot.computeIfAbsent(slot, (int _) -> new DeviceTimeline()));
            }
            var commands = new AppliedCommands(parameters, statusLoader, Verifier.PAGE_SIZE);
            bySlot.values().forEach(timeline -> timeline.endDisplacedPeriods(commands));
        }
        return bySlot;
    }

    /** Returns one timeline of all {@code deviceIndexes}, or null if no other event has selected any and none has an overrun. */
    @Nullable
    DeviceTimeline buildHomeTimeline(int[] deviceIndexes) {
        var timeline = new DeviceTimeline();
        otherExtents.forEach(extent -> extent.fillHomeTimeline(deviceIndexes, timeline));
        if (timeline.countSelections() == 0
                && IntStream.of(deviceIndexes).noneMatch(index -> ownExtent.mayOverrun(index, index + 1))) {
            return null;
        }
        ownExtent.fillHomeTimeline(deviceIndexes, timeline);
        timeline.endDisplacedPeriods(new AppliedCommands(parameters, statusLoader, /* blockDeviceCount= */ 1));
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
        if (timeline == null || !timeline.hasSelectionByOther(ownExtent)) {
            return new Shares(excluded, timeline == null ? List.of() : listOverrunShares(timeline), 0);
        }
        List<IntervalShare> shares = new ArrayList<>();
        double handoverMillis = 0;
        BitSet boundaries = findBoundaries(timeline);
        for (int start = compared.start(); start < measured.end(); ) {
            int end = compared.start() + boundaries.nextSetBit(start - compared.start() + 1);
            IntervalShare share = findShare(member, timeline, start, end);
            double fraction = share == null ? 1 : share.computeFraction();
            if (share != null) {
                appendShare(shares, share);
            }
            if (fraction == 0 && end > measured.start()) {
                excluded.add(new IntervalRange(Math.max(start, measured.start()), end));
            }
            if (member.isTreated && start >= Math.max(0, member.firstOffset) && start < windowCount) {
                handoverMillis += countHandoverMillis(member, timeline, start, fraction);
            }
            start = end;
        }
        addAdjustmentOverlaps(timeline, excluded);
        return new Shares(excluded, shares, (int) (handoverMillis / 1000));
    }

    /** Returns the shares of a device or home that no other event has selected. */
    private List<IntervalShare> listOverrunShares(DeviceTimeline timeline) {
        int endOffset = windowCount;
        for (Period period : timeline.getPeriods()) {
            endOffset = Math.max(endOffset, computeOffset(period.overrunEndMillis()));
        }
        return endOffset == windowCount
                ? List.of()
                : List.of(new IntervalShare(windowCount, endOffset, 1, 1, IntervalShare.CURTAILED_WINDOW_PRECEDENCE));
    }

    /** Returns the device's periods up to the end of the ramp-out, from the last one that began before the window. */
    List<CurtailedSpan> listSpans(Member member, @Nullable DeviceTimeline timeline) {
        if (!hasHandovers || timeline == null) {
            return List.of();
        }
        List<CurtailedSpan> spans = new ArrayList<>(timeline.getPeriods().size());
        List<Period> periods = new ArrayList<>(timeline.getPeriods());
        periods.sort((first, second) ->
                Long.compare(timeline.getEffectiveStartMillis(first), timeline.getEffectiveStartMillis(second)));
        for (Period period : periods) {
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
        return (int) Math.ceilDiv(Math.min(timeMillis, adjustedEndMillis) - windowStartMillis, 1000);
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

    /** Returns the offsets at which the outcome can change, less the start of {@link #compared}. The end of {@link #measured} is one. */
    private BitSet findBoundaries(DeviceTimeline timeline) {
        var boundaries = new BitSet(compared.countIntervals() + 2);
        boundaries.set(measured.end() - compared.start());
        for (Period period : timeline.getPeriods()) {
            addBoundaries(boundaries, period.startMillis());
            addBoundaries(boundaries, period.endMillis());
            if (period.missedPause() != null) {
                addBoundaries(boundaries, period.missedPause().upperEndpoint());
            }
        }
        for (int index = 0; index < timeline.countSelections(); index++) {
            boundaries.or(requireNonNull(boundariesByExtent.get(timeline.getSelection(index))));
        }
        return boundaries;
    }

    /** Adds the start and the end of the interval of {@code timeMillis}. */
    private void addBoundaries(BitSet boundaries, long timeMillis) {
        int offset = computeOffset(
                Math.clamp(timeMillis, computeStartMillis(compared.start()), computeStartMillis(measured.end())));
        boundaries.set(offset - compared.start(), offset - compared.start() + 2);
    }

    /** Returns the share of each interval from {@code start} to {@code end}, which no boundary divides, or null if no event claims them. */
    private @Nullable IntervalShare findShare(Member member, DeviceTimeline timeline, int start, int end) {
        if (!member.isTreated) {
            return isContaminated(member, timeline, start)
                    ? IntervalShare.createExclusion(new IntervalRange(start, end))
                    : null;
        }
        DeviceTimeline.Weights weights =
                timeline.computeWeights(ownExtent, computeStartMillis(start), computeStartMillis(start + 1));
        return weights == null
                ? null
                : new IntervalShare(start, end, weights.ownMillis(), weights.totalMillis(), weights.precedence());
    }

    private static void appendShare(List<IntervalShare> shares, IntervalShare share) {
        IntervalShare last = shares.isEmpty() ? null : shares.getLast();
        if (last != null
                && last.end() == share.start()
                && last.ownWeight() == share.ownWeight()
                && last.totalWeight() == share.totalWeight()
                && last.precedence() == share.precedence()) {
            shares.set(shares.size() - 1, share.withRange(last.start(), share.end()));
        } else {
            shares.add(share);
        }
    }

    private boolean isContaminated(Member control, DeviceTimeline timeline, int offset) {
        for (Period period : timeline.getPeriods()) {
            if (period.startMillis() < computeStartMillis(offset + 1)
                    && isVisibleAgainstControls(control, period, offset)) {
                return true;
            }
        }
        return false;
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
        for (int index = timeline.getPeriods().size() - 1; index >= 0; index--) {
            Period period = timeline.getPeriods().get(index);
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
        return Math.toIntExact(Math.floorDiv(timeMillis - windowStartMillis, intervalMillis));
    }

    private long computeStartMillis(int offset) {
        return windowStartMillis + offset * intervalMillis;
    }
}
