package io.gridshed.centerstate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import io.gridshed.cellstate.EventSteps;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.center.AmendEvent;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.Share;
import java.io.IOException;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Amends, at minute 5, an event whose steps of 10 minutes have 100, 0, 300 and 0 W. */
class EventAmendmentTest {
    private static final long MINUTE_MILLIS = 60_000;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0  | target_watts: 500                                      | 0:500 10:0 20:300 30:0 40
            0  | end_millis: 1500000                                    | 0:100 10:0 20:300 25
            0  | end_millis: 3000000                                    | 0:100 10:0 20:300 30:0 50
            0  | end_millis: 2100000                                    | 0:100 10:0 20:300 30:0 35
            0  | priority: 90                                           | 0:100 10:0 20:300 30:0 40
            0  | steps { start_millis: 900000 watts: 700 }              | 0:100 10:0 15:700 40
            0  | steps { start_millis: 1500000 } end_millis: 1500000    | 0:100 10:0 20:300 25
            0  | steps { start_millis: 2400000 watts: 700 }             | must be after start
            0  | start_millis: 420000                                   | it began at
            10 | start_millis: 420000                                   | 7:100 17:0 27:300 37:0 50
            10 | start_millis: 2100000                                  | 35:100 45:0 50
            10 | start_millis: 4200000 end_millis: 6600000              | 70:100 80:0 90:300 100:0 110
            """)
    void changesOnlyTheStepsThatItNames(int startMinute, String request, String expected) throws IOException {
        EventRecord.Builder event = EventRecord.newBuilder()
                .setEventId("E1")
                .setStartMillis(startMinute * MINUTE_MILLIS)
                .setEndMillis((startMinute + 40) * MINUTE_MILLIS)
                .setTargetWatts(300)
                .putShares("north", Share.newBuilder().setWatts(300).build());
        for (long watts : new long[] {100, 0, 300, 0}) {
            long startMillis = event.getStartMillis() + event.getStepsCount() * 10L * MINUTE_MILLIS;
            event.addSteps(EventSteps.createStep(startMillis, startMillis + 10 * MINUTE_MILLIS, watts));
        }

        Decision decision = new EventAmendment(
                        event.build(),
                        TextFormat.parse(request, AmendEvent.class),
                        5 * MINUTE_MILLIS,
                        5 * MINUTE_MILLIS,
                        /* isVersion5= */ false)
                .decideAmend();

        assertThat(decision.hasRefusal() ? decision.getRefusal().getDetail() : describeSteps(decision.getEvents(0)))
                .contains(expected);
    }

    /** Returns {@code START_MINUTE:WATTS} for each step of the region, and the minute of the end. */
    private static String describeSteps(EventRecord event) {
        EventSpec spec = EventTable.createSpec(event, "north", event.getSharesOrThrow("north"));
        return spec.getStepsList().stream()
                        .map(step -> step.getStartMillis() / MINUTE_MILLIS + ":"
                                + EventSteps.getTargetWatts(spec, step.getStartMillis()) + " ")
                        .collect(Collectors.joining())
                + spec.getEndMillis() / MINUTE_MILLIS;
    }
}
