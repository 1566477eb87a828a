package io.gridshed.core.center;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.core.center.proto.CancelEvents;
import io.gridshed.core.center.proto.Decision;
import io.gridshed.core.center.proto.OpenAdrObject;
import io.gridshed.core.center.proto.OperatorRequest;
import io.gridshed.core.center.proto.PolledOrigin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OpenAdrTableTest {
    private static final long HOUR_MILLIS = 3_600_000;

    private final CenterFixture center = new CenterFixture();

    @ParameterizedTest
    @CsvSource({"oe, 1", "'', 1", "'', 5"})
    void refusesAnOccurrenceThatWasPreparedBeforeAnOperatorsCancel(String cancelledId, int elapsedHours) {
        center.submitRequest(prepareOccurrence());
        center.deliverEvents("north");
        center.nowMillis += elapsedHours * HOUR_MILLIS;
        OperatorRequest.Builder next = prepareOccurrence();

        center.submitRequest(OperatorRequest.newBuilder()
                .setCancelEvents(CancelEvents.newBuilder().setEventId(cancelledId)));
        center.restoreFromSnapshot();

        assertThat(center.submitRequest(next).hasRefusal()).isTrue();
        assertThat(getObject().getLink().getStepsList()).isEmpty();
        assertThat(center.state.getEvents().listEvents()).hasSize(1).allMatch(event -> event.getIsCancelled());
    }

    @Test
    void decidesTheDeletionOfAnOftenReplacedEventInLinearSize() {
        int eventCount = 100;
        for (int index = 0; index < eventCount; index++) {
            OperatorRequest.Builder replacement = prepareOccurrence();
            if (index > 0) {
                replacement
                        .getOpenadrChangeBuilder()
                        .addCancelledEventIds(getObject().getLink().getActiveEventId());
            }
            center.submitRequest(replacement);
        }
        OperatorRequest.Builder deletion = OperatorRequest.newBuilder();
        deletion.getOpenadrChangeBuilder()
                .setObject(
                        getObject().toBuilder().setChangeCount(eventCount + 1).setIsDeleted(true))
                .addAllCancelledEventIds(getObject().getLink().getEventIdsList());

        Decision decision = center.submitRequest(deletion);

        assertThat(decision.getEventsCount()).isEqualTo(eventCount);
        assertThat(decision.getSerializedSize()).isLessThan(150 * eventCount);
        assertThat(center.state.getEvents().listEvents()).allMatch(event -> event.getIsCancelled());
    }

    private OpenAdrObject getObject() {
        return center.state
                .getOpenAdr()
                .findObject(OpenAdrObject.Type.TYPE_EVENT, "oe")
                .orElse(OpenAdrObject.newBuilder()
                        .setId("oe")
                        .setType(OpenAdrObject.Type.TYPE_EVENT)
                        .setOrigin(PolledOrigin.getDefaultInstance())
                        .build());
    }

    /** Returns the creation of a dispatch event of one hour, for an OpenADR event that has another step on the next day. */
    private OperatorRequest.Builder prepareOccurrence() {
        OpenAdrObject base = getObject();
        int number = base.getLink().getEventIdsCount() + 1;
        String eventId = number == 1 ? "oe" : "oe-" + number;
        OperatorRequest.Builder request = OperatorRequest.newBuilder();
        request.getCreateEventBuilder()
                .putCapacityWatts("north", 1000)
                .getEventBuilder()
                .setEventId(eventId)
                .addAllReplacedEventIds(base.getLink().getEventIdsList())
                .setTargetWatts(1000)
                .setStartMillis(center.nowMillis)
                .setEndMillis(center.nowMillis + HOUR_MILLIS);
        OpenAdrObject.Builder object = base.toBuilder().setChangeCount(base.getChangeCount() + 1);
        object.getLinkBuilder()
                .addEventIds(eventId)
                .setActiveEventId(eventId)
                .clearSteps()
                .addStepsBuilder()
                .setStartMillis(center.nowMillis + 24 * HOUR_MILLIS)
                .setEndMillis(center.nowMillis + 25 * HOUR_MILLIS)
                .setWatts(1000);
        request.getOpenadrChangeBuilder().setObject(object);
        return request;
    }
}
