package io.gridshed.client.operator;

import io.gridshed.cellstate.EventSteps;
import io.gridshed.files.format.Checks;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One step of an event's target. It lasts until the next step, or the event's end.
 *
 * @param targetMw 0 for a gap, in which nothing is shed
 */
public record TargetStep(Instant start, Double targetMw) {
    public TargetStep {
        Checks.checkPresent("start", start);
        Checks.checkPresent("target_mw", targetMw);
    }

    /** Checks the steps of a request. */
    public static void checkSteps(@Nullable List<TargetStep> steps) {
        if (steps == null) {
            return;
        }
        Checks.checkInput(
                !steps.isEmpty()
                        && steps.size() <= EventSteps.MAX_STEP_COUNT
                        && steps.stream().allMatch(Objects::nonNull),
                "steps must have 1 to %d elements, none of them null".formatted(EventSteps.MAX_STEP_COUNT));
        for (int index = 0; index < steps.size(); index++) {
            steps.get(index).checkStep(index == 0 ? null : steps.get(index - 1));
        }
    }

    /** Checks one step of a request. */
    public void checkStep(@Nullable TargetStep previous) {
        Checks.checkTime("start", start);
        if (targetMw != 0) {
            Checks.checkRange("target_mw", targetMw, EventRequest.MIN_TARGET_MW, EventRequest.MAX_TARGET_MW);
        }
        if (previous != null) {
            Checks.checkInput(
                    start.isAfter(previous.start),
                    "start=%s must be after the previous step's start=%s".formatted(start, previous.start));
        }
    }

    /** Returns the start of a last step of 0 MW, which is the event's end if the request gives no other. */
    public static Optional<Instant> findEnd(@Nullable List<TargetStep> steps) {
        return Optional.ofNullable(steps)
                .map(List::getLast)
                .filter(step -> step.targetMw == 0)
                .map(TargetStep::start);
    }
}
