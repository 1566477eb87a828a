package io.gridshed.dispatch;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.EventPriorities;
import io.gridshed.cellstate.EventScopes;
import io.gridshed.proto.cell.EventSpec;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;

/**
 * Decides which due round starts next: emergencies first, then new and amended events, then in order of arrival and
 * priority. Each operation costs time logarithmic in the events. Thread-safe.
 *
 * <p>Rounds run concurrently only if their scopes are disjoint, since they would otherwise choose the same devices. The
 * exception is an <i>urgent</i> round, that of a new or amended emergency. It starts beside the routine rounds in
 * progress, and no further one starts until it has finished.
 */
public final class RoundQueue {
    /** Applies to routine and to urgent rounds separately. A round mostly waits for other nodes and for its commit. */
    static final int MAX_CONCURRENT_COUNT = 4;

    private static final Comparator<Request> START_ORDER = Comparator.comparing(
                    (Request request) -> !EventPriorities.isEmergency(request.spec()))
            .thenComparing(request -> !request.isChanged())
            .thenComparingLong(Request::arrivalMillis)
            .thenComparingInt(request -> -request.spec().getPriority())
            .thenComparing(request -> request.spec().getEventId());

    private final NavigableSet<Request> waiting = new TreeSet<>(START_ORDER);
    private final Map<String, Request> waitingByEventId = new HashMap<>();
    private final Map<String, Request> runningByEventId = new HashMap<>();

    private record Request(EventSpec spec, boolean isChanged, long arrivalMillis) {
        boolean isUrgent() {
            return isChanged && EventPriorities.isEmergency(spec);
        }
    }

    /** Returns whether {@code event} is running, and its newest revision or step has had no round. */
    public static boolean isChanged(CellEvent event) {
        return event.isRunning()
                && (event.rounds().isEmpty()
                        || event.rounds().getLast().eventRevision()
                                != event.getSpec().getRevision()
                        || event.rounds().getLast().change().logIndex()
                                < event.getSpec().getPosition().getStepLogIndex());
    }

    /** Requests a round, unless one for this revision of the event is waiting or running. */
    public synchronized void requestRound(CellEvent event, long nowMillis) {
        String eventId = event.getEventId();
        Request known = waitingByEventId.getOrDefault(eventId, runningByEventId.get(eventId));
        if (known == null || known.spec().getRevision() < event.getSpec().getRevision()) {
            var request = new Request(event.getSpec(), isChanged(event), nowMillis);
            Optional.ofNullable(waitingByEventId.put(eventId, request)).ifPresent(waiting::remove);
            waiting.add(request);
        }
    }

    /** Returns the event whose round starts now, if any. The caller must call {@link #finishRound} for it. */
    public synchronized Optional<String> startNextRound() {
        if (waiting.isEmpty() || !canStart(waiting.first())) {
            return Optional.empty();
        }
        Request request = waiting.removeFirst();
        String eventId = request.spec().getEventId();
        waitingByEventId.remove(eventId);
        runningByEventId.put(eventId, request);
        return Optional.of(eventId);
    }

    public synchronized void finishRound(String eventId) {
        runningByEventId.remove(eventId);
    }

    private boolean canStart(Request request) {
        List<Request> competing = runningByEventId.values().stream()
                .filter(running -> running.isUrgent() || !request.isUrgent())
                .toList();
        return !runningByEventId.containsKey(request.spec().getEventId())
                && competing.size() < MAX_CONCURRENT_COUNT
                && competing.stream()
                        .allMatch(running -> running.isUrgent() == request.isUrgent()
                                && EventScopes.areDisjoint(
                                        running.spec().getScope(),
                                        request.spec().getScope()));
    }
}
