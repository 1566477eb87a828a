package io.gridshed.centerstate;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.proto.cell.LocalAction;
import io.gridshed.proto.cell.LocalCancel;
import io.gridshed.proto.center.AmendEvent;
import io.gridshed.proto.center.CancelEvents;
import io.gridshed.proto.center.CreateEvent;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.OperatorRequest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestoredEventTest {
    @ParameterizedTest
    @ValueSource(strings = {"north", "south"})
    void keepsAnAmendThatOneRegionIgnoredAfterItsOwnCancel(String cancellingRegion) {
        var center = new CenterFixture();
        center.archiveCenter();
        long amendedEndMillis = center.nowMillis + 1_800_000;
        center.submitRequest(OperatorRequest.newBuilder()
                .setCreateEvent(CreateEvent.newBuilder()
                        .setEvent(EventRecord.newBuilder()
                                .setEventId("E1")
                                .setTargetWatts(200)
                                .setStartMillis(center.nowMillis)
                                .setEndMillis(center.nowMillis + 3_600_000))
                        .putCapacityWatts("north", 300)
                        .putCapacityWatts("south", 300)));
        center.deliverEvents("north", "south");
        center.applyLocalAction(
                cancellingRegion,
                LocalAction.newBuilder().setCancel(LocalCancel.newBuilder().addEventIds("E1")));
        center.submitRequest(OperatorRequest.newBuilder()
                .setAmendEvent(AmendEvent.newBuilder().setEventId("E1").setEndMillis(amendedEndMillis)));
        center.deliverEvents("north", "south");
        center.submitRequest(OperatorRequest.newBuilder()
                .setCancelEvents(CancelEvents.newBuilder().setEventId("E1")));
        center.deliverEvents("north", "south");
        EventRecord cancelled = center.state.getEvents().findEvent("E1").orElseThrow();

        center.restoreCenter();

        EventRecord restored = center.state.getEvents().findEvent("E1").orElseThrow();
        assertThat(restored.getEndMillis()).isEqualTo(amendedEndMillis);
        assertThat(restored.getRevision()).isEqualTo(cancelled.getRevision());
        assertThat(restored.getIsCancelled()).isTrue();
    }
}
