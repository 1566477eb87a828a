package io.gridshed.center.openadr;

import io.gridshed.core.center.EventGuards;
import io.gridshed.core.center.proto.EventLinkOrBuilder;
import io.gridshed.core.center.proto.EventRecord;
import io.gridshed.core.center.proto.GuardLimits;
import io.gridshed.core.center.proto.TargetStep;
import java.util.List;

/** Guards the highest remaining step and the longest occurrence of a revision, since nobody could be asked later. */
final class StepGuards {
    private StepGuards() {}

    /** The highest target and the longest occurrence that an OpenADR event has yet to dispatch. */
    record Extent(long watts, long durationMillis) {
        static final Extent NONE = new Extent(0, 0);
    }

    /** @param dispatchStartMillis the start of the dispatch event that ends at the occurrence end of {@code link} */
    static Extent measureExtent(EventLinkOrBuilder link, long dispatchStartMillis, long nowMillis) {
        List<TargetStep> steps = link.getStepsList().stream()
                .filter(step -> nowMillis < step.getEndMillis())
                .toList();
        long durationMillis = 0;
        long occurrenceStartMillis = dispatchStartMillis;
        long previousEndMillis = link.getOccurrenceEndMillis();
        for (TargetStep step : steps) {
            if (previousEndMillis < step.getStartMillis()) {
                occurrenceStartMillis = step.getStartMillis();
            }
            previousEndMillis = Math.max(previousEndMillis, step.getEndMillis());
            durationMillis = Math.max(durationMillis, step.getEndMillis() - occurrenceStartMillis);
        }
        return new Extent(steps.stream().mapToLong(TargetStep::getWatts).max().orElse(0), durationMillis);
    }

    /** Guards only what {@code requested} raises above {@code accepted}, so a reduction or a postponement passes. */
    static List<String> findWarnings(EventRecord quoted, Extent requested, Extent accepted, GuardLimits limits) {
        return EventGuards.findWarnings(
                quoted.toBuilder()
                        .setTargetWatts(requested.watts() > accepted.watts() ? requested.watts() : 0)
                        .setStartMillis(0)
                        .setEndMillis(
                                requested.durationMillis() > accepted.durationMillis() ? requested.durationMillis() : 0)
                        .build(),
                limits);
    }
}
