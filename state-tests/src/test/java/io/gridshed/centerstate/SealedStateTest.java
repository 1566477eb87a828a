package io.gridshed.centerstate;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.RestrictionKind;
import io.gridshed.proto.center.AuditRecord;
import io.gridshed.proto.center.CancelEvents;
import io.gridshed.proto.center.CellIdentity;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.CreateEvent;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.EventLink;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.EventsFinished;
import io.gridshed.proto.center.OpenAdrObject;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.proto.center.PolledOrigin;
import io.gridshed.proto.center.RebalanceShares;
import io.gridshed.proto.center.RequestBatch;
import io.gridshed.proto.results.EventVersionEntry;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SealedStateTest {
    private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

    private final CenterFixture center = new CenterFixture();

    @BeforeEach
    void enrollDevices() {
        center.importDevices("north", "h1", "d1", "d2");
        center.deliverAllItems();
    }

    @Test
    void aSealedEventKeepsItsIdentifierNumberAndDecisions() {
        Decision accepted = createEvent("E1", "first");
        Decision refused = createEvent("E1", "second");
        finishEvent("E1");
        center.restoreFromSnapshot();

        assertThat(center.state.getEvents().listUnsealedEvents()).isEmpty();
        assertThat(createEvent("E1", "first")).isEqualTo(accepted);
        assertThat(createEvent("E2", "second")).isEqualTo(refused);
        assertThat(createEvent("E1", "third").getRefusal().getDetail()).contains("already exists");
        assertThat(createEvent("E2", "fourth").getEvents(0).getEventNumber()).isEqualTo(2);
        assertThat(center.state.getEvents().listNewestEvents(Long.MAX_VALUE, 10))
                .extracting(EventRecord::getEventId)
                .containsExactly("E2", "E1");
        assertThat(center.state.getAuditLog().listRecords(0, 10))
                .extracting(AuditRecord::getSequence)
                .containsExactly(1L, 2L, 3L, 4L, 5L);
    }

    @Test
    void optOutsExpireOnlyAfterTheirEventIsFinal() {
        createEvent("E1", "first");
        addRestriction(Restriction.newBuilder()
                .setRestrictionId("X1")
                .setKind(RestrictionKind.RESTRICTION_KIND_OPT_OUT)
                .setEventId("E1"));
        advanceTime(5 * HOUR_MILLIS);
        assertThat(streamActiveIds()).containsExactly("X1");

        finishEvent("E1");
        advanceTime(HOUR_MILLIS);

        assertThat(streamActiveIds()).isEmpty();
        assertThat(center.getCell("north").streamRestrictions()).isEmpty();
        assertThat(center.state.getRestrictions().findRestriction("X1")).isPresent();
    }

    @Test
    void anExemptionThatAWrongClockHasEndedReturns() {
        addRestriction(Restriction.newBuilder().setRestrictionId("standing"));
        addRestriction(
                Restriction.newBuilder().setRestrictionId("limited").setEndMillis(center.nowMillis + HOUR_MILLIS));
        advanceTime(HOUR_MILLIS + RestrictionExpiry.MARGIN_MILLIS);
        assertThat(streamActiveIds()).containsExactly("standing", "limited");

        advanceTime(HOUR_MILLIS);
        assertThat(streamActiveIds()).containsExactly("standing");

        advanceTime(CenterFixture.START_MILLIS - center.nowMillis);
        assertThat(center.state.getRestrictions().listDeviceRestrictions(0, center.nowMillis))
                .extracting(Restriction::getRestrictionId)
                .containsExactlyInAnyOrder("standing", "limited");
    }

    @Test
    void aResultVersionUnsealsItsOpenAdrEvent() {
        createEvent("E0", "first");
        createEvent("E1", "second");
        finishEvent("E0");
        for (int index = 0; index < OpenAdrTable.MIN_UNSEALED_EVENT_COUNT + 5; index++) {
            var request = OperatorRequest.newBuilder();
            request.getOpenadrChangeBuilder()
                    .getObjectBuilder()
                    .setType(OpenAdrObject.Type.TYPE_EVENT)
                    .setId("O" + index)
                    .setChangeCount(1)
                    .setOrigin(PolledOrigin.newBuilder().setServerName("grid").setRemoteId("R" + index))
                    .setLink(EventLink.newBuilder().addEventIds("E" + index));
            assertThat(center.submitRequest(request).hasRefusal()).isFalse();
        }
        center.restoreFromSnapshot();
        OpenAdrTable table = center.state.getOpenAdr();
        assertThat(table.streamEvents().filter(table::isSealed))
                .extracting(OpenAdrObject::getId)
                .containsExactly("O0", "O2", "O3", "O4");

        center.applyEntry(CenterEntry.newBuilder()
                .setResultVersion(EventVersionEntry.newBuilder().setEventId("E0")));

        assertThat(table.isSealed(table.findPolledEvent("grid", "R0").orElseThrow()))
                .isFalse();
    }

    @Test
    void aCancelShowsNoScheduledHardEndOfARegionThatFinishedEarly() {
        createEvent("E1", "first");
        center.applyEntry(CenterEntry.newBuilder()
                .setRebalanceShares(RebalanceShares.newBuilder()
                        .setEventId("E1")
                        .setBaseRevision(1)
                        .putShareWatts("north", 900)));
        center.deliverEvents("north");
        long finishMillis = center.nowMillis + 1000;
        center.applyEntry(CenterEntry.newBuilder()
                .setEventsFinished(EventsFinished.newBuilder()
                        .setCell(CellIdentity.newBuilder().setRegion("north").setCellId("north-cell"))
                        .setRegionTimeMillis(finishMillis)
                        .addEventIds("E1")));
        center.nowMillis += 5000;

        Decision cancel = center.submitRequest(OperatorRequest.newBuilder()
                .setCancelEvents(CancelEvents.newBuilder().setEventId("E1")));

        assertThat(EventTable.getHardEndMillis(cancel.getEvents(0))).isEqualTo(finishMillis);
    }

    private Decision createEvent(String eventId, String requestId) {
        return center.submitRequest(OperatorRequest.newBuilder()
                .setRequestId(requestId)
                .setCreateEvent(CreateEvent.newBuilder()
                        .putCapacityWatts("north", 1e6)
                        .setEvent(EventRecord.newBuilder()
                                .setEventId(eventId)
                                .setTargetWatts(1000)
                                .setStartMillis(center.nowMillis)
                                .setEndMillis(center.nowMillis + HOUR_MILLIS))));
    }

    private void finishEvent(String eventId) {
        center.submitRequest(OperatorRequest.newBuilder()
                .setCancelEvents(CancelEvents.newBuilder().setEventId(eventId)));
        center.deliverEvents("north");
        center.applyEntry(CenterEntry.newBuilder()
                .setEventsFinished(EventsFinished.newBuilder()
                        .setCell(CellIdentity.newBuilder().setRegion("north").setCellId("north-cell"))
                        .addEventIds(eventId)));
    }

    private void addRestriction(Restriction.Builder restriction) {
        assertThat(center.submitRequest(OperatorRequest.newBuilder().setAddRestriction(restriction.addDeviceIds("d1")))
                        .hasRefusal())
                .isFalse();
        center.deliverAllItems();
    }

    private void advanceTime(long durationMillis) {
        center.nowMillis += durationMillis;
        center.applyEntry(CenterEntry.newBuilder().setRequestBatch(RequestBatch.getDefaultInstance()));
        center.deliverAllItems();
        center.restoreFromSnapshot();
    }

    private Stream<String> streamActiveIds() {
        return center.state
                .getRestrictions()
                .streamActiveRestrictions(0)
                .map(record -> record.getRestriction().getRestrictionId());
    }
}
