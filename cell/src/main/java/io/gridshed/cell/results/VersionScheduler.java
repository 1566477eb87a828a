package io.gridshed.cell.results;

import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.gridshed.cell.control.ControlPlane;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.EventHistory;
import io.gridshed.cellstate.EventWindow;
import io.gridshed.cellstate.SealedEvents;
import io.gridshed.cellstate.selection.Strata;
import io.gridshed.proto.cell.SealedEventKey;
import io.gridshed.server.task.TaskRunner;
import io.gridshed.settlement.premises.PremisesSource;
import io.gridshed.settlement.readings.ReadingSource;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.ResultSettings;
import io.gridshed.settlement.results.ResultStage;
import io.gridshed.settlement.results.WindowIntervals;
import io.gridshed.settlement.verification.VerificationParameters;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Drives the life cycle of results: a provisional version after the event, a version for each batch of late data, and
 * a final version. Its own state only saves work, so a new leader needs none of it. Not thread-safe.
 */
final class VersionScheduler {
    static final String TASK_NAME = "result-scheduling";

    private static final long RETRY_DELAY_MILLIS = 30_000;

    /** Ten days of inputs of this many devices fit the cache of {@link ReadingSource#runBatch}. */
    private static final int MAX_BATCH_DEVICE_COUNT = 60_000;

    /** The last search for late data, which covered the readings log up to {@code readingsIndex}. */
    private record Check(long timeMillis, long readingsIndex) {
        static final Check NONE = new Check(0, 0);
    }

    /** @param check null unless the version is for late data */
    private record DueVersion(String reason, @Nullable Check check) {
        DueVersion(String reason) {
            this(reason, null);
        }
    }

    /** What decides whether a version of an event that does not run is due. A sealed event is not loaded for it. */
    private record Candidate(String eventId, boolean isOpen, boolean hasSteps, EventWindow window) {}

    private final ResultSettings settings;
    private final ControlPlane control;
    private final ReadingSource source;
    private final PremisesSource premises;
    private final ResultStore store;
    private final VersionPublisher publisher;
    private final TaskRunner tasks;
    private final Map<String, Check> lastChecks = new HashMap<>();
    private final Map<String, Long> retryMillis = new HashMap<>();
    private final SealedEventQueue sealedQueue;
    /** The newest version whose overlapping events were scheduled. Negative before the first pass. */
    private long lastAttemptId = -1;

    VersionScheduler(
            ResultSettings settings,
            ControlPlane control,
            ReadingSource source,
            PremisesSource premises,
            ResultStore store,
            VersionPublisher publisher,
            TaskRunner tasks) {
        this.settings = settings;
        this.control = control;
        this.source = source;
        this.premises = premises;
        this.store = store;
        this.publisher = publisher;
        this.tasks = tasks;
        sealedQueue = new SealedEventQueue(settings.restatementIntervalS() * 1000L);
    }

    void publishDueVersions() {
        tasks.runGuarded(TASK_NAME, publisher::releaseExpiredEvidence);
        if (!publisher.canPublish()) {
            return;
        }
        List<CellEvent> batch = new ArrayList<>();
        var batchDevices = new RoaringBitmap();
        for (Candidate candidate : listCandidates()) {
            if (findDueVersion(candidate) != null) {
                CellEvent event =
                        control.getState().findEvent(candidate.eventId).orElseThrow();
                RoaringBitmap devices = RoaringBitmap.or(
                        event.selectedDevices(),
                        Strata.fromDesign(event.design()).getCandidates());
                if (batchDevices.getCardinality() + devices.getCardinality() > MAX_BATCH_DEVICE_COUNT) {
                    publishBatch(batch, batchDevices);
                    batch = new ArrayList<>();
                    batchDevices = new RoaringBitmap();
                }
                batch.add(event);
                batchDevices.or(devices);
            }
        }
        publishBatch(batch, batchDevices);
    }

    private List<Candidate> listCandidates() {
        long nowMillis = control.getRegionTimeMillis();
        SealedEvents sealed = control.getState().getEventHistory().getSealedEvents();
        scheduleOverlappingEvents(sealed, nowMillis);
        List<Candidate> candidates = new ArrayList<>();
        for (SealedEventKey key : sealedQueue.pollDueKeys(sealed, nowMillis)) {
            var candidate = new Candidate(
                    key.getEventId(), /* isOpen= */ false, key.getHasSteps(), SealedEvents.getWindow(key));
            if (findDueVersion(candidate) != null) {
                candidates.add(candidate);
                sealedQueue.scheduleEvent(key, nowMillis);
            } else {
                findNextCheckMillis(candidate, nowMillis)
                        .ifPresent(dueMillis -> sealedQueue.scheduleEvent(key, dueMillis));
            }
        }
        control.getState().getEvents().stream()
                .filter(event -> !event.isRunning())
                .map(this::createCandidate)
                .forEach(candidates::add);
        return candidates;
    }

