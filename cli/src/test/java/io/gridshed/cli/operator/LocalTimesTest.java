package io.gridshed.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.client.operator.Scope;
import io.gridshed.server.auth.TokenAuthority;
import io.gridshed.server.console.Session;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalTimesTest {
    private final LocalTimes times = new LocalTimes(() -> new Session(
            TokenAuthority.INITIAL_ADMINISTRATOR,
            List.of(),
            "center-1",
            "center",
            Instant.parse("2026-07-02T00:10:00Z"),
            List.of(),
            List.of(
                    new Session.Region("north", ZoneId.of("America/Chicago"), List.of(), List.of()),
                    new Session.Region("west", ZoneId.of("America/Denver"), List.of(), List.of()))));

    @Test
    void takesATimeOfDayOnTheRegionsDate() {
        assertThat(times.selectRegions(List.of("north")).parseTime("--start", "19:40"))
                .isEqualTo("2026-07-02T00:40:00Z");
        assertThat(times.selectRegions(List.of("west")).parseTime("--start", "7:40 pm"))
                .isEqualTo("2026-07-02T01:40:00Z");
        assertThat(times.selectRegions(List.of("west")).parseTime("--start", "7:40pm"))
                .isEqualTo("2026-07-02T01:40:00Z");
    }

    @Test
    void requiresAnOffsetAcrossZonesAndClockChanges() {
        assertThatThrownBy(() -> times.parseTime("--start", "19:40"))
                .hasMessageContaining("[America/Chicago, America/Denver]");
        assertThatThrownBy(() -> times.selectRegions(List.of("north")).parseTime("--end", "2026-11-01 01:30"))
                .hasMessageContaining("occurs twice");
        assertThat(times.parseTime("--start", "2026-11-01 01:30-06:00")).isEqualTo("2026-11-01T07:30:00Z");
    }

    @Test
    void takesAnEarlierEndOfAnOvernightEventOnTheDayOfItsStart() {
        LocalTimes north = times.selectRegions(List.of("north"));
        Instant start = Instant.parse("2026-07-01T22:00:00-05:00");
        Instant end = Instant.parse("2026-07-02T01:00:00-05:00");

        assertThat(north.parseAmendedEnd("--end", "23:30", start, end)).isEqualTo("2026-07-02T04:30:00Z");
        assertThat(north.parseAmendedEnd("--end", "00:30", start, end)).isEqualTo("2026-07-02T05:30:00Z");
        assertThat(north.parseAmendedEnd("--end", "14:00", start, end)).isEqualTo("2026-07-02T19:00:00Z");
        assertThat(north.parseAmendedEnd("--end", "2026-07-02 23:30", start, end))
                .isEqualTo("2026-07-03T04:30:00Z");
    }

    @Test
    void extendsAnEventPastMidnight() {
        assertThat(times.selectRegions(List.of("north"))
                        .parseAmendedEnd(
                                "--end",
                                "00:30",
                                Instant.parse("2026-07-01T19:00:00-05:00"),
                                Instant.parse("2026-07-01T23:50:00-05:00")))
                .isEqualTo("2026-07-02T05:30:00Z");
    }

    /** It is 19:10 on July 1. */
    @ParameterizedTest
    @CsvSource({
        "07-01T19:00, 07-02T02:00, 00:30, 07-02T00:30",
        "07-01T19:00, 07-01T23:50, 00:30, 07-02T00:30",
        "07-01T19:00, 07-02T02:00, 18:00, 07-01T18:00",
        "07-01T06:00, 07-01T22:00, 06:00, 07-01T06:00",
        "06-30T22:00, 07-01T20:00, 22:00, 06-30T22:00",
        "07-03T22:00, 07-04T02:00, 00:30, 07-04T00:30",
        "07-03T17:00, 07-03T20:00, 16:00, 07-03T16:00"
    })
    void datesTheFirstAmendedStepNearestToTheEvent(String start, String end, String text, String expected) {
        assertThat(times.selectRegions(List.of("north"))
                        .parseAmendedStep("start", text, parseNorthTime(start), parseNorthTime(end)))
                .isEqualTo(parseNorthTime(expected));
    }

    private static Instant parseNorthTime(String text) {
        return Instant.parse("2026-" + text + ":00-05:00");
    }

    @Test
    void refusesAnEndWithoutADateThatAnEventHasOnTwoDays() {
        Instant start = Instant.parse("2026-07-01T16:00:00-05:00");

        assertThatThrownBy(() -> times.selectRegions(List.of("north"))
                        .parseAmendedEnd("--end", "17:00", start, Instant.parse("2026-07-02T19:00:00-05:00")))
                .hasMessageContaining("several days");
    }

    @Test
    void takesTheZoneOfAnAmendsNewScope() {
        Scope north = Scope.ofRegion("north");
        List<String> shares = List.of("north");

        assertThat(times.selectAmendedRegions(shares, north, Scope.ofRegion("west"))
                        .parseTime("--start", "19:40"))
                .isEqualTo("2026-07-02T01:40:00Z");
        assertThat(times.selectAmendedRegions(List.of("north", "west"), north, null)
                        .parseTime("--start", "19:40"))
                .isEqualTo("2026-07-02T00:40:00Z");
        assertThatThrownBy(() ->
                        times.selectAmendedRegions(shares, north, Scope.ALL).parseTime("--start", "19:40"))
                .hasMessageContaining("ambiguous");
    }
}
