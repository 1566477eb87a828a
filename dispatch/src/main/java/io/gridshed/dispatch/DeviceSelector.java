package io.gridshed.dispatch;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellState;
import io.gridshed.cellstate.CommandTimes;
import io.gridshed.cellstate.EventPriorities;
import io.gridshed.cellstate.selection.Holdout;
import io.gridshed.cellstate.selection.Strata;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.dispatch.EventDesign;
import io.gridshed.registry.device.SharedHomes;
import io.gridshed.registry.format.Bitmaps;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.roaringbitmap.RoaringBitmap;

/**
 * Decides which devices are an event's candidates, and which of them a round may add. It keeps only caches. One thread at
 * a time may prepare an event's selection; the other methods are thread-safe.
 */
final class DeviceSelector {
    /** A late stratum needs two controls and two devices to select. An emergency also accepts one without controls. */
    private static final int MINIMUM_LATE_COUNT = 4;
    /** New candidates join an event that does not need them once they are this share of its candidates. */
    private static final double ROUTINE_GROWTH_FRACTION = 0.1;
    /** An event needs new candidates when its target is above this share of its capacity. */
    private static final double HIGH_UTILIZATION = 0.8;
    /** Its n-th late survey then needs n times this growth, or n times {@link #LATE_SURVEY_BACKOFF_MILLIS}. */
    private static final double NEEDED_GROWTH_FRACTION = 0.01;

    private static final long LATE_SURVEY_BACKOFF_MILLIS = 30_000;
    /** A selection is provisional while this share of the devices has yet to report to a restarted node. */
    private static final double PROVISIONAL_UNREPORTED_FRACTION = 0.2;

    /**
     * The basis of one round.
     *
     * @param index includes the strata of {@code lateDesign}
     */
    record Selection(EventIndex index, Availability availability, Optional<EventDesign> lateDesign) {
        Selection withoutDevices(RoaringBitmap reserved) {
            return new Selection(index, availability.withoutDevices(reserved), lateDesign);
        }

        /** Fills in what {@code round}, which already has its measurement, commits about the selection. */
        void describeSelection(CellEvent event, RoaringBitmap added, RoundEntry.Builder round) {
            if (event.rounds().isEmpty() || (event.selectedDevices().isEmpty() && !added.isEmpty())) {
                round.setDesign(index.getDesign());
            }
            lateDesign.ifPresent(round::setLateDesign);
            round.getMeasurementBuilder()
                    .setUsedHoldoutCount(RoaringBitmap.andCardinality(
                            index.getHoldout().minimumDevices(), RoaringBitmap.or(event.selectedDevices(), added)));
        }
    }

    private final CellState state;
    private final OverlapIndex overlaps;
    private final SurveyCache surveys;
    private final Map<String, EventIndex> indexesByEventId = new ConcurrentHashMap<>();
    /** When a scan on this node first found a reporting device. */
    private final AtomicLong firstReportMillis = new AtomicLong(Long.MAX_VALUE);

    private final long presenceTimeoutMillis;
    private final DispatchSettings settings;

    DeviceSelector(CellState state, DispatchSettings settings) {
        this.state = state;
        overlaps = new OverlapIndex(state);
        surveys = new SurveyCache(state, overlaps);
        presenceTimeoutMillis = settings.presenceTimeout().toMillis();
        this.settings = settings;
    }

    CandidateSurvey getSurvey(EventSpec spec, long nowMillis) {
        return recordSurvey(surveys.getSurvey(spec, nowMillis));
    }

    /** Returns the survey that an event would take at {@code selectionMillis}, if the same devices reported. */
    CandidateSurvey forecastSurvey(EventSpec spec, long selectionMillis, long nowMillis) {
        return recordSurvey(CandidateSurvey.takeSurvey(
                state,
                CandidateScan.scanAhead(
                        state,
                        overlaps.forecastOverlap(spec.getEventId(), selectionMillis),
                        spec,
                        selectionMillis,
                        nowMillis),
                overlaps.getHoldoutKey()));
    }

    /** Returns what an event may take from the result of {@link #forecastSurvey}. */
    Availability forecastAvailability(EventSpec spec, CandidateSurvey survey, long selectionMillis) {
        OverlapIndex.Forecast forecast = overlaps.forecastOverlap(spec.getEventId(), selectionMillis);
        Strata strata = survey.strata();
        var overlap = new OverlapIndex.Overlap(
                RoaringBitmap.and(forecast.useCounts().findPositive(), strata.getCandidates()), forecast.holdout());
        return createAvailability(
                spec,
                strata,
                survey.holdout(),
                overlap,
                findEligibleCandidates(spec, strata, overlap, selectionMillis),
                false);
    }

