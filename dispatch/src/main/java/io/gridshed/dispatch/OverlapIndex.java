package io.gridshed.dispatch;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellState;
import io.gridshed.cellstate.EventChunk;
import io.gridshed.cellstate.EventHistory;
import io.gridshed.cellstate.SealedEvents;
import io.gridshed.cellstate.selection.Holdout;
import io.gridshed.cellstate.selection.Strata;
import io.gridshed.proto.cell.EventPhase;
import io.gridshed.proto.cell.SealedEventKey;
import io.gridshed.proto.dispatch.EventDesign;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Which devices the region's events have used or hold out. It follows the committed state incrementally, so a query
 * intersects a few bitmaps instead of one per event. Thread-safe.
 */
final class OverlapIndex {
    /** What one unfinished event contributes to the counts. */
    private record Contribution(CellEvent event, RoaringBitmap used, Holdout holdout) {
        /** A release, as by an opt-out, changes neither the used devices nor the holdout. */
        @SuppressWarnings("ReferenceEquality") // The parts of an event are immutable, so identity shows no change.
        boolean isCurrent(CellEvent current) {
            return event.selectedDevices() == current.selectedDevices()
                    && event.design() == current.design()
                    && event.isRunning() == current.isRunning()
                    && used == current.periods().devices();
        }
    }

    /**
     * How other events overlap the candidates of one event.
     *
     * @param usedByOthers used by an event that had not finished when the candidate was surveyed
     * @param holdout of all running events
     */
    record Overlap(RoaringBitmap usedByOthers, Holdout holdout) {}

    /** The use counts and the holdout of the events that will not have finished at a later time. */
    record Forecast(DeviceCounts useCounts, Holdout holdout) {}

    /** Caches the overlap of one set of strata with the finished events, which never changes again. */
    static final class FinishedOverlap {
        private final RoaringBitmap used = new RoaringBitmap();
        private final RoaringBitmap eventNumbers = new RoaringBitmap();
        /** Negative before the first query. */
        private long sealedCount = -1;
    }

    private final CellState state;
    private final Map<String, Contribution> contributionsByEventId = new HashMap<>();
    private final Map<Long, CellEvent> finishedEventsByNumber = new HashMap<>();
    private final DeviceCounts useCounts = new DeviceCounts();
    private final DeviceCounts minimumHoldoutCounts = new DeviceCounts();
    private final DeviceCounts emergencyHoldoutCounts = new DeviceCounts();
    /** Of the unfinished events. */
    private final NavigableMap<Long, Long> holdoutKeysByNumber = new TreeMap<>();

    private @Nullable EventHistory indexedHistory;
    private Set<EventChunk> indexedChunks = Set.of();
    private long unsealedUnstartedCount;
    private long finishedOrderKeySum;
    private long holdoutKey;
    private long unstartedCount;

    OverlapIndex(CellState state) {
        this.state = state;
    }

    /** Returns the key that the unfinished events share or, if there are none, one that no event has used. */
    synchronized long getHoldoutKey() {
        indexEvents();
        return holdoutKey;
    }

    /** Returns the number of selected devices without a period, summed over all events. */
    synchronized long getUnstartedCount() {
        indexEvents();
        return unstartedCount;
    }

    /** Returns how many unfinished events have used each of {@code devices}. */
    synchronized DeviceCounts countUses(RoaringBitmap devices) {
        indexEvents();
        return useCounts.copyCounts(devices);
    }

    /** Returns how the events other than {@code eventId} overlap a selection at {@code selectionMillis}, if none changes. */
    synchronized Forecast forecastOverlap(String eventId, long selectionMillis) {
        indexEvents();
        var counts = new DeviceCounts();
        Holdout holdout = Holdout.NONE;
        for (Map.Entry<String, Contribution> entry : contributionsByEventId.entrySet()) {
            // The event of a contribution does not follow an amend of the end.
            CellEvent event =
                    state.findEvent(entry.getKey()).orElse(entry.getValue().event());
            if (!entry.getKey().equals(eventId) && selectionMillis <= event.getHardEndMillis()) {
                counts.incrementCounts(entry.getValue().used());
                if (selectionMillis < event.getSpec().getEndMillis()) {
                    holdout = holdout.combineWith(entry.getValue().holdout());
                }
            }
        }
        return new Forecast(counts, holdout);
    }

    /** @param finished new, or passed only with these {@code strata} before */
    synchronized Overlap findOverlap(String eventId, Strata strata, FinishedOverlap finished) {
        RoaringBitmap candidates = strata.getCandidates();
        DeviceCounts counts = countUses(candidates);
        Contribution own = contributionsByEventId.get(eventId);
        if (own != null) {
            counts.decrementCounts(RoaringBitmap.and(own.used(), candidates));
        }
        finishedEventsByNumber.forEach(
                (number, event) -> addFinishedOverlap(eventId, strata, finished, number, () -> event));
        SealedEvents sealed = state.getEventHistory().getSealedEvents();
        long sealedCount = sealed.getTotals().getEventCount();
        long surveyMillis = IntStream.range(0, strata.getStratumCount())
                .mapToLong(strata::getSurveyMillis)
                .reduce(Long.MAX_VALUE, Math::min);
        Stream<SealedEventKey> keys = finished.sealedCount < 0
                ? sealed.streamKeys(surveyMillis, Long.MAX_VALUE)
                : LongStream.rangeClosed(finished.sealedCount + 1, sealedCount).mapToObj(sealed::getKey);
        keys.filter(key -> key.getEndMillis() >= surveyMillis)
                .forEach(key -> addFinishedOverlap(
                        eventId, strata, finished, key.getEventNumber(), () -> sealed.loadEvent(key)));
        finished.sealedCount = sealedCount;
        return new Overlap(
                RoaringBitmap.or(counts.findPositive(), finished.used),
                new Holdout(
                        minimumHoldoutCounts.copyCounts(candidates).findPositive(),
                        emergencyHoldoutCounts.copyCounts(candidates).findPositive()));
    }

