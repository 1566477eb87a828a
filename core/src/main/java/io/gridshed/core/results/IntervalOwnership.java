package io.gridshed.core.results;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import io.gridshed.core.region.RegionEvent;
import io.gridshed.core.results.DeviceTimeline.Period;
import io.gridshed.core.verification.IntervalRange;
import io.gridshed.core.verification.VerificationParameters;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Decides which intervals of a device belong to another event, so that no reading is credited twice.
 *
 * <p>An interval that {@link DeviceTimeline} divides among several events is drawn by a hash, with their shares as
 * probabilities: any fixed rule would move the shed of all devices that one round displaces in the same direction.
 *
 * <p>A control that a concurrent event curtails leaves the control group for good, because it rebounds afterwards. One
 * of an event that had finished before the survey is left out only during its periods: such devices were divided
 * between the arms at random.
 */
final class IntervalOwnership {
    /** The values of {@link io.gridshed.core.verification.Participant}'s fields of the same names. The ranges may overlap. */
    record Shares(List<IntervalRange> excludedIntervals, int handoverSeconds) {}

    /**
     * @param surveyMillis when the device's stratum was surveyed
     * @param firstOffset the first interval in which that stratum is measured
     */
    record Member(String deviceId, int deviceIndex, boolean isTreated, long surveyMillis, int firstOffset) {}

    private final VerificationParameters parameters;
    private final IntervalRange measured;
    private final long reboundMillis;
    private final EventExtent ownExtent;
    private final List<EventExtent> otherExtents;

    /** The parts of the adjustment periods that lie outside {@link #measured}. */
    private final List<IntervalRange> adjustmentRanges = new ArrayList<>();

    IntervalOwnership(
            RegionEvent event,
            List<RegionEvent> otherEvents,
            RoaringBitmap participants,
            VerificationParameters parameters) {
        this.parameters = parameters;
        measured = parameters.computeMeasuredRange();
        reboundMillis = computeStartMillis(parameters.countReboundIntervals()) - computeStartMillis(0);
        for (IntervalRange range : parameters.listAdjustmentRanges()) {
            int start = range.start() < 0 ? range.start() : Math.max(range.start(), measured.end());
            int end = range.start() < 0 ? Math.min(range.end(), measured.start()) : range.end();
            if (start < end) {
                adjustmentRanges.add(new IntervalRange(start, end));
            }
        }
        ownExtent = new EventExtent(event, participants, parameters);
        otherExtents = otherEvents.stream()
                .filter(other -> RoaringBitmap.intersects(participants, other.selectedDevices()))
                .filter(other -> affectsRange(other, measured)
                        || adjustmentRanges.stream().anyMatch(range -> affectsRange(other, range)))
                .map(other -> new EventExtent(other, participants, parameters))
                .toList();
    }

    /** Returns the timelines of a page's selected devices by slot, or none if no other event has a device there. */
    Map<Integer, DeviceTimeline> buildTimelines(int firstIndex) {
        Map<Integer, DeviceTimeline> bySlot = new HashMap<>();
        if (otherExtents.stream().anyMatch(extent -> extent.hasDevicesInPage(firstIndex))) {
            for (EventExtent extent : Iterables.concat(List.of(ownExtent), otherExtents)) {
                extent.fillTimelines(firstIndex, slot -> bySlot.computeIfAbsent(slot, _ -> new DeviceTimeline()));
            }
        }
        return bySlot;
    }

    Shares divideIntervals(Member member, @Nullable DeviceTimeline timeline) {
        List<IntervalRange> excluded = new ArrayList<>();
        if (member.firstOffset > measured.start()) {
            excluded.add(new IntervalRange(measured.start(), member.firstOffset));
        }
        if (timeline == null || timeline.getSelections().stream().allMatch(ownExtent::equals)) {
            return new Shares(excluded, 0);
        }
        long handoverMillis = 0;
        int start = member.firstOffset;
        for (int end : listBoundaries(timeline).subSet(start, false, measured.end(), true)) {
            boolean isExcluded = member.isTreated
                    ? !drawOwner(member, timeline, start).equals(ownExtent)
                    : isContaminated(member, timeline, start);
            if (isExcluded) {
                excluded.add(new IntervalRange(start, end));
            }
            if (member.isTreated && start >= 0 && start < parameters.countWindowIntervals()) {
                handoverMillis += countHandoverMillis(member, timeline, start, isExcluded);
            }
            start = end;
        }
        addAdjustmentOverlaps(timeline, excluded);
        return new Shares(excluded, (int) (handoverMillis / 1000));
    }

    /** Returns whether {@code other} measures an interval of {@code range}, or one of its periods or their rebound reaches into it. */
    private boolean affectsRange(RegionEvent other, IntervalRange range) {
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
        long minMillis = computeStartMillis(measured.start());
        long maxMillis = computeStartMillis(measured.end());
        LongConsumer addInterval = timeMillis -> {
            int offset = computeOffset(Math.clamp(timeMillis, minMillis, maxMillis));
            boundaries.add(offset);
            boundaries.add(offset + 1);
        };
        for (Period period : timeline.getPeriods()) {
            addInterval.accept(period.startMillis());
            addInterval.accept(period.endMillis());
        }
        timeline.getSelections().forEach(extent -> extent.forEachBoundary(addInterval));
        return boundaries;
    }

    private EventExtent drawOwner(Member member, DeviceTimeline timeline, int offset) {
        long fromMillis = computeStartMillis(offset);
        Map<EventExtent, Long> weights = timeline.computeWeights(fromMillis, computeStartMillis(offset + 1));
        if (weights.size() > 1) {
            long hash = Hashing.sha256()
                    .hashString(member.deviceId + " " + fromMillis / 1000, UTF_8)
                    .asLong();
            long remainingMillis =
                    Long.remainderUnsigned(hash, weights.values().stream().reduce(0L, Long::sum));
            for (Map.Entry<EventExtent, Long> weight : weights.entrySet()) {
                remainingMillis -= weight.getValue();
                if (remainingMillis < 0) {
                    return weight.getKey();
                }
            }
        }
        return Iterables.getOnlyElement(weights.keySet(), ownExtent);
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

    /** Returns for how long in an interval the event that had curtailed the device last is on the side without the reading. */
    private long countHandoverMillis(Member member, DeviceTimeline timeline, int offset, boolean isExcluded) {
        long fromMillis = computeStartMillis(offset);
        long untilMillis = computeStartMillis(offset + 1);
        long handoverMillis = 0;
        for (Period period : timeline.getPeriods().reversed()) {
            long sinceMillis = Math.max(fromMillis, timeline.getEffectiveStartMillis(period));
            if (sinceMillis < untilMillis) {
                if (period.extent().equals(ownExtent) == isExcluded
                        && period.extent().getReboundEndMillis() > fromMillis
                        && isVisibleAgainstControls(member, period, offset)) {
                    handoverMillis += untilMillis - sinceMillis;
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
