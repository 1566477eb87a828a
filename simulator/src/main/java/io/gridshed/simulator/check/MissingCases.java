package io.gridshed.simulator.check;

import com.google.common.collect.Range;
import io.gridshed.simulator.history.OperatorRecord;
import io.gridshed.simulator.history.RoundRecord;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;

/**
 * Says why a history has no case for a promise. It reads the requests, faults and rounds, and not the devices' rows, so a
 * history whose rows a checker cannot use has no such reason.
 */
final class MissingCases {
    private final RunFacts facts;
    private final Set<Promise> exercisedPromises = EnumSet.noneOf(Promise.class);

    MissingCases(RunFacts facts) {
        this.facts = facts;
        if (!facts.manifests.isEmpty() || facts.attempts.stream().anyMatch(MissingCases::isPublication)) {
            exercisedPromises.add(Promise.P8);
        }
        if (facts.attempts.stream().anyMatch(this::isSubmitDuringCut)) {
            exercisedPromises.add(Promise.P10);
        }
    }

    void addFindings(DeviceFindings findings) {
        if (findings.hasExemptedSelection()) {
            exercisedPromises.add(Promise.P6);
        }
    }

    void addRound(RoundRecord round) {
        EventFacts event = facts.findEvent(round.eventId());
        if (event == null || round.addedCount() == 0) {
            return;
        }
        // A command needs time to reach a device, and a scheduled one to take effect.
        long dueMicros = Math.max(round.committedMicros(), event.startMicros);
        long lastMicros = Math.min(facts.endMicros - RunFacts.RELEASE_TIMEOUT_MICROS, event.earliestEndMicros);
        if (dueMicros >= Math.min(lastMicros, event.cancelSentMicros)) {
            return;
        }
        exercisedPromises.addAll(Set.of(Promise.P1, Promise.P2, Promise.P3, Promise.P5, Promise.SCOPE));
        Range<Long> running = Range.closed(dueMicros, Math.min(lastMicros, event.cancelSentMicros));
        if (exercisedPromises.contains(Promise.P8)) {
            exercisedPromises.add(Promise.P7);
        }
        if (facts.faults.getCutOffPeriods(round.region()).contains(dueMicros)) {
            exercisedPromises.add(Promise.P9);
        }
        for (OperatorRecord attempt : facts.attempts) {
            if (attempt.outcome() != OperatorRecord.Outcome.ACKNOWLEDGED
                    || !running.contains(attempt.sentMicros())
                    || event.steps.getPossibleGaps().contains(attempt.sentMicros())) {
                continue;
            }
            if (attempt.action().equals(OperatorRecord.CANCEL_EVENT)
                    && event.eventId.equals(attempt.eventId())
                    && RunFacts.isEffectiveIn(attempt, round.region())) {
                exercisedPromises.add(Promise.P4);
            } else if (attempt.action().equals(OperatorRecord.SET_EXEMPTION)
                    && !exercisedPromises.contains(Promise.P6)
                    && !round.addedDeviceIds().isEmpty()
                    && round.addedDeviceIds().stream().anyMatch(Set.copyOf(attempt.deviceIds())::contains)) {
                exercisedPromises.add(Promise.P6);
            }
        }
    }

    /** Returns nothing if the run did what gives the check of {@code promise} its cases. */
    Optional<String> findReason(Promise promise) {
        return exercisedPromises.contains(promise)
                ? Optional.empty()
                : Optional.of(
                        switch (promise) {
                            case P1, P2, P3, P5, SCOPE -> "No running event selected a device before the last minute";
                            case P4 -> "No running event was cancelled before the last minute";
                            case P6 -> "No selected device was exempted before the last minute";
                            case P7 -> "No result of an event with devices was published";
                            case P8 -> "No result was published";
                            case P9 -> "No cut-off region selected a device";
                            case P10 -> "No event was submitted and answered while a region was cut off";
                        });
    }

    private static boolean isPublication(OperatorRecord attempt) {
        return attempt.action().equals(OperatorRecord.REQUEST_RESULTS) && RunFacts.isCommitted(attempt);
    }

    private boolean isSubmitDuringCut(OperatorRecord attempt) {
        return attempt.action().equals(OperatorRecord.SUBMIT_EVENT)
                && (RunFacts.isCommitted(attempt) || attempt.outcome() == OperatorRecord.Outcome.REFUSED)
                && facts.faults.getSites().stream()
                        .anyMatch(site -> facts.faults
                                .getCutOffPeriods(site)
                                .encloses(Range.closed(facts.getFirstSentMicros(attempt), attempt.receivedMicros())));
    }
}
