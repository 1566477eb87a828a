package io.gridshed.simulator.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Range;
import io.gridshed.simulator.history.OperatorRecord;
import io.gridshed.simulator.history.OperatorRecord.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the operator's requests and their responses establish about one event. Times are {@link RunFacts#NEVER} if unset. */
final class EventFacts {
    final String eventId;

    /** The committed attempts of submits, amends and cancels, in the order in which they were sent. */
    final List<OperatorRecord> committedAttempts = new ArrayList<>();

    final Set<String> refusedRegions = new HashSet<>();
    final StepFacts steps = new StepFacts();
    boolean hasRefusedSubmit;

    /** The first send of a submit that was not refused, and so may have taken effect. */
    long submitSentMicros = RunFacts.NEVER;

    long cancelSentMicros = RunFacts.NEVER;
    long startMicros = RunFacts.NEVER;

    /** The earliest end in any response. */
    long earliestEndMicros = RunFacts.NEVER;

    /** The latest hard end that the event may ever have had. */
    private long latestHardEndMicros = Long.MIN_VALUE;

    @Nullable
    String scopeRegion;

    @Nullable
    String scopeFeeder;

    @Nullable
    String scopeSubstation;

    /** All regions of the event, or none if no acknowledged submit or cancel has named them. */
    private final Set<String> eventRegions = new HashSet<>();

    private final Map<String, Long> cancelMicrosByRegion = new HashMap<>();
    private final Map<String, Long> sentMicrosByCancelId = new HashMap<>();

    /** The attempts of each request that names an end and was not refused. */
    private final List<List<OperatorRecord>> endRequests = new ArrayList<>();

    long maxRestoreWindowMicros;

    EventFacts(String eventId) {
        this.eventId = eventId;
    }

    /** {@code request} holds all attempts with the same request identifier. */
    void addAttempt(OperatorRecord attempt, List<OperatorRecord> request) {
        boolean isCommitted = request.stream().anyMatch(RunFacts::isCommitted);
        boolean isRefused = !isCommitted && request.stream().anyMatch(other -> other.outcome() == Outcome.REFUSED);
        if (isRefused) {
            hasRefusedSubmit |= attempt.action().equals(OperatorRecord.SUBMIT_EVENT);
            return;
        }
        if (attempt.requestedEndMicros() != null && attempt.equals(request.getFirst())) {
            endRequests.add(request);
        }
        switch (attempt.action()) {
            case OperatorRecord.SUBMIT_EVENT -> {
                addSubmit(attempt);
                addSchedule(attempt, isCommitted);
            }
            case OperatorRecord.AMEND_EVENT -> addSchedule(attempt, isCommitted);
            case OperatorRecord.CANCEL_EVENT -> addCancel(attempt);
            default -> {
                return;
            }
        }
        if (attempt.equals(request.getFirst()) && !attempt.action().equals(OperatorRecord.CANCEL_EVENT)) {
            steps.addRequest(request);
        }
        if (RunFacts.isCommitted(attempt)) {
            committedAttempts.add(attempt);
        }
        if (attempt.outcome() == Outcome.ACKNOWLEDGED && !attempt.action().equals(OperatorRecord.AMEND_EVENT)) {
            eventRegions.addAll(attempt.effectiveRegions());
        }
    }

    boolean mayBeAccepted() {
        return submitSentMicros != RunFacts.NEVER;
    }

    /** Returns when a cancel had been acknowledged for all of {@code regions} that the event runs in. */
    long getCancelAcknowledgedMicros(List<String> regions) {
        return regions.stream()
                .filter(region -> eventRegions.isEmpty() || eventRegions.contains(region))
                .mapToLong(region -> cancelMicrosByRegion.getOrDefault(region, RunFacts.NEVER))
                .max()
                .orElse(RunFacts.NEVER);
    }

    /**
     * Returns the acknowledged hard end for a device that has applied {@code releaseCount} releases of this event, or
     * {@link RunFacts#NEVER}. Until it has one for each cancel, it may hold the ramp of the first, which a response shows only if
     * it precedes the other cancels.
     */
    long findCancelHardEndMicros(List<String> regions, int releaseCount) {
        return committedAttempts.stream()
                .filter(attempt -> sentMicrosByCancelId.containsKey(attempt.requestId())
                        && (releaseCount >= sentMicrosByCancelId.size() || precedesOtherCancels(attempt))
                        && attempt.effectiveRegions().containsAll(regions))
                .mapToLong(attempt -> resolveTime(attempt.hardEndMicros()))
                .min()
                .orElse(RunFacts.NEVER);
    }

