package io.gridshed.cellstate;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.dispatch.SealPlanner;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SealTimingTest {
    private static final int LARGE_DEVICE_COUNT = 10_000;

    private final CellFixture region = CellFixture.createRegion(1, LARGE_DEVICE_COUNT);

    @Test
    void sealsNoLargeEventWhileACancelCouldWaitForIt() {
        finishEvent("large", LARGE_DEVICE_COUNT);
        finishEvent("small", 10);
        startEvent("running", 10);

        assertThat(selectEventIds()).containsExactly("small");

        passOneDay();
        assertThat(selectEventIds()).containsExactly("large");
    }

    @Test
    void boundsTheLargeEventsThatWaitInTheHeap() {
        IntStream.range(0, 5).forEach(index -> finishEvent("large-" + index, LARGE_DEVICE_COUNT));
        startEvent("running", 10);

        assertThat(selectEventIds()).containsExactly("large-0");
    }

    private void startEvent(String eventId, int deviceCount) {
        region.deliverEvent(CellFixture.createSpec(eventId, 1)
                .setStartMillis(region.nowMillis)
                .setEndMillis(region.nowMillis + 3_600_000));
        region.addDevices(eventId, IntStream.range(0, deviceCount).toArray());
    }

    private void finishEvent(String eventId, int deviceCount) {
        startEvent(eventId, deviceCount);
        passOneDay();
    }

    private void passOneDay() {
        region.advanceBy(Duration.ofDays(1));
        region.confirmStates();
    }

    private List<String> selectEventIds() {
        return SealPlanner.selectEventIds(region.state, region.nowMillis, DispatchSettings.DEFAULT);
    }
}
