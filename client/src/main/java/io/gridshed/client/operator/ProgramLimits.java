package io.gridshed.client.operator;

import io.gridshed.files.format.Checks;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The limits for the devices of a program. An absent field means no limit, or in a PATCH request no change.
 *
 * @param maxEventDurationS counted from a device's first curtailment in the event
 * @param minRestS between the release from one event and the selection for another
 * @param seasonStart events are counted from this time; a later one starts a new season
 */
public record ProgramLimits(
        @Nullable Integer maxEventsPerSeason,
        @Nullable Long maxEventDurationS,
        @Nullable Long minRestS,
        @Nullable Instant seasonStart) {
    private static final long MAX_SECONDS = 366 * 86_400L;

    public ProgramLimits {
        Checks.checkRange("max_events_per_season", maxEventsPerSeason, 1, 10_000);
        Checks.checkRange("max_event_duration_s", maxEventDurationS, 1, MAX_SECONDS);
        Checks.checkRange("min_rest_s", minRestS, 0, MAX_SECONDS);
        Checks.checkTime("season_start", seasonStart);
    }
}
