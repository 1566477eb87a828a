package io.gridshed.settlement.results;

import static io.gridshed.settlement.results.DevicePages.forEachSlot;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Streams;
import io.gridshed.cellstate.AssignmentChange;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.EventRevision;
import io.gridshed.cellstate.EventWindow;
import io.gridshed.cellstate.PeriodCohort;
import io.gridshed.cellstate.selection.Strata;
import io.gridshed.settlement.verification.VerificationParameters;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * What one event's result measures, with the event's periods and selections for the participants of a result. They are
 * indexed by page, so a feeder's result costs neither the devices nor the cohorts of a regional event beside it.
 */
final class EventExtent {
    /** What an event's result does with an interval, in ascending precedence. Only the window and overruns are settled. */
    enum Phase {
        UNMEASURED(0),
        REBOUND(1),
        RAMP(2),
        WINDOW(3);

        final int precedence;

        Phase(int precedence) {
            this.precedence = precedence;
        }
    }

    private record Selection(long logIndex, RoaringBitmap devices) {}

    private final CellEvent event;
    private final Supplier<Strata> strata;
    private final EventWindow window;
    private final RangeSet<Long> pauses;
    private final long intervalMillis;
    private final long reboundEndMillis;

    /** The event's last log index up to its window's end; 0 if it settles no overrun. */
    private final long lastWindowLogIndex;

    private final NavigableMap<Long, Long> lastLogIndexesByPauseStart = new TreeMap<>();

    /** Those that may have missed their release at the window's end, or a pause. */
    private final RoaringBitmap overrunDevices = new RoaringBitmap();

    private final ImmutableListMultimap<Integer, PeriodCohort> cohortsByPage;
    private final ImmutableListMultimap<Integer, Selection> selectionsByPage;

    EventExtent(CellEvent event, RoaringBitmap participants, VerificationParameters parameters) {
        this.event = event;
        strata = Suppliers.memoize(() -> Strata.fromDesign(event.design()));
        window = EventWindow.computeWindow(event, parameters.intervalSeconds());
        pauses = EventWindow.findPauses(event);
        intervalMillis = parameters.intervalSeconds() * 1000L;
        reboundEndMillis = window.rampOutEndMillis() + parameters.countReboundIntervals() * intervalMillis;
        lastWindowLogIndex = parameters.resolveMethodVersion() >= 5 && window.startMillis() < window.endMillis()
                ? findLastLogIndex(event, window.endMillis())
                : 0;
        if (lastWindowLogIndex > 0) {
            pauses.asRanges()
                    .forEach(pause -> lastLogIndexesByPauseStart.put(
                            pause.lowerEndpoint(), findLastLogIndex(event, pause.lowerEndpoint())));
        }
        List<PeriodCohort> cohorts = Streams.stream(event.periods().getCohorts())
                .map(cohort -> cohort.withDevices(RoaringBitmap.and(cohort.devices(), participants)))
                .toList();
        cohorts.stream()
                .filter(cohort -> findOverrunEndMillis(cohort, cohort.getLatestEndMillis()) > window.endMillis()
                        || findMissedPause(cohort, cohort.getLatestEndMillis()) != null)
                .forEach(cohort -> overrunDevices.or(cohort.devices()));
        cohortsByPage = DevicePages.indexByPage(cohorts, PeriodCohort::devices);
        selectionsByPage = DevicePages.indexByPage(
                event.changes().stream()
                        .map(change -> new Selection(
                                change.logIndex(), RoaringBitmap.and(change.addedDevices(), participants)))
                        .toList(),
                Selection::devices);
    }

    private static long findLastLogIndex(CellEvent event, long timeMillis) {
        return LongStream.concat(
                        event.changes().stream()
                                .filter(change -> change.timeMillis() <= timeMillis)
                                .mapToLong(AssignmentChange::logIndex),
                        event.revisions().stream()
                                .filter(revision -> revision.timeMillis() <= timeMillis)
                                .mapToLong(EventRevision::logIndex))
                .max()
                .orElse(0);
    }

    CellEvent getEvent() {
        return event;
    }

    long getRampInStartMillis() {
        return window.rampInStartMillis();
    }

    long getReboundEndMillis() {
        return reboundEndMillis;
    }

    boolean hasEndedBy(long timeMillis) {
        return window.endMillis() <= timeMillis;
    }

    /**
     * Returns the end of a period's overrun, or the window's end if it has none. A period overruns if the region replaced its command
     * by the window's end, and the device has not confirmed that. The overrun has each later interval of which the period covers half.
     */
    long findOverrunEndMillis(PeriodCohort cohort, long periodEndMillis) {
        long supersededIndex = cohort.period().getSupersededIndex();
        if (supersededIndex == 0 || supersededIndex > lastWindowLogIndex || hasEndedBy(cohort.getStartMillis())) {
            return window.endMillis();
        }
        return Math.clamp(roundToInterval(periodEndMillis), window.endMillis(), reboundEndMillis);
    }

