package io.gridshed.centerstate;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.proto.center.CancelEvents;
import io.gridshed.proto.center.OpenAdrObject;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.proto.center.PolledOrigin;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OpenAdrTableTest {
    private static final long HOUR_MILLIS = 3_600_000;

    private final CenterFixture center = new CenterFixture();

    @ParameterizedTest
    @CsvSource({"oe, 0", "'', 1", "'', 5"})
    void refusesARevisionThatWasPreparedBeforeAnOperatorsCancel(String cancelledId, int elapsedHours) {
        OperatorRequest.Builder creation = prepareRevision();
        creation.getCreateEventBuilder()
                .putCapacityWatts("north", 1000)
                .getEventBuilder()
                .setEventId("oe")
                .setTargetWatts(1000)
                .setStartMillis(center.nowMillis)
                .setEndMillis(center.nowMillis + 25 * HOUR_MILLIS);
        center.submitRequest(creation);
        center.deliverEvents("north");
        center.nowMillis += elapsedHours * HOUR_MILLIS;
        OperatorRequest.Builder next = prepareRevision();

        center.submitRequest(OperatorRequest.newBuilder()
                .setCancelEvents(CancelEvents.newBuilder().setEventId(cancelledId)));
        center.restoreFromSnapshot();

        assertThat(center.submitRequest(next).hasRefusal()).isTrue();
        assertThat(getObject().getLink().getIsCancelledByOperator()).isTrue();
        assertThat(center.state.getEvents().listNewestEvents(Long.MAX_VALUE, Integer.MAX_VALUE))
                .hasSize(1)
                .allMatch(event -> event.getIsCancelled());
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

    private OperatorRequest.Builder prepareRevision() {
        OpenAdrObject.Builder object =
                getObject().toBuilder().setChangeCount(getObject().getChangeCount() + 1);
        object.getLinkBuilder().clearEventIds().addEventIds("oe");
        OperatorRequest.Builder request = OperatorRequest.newBuilder();
        request.getOpenadrChangeBuilder().setObject(object);
        return request;
    }
}