    private boolean precedesOtherCancels(OperatorRecord attempt) {
        return sentMicrosByCancelId.entrySet().stream()
                .allMatch(cancel ->
                        cancel.getKey().equals(attempt.requestId()) || cancel.getValue() > attempt.receivedMicros());
    }

    /** Returns the latest hard end that {@code regions} may know from {@code timeMicros} on. */
    long findHardEndMicros(List<String> regions, long timeMicros) {
        if (endRequests.size() < 2 || latestHardEndMicros == RunFacts.NEVER) {
            return latestHardEndMicros;
        }
        long lastSentMicros = endRequests.stream()
                .filter(request -> request.stream()
                        .anyMatch(attempt -> attempt.receivedMicros() < timeMicros
                                && regions.stream().allMatch(region -> RunFacts.isEffectiveIn(attempt, region))))
                .mapToLong(request -> request.getFirst().sentMicros())
                .max()
                .orElse(0);
        return lastSentMicros == 0
                ? latestHardEndMicros
                : endRequests.stream()
                        .filter(request -> request.stream()
                                .noneMatch(attempt ->
                                        RunFacts.isCommitted(attempt) && attempt.receivedMicros() < lastSentMicros))
                        .mapToLong(request ->
                                resolveTime(request.getFirst().requestedEndMicros()) + maxRestoreWindowMicros)
                        .map(micros -> Math.min(micros, latestHardEndMicros))
                        .max()
                        .orElseThrow();
    }

    /** Returns whether a period lies in a gap, or between the request that postponed the event and the new start. */
    boolean mayBePaused(long fromMicros, long toMicros) {
        return steps.getPossibleGaps().encloses(Range.closedOpen(fromMicros, toMicros))
                || committedAttempts.stream()
                        .anyMatch(attempt -> attempt.startMicros() != null
                                && resolveTime(attempt.startMicros()) > startMicros
                                && resolveTime(attempt.startMicros()) >= toMicros
                                && attempt.sentMicros() - RunFacts.SERVER_SKEW_MICROS <= fromMicros);
    }

    /** Returns until when the event is certain to be running. */
    long getRunningUntilMicros() {
        return Math.min(earliestEndMicros, cancelSentMicros);
    }

    private void addSubmit(OperatorRecord attempt) {
        submitSentMicros = Math.min(submitSentMicros, attempt.sentMicros());
        refusedRegions.addAll(attempt.refusedRegions());
        JsonNode scope = attempt.scope();
        if (scope != null) {
            scopeRegion = scope.path("region").textValue();
            scopeFeeder = scope.path("feeder").textValue();
            scopeSubstation = scope.path("substation").textValue();
        }
    }

    private void addSchedule(OperatorRecord attempt, boolean isRequestCommitted) {
        if (RunFacts.isCommitted(attempt)) {
            startMicros = Math.min(startMicros, resolveTime(attempt.startMicros()));
            earliestEndMicros = Math.min(earliestEndMicros, resolveTime(attempt.endMicros()));
            latestHardEndMicros = Math.max(latestHardEndMicros, resolveTime(attempt.hardEndMicros()));
            addRequestedEnd(attempt);
        } else if (!isRequestCommitted) {
            // The outcome stayed unknown, so the end may have moved to any time from then on.
            earliestEndMicros = Math.min(earliestEndMicros, attempt.sentMicros());
            latestHardEndMicros = RunFacts.NEVER;
        }
    }

    /** A response shows the event's present state, in which a later cancel or amend may have replaced the request's end. */
    private void addRequestedEnd(OperatorRecord attempt) {
        Long endMicros = attempt.requestedEndMicros() == null ? attempt.endMicros() : attempt.requestedEndMicros();
        Long windowSeconds = attempt.restoreWindowSeconds();
        if (endMicros != null && windowSeconds != null) {
            maxRestoreWindowMicros = Math.max(maxRestoreWindowMicros, windowSeconds * RunFacts.MICROS_PER_SECOND);
            latestHardEndMicros = Math.max(latestHardEndMicros, endMicros + windowSeconds * RunFacts.MICROS_PER_SECOND);
        }
    }

    private void addCancel(OperatorRecord attempt) {
        sentMicrosByCancelId.merge(attempt.requestId(), attempt.sentMicros(), Math::min);
        cancelSentMicros = Math.min(cancelSentMicros, attempt.sentMicros());
        if (RunFacts.isCommitted(attempt)) {
            attempt.effectiveRegions()
                    .forEach(region -> cancelMicrosByRegion.merge(region, attempt.receivedMicros(), Math::min));
        }
    }

    private static long resolveTime(@Nullable Long micros) {
        return micros == null ? RunFacts.NEVER : micros;
    }
}
