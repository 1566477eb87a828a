package io.gridshed.simulator.report;

import static java.util.Comparator.comparingLong;

import io.gridshed.simulator.history.OperatorRecord;
import io.gridshed.simulator.history.OperatorRecord.Outcome;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * All attempts of one submit, amend or cancel request.
 *
 * @param first the first attempt
 * @param answer the first attempt with a known outcome, or else the last one
 */
record RequestAttempts(OperatorRecord first, OperatorRecord answer) {
    private static final Set<String> EVENT_ACTIONS =
            Set.of(OperatorRecord.SUBMIT_EVENT, OperatorRecord.AMEND_EVENT, OperatorRecord.CANCEL_EVENT);

    /** Returns the requests in the order of their first attempts. */
    static List<RequestAttempts> groupAttempts(List<OperatorRecord> attempts) {
        Map<String, RequestAttempts> requests = new LinkedHashMap<>();
        attempts.stream()
                .filter(attempt -> EVENT_ACTIONS.contains(attempt.action()) && attempt.eventId() != null)
                .sorted(comparingLong(OperatorRecord::sentMicros))
                .forEach(attempt -> requests.merge(
                        attempt.requestId(),
                        new RequestAttempts(attempt, attempt),
                        (earlier, _) -> earlier.answer.outcome() == Outcome.UNKNOWN
                                ? new RequestAttempts(earlier.first, attempt)
                                : earlier));
        return List.copyOf(requests.values());
    }

    String getEventId() {
        return Objects.requireNonNull(first.eventId());
    }

    long getSentMicros() {
        return first.sentMicros();
    }

    boolean hasAction(String action) {
        return first.action().equals(action);
    }

    /** Returns false only for a refusal: a request with an unknown outcome may have taken effect. */
    boolean mayHaveEffect() {
        return answer.outcome() != Outcome.REFUSED;
    }
}
