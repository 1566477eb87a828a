package io.gridshed.center.events;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import io.gridshed.cellstate.ControlTiming;
import io.gridshed.centerstate.EventTable;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.server.task.TimedWaiter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiFunction;

/**
 * Selects the events that may still curtail a device. After the hard end, only the regions know whether a device has
 * missed a cancel or an earlier end. Without a region's answer, the event counts as unfinished. Thread-safe.
 */
final class UnfinishedEventFilter {
    /** Operators stop events from this list, so it must not wait for a region that is cut off. */
    private static final Duration ANSWER_TIMEOUT = Duration.ofMillis(300);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
    private static final int MAX_ANSWER_COUNT = 16_384;

    private record Key(String region, String eventId) {}

    private final TimedWaiter waiter;
    private final BiFunction<String, String, CompletableFuture<Boolean>> fetchIsFinished;

    /** An event that has finished in a region stays so, and a call in progress is shared. */
    private final Cache<Key, CompletableFuture<Boolean>> answers =
            CacheBuilder.newBuilder().maximumSize(MAX_ANSWER_COUNT).build();

    /** The events whose finish every region has confirmed, and which therefore need not be loaded. */
    private final Set<String> finishedEventIds = Collections.newSetFromMap(CacheBuilder.newBuilder()
            .maximumSize(MAX_ANSWER_COUNT)
            .<String, Boolean>build()
            .asMap());

    /** @param fetchIsFinished asks a region, the first argument, about an event, and does not block */
    UnfinishedEventFilter(TimedWaiter waiter, BiFunction<String, String, CompletableFuture<Boolean>> fetchIsFinished) {
        this.waiter = waiter;
        this.fetchIsFinished = fetchIsFinished;
    }

    /** Returns at least the events that {@link #filterEvents} would keep. It does not block. */
    List<EventRecord> listCandidates(EventTable events, long nowMillis) {
        return events.listEventIdsSince(nowMillis - ControlTiming.MAX_LEASE.toMillis()).stream()
                .filter(eventId -> !finishedEventIds.contains(eventId))
                .flatMap(eventId -> events.findEvent(eventId).stream())
                .toList();
    }

    List<EventRecord> filterEvents(List<EventRecord> events, long nowMillis) {
        var started = ImmutableListMultimap.<String, CompletableFuture<Boolean>>builder();
        for (EventRecord event : events) {
            if (!EventViews.isUnfinished(event, nowMillis) && EventViews.mayHaveLeases(event, nowMillis)) {
                for (String region : event.getSharesMap().keySet()) {
                    started.put(event.getEventId(), startCall(new Key(region, event.getEventId())));
                }
            }
        }
        ListMultimap<String, CompletableFuture<Boolean>> calls = started.build();
        awaitAnswers(calls.values());
        List<EventRecord> unfinished = new ArrayList<>();
        for (EventRecord event : events) {
            if (EventViews.isUnfinished(event, nowMillis)
                    || !calls.get(event.getEventId()).stream().allMatch(UnfinishedEventFilter::isFinished)) {
                unfinished.add(event);
            } else if (calls.containsKey(event.getEventId())) {
                finishedEventIds.add(event.getEventId());
            }
        }
        return unfinished;
    }

    private CompletableFuture<Boolean> startCall(Key key) {
        return answers.asMap()
                .compute(
                        key,
                        (_, call) -> call != null && (!call.isDone() || isFinished(call))
                                ? call
                                : fetchIsFinished.apply(key.region(), key.eventId()));
    }

    private void awaitAnswers(Collection<CompletableFuture<Boolean>> calls) {
        try {
            for (long pollCount = ANSWER_TIMEOUT.dividedBy(POLL_INTERVAL);
                    pollCount > 0 && !calls.stream().allMatch(Future::isDone);
                    pollCount--) {
                waiter.sleepFor(POLL_INTERVAL);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private static boolean isFinished(CompletableFuture<Boolean> call) {
        return call.state() == Future.State.SUCCESS && call.resultNow();
    }
}
