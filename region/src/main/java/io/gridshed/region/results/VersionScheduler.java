package io.gridshed.region.results;

import com.google.common.collect.Iterables;
import io.gridshed.core.dispatch.Strata;
import io.gridshed.core.readings.ReadingSource;
import io.gridshed.core.region.RegionEvent;
import io.gridshed.core.results.EventWindow;
import io.gridshed.core.results.RegionalManifest;
import io.gridshed.core.results.ResultSettings;
import io.gridshed.core.results.ResultStage;
import io.gridshed.core.verification.VerificationParameters;
import io.gridshed.region.control.ControlPlane;
import io.gridshed.server.task.TaskRunner;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
    private record Check(long timeMillis, long readingsIndex) {}

    /** @param check null unless the version is for late data */
    private record DueVersion(String reason, @Nullable Check check) {
        DueVersion(String reason) {
            this(reason, null);
        }
    }

    private final ResultSettings settings;
    private final ControlPlane control;
    private final ReadingSource source;
    private final ResultStore store;
    private final VersionPublisher publisher;
    private final TaskRunner tasks;
    private final Map<String, Check> lastChecks = new HashMap<>();
    private final Map<String, Long> retryMillis = new HashMap<>();

    VersionScheduler(
            ResultSettings settings,
            ControlPlane control,
            ReadingSource source,
            ResultStore store,
            VersionPublisher publisher,
            TaskRunner tasks) {
        this.settings = settings;
        this.control = control;
        this.source = source;
        this.store = store;
        this.publisher = publisher;
        this.tasks = tasks;
    }

    void publishDueVersions() {
        tasks.runGuarded(TASK_NAME, publisher::releaseExpiredEvidence);
        List<RegionEvent> batch = new ArrayList<>();
        var batchDevices = new RoaringBitmap();
        for (RegionEvent event : control.getState().getEvents()) {
            if (findDueVersion(event) != null) {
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

    private void publishBatch(List<RegionEvent> events, RoaringBitmap devices) {
        if (events.size() > 1) {
            source.runBatch(devices, () -> events.forEach(this::publishIfDue));
        } else {
            events.forEach(this::publishIfDue);
        }
    }

    /** A request may have published the version since the batch was formed. */
    private void publishIfDue(RegionEvent event) {
        DueVersion due = findDueVersion(event);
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
    private void publishUnlessResumed(RegionEvent event, String reason) {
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

    private @Nullable DueVersion findDueVersion(RegionEvent event) {
        String eventId = event.getEventId();
        long nowMillis = control.getRegionTimeMillis();
        if (event.isRunning()
                || store.isClosed(eventId)
                || !publisher.canPublish()
                || publisher.hasLostVersions(eventId)
                || nowMillis < retryMillis.getOrDefault(eventId, 0L)) {
            return null;
        }
        long elapsedMillis = nowMillis
                - EventWindow.computeWindow(event, source.getIntervalSeconds()).endMillis();
        PublishedVersion newest = Iterables.getLast(store.getVersions(eventId), null);
        if (newest == null) {
            return elapsedMillis >= settings.provisionalDelayS() * 1000L
                    ? new DueVersion(event.isOpen() ? "The event has paused" : "The event has ended")
                    : null;
        }
        if (event.getSpec().hasPosition()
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
    private boolean sharesIntervalsWithNewerMethod(RegionEvent event, RegionalManifest newest) {
        int methodVersion = newest.parameters().resolveMethodVersion();
        if (methodVersion == VerificationParameters.METHOD_VERSION) {
            return false;
        }
        EventWindow window = EventWindow.computeWindow(event, source.getIntervalSeconds());
        return control.getState().getEvents().stream().anyMatch(other -> {
            PublishedVersion version = Iterables.getLast(store.getVersions(other.getEventId()), null);
            return version != null
                    && version.getManifest().parameters().resolveMethodVersion() > methodVersion
                    && window.overlapsWindow(version.getManifest().parameters())
                    && RoaringBitmap.intersects(event.selectedDevices(), other.selectedDevices());
        });
    }

    private @Nullable DueVersion checkLateData(RegionalManifest newest, long nowMillis) {
        Check lastCheck = lastChecks.getOrDefault(newest.eventId(), new Check(0, 0));
        long lastMillis = Math.max(lastCheck.timeMillis, newest.publishedAt().toEpochMilli());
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
        long changeIndex = StoredReadings.listInputRanges(newest.parameters()).stream()
                .mapToLong(range -> source.getLastChangeIndex(range.getStartMillis(), range.getEndMillis()))
                .max()
                .orElse(0);
        if (changeIndex > Math.max(lastCheck.readingsIndex, newest.cut().readingsIndex())) {
            return new DueVersion("Late or corrected readings have arrived", new Check(nowMillis, changeIndex));
        }
        lastChecks.put(newest.eventId(), new Check(nowMillis, changeIndex));
        return null;
    }
}
