package io.gridshed.simulator.deterministic.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import io.gridshed.client.operator.TargetStep;
import io.gridshed.proto.cell.EventSpec;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResultGapsTest {
    @ParameterizedTest
    @CsvSource({
        "153, south, 510, 420, true, true",
        "153, south, 900, 420, false, false",
        "153, south, 900, 360, true, false",
        "153, south, 900, 780, true, false",
        "480, south, 900, 420, true, false",
        "153, south, 400, 420, true, false",
        "153, north, 900, 420, true, false"
    })
    void requiresARequestInForceAndTheExclusionOfEveryDevice(
            long sentSeconds,
            String deliveredRegion,
            long withdrawnSeconds,
            long startSeconds,
            boolean isFirstDeviceExcluded,
            boolean isGapExpected) {
        var events = new EventModel();
        events.addSchedule(
                sentSeconds * 1_000_000,
                "E1",
                List.of(
                        new TargetStep(Instant.ofEpochSecond(418), 0.0),
                        new TargetStep(Instant.ofEpochSecond(810), 1.0)));
        EventSpec.Builder spec = EventSpec.newBuilder().setEventId("E1");
        spec.addStepsBuilder().setStartMillis(418_000);
        spec.addStepsBuilder().setStartMillis(810_000).setWatts(1_000_000);
        events.addDelivery(deliveredRegion, sentSeconds * 1000, spec.build());
        events.addDelivery(
                deliveredRegion, withdrawnSeconds * 1000, spec.clearSteps().build());
        var gaps = new ResultGaps(events, "south", "E1");
        Range<Long> millis = Range.closedOpen(startSeconds * 1000, (startSeconds + 60) * 1000);

        gaps.addInterval(millis, isFirstDeviceExcluded);
        gaps.addInterval(millis, /* isExcluded= */ true);

        assertThat(gaps.isGap(millis.lowerEndpoint())).isEqualTo(isGapExpected);
    }
}