    /** Schedules the sealed events for which a new version may make {@link #sharesIntervalsWithNewerMethod} true. */
    private void scheduleOverlappingEvents(SealedEvents sealed, long nowMillis) {
        lastAttemptId = lastAttemptId < 0 ? store.getLastAttemptId() : lastAttemptId;
        RangeSet<Long> windows = TreeRangeSet.create();
        store.streamReferences(lastAttemptId).forEachOrdered(reference -> {
            VerificationParameters parameters =
                    store.getVersion(reference.getSequence()).getManifest().parameters();
            windows.add(Range.closed(
                    parameters.windowStart().toEpochMilli(),
                    parameters.windowEnd().toEpochMilli()));
            lastAttemptId = reference.getSequence();
        });
        windows.asRanges().stream()
                .flatMap(window -> sealed.streamKeys(window.lowerEndpoint(), window.upperEndpoint()))
                .forEach(key -> sealedQueue.scheduleEvent(key, nowMillis));
    }

    /** Returns nothing from one restatement interval after the final version on, since the sweep then suffices. */
    private OptionalLong findNextCheckMillis(Candidate event, long nowMillis) {
        long finalMillis = event.window.endMillis() + settings.finalDelayS() * 1000L;
        OptionalLong nextMillis = LongStream.of(
                        event.window.endMillis() + settings.provisionalDelayS() * 1000L,
                        Math.min(
                                finalMillis,
                                getLastCheckMillis(event.eventId) + settings.restatementIntervalS() * 1000L),
                        getPublicationMillis(event.eventId) + settings.restatementIntervalS() * 1000L,
                        finalMillis,
                        retryMillis.getOrDefault(event.eventId, 0L))
                .filter(timeMillis -> timeMillis > nowMillis)
                .min();
        if (nextMillis.isEmpty()) {
            retryMillis.remove(event.eventId);
            // A check past the newest cut has found that late readings change no figure.
            lastChecks.computeIfPresent(
                    event.eventId,
                    (eventId, check) -> check.readingsIndex
                                    > store.getVersions(eventId)
                                            .getLast()
                                            .getManifest()
                                            .cut()
                                            .readingsIndex()
                            ? new Check(0, check.readingsIndex)
                            : null);
        }
        return nextMillis;
    }

    private long getLastCheckMillis(String eventId) {
        return Math.max(lastChecks.getOrDefault(eventId, Check.NONE).timeMillis, getPublicationMillis(eventId));
    }

    private long getPublicationMillis(String eventId) {
        PublishedVersion newest = Iterables.getLast(store.getVersions(eventId), null);
        return newest == null ? 0 : newest.getManifest().publishedAt().toEpochMilli();
    }

    private Candidate createCandidate(CellEvent event) {
        return new Candidate(
                event.getEventId(),
                event.isOpen(),
                event.getSpec().hasPosition(),
                EventWindow.computeWindow(event, source.getIntervalSeconds()));
    }

    private void publishBatch(List<CellEvent> events, RoaringBitmap devices) {
        if (events.size() > 1) {
            source.runBatch(devices, () -> events.forEach(this::publishIfDue));
        } else {
            events.forEach(this::publishIfDue);
        }
    }

    /** A request may have published the version since the batch was formed. */
    private void publishIfDue(CellEvent event) {
        DueVersion due = event.isRunning() ? null : findDueVersion(createCandidate(event));
        if (due == null) {
            return;
        }
        if (!tasks.runGuarded(TASK_NAME, () -> publishUnlessResumed(event, due.reason))) {
            retryMillis.put(event.getEventId(), control.getRegionTimeMillis() + RETRY_DELAY_MILLIS);
        } else if (due.check != null) {
            lastChecks.put(event.getEventId(), due.check);
        }
    }

