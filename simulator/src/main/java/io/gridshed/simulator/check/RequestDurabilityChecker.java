package io.gridshed.simulator.check;

import io.gridshed.simulator.history.OperatorRecord;
import io.gridshed.simulator.history.RoundRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * P3: nothing after a response contradicts it. A replay is not refused, later responses and rounds build on its
 * revision, a cancelled event takes no amend and adds no device, and an acknowledged event runs.
 */
final class RequestDurabilityChecker extends PromiseChecker {
    /** How long an event must have been due before the absence of any trace of it counts as its loss. */
    private static final long START_TIMEOUT_MICROS = 60 * RunFacts.MICROS_PER_SECOND;

    private final Set<String> startedEventIds = new HashSet<>();

    RequestDurabilityChecker(RunFacts facts) {
        super(Promise.P3, facts);
    }

    @Override
    void checkRound(RoundRecord round) {
        startedEventIds.add(round.eventId());
        EventFacts event = facts.findEvent(round.eventId());
        if (event == null) {
            return;
        }
        for (OperatorRecord attempt : event.committedAttempts) {
            if (!RunFacts.isEffectiveIn(attempt, round.region())
                    || attempt.receivedMicros() + RunFacts.SERVER_SKEW_MICROS >= round.committedMicros()) {
                continue;
            }
            Long revision = attempt.eventRevision();
            if (attempt.action().equals(OperatorRecord.CANCEL_EVENT)) {
                checkCase(
                        round.addedCount() == 0,
                        () -> describeRound(round) + ": adds devices after " + describeAttempt(attempt));
            } else if (revision != null) {
                checkCase(
                        round.eventRevision() >= revision,
                        () -> "%s: uses event_revision=%d after %s"
                                .formatted(describeRound(round), round.eventRevision(), describeAttempt(attempt)));
            }
        }
    }

    @Override
    void finishRun(DeviceFindings findings) {
        startedEventIds.addAll(findings.commandedEventIds());
        for (EventFacts event : facts.events.values()) {
            for (OperatorRecord earlier : event.committedAttempts) {
                checkReplays(earlier);
                event.committedAttempts.stream()
                        .filter(later -> facts.getFirstSentMicros(later) > earlier.receivedMicros())
                        .forEach(later -> checkSuccessor(earlier, later));
                if (earlier.action().equals(OperatorRecord.SUBMIT_EVENT)) {
                    checkStarted(event, earlier);
                }
            }
        }
    }

    private void checkReplays(OperatorRecord attempt) {
        for (OperatorRecord replay : facts.attemptsByRequestId.get(attempt.requestId())) {
            if (replay.sentMicros() > attempt.receivedMicros()) {
                checkCase(
                        replay.outcome() != OperatorRecord.Outcome.REFUSED
                                || RunFacts.isOvertakenAmend(attempt, replay),
                        () -> "the replay at sent_us=" + replay.sentMicros() + " was refused after "
                                + describeAttempt(attempt));
            }
        }
    }

    /** A cancel at a region's own API concerns that region alone, and shows that region's revision. */
    private void checkSuccessor(OperatorRecord earlier, OperatorRecord later) {
        if (later.action().equals(OperatorRecord.CANCEL_EVENT)) {
            return;
        }
        Long earlierRevision = earlier.eventRevision();
        Long laterRevision = later.eventRevision();
        if (earlier.action().equals(OperatorRecord.CANCEL_EVENT)) {
            List<String> regions = later.effectiveRegions();
            checkCase(
                    regions.isEmpty() || !earlier.effectiveRegions().containsAll(regions),
                    () -> describeAttempt(later) + " took effect after " + describeAttempt(earlier));
        } else if (earlierRevision != null && laterRevision != null) {
            checkCase(
                    laterRevision > earlierRevision,
                    () -> describeAttempt(later) + " does not build on " + describeAttempt(earlier));
        }
    }

    private void checkStarted(EventFacts event, OperatorRecord submit) {
        Long startMicros = submit.startMicros();
        long dueMicros = Math.max(submit.receivedMicros(), startMicros == null ? 0 : startMicros);
        boolean hadTime = dueMicros + START_TIMEOUT_MICROS <= Math.min(facts.endMicros, event.getRunningUntilMicros())
                && submit.effectiveRegions().stream()
                        .anyMatch(region -> facts.faults.canServe(region, dueMicros, dueMicros + START_TIMEOUT_MICROS));
        if (hadTime || startedEventIds.contains(event.eventId)) {
            checkCase(
                    startedEventIds.contains(event.eventId),
                    () -> "no round and no command followed " + describeAttempt(submit));
        }
    }
}