    /** Surveys the whole region if that is due, and discards the indexes of the events that have stopped running. */
    CandidateSurvey refreshSurvey(long nowMillis) {
        indexesByEventId
                .keySet()
                .removeIf(eventId ->
                        state.findEvent(eventId).filter(CellEvent::isRunning).isEmpty());
        return recordSurvey(surveys.refreshRegionSurvey(nowMillis));
    }

    /** Returns the rated power of the devices that {@code survey} omits only because this node has just started. */
    double getUnreportedRatedWatts(CandidateSurvey survey, long nowMillis) {
        return isAwaitingReports(nowMillis) ? (double) survey.scan().unreportedRatedWatts() : 0;
    }

    /** Returns what an event that has selected no device may take from {@code survey}. */
    Availability findAvailability(EventSpec spec, CandidateSurvey survey, long nowMillis) {
        Strata strata = survey.strata();
        var overlap = overlaps.findOverlap(spec.getEventId(), strata, new OverlapIndex.FinishedOverlap());
        RoaringBitmap eligible = findEligibleCandidates(spec, strata, overlap, nowMillis);
        return createAvailability(
                spec, strata, survey.holdout(), overlap, eligible, isProvisional(survey.scan(), strata, nowMillis));
    }

    private RoaringBitmap findEligibleCandidates(
            EventSpec spec, Strata strata, OverlapIndex.Overlap overlap, long timeMillis) {
        // The survey has checked the unused candidates.
        RoaringBitmap eligible = RoaringBitmap.andNot(strata.getCandidates(), overlap.usedByOthers());
        eligible.or(state.filterEligibleDevices(spec, overlap.usedByOthers(), timeMillis));
        return eligible;
    }

    /** Prepares a round of an event that has selected no device. */
    Selection prepareFirstSelection(EventSpec spec, long nowMillis, long orderKey) {
        CandidateSurvey survey = getSurvey(spec, nowMillis);
        var index =
                new EventIndex(survey.design().toBuilder().setOrderKey(orderKey).build(), survey.strata());
        indexesByEventId.put(spec.getEventId(), index);
        return new Selection(index, findAvailability(spec, survey, nowMillis), Optional.empty());
    }

    /** Prepares a round of an event that has selected devices, with late strata if they are due. */
    Selection prepareLaterSelection(CellEvent event, long nowMillis) {
        EventSpec spec = event.getSpec();
        EventIndex index = indexesByEventId.get(event.getEventId());
        if (index == null || !index.matchesDesign(event.design())) {
            index = new EventIndex(event.design(), Strata.fromDesign(event.design()));
        }
        CandidateScan scan =
                CandidateScan.scanScope(state, overlaps, spec, index.getStrata().getCandidates(), nowMillis);
        Optional<EventDesign> lateDesign = Optional.empty();
        if (isLateSurveyDue(event, index.getStrata(), scan.candidates().getCardinality(), nowMillis)) {
            var minimum = new CandidateSurvey.ClassSize(
                    MINIMUM_LATE_COUNT, EventPriorities.isEmergency(spec) ? 0 : MINIMUM_LATE_COUNT);
            CandidateSurvey survey = recordSurvey(
                    CandidateSurvey.takeLateSurvey(state, scan, overlaps.getHoldoutKey(), minimum, index.getStrata()));
            if (survey.strata().getStratumCount() > 0) {
                lateDesign = Optional.of(survey.design());
                index = index.appendStrata(survey.design());
            }
        }
        indexesByEventId.put(event.getEventId(), index);
        index.indexChanges(event, state, settings);

        Strata strata = index.getStrata();
        var overlap = overlaps.findOverlap(event.getEventId(), strata, index.getFinishedOverlap());
        overlap.usedByOthers().andNot(index.findLastReleased(event, state.getShadows(), overlap.usedByOthers()));
        Availability availability = createAvailability(
                spec,
                strata,
                index.getHoldout(),
                overlap,
                state.filterEligibleDevices(
                        spec, RoaringBitmap.andNot(strata.getCandidates(), event.assignedDevices()), nowMillis),
                isProvisional(scan, strata, nowMillis));
        return new Selection(index, availability, lateDesign);
    }

