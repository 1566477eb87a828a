package io.gridshed.simulator.check;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.gridshed.simulator.history.OperatorRecord;
import io.gridshed.simulator.history.OperatorRecord.RequestedStep;
import java.util.ArrayList;
import java.util.List;

/** When an event's requests ask for a shed. Times are in microseconds. */
final class StepFacts {
    /** The attempts of each submit and amend that was not refused. */
    private final List<List<OperatorRecord>> requests = new ArrayList<>();

    private final RangeSet<Long> possibleGaps = TreeRangeSet.create();

    void addRequest(List<OperatorRecord> request) {
        requests.add(request);
        possibleGaps.addAll(findRanges(request.getFirst(), /* isShed= */ false));
    }

    /** Returns the times at which any request has a step of 0. */
    RangeSet<Long> getPossibleGaps() {
        return possibleGaps;
    }

    /** Returns the times at which no request sheds that {@code regions} may follow from {@code timeMicros} on. */
    RangeSet<Long> findCertainGaps(List<String> regions, long timeMicros) {
        RangeSet<Long> gaps = TreeRangeSet.create(possibleGaps);
        for (List<OperatorRecord> request : gaps.isEmpty() ? List.<List<OperatorRecord>>of() : requests) {
            OperatorRecord first = request.getFirst();
            RangeSet<Long> sheds = findRanges(first, /* isShed= */ true);
            if (first.steps() == null
                    && (first.requestedEndMicros() != null || first.action().equals(OperatorRecord.SUBMIT_EVENT))) {
                // A constant target, or an end to which the last step is extended.
                sheds.add(Range.atLeast(first.sentMicros()));
            }
            for (List<OperatorRecord> amend : requests) {
                List<RequestedStep> steps = amend.getFirst().steps();
                if (steps != null
                        && request.stream()
                                .anyMatch(attempt -> RunFacts.isCommitted(attempt)
                                        && attempt.receivedMicros()
                                                < amend.getFirst().sentMicros())) {
                    amend.stream()
                            .filter(attempt -> attempt.receivedMicros() < timeMicros
                                    && regions.stream().allMatch(region -> RunFacts.isEffectiveIn(attempt, region)))
                            .forEach(attempt -> sheds.remove(Range.atLeast(Math.max(
                                    attempt.receivedMicros(), steps.getFirst().startMicros()))));
                }
            }
            gaps.removeAll(sheds);
        }
        return gaps;
    }

    private static RangeSet<Long> findRanges(OperatorRecord attempt, boolean isShed) {
        RangeSet<Long> ranges = TreeRangeSet.create();
        for (RequestedStep step : requireNonNullElse(attempt.steps(), List.<RequestedStep>of())) {
            ranges.remove(Range.atLeast(step.startMicros()));
            if ((step.targetMegawatts() > 0) == isShed) {
                ranges.add(Range.closedOpen(step.startMicros(), RunFacts.NEVER));
            }
        }
        return ranges;
    }
}
