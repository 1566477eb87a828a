package io.gridshed.centerstate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.LocalAction;
import io.gridshed.proto.cell.LocalCancel;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.RestrictionKind;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.proto.center.AmendEvent;
import io.gridshed.proto.center.ApprovalRule;
import io.gridshed.proto.center.CancelEvents;
import io.gridshed.proto.center.CellIdentity;
import io.gridshed.proto.center.CreateEvent;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.EventLink;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.GrantApproval;
import io.gridshed.proto.center.HeldRequest;
import io.gridshed.proto.center.OpenAdrChange;
import io.gridshed.proto.center.OpenAdrObject;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.proto.center.PolledOrigin;
import io.gridshed.proto.center.TokenRecord;
import io.gridshed.proto.feed.WebhookRecord;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a restored center gets back from the cells, if its archive lacks every decision. */
class DecisionCopiesTest {
    private static final long START_MILLIS = CenterFixture.START_MILLIS;
    private static final long END_MILLIS = START_MILLIS + 3_600_000;
    private static final OpenAdrObject POLLED_EVENT = OpenAdrObject.newBuilder()
            .setId("E1")
            .setType(OpenAdrObject.Type.TYPE_EVENT)
            .setChangeCount(1)
            .setOrigin(PolledOrigin.newBuilder().setServerName("iso").setRemoteId("e1"))
            .setLink(EventLink.newBuilder().addEventIds("E1"))
            .build();

    private final CenterFixture center = new CenterFixture();

    @BeforeEach
    void archiveCenter() {
        center.archiveCenter();
    }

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
        center.deliverEvents("north");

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
        center.submitRequest(OperatorRequest.newBuilder()
                .setCancelEvents(CancelEvents.newBuilder().setEventId("E1")));
        center.copyDecisions("south");

        center.restoreCenter();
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

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void deliversTheShareOfAnAmendThatOnlyAnotherRegionHasApplied(boolean hasRecords) {
        center.submitRequest(createTwoRegionRequest());
        center.deliverEvents("north", "south");
        center.submitRequest(createAmendRequest(50));
        center.deliverEvents("south");
        if (hasRecords) {
            center.copyDecisions("north", "south");
            center.deliverAllItems();
        }

        center.restoreCenter();
        center.deliverEvents("north", "south");

        assertThat(getSpec("north", "E1").getTargetWatts()).isEqualTo(25);
        assertThat(getSpec("south", "E1").getTargetWatts()).isEqualTo(25);
    }

    @Test
    void deliversAPendingEarlierEndThatHasPassed() {
        center.submitRequest(createEventRequest());
        center.deliverEvents("north");
        OperatorRequest.Builder amend = createAmendRequest(200);
        amend.getAmendEventBuilder().setEndMillis(START_MILLIS + 60_000);
        center.submitRequest(amend);
        center.nowMillis += 120_000;

        restoreCenter();

        assertThat(EventTable.getHardEndMillis(getEvent())).isEqualTo(END_MILLIS);
        center.deliverEvents("north");
        assertThat(getSpec("north", "E1").getEndMillis()).isEqualTo(START_MILLIS + 60_000);
        assertThat(center.getProgress(center.submitRequest(amend)).effectiveRegions())
                .containsExactly("north");
    }

    @Test
    void deliversAPendingPostponementAfterTheEarlierStart() {
        OperatorRequest.Builder creation = createEventRequest();
        creation.getCreateEventBuilder().getEventBuilder().setStartMillis(START_MILLIS + 60_000);
        center.submitRequest(creation);
        center.deliverEvents("north");
        OperatorRequest.Builder amend = createAmendRequest(200);
        amend.getAmendEventBuilder().setStartMillis(START_MILLIS + 600_000);
        center.submitRequest(amend);
        center.nowMillis += 120_000;

        restoreCenter();
        center.deliverEvents("north");

        assertThat(getSpec("north", "E1").getStartMillis()).isEqualTo(START_MILLIS + 600_000);
    }

    @Test
    void revertsARecoveredExtensionThatArrivesAfterTheEnd() {
        center.submitRequest(createEventRequest());
        center.deliverEvents("north");
        OperatorRequest.Builder amend = createAmendRequest(200);
        amend.getAmendEventBuilder().setEndMillis(END_MILLIS + 600_000);
        center.submitRequest(amend);
        center.nowMillis = END_MILLIS;

        restoreCenter();
        center.deliverEvents("north");

        assertThat(getEvent().getEndMillis()).isEqualTo(END_MILLIS);
        assertThat(center.getProgress(center.submitRequest(amend)).refusedRegions())
                .containsExactly("north");
    }

