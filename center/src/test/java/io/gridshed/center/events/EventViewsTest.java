package io.gridshed.center.events;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.client.config.CellMap;
import io.gridshed.client.operator.EventState;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.Share;
import java.util.List;
import org.junit.jupiter.api.Test;

class EventViewsTest {
    @Test
    void neverShowsACancelledEventAsActive() {
        EventRecord event = EventRecord.newBuilder()
                .setEndMillis(60_000)
                .putShares("north", Share.getDefaultInstance())
                .setIsCancelled(true)
                .setCancelMillis(600_000)
                .build();

        assertThat(EventViews.getState(event, 30_000)).isEqualTo(EventState.CANCELLED);
        assertThat(EventViews.getState(event, 700_000)).isEqualTo(EventState.ENDED);
    }

    /** The console says "End pending" only until the hard end. */
    @Test
    void reportsTheHardEndOfARegionThatHasNotReceivedAnEarlierEnd() {
        EventRecord event = EventRecord.newBuilder()
                .setRevision(2)
                .setEndMillis(60_000)
                .putShares(
                        "north",
                        Share.newBuilder()
                                .setRevision(2)
                                .setDeliveredRevision(1)
                                .setAppliedRevision(1)
                                .setHardEndMillis(3_600_000)
                                .build())
                .build();

        assertThat(EventViews.summarizeEvent(event, CellMap.ofSingleCells(List.of("north", "south")), 120_000)
                        .hardEnd()
                        .toEpochMilli())
                .isEqualTo(3_600_000);
    }

    @Test
    void keepsAnEventEndedThatItsRegionCancelledAfterTheHardEnd() {
        Share.Builder share = Share.newBuilder().setIsCancelledLocally(true);
        EventRecord.Builder event = EventRecord.newBuilder().setEndMillis(60_000);

        assertThat(EventViews.getState(
                        event.putShares(
                                        "north",
                                        share.setLocalHardEndMillis(70_000).build())
                                .build(),
                        200_000))
                .isEqualTo(EventState.ENDED);
        assertThat(EventViews.getState(
                        event.putShares(
                                        "north",
                                        share.setLocalHardEndMillis(50_000).build())
                                .build(),
                        200_000))
                .isEqualTo(EventState.CANCELLED);
    }

    @Test
    void keepsAnEventEndedThatOneRegionHadCancelledBeforeALateCancel() {
        EventRecord event = EventRecord.newBuilder()
                .setEndMillis(60_000)
                .putShares(
                        "north",
                        Share.newBuilder()
                                .setIsCancelledLocally(true)
                                .setCancelHardEndMillis(30_000)
                                .build())
                .putShares(
                        "south",
                        Share.newBuilder().setCancelHardEndMillis(60_000).build())
                .setIsCancelled(true)
                .setCancelMillis(100_000)
                .build();

        assertThat(EventViews.getState(event, 200_000)).isEqualTo(EventState.ENDED);
    }

    @Test
    void listsAnEventAsUnfinishedUntilTheEndOfALocalCancelsRamp() {
        EventRecord event = EventRecord.newBuilder()
                .setEndMillis(3_600_000)
                .putShares(
                        "north",
                        Share.newBuilder()
                                .setIsCancelledLocally(true)
                                .setLocalHardEndMillis(400_000)
                                .build())
                .build();

        assertThat(EventViews.isUnfinished(event, 399_999)).isTrue();
        assertThat(EventViews.isUnfinished(event, 400_000)).isFalse();
    }

    @Test
    void showsNoHardEndInTheFutureForADeliveredCancelWithoutARamp() {
        long nowMillis = 60_000;
        long steppedMillis = nowMillis + 3_600_000;
        EventRecord event = EventRecord.newBuilder()
                .setEndMillis(7_200_000)
                .putShares(
                        "north",
                        Share.newBuilder()
                                .setRevision(2)
                                .setDeliveredRevision(2)
                                .setAppliedRevision(2)
                                .setCancelHardEndMillis(nowMillis)
                                .build())
                .setIsCancelled(true)
                .setCancelMillis(steppedMillis)
                .build();

        assertThat(EventViews.summarizeEvent(event, CellMap.ofSingleCells(List.of("north", "south")), nowMillis)
                        .hardEnd()
                        .toEpochMilli())
                .isLessThanOrEqualTo(nowMillis);
        assertThat(EventViews.getState(event.toBuilder().setEndMillis(120_000).build(), 180_000))
                .isEqualTo(EventState.CANCELLED);
    }
}