    /**
     * Returns the times from a pause's start in which a period went on because the device had not confirmed the command that replaced
     * it. They end before the period's own restore window, and have each interval of which they cover half.
     */
    private @Nullable Range<Long> findMissedPause(PeriodCohort cohort, long periodEndMillis) {
        Map.Entry<Long, Long> pause = lastLogIndexesByPauseStart.higherEntry(cohort.getStartMillis());
        long supersededIndex = cohort.period().getSupersededIndex();
        if (pause == null || supersededIndex == 0 || supersededIndex > pause.getValue()) {
            return null;
        }
        long endMillis = Math.min(periodEndMillis, cohort.period().getRestoreStartMillis());
        return pause.getKey() < Math.min(endMillis, roundToInterval(endMillis))
                ? Range.closedOpen(pause.getKey(), roundToInterval(endMillis))
                : null;
    }

    private long roundToInterval(long timeMillis) {
        return Math.floorDiv(timeMillis + intervalMillis / 2, intervalMillis) * intervalMillis;
    }

    /** Returns false if no participant from {@code firstIndex} to {@code endIndex}, exclusive, has an overrun or missed a pause. */
    boolean mayOverrun(int firstIndex, int endIndex) {
        return overrunDevices.intersects(firstIndex, endIndex);
    }

    Phase findPhase(long intervalStartMillis) {
        if (intervalStartMillis < window.rampInStartMillis()
                || intervalStartMillis >= reboundEndMillis
                || (!pauses.isEmpty()
                        && pauses.encloses(
                                Range.closedOpen(intervalStartMillis, intervalStartMillis + intervalMillis)))) {
            return Phase.UNMEASURED;
        }
        if (intervalStartMillis >= window.startMillis() && intervalStartMillis < window.endMillis()) {
            return Phase.WINDOW;
        }
        return intervalStartMillis < window.rampOutEndMillis() ? Phase.RAMP : Phase.REBOUND;
    }

    /** Passes each time at which {@link #findPhase} can change. */
    void forEachBoundary(LongConsumer action) {
        LongStream.of(
                        window.rampInStartMillis(),
                        window.startMillis(),
                        window.endMillis(),
                        window.rampOutEndMillis(),
                        reboundEndMillis)
                .forEach(action);
        for (Range<Long> pause : pauses.asRanges()) {
            action.accept(pause.lowerEndpoint());
            action.accept(pause.upperEndpoint());
        }
    }

    boolean hasDevicesInPage(int firstIndex) {
        return selectionsByPage.containsKey(firstIndex);
    }

    /** Adds the event's selections and periods to the timelines of the participants of one page. */
    void fillTimelines(int firstIndex, IntFunction<DeviceTimeline> getTimelineOfSlot) {
        for (Selection selection : selectionsByPage.get(firstIndex)) {
            forEachSlot(
                    selection.devices,
                    firstIndex,
                    slot -> getTimelineOfSlot.apply(slot).addSelection(selection.logIndex, this));
        }
        for (PeriodCohort cohort : cohortsByPage.get(firstIndex)) {
            forEachSlot(
                    cohort.devices(),
                    firstIndex,
                    slot -> getTimelineOfSlot.apply(slot).addPeriod(createPeriod(cohort, firstIndex + slot, 1)));
        }
    }

    /** The same for the devices of one home. A period's weight is the power that the event expected to control in its stratum. */
    void fillHomeTimeline(int[] deviceIndexes, DeviceTimeline timeline) {
        for (int deviceIndex : deviceIndexes) {
            if (!event.selectedDevices().contains(deviceIndex)) {
                continue;
            }
            int firstIndex = DevicePages.getFirstIndex(deviceIndex);
            long weight = strata.get().findStratum(deviceIndex).stream()
                    .mapToLong(stratum ->
                            Math.round(event.design().getStrata(stratum).getControllableWatts()))
                    .reduce(1, Math::max);
            selectionsByPage.get(firstIndex).stream()
                    .filter(selection -> selection.devices.contains(deviceIndex))
                    .forEach(selection -> timeline.addSelection(selection.logIndex, this));
            cohortsByPage.get(firstIndex).stream()
                    .filter(cohort -> cohort.devices().contains(deviceIndex))
                    .forEach(cohort -> timeline.addPeriod(createPeriod(cohort, deviceIndex, weight)));
        }
    }

    private DeviceTimeline.Period createPeriod(PeriodCohort cohort, int deviceIndex, long weight) {
        long endMillis = cohort.getEndMillis(deviceIndex);
        return new DeviceTimeline.Period(
                this,
                cohort.period().getCommandIndex(),
                cohort.getStartMillis(),
                endMillis,
                deviceIndex,
                weight,
                findOverrunEndMillis(cohort, endMillis),
                findMissedPause(cohort, endMillis));
    }
}
