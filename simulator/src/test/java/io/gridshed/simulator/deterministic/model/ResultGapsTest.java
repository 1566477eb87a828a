package io.gridshed.simulator.deterministic.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import io.gridshed.client.operator.TargetStep;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResultGapsTest {
    @ParameterizedTest
    @CsvSource({
        "153, 420, true, true",
        "153, 420, false, false",
        "153, 360, true, false",
        "153, 780, true, false",
        "480, 420, true, false"
    })
    void requiresAnEarlierRequestAndTheExclusionOfEveryDevice(
            long sentSeconds, long startSeconds, boolean isFirstDeviceExcluded, boolean isGapExpected) {
        var events = new EventModel();
        events.addSchedule(
                sentSeconds * 1_000_000,
                "E1",
                List.of(
                        new TargetStep(Instant.ofEpochSecond(418), 0.0),
                        new TargetStep(Instant.ofEpochSecond(810), 1.0)));
        var gaps = new ResultGaps(events, "E1");
        Range<Long> millis = Range.closedOpen(startSeconds * 1000, (startSeconds + 60) * 1000);

        gaps.addInterval(millis, isFirstDeviceExcluded);
        gaps.addInterval(millis, /* isExcluded= */ true);

        assertThat(gaps.isGap(millis.lowerEndpoint())).isEqualTo(isGapExpected);
    }
}