    private static void addFinishedOverlap(
            String eventId, Strata strata, FinishedOverlap finished, long otherNumber, Supplier<CellEvent> loadOther) {
        if (!finished.eventNumbers.checkedAdd(Math.toIntExact(otherNumber))) {
            return;
        }
        CellEvent other = loadOther.get();
        if (other.getEventId().equals(eventId)) {
            return;
        }
        for (int i = 0; i < strata.getStratumCount() && !other.wasFinishedBy(strata.getSurveyMillis(i)); i++) {
            finished.used.or(
                    RoaringBitmap.and(strata.getMembers(i), other.periods().devices()));
        }
    }

    @SuppressWarnings("ReferenceEquality") // A history is immutable.
    private void indexEvents() {
        long epoch = state.getEpoch();
        EventHistory history = state.getEventHistory();
        if (history != indexedHistory) {
            List<EventChunk> chunks = history.getUnsealedChunks();
            Set<EventChunk> present = new HashSet<>(chunks);
            Set<String> endedEventIds = new HashSet<>();
            Sets.difference(indexedChunks, present).forEach(chunk -> removeChunk(chunk, endedEventIds));
            chunks.stream()
                    .filter(chunk -> !indexedChunks.contains(chunk))
                    .forEach(chunk -> addChunk(chunk, endedEventIds));
            for (String eventId : endedEventIds) {
                Contribution ended = requireNonNull(contributionsByEventId.remove(eventId));
                replaceContribution(ended, createEmptyContribution(ended.event()));
            }
            indexedChunks = present;
            indexedHistory = history;
        }
        unstartedCount = history.getSealedTotals().getUnstartedCount() + unsealedUnstartedCount;
        holdoutKey = holdoutKeysByNumber.isEmpty()
                ? HashCommon.murmurHash3(epoch + history.getSealedTotals().getOrderKeySum() + finishedOrderKeySum)
                : holdoutKeysByNumber.lastEntry().getValue();
    }

    private void removeChunk(EventChunk chunk, Set<String> endedEventIds) {
        forEachSelectingEvent(chunk, (number, event) -> {
            unsealedUnstartedCount -= countUnstarted(event);
            if (event.getPhase() == EventPhase.EVENT_PHASE_FINISHED) {
                finishedOrderKeySum -= event.design().getOrderKey();
                finishedEventsByNumber.remove(number);
            } else {
                endedEventIds.add(event.getEventId());
                holdoutKeysByNumber.remove(number);
            }
        });
    }

    private void addChunk(EventChunk chunk, Set<String> endedEventIds) {
        forEachSelectingEvent(chunk, (number, event) -> {
            unsealedUnstartedCount += countUnstarted(event);
            if (event.getPhase() == EventPhase.EVENT_PHASE_FINISHED) {
                finishedOrderKeySum += event.design().getOrderKey();
                finishedEventsByNumber.put(number, event);
                return;
            }
            endedEventIds.remove(event.getEventId());
            if (event.design().hasHoldout()) {
                holdoutKeysByNumber.put(number, event.design().getHoldout().getKey());
            }
            Contribution previous = contributionsByEventId.get(event.getEventId());
            if (previous == null || !previous.isCurrent(event)) {
                var next = new Contribution(event, event.periods().devices(), findHoldout(event));
                replaceContribution(previous, next);
                contributionsByEventId.put(event.getEventId(), next);
            }
        });
    }

    private static void forEachSelectingEvent(EventChunk chunk, BiConsumer<Long, CellEvent> consumer) {
        for (int position = 0; position < chunk.getEvents().size(); position++) {
            if (!chunk.getEvents().get(position).selectedDevices().isEmpty()) {
                consumer.accept(
                        chunk.getEventNumber(position), chunk.getEvents().get(position));
            }
        }
    }

    private static long countUnstarted(CellEvent event) {
        return event.selectedDevices().getLongCardinality()
                - event.periods().devices().getLongCardinality();
    }

    private void replaceContribution(@Nullable Contribution known, Contribution next) {
        Contribution previous = known == null ? createEmptyContribution(next.event()) : known;
        replaceDevices(useCounts, previous.used(), next.used());
        replaceDevices(
                minimumHoldoutCounts,
                previous.holdout().minimumDevices(),
                next.holdout().minimumDevices());
        replaceDevices(
                emergencyHoldoutCounts,
                previous.holdout().emergencyDevices(),
                next.holdout().emergencyDevices());
    }

    private static void replaceDevices(DeviceCounts counts, RoaringBitmap previous, RoaringBitmap next) {
        counts.decrementCounts(RoaringBitmap.andNot(previous, next));
        counts.incrementCounts(RoaringBitmap.andNot(next, previous));
    }

    private static Contribution createEmptyContribution(CellEvent event) {
        return new Contribution(event, new RoaringBitmap(), Holdout.NONE);
    }

    private Holdout findHoldout(CellEvent event) {
        if (!event.isRunning()) {
            return Holdout.NONE;
        }
        EventDesign design = event.design();
        // An event that was running at an upgrade from format version 1 has no stored holdout.
        return design.hasHoldout()
                ? Holdout.fromDesign(design)
                : HoldoutDraw.drawHoldout(
                        Strata.fromDesign(design),
                        state.getRegistry().getUnits(),
                        event.selectedDevices(),
                        design.getOrderKey());
    }
}