    /** The rising thresholds keep the number of strata small when devices arrive a few at a time. */
    private static boolean isLateSurveyDue(CellEvent event, Strata strata, int newCandidateCount, long nowMillis) {
        if (newCandidateCount < MINIMUM_LATE_COUNT) {
            return false;
        }
        int surveyNumber = event.design().getLateSurveysCount() + 1;
        double growthFraction =
                (double) newCandidateCount / strata.getCandidates().getCardinality();
        boolean hasGrown = growthFraction >= surveyNumber * NEEDED_GROWTH_FRACTION;
        double capacityWatts = event.rounds().getLast().measurement().getCapacityWatts();
        if (event.getSpec().getTargetWatts() <= HIGH_UTILIZATION * capacityWatts) {
            return hasGrown && growthFraction >= ROUTINE_GROWTH_FRACTION;
        }
        long elapsedMillis = nowMillis - strata.getSurveyMillis(strata.getStratumCount() - 1);
        return hasGrown || elapsedMillis >= surveyNumber * LATE_SURVEY_BACKOFF_MILLIS;
    }

    private Availability createAvailability(
            EventSpec spec,
            Strata strata,
            Holdout ownHoldout,
            OverlapIndex.Overlap overlap,
            RoaringBitmap eligible,
            boolean isProvisional) {
        Holdout holdout = ownHoldout.combineWith(overlap.holdout());
        if (strata.hasSharedHomes()
                && !(overlap.holdout().minimumDevices().isEmpty()
                        && overlap.usedByOthers().isEmpty())) {
            // A holdout lacks the devices of its homes that were in use, in another scope or not yet surveyed.
            SharedHomes homes = state.getRegistry().getUnits().getHomes();
            holdout = new Holdout(
                    homes.expandToHomes(holdout.minimumDevices()), homes.expandToHomes(holdout.emergencyDevices()));
        }
        RoaringBitmap heldOut = holdout.minimumDevices().clone();
        for (int block = 0; block < strata.getBlockCount(); block++) {
            RoaringBitmap members = strata.getBlockMembers(block);
            // The shed of a block without controls cannot be measured, so an ordinary event takes only what it
            // displaces.
            if (RoaringBitmap.intersects(members, overlap.usedByOthers())
                    && !RoaringBitmap.intersects(members, holdout.minimumDevices())) {
                heldOut.or(RoaringBitmap.andNot(members, findDisplaceableDevices(spec, members, eligible)));
            }
        }
        RoaringBitmap reserve = EventPriorities.isEmergency(spec)
                ? RoaringBitmap.andNot(heldOut, holdout.emergencyDevices())
                : new RoaringBitmap();
        return new Availability(
                eligible,
                overlap.usedByOthers(),
                state.findEvent(spec.getEventId())
                        .map(event -> RoaringBitmap.andNot(
                                event.selectedDevices(), event.periods().devices()))
                        .orElseGet(RoaringBitmap::new),
                heldOut,
                reserve,
                isProvisional);
    }

    /**
     * Returns what an ordinary event can take from a stratum without controls. It cannot displace the devices of an event that
     * finishes before its begin. If it has selected nothing by then, it surveys them anew and draws a holdout from them.
     */
    private RoaringBitmap findDisplaceableDevices(EventSpec spec, RoaringBitmap members, RoaringBitmap eligible) {
        Optional<CellEvent> event = state.findEvent(spec.getEventId());
        long beginMillis = CommandTimes.getPlannedBeginMillis(
                spec, event.map(own -> own.controllerState().getLeadMillis()).orElse(0L));
        RoaringBitmap curtailed =
                Bitmaps.filterBitmap(RoaringBitmap.and(members, eligible), state.getShadows()::isCurtailment);
        RoaringBitmap freed = RoaringBitmap.or(state.getEvents().stream()
                .filter(other -> !other.assignedDevices().isEmpty() && other.getHardEndMillis() <= beginMillis)
                .map(other -> RoaringBitmap.and(curtailed, other.assignedDevices()))
                .iterator());
        boolean hasSelection =
                event.filter(own -> !own.selectedDevices().isEmpty()).isPresent();
        return RoaringBitmap.andNot(
                curtailed, hasSelection ? freed : freed.limit(HoldoutDraw.getMinimumCount(members.getCardinality())));
    }

    private CandidateSurvey recordSurvey(CandidateSurvey survey) {
        if (!survey.scan().candidates().isEmpty()) {
            firstReportMillis.accumulateAndGet(survey.design().getSurveyMillis(), Math::min);
        }
        return survey;
    }

    private boolean isProvisional(CandidateScan scan, Strata strata, long nowMillis) {
        int deviceCount = scan.unreportedCount() + strata.getCandidates().getCardinality();
        return isAwaitingReports(nowMillis) && scan.unreportedCount() > PROVISIONAL_UNREPORTED_FRACTION * deviceCount;
    }

    /** Until the presence timeout has passed, a restarted node cannot tell an offline device from one yet to report. */
    private boolean isAwaitingReports(long nowMillis) {
        return nowMillis - presenceTimeoutMillis < firstReportMillis.get();
    }
}
