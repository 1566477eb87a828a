package io.gridshed.center.openadr;

import static io.gridshed.center.openadr.TestCenter.START;
import static io.gridshed.center.openadr.TestCenter.createEventDocument;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridshed.client.operator.Scope;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.server.openadr.Messages.Event;
import io.gridshed.server.openadr.Messages.Program;
import io.gridshed.server.openadr.OpenAdrJson;
import io.gridshed.server.openadr.Times;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StepPlannerTest {
    private static final Program PROGRAM = new Program("emergency", null, null, null, null, null);

    @ParameterizedTest
    @CsvSource({
        "PT1H, 3600000",
        "P0Y0M0DT1H0M0S, 3600000",
        "P1W, 604800000",
        "P1M, 2678400000",
        "P0Y0M0DT0H0M1.5S, 1500"
    })
    void addsEveryFormOfDuration(String duration, long expectedMillis) {
        assertThat(Times.addDuration(START.toEpochMilli(), duration) - START.toEpochMilli())
                .isEqualTo(expectedMillis);
    }

    @Test
    void plansNoShedForAZero() {
        assertThat(planSteps(createEventDocument("p", START, 0, 5, 0, 7, 0))).containsExactly("10-20:5", "30-40:7");
        assertThat(planSteps(createEventDocument("p", START, 0, 0))).isEmpty();
    }

    @Test
    void dividesAnIntervalAmongItsValuesAndHonorsItsOwnPeriod() {
        ObjectNode event = createEventDocument("p", "0001-01-01", 5, 9);
        event.withArray("/intervals/0/payloads/0/values").add(6);
        event.withObject("/intervals/1/intervalPeriod")
                .put("start", "2030-07-01T07:30:00-05:00")
                .put("duration", "PT1H");

        assertThat(planSteps(event)).containsExactly("0-5:5", "5-10:6", "30-90:9");
    }

    @Test
    void repeatsOrCutsTheIntervalsToTheEventsDuration() {
        assertThat(planSteps(createEventDocument("p", START, 5, 7).put("duration", "PT25M")))
                .containsExactly("0-10:5", "10-20:7", "20-25:5");
        assertThat(planSteps(createEventDocument("p", START, 5, 7).put("duration", "PT5M")))
                .containsExactly("0-5:5");
        assertThat(planSteps(createEventDocument("p", START, 5).put("duration", "PT0S")))
                .containsExactly("0-10:5");
    }

    @Test
    void boundsAnInfiniteDuration() {
        ObjectNode event = createEventDocument("p", "0001-01-01", 5);
        event.withObject("/intervalPeriod").put("duration", "P9999Y");

        assertThat(planSteps(event)).containsExactly("0-480:5");
    }

    @ParameterizedTest
    @CsvSource({"-1200, 0, 5, -600-480:5", "0, 0, 5, 600-1080:5", "0, 5, 0, 0-600:5", "0, 5, 7, 0-600:5 600-1080:7"})
    void boundsOnlyTheOpenEndedShed(long startMinute, int firstKilowatts, int lastKilowatts, String expectedSteps) {
        ObjectNode event = createEventDocument("p", START.plusSeconds(startMinute * 60), firstKilowatts, lastKilowatts);
        event.withObject("/intervalPeriod").put("duration", "PT10H");
        event.withObject("/intervals/1/intervalPeriod").put("duration", "P9999Y");

        assertThat(String.join(" ", planSteps(event))).isEqualTo(expectedSteps);
    }

    @Test
    void inheritsADurationThatIsWrittenAsTheDefault() {
        ObjectNode event = createEventDocument("p", START, 5);
        event.withObject("/intervals/0/intervalPeriod").put("duration", "PT0S");
        assertThat(planSteps(event)).containsExactly("0-10:5");

        event.put("duration", "PT1H").withObject("/intervalPeriod").put("duration", "PT0S");
        assertThat(planSteps(event)).containsExactly("0-60:5");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"intervalPeriod": {"start": "2030-07-01T12:00:00"}} | must be an RFC 3339 time
            {"intervalPeriod": {"duration": "-PT1H"}} | duration='-PT1H'
            {"intervalPeriod": {"duration": "P99999999999Y"}} | ISO 8601 duration
            {"intervalPeriod": {"duration": null}} | has an intervalPeriod.duration
            {"intervalPeriod": {"start": null}} | has an intervalPeriod.start
            {"duration": "P1Y"} | at most 2016 steps
            {"payloadDescriptors": [{"payloadType": "DISPATCH_SETPOINT_RELATIVE", "units": "PERCENT"}]} | units='PERCENT'
            {"intervals": [{"id": 1, "payloads": [], "intervalPeriod": {"start": "2030-07-01T12:05:00Z"}}]} | id=1 starts before
            {"intervals": [{"id": 1, "payloads": [{"type": "DISPATCH_SETPOINT_RELATIVE", "values": ["5"]}]}]} | has the value "5"
            {"intervals": [{"id": 1, "payloads": [{"type": "DISPATCH_SETPOINT_RELATIVE", "values": [1e999]}]}]} | finite number
            {"intervals": [{"payloads": []}]} | intervals[1]: id and payloads are required
            {"intervals": [null]} | intervals[1]
            {"intervalPeriod": {"duration": "PT0S"}} | Every interval has intervalPeriod.duration=PT0S
            {"duration": "P9999Y", "intervals": [{"id": 1, "payloads": []}]} | at most 2016 steps
            {"intervals": null} | No interval has a payload
            """)
    void namesTheDefect(String patch, String expectedMessage) throws IOException {
        ObjectNode event = OpenAdrJson.MAPPER
                .readerForUpdating(createEventDocument("p", START, 5))
                .readValue(patch);

        assertThatThrownBy(() -> planSteps(event))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void narrowsTheScopeByTargetsAndNeverWidensIt() {
        Scope north = Scope.ofRegion("north");

        assertThat(Targets.resolveScope(List.of("feeder:f1", "device_type:battery"), north, List.of()))
                .isEqualTo(new Scope(List.of("north"), null, List.of("f1"), List.of(DeviceType.BATTERY)));
        assertThat(Targets.resolveScope(List.of("other", "own"), north, List.of("own")))
                .isEqualTo(north);
        for (String target :
                List.of("other", "region:south", "feeder:", "device_type:kettle", "device_type:", "device_type:0")) {
            assertThatThrownBy(() -> Targets.resolveScope(List.of(target), north, List.of("own")), target)
                    .isInstanceOf(InvalidInputException.class);
        }
    }

    /** Returns each step that sheds as {@code START_MINUTE-END_MINUTE:KILOWATTS}. */
    private static List<String> planSteps(JsonNode document) {
        long originMillis = START.toEpochMilli();
        var planner =
                new StepPlanner(OpenAdrJson.parseDocument(document, Event.class), PROGRAM, OpenAdrSettings.DEFAULT);
        planner.checkFirstRevision(originMillis);
        return planner.planSteps(originMillis, originMillis).stream()
                .filter(step -> step.getWatts() > 0)
                .map(step -> "%d-%d:%d"
                        .formatted(
                                (step.getStartMillis() - originMillis) / 60_000,
                                (step.getEndMillis() - originMillis) / 60_000,
                                step.getWatts() / 1000))
                .toList();
    }
}
