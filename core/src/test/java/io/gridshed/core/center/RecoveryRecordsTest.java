package io.gridshed.core.center;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.core.center.proto.AmendEvent;
import io.gridshed.core.center.proto.CancelEvents;
import io.gridshed.core.center.proto.CreateEvent;
import io.gridshed.core.center.proto.Decision;
import io.gridshed.core.center.proto.EventLink;
import io.gridshed.core.center.proto.EventRecord;
import io.gridshed.core.center.proto.OpenAdrChange;
import io.gridshed.core.center.proto.OpenAdrObject;
import io.gridshed.core.center.proto.OperatorRequest;
import io.gridshed.core.center.proto.PolledOrigin;
import io.gridshed.core.center.proto.SnapshotRecord;
import io.gridshed.core.center.proto.TargetStep;
import io.gridshed.core.center.proto.TokenRecord;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** What a restored center gets back from the records that the cells keep for it. */
class RecoveryRecordsTest {
    private static final long START_MILLIS = CenterFixture.START_MILLIS;
    private static final long END_MILLIS = START_MILLIS + 3_600_000;
    private static final OpenAdrObject POLLED_EVENT = OpenAdrObject.newBuilder()
            .setId("E1")
            .setType(OpenAdrObject.Type.TYPE_EVENT)
            .setChangeCount(1)
            .setOrigin(PolledOrigin.newBuilder().setServerName("iso").setRemoteId("e1"))
            .setLink(EventLink.newBuilder()
                    .addEventIds("E1")
                    .setActiveEventId("E1")
                    .addSteps(TargetStep.newBuilder()
                            .setStartMillis(START_MILLIS)
                            .setEndMillis(END_MILLIS)
                            .setWatts(200)))
            .build();

    private final CenterFixture center = new CenterFixture();
    private final List<SnapshotRecord> backup = center.state.captureSnapshot().toList();

    @Test
    void recoversTheNameScopeAndQuoteOfALaterEvent() {
        EventRecord expected = center.submitRequest(createEventRequest()).getEvents(0);
        center.deliverEvents("north");

        restoreCenter();

        assertThat(getEvent().getName()).isEqualTo("Peak");
        assertThat(getEvent().getNamedRegionsList()).containsExactly("north");
        assertThat(getEvent().getQuotedCapacityWatts()).isEqualTo(expected.getQuotedCapacityWatts());
    }

    @Test
    void acknowledgesTheReplayOfACreationAndLetsNoReplayedAmendUndoALaterOne() {
        center.submitRequest(createEventRequest());
        center.submitRequest(createAmendRequest(100));
        center.submitRequest(createAmendRequest(50));
        center.deliverEvents("north");

        restoreCenter();

        assertThat(center.getProgress(center.submitRequest(createEventRequest()))
                        .effectiveRegions())
                .containsExactly("north");
        center.submitRequest(createAmendRequest(100));
        assertThat(getEvent().getTargetWatts()).isEqualTo(50);
    }

    @Test
    void deliversACancelThatOnlyAnotherRegionKnows() {
        center.submitRequest(createEventRequest());
        center.deliverEvents("north");
        Decision cancel = center.submitRequest(OperatorRequest.newBuilder()
                .setCancelEvents(CancelEvents.newBuilder().setEventId("E1")));
        while (center.deliverNextItem("south")) {
            assertThat(center.getProgress(cancel).pendingRegions()).containsExactly("north");
        }

        center.restoreCenter(backup);
        center.deliverEvents("north");

        assertThat(center.getCell("north")
                        .findEvent("E1")
                        .orElseThrow()
                        .getSpec()
                        .getIsCancelled())
                .isTrue();
    }

    @Test
    void deliversAnAmendThatWasPending() {
        center.submitRequest(createEventRequest());
        center.deliverEvents("north");
        center.submitRequest(createAmendRequest(100));

        restoreCenter();
        center.deliverEvents("north");

        assertThat(center.getCell("north")
                        .findEvent("E1")
                        .orElseThrow()
                        .getSpec()
                        .getTargetWatts())
                .isEqualTo(100);
    }

