package io.gridshed.region.results;

import com.google.common.collect.Iterables;
import io.gridshed.api.task.TaskRunner;
import io.gridshed.core.readings.ReadingSource;
import io.gridshed.core.region.RegionEvent;
import io.gridshed.core.results.EventWindow;
import io.gridshed.core.results.RegionalManifest;
import io.gridshed.core.results.ResultSettings;
import io.gridshed.core.results.ResultStage;
import io.gridshed.region.control.ControlPlane;
import java.util.HashMap;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/**
 * Drives the life cycle of results: a provisional version after the event, a version for each batch of late data, and
 * a final version. Its own state only saves work, so a new leader needs none of it. Not thread-safe.
 */
final class VersionScheduler {
    static final String TASK_NAME = "result-scheduling";

    private static final long RETRY_DELAY_MILLIS = 30_000;

    /** The last search for late data, which covered the readings log up to {@code readingsIndex}. */
    private record Check(long timeMillis, long readingsIndex) {}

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
        for (RegionEvent event : control.getState().getEvents()) {
            if (event.isRunning()
                    || store.isClosed(event.getEventId())
                    || !publisher.canPublish()
                    || publisher.hasLostVersions(event.getEventId())) {
                continue;
            }
            long nowMillis = control.getRegionTimeMillis();
            if (nowMillis < retryMillis.getOrDefault(event.getEventId(), 0L)) {
                continue;
            }
            if (!tasks.runGuarded(TASK_NAME, () -> publishIfDue(event, nowMillis))) {
                retryMillis.put(event.getEventId(), nowMillis + RETRY_DELAY_MILLIS);
            }
        }
    }

    private void publishIfDue(RegionEvent event, long nowMillis) {
        String eventId = event.getEventId();
        long elapsedMillis = nowMillis
                - EventWindow.computeWindow(event, source.getIntervalSeconds()).endMillis();
        PublishedVersion newest = Iterables.getLast(store.getVersions(eventId), null);
        if (newest == null) {
            if (elapsedMillis >= settings.provisionalDelayS() * 1000L) {
                publisher.publishVersion(eventId, null, "The event has ended");
            }
        } else if (newest.getManifest().stage() == ResultStage.PROVISIONAL
                && elapsedMillis >= settings.finalDelayS() * 1000L) {
            publisher.publishVersion(eventId, null, "The period for buffered readings has ended");
        } else if (sharesIntervalsWithNewerMethod(event, newest.getManifest())) {
            publisher.publishVersion(eventId, null, "An event that shares devices with this one has a newer result");
        } else {
            publishLateData(newest.getManifest(), nowMillis);
        }
    }

    /** Method versions divide shared intervals differently, so a mix of them could credit one interval to two events. */
    private boolean sharesIntervalsWithNewerMethod(RegionEvent event, RegionalManifest newest) {
        if (!newest.parameters().usesFirstMethodVersion()) {
            return false;
        }
        EventWindow window = EventWindow.computeWindow(event, source.getIntervalSeconds());
        return control.getState().getEvents().stream().anyMatch(other -> {
            PublishedVersion version = Iterables.getLast(store.getVersions(other.getEventId()), null);
            return version != null
                    && !version.getManifest().parameters().usesFirstMethodVersion()
                    && window.overlapsWindow(version.getManifest().parameters())
                    && RoaringBitmap.intersects(event.selectedDevices(), other.selectedDevices());
        });
    }

    private void publishLateData(RegionalManifest newest, long nowMillis) {
        Check lastCheck = lastChecks.getOrDefault(newest.eventId(), new Check(0, 0));
        long lastMillis = Math.max(lastCheck.timeMillis, newest.publishedAt().toEpochMilli());
        // A version that was requested early lacks readings, and must not postpone the regular first one by an hour.
        long provisionalMillis = newest.parameters()
                .windowEnd()
                .plusSeconds(settings.provisionalDelayS())
                .toEpochMilli();
        boolean isProvisionalDue = lastMillis < provisionalMillis && nowMillis >= provisionalMillis;
        if (!isProvisionalDue && nowMillis - lastMillis < settings.restatementIntervalS() * 1000L) {
            return;
        }
        long changeIndex = StoredReadings.listInputRanges(newest.parameters()).stream()
                .mapToLong(range -> source.getLastChangeIndex(range.getStartMillis(), range.getEndMillis()))
                .max()
                .orElse(0);
        if (changeIndex > Math.max(lastCheck.readingsIndex, newest.cut().readingsIndex())) {
            publisher.publishVersion(newest.eventId(), null, "Late or corrected readings have arrived");
        }
        lastChecks.put(newest.eventId(), new Check(nowMillis, changeIndex));
    }
}
