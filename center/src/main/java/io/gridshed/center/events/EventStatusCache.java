package io.gridshed.center.events;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.gridshed.center.reconciliation.CellLink;
import io.gridshed.proto.center.CellRecord;
import io.gridshed.registry.time.TimeSource;
import io.gridshed.server.cell.proto.RegionEventStatus;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The regions' last answers about each event, for callers that poll and accept an age. Each hit starts the call whose
 * answer serves the next one, so an event that nobody polls costs nothing. Thread-safe.
 */
final class EventStatusCache {
    private static final int MAX_ENTRY_COUNT = 4096;

    private final TimeSource timeSource;
    private final LoadingCache<Key, Entry> entries =
            CacheBuilder.newBuilder().maximumSize(MAX_ENTRY_COUNT).build(CacheLoader.from(Entry::new));

    /** @param age zero if the region answered after the caller had asked */
    record AgedStatus(RegionEventStatus status, Duration age) {}

    private record Key(String region, String cellId, String eventId) {}

    private record Answer(RegionEventStatus status, long sentNanos) {}

    private static final class Entry {
        final AtomicBoolean isRefreshing = new AtomicBoolean();
        volatile @Nullable Answer answer;
    }

    EventStatusCache(TimeSource timeSource) {
        this.timeSource = timeSource;
    }

    /**
     * Returns a status with the rounds that follow {@code afterRound}. It is at most {@code maxAge} old, and includes
     * every change that the center has acknowledged.
     *
     * @param cell read after a barrier
     */
    CompletableFuture<AgedStatus> getStatus(
            CellLink link, CellRecord cell, String eventId, int afterRound, Duration maxAge) {
        if (maxAge.isZero()) {
            return link.fetchEventStatus(eventId, afterRound).thenApply(status -> new AgedStatus(status, maxAge));
        }
        Entry entry = entries.getUnchecked(new Key(link.getRegion(), cell.getCellId(), eventId));
        Answer answer = entry.answer;
        if (answer != null && answer.status().getAppliedIndex() >= cell.getConfirmedLogIndex()) {
            Duration age = Duration.ofNanos(timeSource.getMonotonicNanos() - answer.sentNanos());
            if (age.compareTo(maxAge) <= 0) {
                if (entry.isRefreshing.compareAndSet(false, true)) {
                    var _ = refreshEntry(entry, link, eventId).whenComplete((_, _) -> entry.isRefreshing.set(false));
                }
                return CompletableFuture.completedFuture(new AgedStatus(skipRounds(answer.status(), afterRound), age));
            }
        }
        return refreshEntry(entry, link, eventId)
                .thenApply(status -> new AgedStatus(skipRounds(status, afterRound), Duration.ZERO));
    }

    private CompletableFuture<RegionEventStatus> refreshEntry(Entry entry, CellLink link, String eventId) {
        long sentNanos = timeSource.getMonotonicNanos();
        return link.fetchEventStatus(eventId, 0).thenApply(status -> {
            entry.answer = new Answer(status, sentNanos);
            return status;
        });
    }

    private static RegionEventStatus skipRounds(RegionEventStatus status, int roundCount) {
        return status.toBuilder()
                .clearRounds()
                .addAllRounds(status.getRoundsList().stream().skip(roundCount).toList())
                .build();
    }
}
