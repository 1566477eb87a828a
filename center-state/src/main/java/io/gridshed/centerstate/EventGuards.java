package io.gridshed.centerstate;

import io.gridshed.cellstate.EventScopes;
import io.gridshed.cellstate.EventSteps;
import io.gridshed.proto.center.AmendEvent;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.GuardLimits;
import io.gridshed.proto.center.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Finds the values of an event that are more likely a typing error than an intention. */
public final class EventGuards {
    private EventGuards() {}

    /** Returns one sentence per exceeded limit. */
    public static List<String> findWarnings(EventRecord event, GuardLimits limits) {
        return Stream.concat(checkTarget(event, limits).stream(), checkDuration(event, limits).stream())
                .toList();
    }

    /** Guards only what an amend raises or moves to other devices, so that reducing a confirmed event needs no confirmation. */
    static List<String> findWarnings(EventRecord current, EventRecord amended, GuardLimits limits) {
        List<String> warnings = new ArrayList<>();
        if (amended.getTargetWatts() > current.getTargetWatts() || hasDisjointScope(current, amended)) {
            checkTarget(amended, limits).ifPresent(warnings::add);
        }
        if (EventSchedules.computeLongestShedMillis(amended) > EventSchedules.computeLongestShedMillis(current)) {
            checkDuration(amended, limits).ifPresent(warnings::add);
        }
        return warnings;
    }

    /** Returns the start that {@code amend} gives to a shed that {@code current} has not begun, if it gives one. */
    public static OptionalLong findRequestedStart(EventRecord current, AmendEvent amend, long nowMillis) {
        if (amend.hasStartMillis()) {
            // A request may repeat the event's start, which changes nothing however long ago it was.
            return amend.getStartMillis() == current.getStartMillis()
                    ? OptionalLong.empty()
                    : OptionalLong.of(amend.getStartMillis());
        }
        if (amend.getStepsCount() == 0 || EventSchedules.getTargetWatts(current, nowMillis) > 0) {
            return OptionalLong.empty();
        }
        // In a gap, the steps may repeat the occurrences that are over.
        return EventSteps.listOccurrences(
                        EventAmendment.previewAmend(current, amend, nowMillis).getStepsList(),
                        nowMillis < current.getStartMillis() ? Long.MIN_VALUE : nowMillis)
                .stream()
                .mapToLong(occurrence ->
                        Math.max(occurrence.getStartMillis(), amend.getSteps(0).getStartMillis()))
                .findFirst();
    }

    /** Returns true only if {@code outer} names every part of the scope of {@code inner}. */
    public static boolean hasScopeWithin(EventRecord inner, EventRecord outer) {
        return EventScopes.isWithin(inner.getScope(), outer.getScope())
                && EventScopes.isSubset(inner.getNamedRegionsList(), outer.getNamedRegionsList());
    }

    /** Returns true only if no device is in the scope of both events. */
    static boolean hasDisjointScope(EventRecord first, EventRecord second) {
        return EventScopes.excludeEachOther(first.getNamedRegionsList(), second.getNamedRegionsList())
                || EventScopes.areDisjoint(first.getScope(), second.getScope());
    }

    private static Optional<String> checkTarget(EventRecord event, GuardLimits limits) {
        double capacityWatts =
                event.hasSustainedCapacityWatts() ? event.getSustainedCapacityWatts() : event.getQuotedCapacityWatts();
        if (event.getTargetWatts()
                <= limits.getMaxCapacityFactor() * (capacityWatts + event.getUnreportedRatedWatts())) {
            return Optional.empty();
        }
        return Optional.of(String.format(
                Locale.ROOT,
                "target_mw=%.3f is more than %.1f times the capacity of %.3f MW.",
                event.getTargetWatts() / 1e6,
                limits.getMaxCapacityFactor(),
                capacityWatts / 1e6));
    }

    private static Optional<String> checkDuration(EventRecord event, GuardLimits limits) {
        long durationMillis = EventSchedules.computeLongestShedMillis(event);
        if (durationMillis <= limits.getMaxDurationMillis()) {
            return Optional.empty();
        }
        return Optional.of(String.format(
                Locale.ROOT,
                "The event lasts %.1f hours, more than %.1f.",
                durationMillis / 3.6e6,
                limits.getMaxDurationMillis() / 3.6e6));
    }

    public static Decision requireConfirmation(List<String> warnings, GuardLimits limits) {
        String hint = limits.getConfirmationHint().isEmpty()
                ? "To proceed, send a new request with \"confirm\": true (--confirm)."
                : limits.getConfirmationHint();
        return Decisions.refuseRequest(
                Refusal.Reason.REASON_CONFIRMATION_REQUIRED, String.join(" ", warnings) + " " + hint);
    }
}
