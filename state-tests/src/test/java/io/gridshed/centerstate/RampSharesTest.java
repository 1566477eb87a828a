package io.gridshed.centerstate;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.CreateEvent;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.proto.center.RebalanceShares;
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

    @Test
    void movesAShareOnlyAfterItsHolderHasConfirmed() {
        var center = new CenterFixture();
        CreateEvent.Builder creation =
                CreateEvent.newBuilder().putCapacityWatts("north", 100).putCapacityWatts("south", 100);
        creation.getEventBuilder()
                .setEventId("E1")
                .setTargetWatts(100)
                .setStartMillis(center.nowMillis)
                .setEndMillis(center.nowMillis + 3_600_000)
                .putAllRampShareWattsPerMinute(Map.of("north", 990L, "south", 10L));
        center.submitRequest(OperatorRequest.newBuilder().setCreateEvent(creation));
        center.deliverEvents("north", "south");
        CenterEntry.Builder rebalance = CenterEntry.newBuilder()
                .setRebalanceShares(RebalanceShares.newBuilder()
                        .addRampEventIds("E1")
                        .putAllRampShareWattsPerMinute(Map.of("north", 400L, "south", 600L)));

        center.applyEntry(rebalance);
        center.applyEntry(rebalance);
        center.deliverEvents("south");
        assertThat(getRampShare(center, "south")).isEqualTo(10);

        center.deliverEvents("north");
        center.applyEntry(rebalance);
        center.deliverEvents("south");
        assertThat(getRampShare(center, "north")).isEqualTo(400);
        assertThat(getRampShare(center, "south")).isEqualTo(600);
    }

    private static long getRampShare(CenterFixture center, String region) {
        return center.getCell(region).findEvent("E1").orElseThrow().getSpec().getRampShareWattsPerMinute();
    }
}