    @Test
    void recoversAnOpenAdrEventFromARebuiltCell() {
        createPolledEvent();
        center.deliverEvents("north");
        CenterFixture.REGIONS.forEach(center::rebuildCell);
        center.deliverEvents("north");

        restoreCenter();

        assertThat(findPolledEvent()).contains(POLLED_EVENT);
    }

    @Test
    void recoversAnOperatorsCancelOfAnOpenAdrEvent() {
        createPolledEvent();
        center.deliverEvents("north");
        center.submitRequest(OperatorRequest.newBuilder().setCancelEvents(CancelEvents.getDefaultInstance()));

        restoreCenter();

        assertThat(findPolledEvent().orElseThrow().getLink().getIsCancelledByOperator())
                .isTrue();
    }

    @Test
    void forgetsARequestWhoseEventReachedNoRegion() {
        createPolledEvent();

        restoreCenter();

        assertThat(findPolledEvent()).isEmpty();
        assertThat(center.state.findDecision("create")).isEmpty();
    }

    @Test
    void listsALaterTokenWithItsRevocation() {
        TokenRecord token =
                TokenRecord.newBuilder().setTokenId("t-2").setRole("VIEWER").build();
        center.submitRequest(OperatorRequest.newBuilder().setIssueToken(token));
        center.submitRequest(OperatorRequest.newBuilder().setRevokeTokenId("t-2"));

        restoreCenter();

        assertThat(center.state.getPolicies().listTokens())
                .containsExactly(token.toBuilder().setIsRevoked(true).build());
    }

    @Test
    void takesNoRecordThatIsOlderThanTheBackup() {
        OpenAdrObject.Builder program = OpenAdrObject.newBuilder().setId("op-1").setChangeCount(1);
        center.submitRequest(OperatorRequest.newBuilder()
                .setOpenadrChange(OpenAdrChange.newBuilder().setObject(program)));
        center.deliverAllItems();
        center.submitRequest(OperatorRequest.newBuilder()
                .setOpenadrChange(OpenAdrChange.newBuilder()
                        .setObject(program.setChangeCount(2).setIsDeleted(true))));

        center.restoreCenter(center.state.captureSnapshot().toList());

        assertThat(center.state.getOpenAdr().listAllObjects()).isEmpty();
    }

    private void restoreCenter() {
        center.deliverAllItems();
        center.restoreCenter(backup);
    }

    private void createPolledEvent() {
        center.submitRequest(
                createEventRequest().setOpenadrChange(OpenAdrChange.newBuilder().setObject(POLLED_EVENT)));
    }

    private Optional<OpenAdrObject> findPolledEvent() {
        return center.state.getOpenAdr().findObject(OpenAdrObject.Type.TYPE_EVENT, "E1");
    }

    private EventRecord getEvent() {
        return center.state.getEvents().findEvent("E1").orElseThrow();
    }

    private static OperatorRequest.Builder createEventRequest() {
        return OperatorRequest.newBuilder()
                .setRequestId("create")
                .setTokenId("t-1")
                .setCreateEvent(CreateEvent.newBuilder()
                        .setEvent(EventRecord.newBuilder()
                                .setEventId("E1")
                                .setName("Peak")
                                .addNamedRegions("north")
                                .setTargetWatts(200)
                                .setStartMillis(START_MILLIS)
                                .setEndMillis(END_MILLIS))
                        .putCapacityWatts("north", 900));
    }

    private static OperatorRequest.Builder createAmendRequest(long targetWatts) {
        return OperatorRequest.newBuilder()
                .setRequestId("amend-" + targetWatts)
                .setTokenId("t-1")
                .setAmendEvent(AmendEvent.newBuilder().setEventId("E1").setTargetWatts(targetWatts));
    }
}