    @Test
    void startsNoRecoveredShareInARegionThatWasLostWithTheCenter() {
        center.submitRequest(createTwoRegionRequest());
        center.deliverEvents("north", "south");
        center.copyDecisions("north", "south");
        center.deliverAllItems();
        center.createCell("north", "empty");

        center.recoverCenter(Maps.toMap(CenterFixture.REGIONS, center::getCell), Set.of());
        rebuildWithoutEvents(center.createCell("north", "empty"));
        center.deliverEvents("north", "south");

        assertThat(getEvent().getSharesOrThrow("north").getIsCancelledLocally()).isTrue();
        assertThat(center.getCell("north").findEvent("E1").filter(CellEvent::isRunning))
                .isEmpty();
        assertThat(center.getCell("south").findEvent("E1").filter(CellEvent::isRunning))
                .isPresent();
    }

    @Test
    void startsNoRecoveredShareInARegionThatWasRestoredWithTheCenter() {
        List<SnapshotPart> cellBackup =
                center.getCell("north").captureSnapshot().toList();
        center.submitRequest(createTwoRegionRequest());
        center.deliverEvents("north", "south");
        center.copyDecisions("north", "south");
        center.deliverAllItems();
        cancelLocally("north");

        center.recoverCenter(
                Map.of("north", CenterFixture.loadCell(cellBackup), "south", center.getCell("south")), Set.of("north"));
        rebuildWithoutEvents(center.restoreCell("north", cellBackup));
        center.deliverEvents("north", "south");

        assertThat(center.getCell("north").findEvent("E1").filter(CellEvent::isRunning))
                .isEmpty();
        assertThat(center.getCell("south").findEvent("E1").filter(CellEvent::isRunning))
                .isPresent();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deliversACancelWhoseRevisionOnlyALocallyCancelledRegionHas(boolean hasEarlierRamp) {
        center.submitRequest(createTwoRegionRequest());
        center.deliverEvents("north", "south");
        cancelLocally("north");
        if (hasEarlierRamp) {
            center.submitRequest(OperatorRequest.newBuilder()
                    .setCancelEvents(CancelEvents.newBuilder().setEventId("E1").setRampMillis(600_000)));
            center.deliverEvents("north", "south");
        }
        center.submitRequest(OperatorRequest.newBuilder()
                .setCancelEvents(CancelEvents.newBuilder().setEventId("E1")));
        center.deliverEvents("north");

        restoreCenter();
        center.deliverEvents("north", "south");

        assertThat(getSpec("south", "E1").getIsCancelled()).isTrue();
        assertThat(getEvent().getCancelRampMillis()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsAnAmendThatOnlyALostCellHadApplied(boolean isLostWithCenter) {
        center.submitRequest(createEventRequest());
        center.deliverEvents("north");
        center.copyDecisions("north", "south");
        center.deliverAllItems();
        center.archiveCenter();
        List<SnapshotPart> cellBackup =
                center.getCell("north").captureSnapshot().toList();
        center.submitRequest(createAmendRequest(100));
        center.deliverEvents("north");
        center.copyDecisions("north", "south");
        center.deliverAllItems();

        if (isLostWithCenter) {
            center.recoverCenter(
                    Map.of("north", CenterFixture.loadCell(cellBackup), "south", center.getCell("south")),
                    Set.of("north"));
            restoreCell("north", cellBackup);
        } else {
            restoreCell("north", cellBackup);
            center.restoreCenter();
        }
        center.deliverEvents("north");

        assertThat(getEvent().getTargetWatts()).isEqualTo(100);
        assertThat(center.getProgress(center.submitRequest(createAmendRequest(100)))
                        .refusedRegions())
                .isEmpty();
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
        center.restoreCenter();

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
        center.copyDecisions("north", "south");
        center.deliverAllItems();
        center.submitRequest(OperatorRequest.newBuilder()
                .setOpenadrChange(OpenAdrChange.newBuilder()
                        .setObject(program.setChangeCount(2).setIsDeleted(true))));

        center.archiveCenter();
        center.restoreCenter();

        assertThat(center.state.getOpenAdr().listAllObjects()).isEmpty();
    }

    private void restoreCenter() {
        center.copyDecisions("north", "south");
        center.deliverAllItems();
        center.restoreCenter();
    }

    private void restoreCell(String region, List<SnapshotPart> cellBackup) {
        center.submitRequest(OperatorRequest.newBuilder().setRebuildCell(center.restoreCell(region, cellBackup)));
        center.sendEpoch(region);
        center.copyDecisions("north", "south");
        center.deliverAllItems();
    }

    @Test
    void reopensNoHeldRequestThatWasCancelled() {
        center.submitRequest(createHeldRequest());
        center.archiveCenter();
        center.submitRequest(OperatorRequest.newBuilder()
                .setCancelEvents(CancelEvents.newBuilder().setEventId("E1")));

        restoreCenter();

        assertThat(center.state.getApprovals().listRequests()).isEmpty();
        assertThat(center.state.getApprovals().findOutcome("A1").orElseThrow().hasRefusal())
                .isTrue();
    }

    @Test
    void recoversTheAuthorOfAnOptOut() {
        center.importDevices("north", "H1", "d1");
        center.deliverAllItems();
        center.archiveCenter();
        Decision decision = center.submitRequest(OperatorRequest.newBuilder()
                .setPrincipal("app")
                .setAddRestriction(
                        Restriction.newBuilder().setRestrictionId("R1").addHomeIds("H1")));
        center.deliverAllItems();
        center.sendChange("north", DecisionCopies.createMessage(center.state, "north", decision));

        center.restoreCenter();

        assertThat(center.state
                        .getRestrictions()
                        .findRestriction("R1")
                        .orElseThrow()
                        .getPrincipal())
                .isEqualTo("app");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void decidesAnExemptionAnewWhosePartWasLostWithARegion(int restoreCount) {
        List<SnapshotPart> cellBackup = archiveTwoRegions();
        acknowledgeRequest(createExemptionRequest("R1"), "north", "south");

        restoreCenterAndNorth(cellBackup);
        for (int count = 1; count < restoreCount; count++) {
            center.restoreCenter();
        }
        center.submitRequest(createExemptionRequest("R2"));
        center.deliverAllItems();

        assertThat(center.isExempt("north", "n1")).isTrue();
        assertThat(center.isExempt("south", "s1")).isTrue();
    }

    @Test
    void keepsTheKeyOfAnExemptionWhosePartsHaveSurvived() {
        archiveTwoRegions();
        Decision expected = acknowledgeRequest(createExemptionRequest("R1"), "south");

        center.restoreCenter();

        assertThat(center.state.findDecision("exempt")).contains(expected);
    }

    @Test
    void keepsTheKeyOfAnExemptionThatALostRegionHadArchived() {
        archiveTwoRegions();
        Decision expected = acknowledgeRequest(createExemptionRequest("R1"), "north", "south");

        restoreCenterAndNorth(center.getCell("north").captureSnapshot().toList());

        assertThat(center.state.findDecision("exempt")).contains(expected);
        assertThat(center.isExempt("north", "n1")).isTrue();
    }

    @Test
    void keepsTheKeyOfAnExemptionWithAHomeAfterTheLossOfARegion() {
        List<SnapshotPart> cellBackup = archiveTwoRegions();
        OperatorRequest.Builder request = createExemptionRequest("R1");
        request.getAddRestrictionBuilder().clearDeviceIds().addDeviceIds("n1").addHomeIds("H-south");
        Decision expected = acknowledgeRequest(request, "north", "south");

        restoreCenterAndNorth(cellBackup);

        assertThat(center.state.findDecision("exempt")).contains(expected);
        assertThat(center.isExempt("north", "n1")).isTrue();
    }

    @Test
    void keepsTheKeyOfARemovedExemptionAfterTheLossOfARegion() {
        List<SnapshotPart> cellBackup = archiveTwoRegions();
        Decision expected = acknowledgeRequest(createExemptionRequest("R1"), "north", "south");
        acknowledgeRequest(OperatorRequest.newBuilder().setRemoveRestrictionId("R1"), "north", "south");

        restoreCenterAndNorth(cellBackup);

        assertThat(center.state.findDecision("exempt")).contains(expected);
    }

    @Test
    void acknowledgesNoReplayedRevocationForARestoredRegionThatLacksIt() {
        List<SnapshotPart> cellBackup = archiveTwoRegions();
        OperatorRequest.Builder request =
                OperatorRequest.newBuilder().setRequestId("revoke").setRevokeTokenId("t-2");
        acknowledgeRequest(request, "north", "south");

        center.recoverCenter(
                Map.of("north", CenterFixture.loadCell(cellBackup), "south", center.getCell("south")), Set.of("north"));

        assertThat(center.getProgress(center.submitRequest(request)).effectiveRegions())
                .doesNotContain("north");
    }

    /** Returns the archive of the cell in north. */
    @CanIgnoreReturnValue
    private List<SnapshotPart> archiveTwoRegions() {
        center.importDevices("north", "H-north", "n1");
        center.importDevices("south", "H-south", "s1");
        center.deliverAllItems();
        center.archiveCenter();
        return center.getCell("north").captureSnapshot().toList();
    }

    @CanIgnoreReturnValue
    private Decision acknowledgeRequest(OperatorRequest.Builder request, String... copyRegions) {
        Decision decision = center.submitRequest(request);
        center.deliverAllItems();
        for (String region : copyRegions) {
            center.sendChange(region, DecisionCopies.createMessage(center.state, region, decision));
        }
        return decision;
    }

    private void restoreCenterAndNorth(List<SnapshotPart> cellBackup) {
        center.recoverCenter(
                Map.of("north", CenterFixture.loadCell(cellBackup), "south", center.getCell("south")), Set.of("north"));
        restoreCell("north", cellBackup);
    }

    private static OperatorRequest.Builder createExemptionRequest(String restrictionId) {
        return OperatorRequest.newBuilder()
                .setRequestId("exempt")
                .setAddRestriction(Restriction.newBuilder()
                        .setRestrictionId(restrictionId)
                        .setKind(RestrictionKind.RESTRICTION_KIND_EXEMPTION)
                        .addAllDeviceIds(List.of("n1", "s1")));
    }

    @Test
    void recoversAnEmergencyOverride() {
        center.submitRequest(createHeldRequest());
        center.submitRequest(createEventRequest()
                .setRequestId("override")
                .setGrantApproval(GrantApproval.newBuilder().setApprovalId("A1").setOverrideReason("frequency")));

        restoreCenter();

        assertThat(center.state.getApprovals().listRequests())
                .extracting(HeldRequest::getOverrideReason)
                .containsExactly("frequency");
    }

    @Test
    void drillHasNoWebhook() {
        center.submitRequest(OperatorRequest.newBuilder()
                .setPutWebhook(WebhookRecord.newBuilder().setName("billing").setUrl("https://billing.example")));
        center.archiveCenter();
        center.restoreCenter();
        assertThat(center.state.getFeed().listWebhooks()).hasSize(1);

        center.state.recoverFromCells(new CenterRecovery.Inputs(
                Map.of(),
                Set.of(),
                center.nowMillis + 1000,
                /* isBackup= */ false,
                /* hasLostRecords= */ false,
                /* isDrill= */ true));

        assertThat(center.state.getFeed().listWebhooks()).isEmpty();
    }

    private static OperatorRequest.Builder createHeldRequest() {
        return createEventRequest()
                .setApprovalRule(ApprovalRule.newBuilder()
                        .setThresholdWatts(1)
                        .setHeldRequest(HeldRequest.newBuilder()
                                .setApprovalId("A1")
                                .setEventId("E1")
                                .setExpiresMillis(END_MILLIS)));
    }

    private void cancelLocally(String region) {
        center.applyLocalAction(
                region,
                LocalAction.newBuilder().setCancel(LocalCancel.newBuilder().addEventIds("E1")));
        center.mergeLocalActions(region);
    }

    private void createPolledEvent() {
        center.submitRequest(
                createEventRequest().setOpenadrChange(OpenAdrChange.newBuilder().setObject(POLLED_EVENT)));
    }

    private Optional<OpenAdrObject> findPolledEvent() {
        return center.state.getOpenAdr().findObject(OpenAdrObject.Type.TYPE_EVENT, "E1");
    }

    private EventSpec getSpec(String region, String eventId) {
        return center.getCell(region).findEvent(eventId).orElseThrow().getSpec();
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

    private static OperatorRequest.Builder createTwoRegionRequest() {
        OperatorRequest.Builder request = createEventRequest();
        request.getCreateEventBuilder()
                .putCapacityWatts("south", 900)
                .getEventBuilder()
                .addNamedRegions("south");
        return request;
    }

    private static OperatorRequest.Builder createAmendRequest(long targetWatts) {
        return OperatorRequest.newBuilder()
                .setRequestId("amend-" + targetWatts)
                .setTokenId("t-1")
                .setAmendEvent(AmendEvent.newBuilder().setEventId("E1").setTargetWatts(targetWatts));
    }

    private void rebuildWithoutEvents(CellIdentity cell) {
        assertThat(center.state.getCells().getCell(cell.getRegion()).getWasLostWithCenter())
                .as("the rebuild needs a confirmation")
                .isTrue();
        center.submitRequest(
                OperatorRequest.newBuilder().setRebuildCell(cell.toBuilder().setCancelsEvents(true)));
        center.sendEpoch(cell.getRegion());
        center.deliverAllItems();
    }
}
