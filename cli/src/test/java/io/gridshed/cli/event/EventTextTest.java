package io.gridshed.cli.event;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cli.operator.LocalTimes;
import io.gridshed.client.operator.EventState;
import io.gridshed.client.operator.EventStatus;
import io.gridshed.client.operator.EventSummary;
import io.gridshed.client.operator.Scope;
import io.gridshed.server.auth.TokenAuthority;
import io.gridshed.server.console.Session;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EventTextTest {
    @Test
    void listsARegionThatHasLostTheEvent() {
        Instant time = Instant.parse("2027-07-01T22:00:00Z");
        var event = new EventSummary(
                "peak",
                null,
                EventState.ENDED,
                1,
                Scope.ALL,
                2,
                time,
                time,
                time,
                0,
                0,
                50,
                Map.of("north", 1.0, "south", 1.0),
                List.of(),
                List.of(),
                null,
                null);
        var status = new EventStatus(
                event,
                null,
                List.of(),
                null,
                null,
                null,
                0,
                null,
                null,
                null,
                150,
                List.of(),
                0,
                0,
                List.of(),
                List.of("south"),
                0,
                List.of(),
                List.of(),
                List.of());
        var times = new LocalTimes(() -> new Session(
                TokenAuthority.INITIAL_ADMINISTRATOR, List.of(), "center-1", "center", time, List.of(), List.of()));
        var output = new StringWriter();

        EventText.printStatus(status, new PrintWriter(output), times);

        assertThat(output.toString())
                .containsPattern("north +no record")
                .containsPattern("south +unconfirmed")
                .containsOnlyOnce("no record");
    }
}
