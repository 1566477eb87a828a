package io.gridshed.core.center;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.core.center.proto.EventRecord;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RampSharesTest {
    private static final long LIMIT_WATTS = 1_000_000_000;

    @Test
    void raisesNoShareWhileAnUnfinishedEventHoldsTheRest() {
        Map<String, Long> before = RampShares.splitLimit(LIMIT_WATTS, Map.of("north", 9e5, "south", 1e5));
        Map<String, Long> after = RampShares.splitLimit(LIMIT_WATTS, Map.of("north", 1e5, "south", 9e5));
        EventRecord unfinished =
                EventRecord.newBuilder().putAllRampShareWattsPerMinute(before).build();

        Map<String, Long> granted = RampShares.limitShares(after, List.of(unfinished));

        assertThat(before.get("north") + granted.get("south")).isBetween(LIMIT_WATTS - 10, LIMIT_WATTS);
        assertThat(granted.get("north")).isEqualTo(after.get("north"));
        assertThat(RampShares.limitShares(
                        after,
                        List.of(EventRecord.newBuilder()
                                .putAllRampShareWattsPerMinute(granted)
                                .build())))
                .isEqualTo(after);
    }
}
