package io.gridshed.gateway.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StandbyQueueTest {
    private static final int DELAY_MILLIS = 500;

    private final List<Long> takeoverMillis = new ArrayList<>();
    private long nowMillis;

    /** The shard has a backlog of its own, so only silence counts. */
    @ParameterizedTest
    @CsvSource({"0, false, 500", "0, true, 500", "300, false, 800", "300, true, 2300"})
    void waitsLongerForDigestsThatStopOnAFullLink(int lastDigestMillis, boolean hasRecentDrops, long expectedMillis) {
        var devices = new StandbyQueue.Devices(
                _ -> 1, _ -> (int) Math.max(0, nowMillis - lastDigestMillis), _ -> true, (_, _) -> {});
        var queue = new StandbyQueue(DELAY_MILLIS, devices, (_, _) -> takeoverMillis.add(nowMillis));
        queue.addSlot(7, nowMillis);

        for (; nowMillis < 4000; nowMillis += 10) {
            queue.advanceTo(nowMillis, /* hasBacklog= */ true, hasRecentDrops);
            queue.takeOverSlots(/* maxCount= */ 64, /* includesSlow= */ true);
        }

        assertThat(takeoverMillis).containsExactly(expectedMillis);
    }
}
