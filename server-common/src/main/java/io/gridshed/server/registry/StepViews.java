package io.gridshed.server.registry;

import io.gridshed.cellstate.EventSteps;
import io.gridshed.client.operator.TargetStep;
import io.gridshed.proto.cell.EventStep;
import java.time.Instant;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts between stored steps and those of the operator API. */
public final class StepViews {
    private StepViews() {}

    /** Returns contiguous steps. The last one has no length, until it is extended to the event's end. */
    public static List<EventStep> parseSteps(List<TargetStep> steps) {
        return IntStream.range(0, steps.size())
                .mapToObj(index -> EventSteps.createStep(
                        steps.get(index).start().toEpochMilli(),
                        steps.get(Math.min(index + 1, steps.size() - 1)).start().toEpochMilli(),
                        RegionViews.toWatts(steps.get(index).targetMw())))
                .toList();
    }

    /** Returns null if there are no steps. */
    public static @Nullable List<TargetStep> describeSteps(List<EventStep> steps, ToLongFunction<EventStep> getWatts) {
        return steps.isEmpty()
                ? null
                : steps.stream()
                        .map(step -> new TargetStep(
                                Instant.ofEpochMilli(step.getStartMillis()),
                                RegionViews.toMegawatts(getWatts.applyAsLong(step))))
                        .toList();
    }
}
