package io.gridshed.cli.payments;

import static java.util.Objects.requireNonNull;

import io.gridshed.client.payments.ProgramRate;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;

/**
 * The events and seasons that no lost run can have paid.
 *
 * @param billedTo the lost runs cover only events that start before this time
 * @param startsByEventId of all events
 */
record UnbilledSubjects(Instant billedTo, Map<String, Instant> startsByEventId, List<ProgramRate> rates) {
    /**
     * Tests the subject of a ledger line, of whose {@code eventId} and {@code season} one is empty.
     *
     * @param isAdjustment whether the line adjusts an earlier booking, whose season the present rates may no longer name
     */
    boolean containsSubject(String eventId, String season, String program, boolean isAdjustment) {
        return eventId.isEmpty()
                ? !isAdjustment
                        && rates.stream()
                                .noneMatch(rate -> rate.program().equals(program) && creditsSeason(rate, season))
                : !requireNonNull(startsByEventId.get(eventId), eventId).isBefore(billedTo);
    }

    /** Returns whether an event before {@code billedTo} can have earned the credit of {@code season} at {@code rate}. */
    private boolean creditsSeason(ProgramRate rate, String season) {
        if (!requireNonNull(rate.from()).isBefore(billedTo)
                || requireNonNull(rate.usdPerSeason()).signum() == 0) {
            return false;
        }
        // An unnamed season is a year in the event's time zone, and none begins earlier than in this one.
        return rate.season() == null
                ? season.matches("\\d{4}")
                        && Integer.parseInt(season)
                                <= billedTo.atOffset(ZoneOffset.MAX).getYear()
                : rate.season().equals(season);
    }
}
