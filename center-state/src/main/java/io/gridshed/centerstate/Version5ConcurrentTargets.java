package io.gridshed.centerstate;

import com.google.common.collect.Iterables;
import io.gridshed.proto.cell.EventStep;
import io.gridshed.proto.center.EventRecord;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The rule of {@link ApprovalThreshold} for entries of format version 5, which must replay unchanged. */
final class Version5ConcurrentTargets {
    private Version5ConcurrentTargets() {}

    /** Returns the highest sum at a time at which {@code revised} asks for more than its present revision, or else 0. */
    static long computeRaisedWatts(EventTable events, EventRecord revised, long nowMillis) {
        Optional<EventRecord> current =
                events.findEvent(revised.getEventId()).filter(event -> !isWidened(event, revised));
        List<EventRecord> concurrent = Stream.concat(
                        Stream.of(revised),
                        events.listUnsealedEvents().stream()
                                .filter(event -> !event.getIsCancelled()
                                        && !EventTable.isCancelledInEveryRegion(event)
                                        && !event.getEventId().equals(revised.getEventId())))
                .toList();
        LongPredicate isRaised = timeMillis -> current.isEmpty()
                ? getWatts(revised, timeMillis) > 0
                : nowMillis <= timeMillis
                        && timeMillis < revised.getEndMillis()
                        && getWatts(revised, timeMillis) > getWatts(current.get(), timeMillis);
        return Stream.concat(concurrent.stream(), current.stream())
                .flatMapToLong(event -> LongStream.concat(
                        LongStream.of(nowMillis, getBeginMillis(event)),
                        event.getStepsList().stream().mapToLong(EventStep::getStartMillis)))
                .distinct()
                .filter(isRaised)
                .map(timeMillis -> concurrent.stream()
                        .mapToLong(event -> getWatts(event, timeMillis))
                        .sum())
                .max()
                .orElse(0);
    }

    /** Returns whether the amend can reach further homes or times, or act more strongly. It then counts as a new event. */
    private static boolean isWidened(EventRecord current, EventRecord revised) {
        return getBeginMillis(revised) < getBeginMillis(current)
                || revised.getEndMillis() > current.getEndMillis()
                || EventTable.computeScheduledHardEndMillis(revised) > EventTable.computeScheduledHardEndMillis(current)
                || revised.getPrecoolMillis() > current.getPrecoolMillis()
                || revised.getCommandLimitPercent() > current.getCommandLimitPercent()
                || !revised.getActions().equals(current.getActions())
                || !revised.getScope().equals(current.getScope())
                || !revised.getNamedRegionsList().equals(current.getNamedRegionsList());
    }

    private static long getWatts(EventRecord event, long timeMillis) {
        if (timeMillis < getBeginMillis(event) || timeMillis >= EventTable.computeScheduledHardEndMillis(event)) {
            return 0;
        }
        List<EventStep> steps = EventSchedules.listSteps(event);
        return Iterables.tryFind(steps, step -> timeMillis < step.getEndMillis())
                .or(steps.getLast())
                .getWatts();
    }

    private static long getBeginMillis(EventRecord event) {
        return event.getStartMillis() - event.getRampInMillis();
    }
}
