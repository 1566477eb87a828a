package io.gridshed.migration.v4.center;

import io.gridshed.migration.v4.proto.CenterLogV4.Decision;
import io.gridshed.migration.v4.proto.CenterLogV4.EventRecord;
import io.gridshed.migration.v4.proto.CenterLogV4.GuardLimits;
import io.gridshed.migration.v4.proto.CenterLogV4.Refusal;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the values of an event that are more likely a typing error than an intention. */
public final class EventGuardsV4 {
    private EventGuardsV4() {}

    /** Returns one sentence per exceeded limit. */
    public static List<String> findWarnings(EventRecord event, GuardLimits limits) {
        return Stream.concat(checkTarget(event, limits).stream(), checkDuration(event, limits).stream())
                .toList();
    }

    static Optional<String> checkTarget(EventRecord event, GuardLimits limits) {
        if (event.getTargetWatts()
                <= limits.getMaxCapacityFactor() * (event.getQuotedCapacityWatts() + event.getUnreportedRatedWatts())) {
            return Optional.empty();
        }
        return Optional.of(String.format(
                Locale.ROOT,
                "target_mw=%.3f is more than %.1f times the capacity of %.3f MW.",
                event.getTargetWatts() / 1e6,
                limits.getMaxCapacityFactor(),
                event.getQuotedCapacityWatts() / 1e6));
    }

    static Optional<String> checkDuration(EventRecord event, GuardLimits limits) {
        long durationMillis = event.getEndMillis() - event.getStartMillis();
        if (durationMillis <= limits.getMaxDurationMillis()) {
            return Optional.empty();
        }
        return Optional.of(String.format(
                Locale.ROOT,
                "The event lasts %.1f hours, more than %.1f.",
                durationMillis / 3.6e6,
                limits.getMaxDurationMillis() / 3.6e6));
    }

    public static Decision requireConfirmation(List<String> warnings) {
        return DecisionsV4.refuseRequest(
                Refusal.Reason.REASON_CONFIRMATION_REQUIRED,
                String.join(" ", warnings) + " To proceed, send a new request with \"confirm\": true (--confirm).");
    }
}