    /** A paused event can resume before its cut is taken, and then has no result until that occurrence ends. */
    private void publishUnlessResumed(CellEvent event, String reason) {
        try {
            publisher.publishVersion(event.getEventId(), reason);
        } catch (StatusRuntimeException e) {
            boolean hasResumed = control.getState()
                    .findEvent(event.getEventId())
                    .filter(present -> present.getSpec().getPosition().getOccurrenceLogIndex()
                            > event.getSpec().getPosition().getOccurrenceLogIndex())
                    .isPresent();
            if (!hasResumed || e.getStatus().getCode() != Status.Code.FAILED_PRECONDITION) {
                throw e;
            }
        }
    }

    private @Nullable DueVersion findDueVersion(Candidate event) {
        String eventId = event.eventId;
        long nowMillis = control.getRegionTimeMillis();
        if (store.isClosed(eventId)
                || !publisher.canPublish()
                || publisher.isLostVersionFinal(eventId)
                || nowMillis < retryMillis.getOrDefault(eventId, 0L)) {
            return null;
        }
        long elapsedMillis = nowMillis - event.window.endMillis();
        PublishedVersion newest = Iterables.getLast(store.getVersions(eventId), null);
        if (newest == null) {
            return elapsedMillis >= settings.provisionalDelayS() * 1000L
                    ? new DueVersion(event.isOpen() ? "The event has paused" : "The event has ended")
                    : null;
        }
        if (event.hasSteps
                && elapsedMillis >= settings.provisionalDelayS() * 1000L
                && newest.getManifest().parameters().windowEnd().toEpochMilli() < nowMillis - elapsedMillis) {
            return new DueVersion("Another occurrence of the event has ended");
        }
        if (newest.getManifest().stage() == ResultStage.PROVISIONAL
                && !event.isOpen()
                && elapsedMillis >= settings.finalDelayS() * 1000L) {
            return new DueVersion("The period for buffered readings has ended");
        }
        return sharesIntervalsWithNewerMethod(event, newest.getManifest())
                ? new DueVersion("An event that shares devices with this one has a newer result")
                : checkLateData(newest.getManifest(), nowMillis);
    }

    /** Method versions divide shared intervals differently, so a mix of them could credit one interval to two events. */
    private boolean sharesIntervalsWithNewerMethod(Candidate event, RegionalManifest newest) {
        int methodVersion = newest.parameters().resolveMethodVersion();
        if (methodVersion >= VersionCalculator.selectMethodVersion(control.getState())) {
            return false;
        }
        EventHistory history = control.getState().getEventHistory();
        Function<String, RoaringBitmap> getSelectedDevices =
                eventId -> history.findEvent(eventId).orElseThrow().selectedDevices();
        return Stream.concat(
                        history.indexUnsealedEvents().values().stream().map(CellEvent::getEventId),
                        history.getSealedEvents()
                                .streamKeys(event.window.startMillis(), event.window.endMillis())
                                .map(SealedEventKey::getEventId))
                .anyMatch(otherId -> {
                    PublishedVersion version = Iterables.getLast(store.getVersions(otherId), null);
                    return version != null
                            && version.getManifest().parameters().resolveMethodVersion() > methodVersion
                            && WindowIntervals.overlapsWindow(
                                    event.window, version.getManifest().parameters())
                            && RoaringBitmap.intersects(
                                    getSelectedDevices.apply(event.eventId), getSelectedDevices.apply(otherId));
                });
    }

    private @Nullable DueVersion checkLateData(RegionalManifest newest, long nowMillis) {
        Check lastCheck = lastChecks.getOrDefault(newest.eventId(), Check.NONE);
        long lastMillis = getLastCheckMillis(newest.eventId());
        // A version that was requested early lacks readings, and must not postpone the regular first one by an hour.
        long provisionalMillis = newest.parameters()
                .windowEnd()
                .plusSeconds(settings.provisionalDelayS())
                .toEpochMilli();
        boolean isProvisionalDue = lastMillis < provisionalMillis && nowMillis >= provisionalMillis;
        // After a reset of region time, lastMillis may be far in the future.
        if (!isProvisionalDue && Math.abs(nowMillis - lastMillis) < settings.restatementIntervalS() * 1000L) {
            return null;
        }
        long changeIndex = new StoredReadings(source, premises, newest.cut().readingsIndex(), newest.parameters())
                .findLastChangeIndex();
        if (changeIndex > Math.max(lastCheck.readingsIndex, newest.cut().readingsIndex())) {
            return new DueVersion("Late or corrected readings have arrived", new Check(nowMillis, changeIndex));
        }
        lastChecks.put(newest.eventId(), new Check(nowMillis, changeIndex));
        return null;
    }
}
