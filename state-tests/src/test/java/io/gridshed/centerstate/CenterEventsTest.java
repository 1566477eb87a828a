package io.gridshed.centerstate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.gridshed.proto.cell.LocalAction;
import io.gridshed.proto.cell.LocalCancel;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.center.AmendEvent;
import io.gridshed.proto.center.AuditRecord;
import io.gridshed.proto.center.CancelEvents;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.CreateEvent;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.EventDelivered;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.GuardLimits;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.proto.center.RebalanceShares;
import io.gridshed.proto.center.Refusal;
import io.gridshed.proto.center.Share;
import io.gridshed.proto.center.SnapshotRecord;
import io.gridshed.registry.results.ResultVersionChains;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CenterEventsTest {
    private static final long HOUR_MILLIS = 3_600_000;
    private static final GuardLimits LIMITS = GuardLimits.newBuilder()
            .setMaxCapacityFactor(2)
            .setMaxDurationMillis(8 * HOUR_MILLIS)
            .build();

    private final CenterFixture center = new CenterFixture();

    @Test
    void acknowledgesAnEventOnlyWhenEveryRegionHasIt() {
        Decision decision = submitCreation(createEvent(200));

        assertThat(getShares()).isEqualTo(Map.of("north", 150L, "south", 50L));
        center.deliverEvents("north");
        assertThat(center.getProgress(decision))
                .isEqualTo(new DeliveryProgress(List.of("north"), List.of("south"), List.of()));
        center.restoreFromSnapshot();
        center.deliverEvents("south");
        assertThat(center.getProgress(decision).effectiveRegions()).containsExactly("north", "south");
        assertThat(center.state.getEvents().listDeliveries()).isEmpty();
    }

    @Test
    void keepsARefusalWhenTheRequestIsReplayedAfterTheRegionReturns() {
        CreateEvent.Builder creation = createEvent(100).addUnreachableRegions("west");
        creation.getEventBuilder().addAllNamedRegions(CenterFixture.REGIONS);
        Decision refusal = center.submitRequest(
                OperatorRequest.newBuilder().setRequestId("key").setCreateEvent(creation));
        center.restoreFromSnapshot();

        Decision replay = center.submitRequest(
                OperatorRequest.newBuilder().setRequestId("key").setCreateEvent(createEvent(100)));

        assertThat(refusal.getRefusedRegionsList()).containsExactly("west");
        assertThat(replay).isEqualTo(refusal).matches(Decision::hasRefusal);
        assertThat(center.state.getEvents().listNewestEvents(Long.MAX_VALUE, Integer.MAX_VALUE))
                .isEmpty();
        assertThat(center.state.getAuditLog().listRecords(0, 10))
                .singleElement()
                .matches(record -> record.getRefusal().contains("west"));
    }

    @Test
    void runsAnEventForAllRegionsInTheReachableOnes() {
        Decision decision = submitCreation(createEvent(100).addUnreachableRegions("west"));

        assertThat(center.getProgress(decision))
                .isEqualTo(new DeliveryProgress(List.of(), List.of("north", "south"), List.of("west")));
    }

    @Test
    void deliversOnlyTheCancelToARegionThatMissedTheEvent() {
        submitCreation(createEvent(100));
        Decision cancel = cancelEvent(0);

        assertThat(center.state.getEvents().listDeliveries())
                .hasSize(2)
                .allMatch(delivery -> delivery.spec().getIsCancelled());
        assertThat(amendTarget(50).getRefusal().getDetail()).contains("is cancelled");
        center.deliverEvents("north");
        assertThat(center.getProgress(cancel).pendingRegions()).containsExactly("south");
        assertThat(center.getProgress(cancelEvent(0)).pendingRegions()).containsExactly("south");
    }

    @Test
    void lowersTheHardEndForACancelThatASecondCancelHasOvertaken() {
        submitCreation(createEvent(100));
        center.deliverEvents("north", "south");
        cancelEvent(60_000);
        cancelEvent(0);

        for (String region : List.of("north", "south")) {
            center.applyEntry(CenterEntry.newBuilder()
                    .setEventDelivered(EventDelivered.newBuilder()
                            .setEventId("E1")
                            .setRegion(region)
                            .setCellId(center.getCell(region).getHeader().getCellId())
                            .setDeliveredRevision(2)
                            .setAppliedRevision(2)
                            .setCancelRampMillis(60_000)));
        }

        assertThat(getHardEndMillis()).isEqualTo(center.nowMillis + 60_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {-600_000, 1_800_000})
    void takesTheHardEndOfACancelFromTheRegionsIfTheCentersClockIsWrong(long clockErrorMillis) {
        submitCreation(createEvent(100));
        center.deliverEvents("north", "south");
        long rampEndMillis = center.nowMillis + 60_000;
        center.nowMillis += clockErrorMillis;
        cancelEvent(60_000);

        for (String region : List.of("north", "south")) {
            center.applyEntry(CenterEntry.newBuilder()
                    .setEventDelivered(EventDelivered.newBuilder()
                            .setEventId("E1")
                            .setRegion(region)
                            .setCellId(center.getCell(region).getHeader().getCellId())
                            .setDeliveredRevision(2)
                            .setAppliedRevision(2)
                            .setCancelRampMillis(60_000)
                            .setCancelHardEndMillis(rampEndMillis)));
        }

        assertThat(getHardEndMillis()).isEqualTo(rampEndMillis);
    }

    @Test
    void takesTheHardEndOfARegionThatRefusedSeveralExtensions() {
        long endMillis = center.nowMillis + HOUR_MILLIS;
        submitCreation(createEvent(100));
        center.deliverEvents("north", "south");
        for (int hours : List.of(2, 1)) {
            center.submitRequest(OperatorRequest.newBuilder()
                    .setAmendEvent(
                            AmendEvent.newBuilder().setEventId("E1").setEndMillis(endMillis + hours * HOUR_MILLIS)));
        }
        center.deliverEvents("south");

        center.applyEntry(CenterEntry.newBuilder()
                .setEventDelivered(EventDelivered.newBuilder()
                        .setEventId("E1")
                        .setRegion("north")
                        .setCellId(center.getCell("north").getHeader().getCellId())
                        .setDeliveredRevision(3)
                        .setAppliedRevision(1)
                        .setCancelHardEndMillis(endMillis)));
        cancelEvent(0);
        center.deliverEvents("south");

        assertThat(getHardEndMillis()).isEqualTo(endMillis);
    }

    @Test
    void keepsTheHardEndUntilEveryRegionHasTheCancel() {
        long plannedEndMillis = center.nowMillis + HOUR_MILLIS;
        submitCreation(createEvent(100));
        center.deliverEvents("north", "south");

        cancelEvent(60_000);
        center.deliverEvents("north");
        assertThat(getHardEndMillis()).isEqualTo(plannedEndMillis);
        center.nowMillis += 600_000;
        center.deliverEvents("south");
        long rampEndMillis = center.nowMillis + 60_000;
        assertThat(getHardEndMillis()).isEqualTo(rampEndMillis);

        center.nowMillis += 600_000;
        cancelEvent(0);
        center.deliverEvents("north", "south");
        assertThat(getHardEndMillis()).isEqualTo(rampEndMillis);
        assertThat(center.getCell("south").findEvent("E1").orElseThrow().getHardEndMillis())
                .isEqualTo(rampEndMillis);
    }

    @Test
    void keepsTheLatestHardEndThatARegionMayHaveReceived() {
        long startMillis = center.nowMillis;
        submitCreation(createEvent(100));
        center.deliverEvents("north", "south");

        for (long endMillis : List.of(startMillis + 2 * HOUR_MILLIS, startMillis + 60_000)) {
            center.submitRequest(OperatorRequest.newBuilder()
                    .setAmendEvent(AmendEvent.newBuilder().setEventId("E1").setEndMillis(endMillis)));
        }
        center.deliverEvents("north");
        assertThat(getHardEndMillis()).isEqualTo(startMillis + 2 * HOUR_MILLIS);
        center.deliverEvents("south");
        assertThat(getHardEndMillis()).isEqualTo(startMillis + 60_000);
    }

    @Test
    void letsASecondCancelShortenTheRampButNotLengthenIt() {
        submitCreation(createEvent(100));
        cancelEvent(60_000);

        assertThat(cancelEvent(90_000).getEvents(0).getCancelRampMillis()).isEqualTo(60_000);
        assertThat(cancelEvent(0).getEvents(0).getCancelRampMillis()).isZero();
    }

    @Test
    void neitherAmendsNorReassignsALocallyCancelledShare() {
        submitCreation(createEvent(200));
        center.deliverEvents("north", "south");
        cancelLocally("south");
        center.mergeLocalActions("south");
        center.mergeLocalActions("south");

        Decision amendment = amendTarget(400);
        rebalanceShares(2, 400, 0);
        center.deliverEvents("north", "south");

        assertThat(getShares()).isEqualTo(Map.of("north", 300L, "south", 50L));
        assertThat(center.getProgress(amendment))
                .isEqualTo(new DeliveryProgress(List.of("north"), List.of(), List.of("south")));
        assertThat(center.state.getAuditLog().listRecords(0, 10))
                .extracting(AuditRecord::getSite)
                .containsExactly("center", "south", "center");
    }

    @Test
    void doesNotReportAnAmendAsEffectiveWhereAnUnmergedLocalCancelCameFirst() {
        submitCreation(createEvent(200));
        center.deliverEvents("north", "south");
        cancelLocally("south");

        Decision amendment = amendTarget(100);
        center.deliverEvents("north", "south");

        assertThat(center.getProgress(amendment))
                .isEqualTo(new DeliveryProgress(List.of("north"), List.of(), List.of("south")));
    }

    @Test
    void keepsReportingAnIgnoredAmendAsRefusedAfterALaterCancel() {
        submitCreation(createEvent(200));
        center.deliverEvents("north", "south");
        cancelLocally("south");
        Decision amendment = amendTarget(100);
        center.deliverEvents("north", "south");

        Decision cancel =
                center.submitRequest(OperatorRequest.newBuilder().setCancelEvents(CancelEvents.getDefaultInstance()));
        center.deliverEvents("north", "south");

        assertThat(center.getProgress(amendment))
                .isEqualTo(new DeliveryProgress(List.of("north"), List.of(), List.of("south")));
        assertThat(center.getProgress(cancel).effectiveRegions()).containsExactly("north", "south");
    }

    @Test
    void ignoresARebalanceThatWasComputedBeforeAnAmend() {
        submitCreation(createEvent(200));
        amendTarget(100);

        rebalanceShares(1, 100, 100);
        assertThat(getShares()).isEqualTo(Map.of("north", 75L, "south", 25L));
        rebalanceShares(2, 40, 60);
        assertThat(getShares()).isEqualTo(Map.of("north", 40L, "south", 60L));
    }

    @Test
    void requiresConfirmationAboveTheGuardLimits() {
        CreateEvent.Builder longEvent = createEvent(100);
        longEvent.getEventBuilder().setEndMillis(center.nowMillis + 9 * HOUR_MILLIS);

        assertThat(submitCreation(createEvent(801)).getRefusal().getReason())
                .isEqualTo(Refusal.Reason.REASON_CONFIRMATION_REQUIRED);
        assertThat(submitCreation(longEvent).getRefusal().getDetail()).contains("lasts 9.0 hours");
        assertThat(submitCreation(createEvent(5000).clearGuardLimits()).hasRefusal())
                .isFalse();
        assertThat(amendTarget(4000).hasRefusal()).isFalse();
        assertThat(amendTarget(4001).getRefusal().getReason()).isEqualTo(Refusal.Reason.REASON_CONFIRMATION_REQUIRED);
    }

    @Test
    void refusesADuplicateIdentifierAndAnAmendAfterTheEnd() {
        submitCreation(createEvent(100));

        assertThat(submitCreation(createEvent(100)).getRefusal().getDetail()).contains("already exists");
        center.nowMillis += HOUR_MILLIS;
        assertThat(amendTarget(50).getRefusal().getDetail()).contains("has ended");
    }

    @Test
    void detectsAChangedAuditRecordInAConvertedSnapshot() {
        center.submitRequest(
                OperatorRequest.newBuilder().setAction("export_keys").setPrincipal("alice"));
        AuditRecord record = center.state.getAuditLog().listRecords(0, 1).getFirst();
        Consumer<AuditRecord> restoreRecord = stored -> new CenterState(new ResultVersionChains())
                .restoreRecord(
                        SnapshotRecord.newBuilder().setAuditRecord(stored).build());

        restoreRecord.accept(record);
        assertThatThrownBy(() -> restoreRecord.accept(
                        record.toBuilder().setPrincipal("mallory").build()))
                .hasMessageContaining("is corrupt");
    }

    @Test
    void countsUnreportedDevicesInTheCapacityGuard() {
        CreateEvent.Builder creation = createEvent(100_000);
        assertThat(submitCreation(creation).hasRefusal()).isTrue();

        creation.getEventBuilder().setUnreportedRatedWatts(100_000);

        assertThat(submitCreation(creation).hasRefusal()).isFalse();
        assertThat(amendTarget(10_000_000).hasRefusal()).isTrue();
    }

    @Test
    void amendsTheStartUntilTheEventBegins() {
        long startMillis = center.nowMillis + HOUR_MILLIS / 2;
        CreateEvent.Builder creation = createEvent(200);
        creation.getEventBuilder()
                .setStartMillis(center.nowMillis + HOUR_MILLIS / 4)
                .setRampInMillis(60_000);
        submitCreation(creation);

        assertThat(amendStart(center.nowMillis + HOUR_MILLIS).getRefusal().toString())
                .contains("must be after the start");
        assertThat(amendStart(center.nowMillis - HOUR_MILLIS / 2).getRefusal().toString())
                .contains("before the present time");
        assertThat(amendStart(startMillis).hasRefusal()).isFalse();
        center.deliverEvents("north", "south");
        assertThat(center.getCell("north")
                        .findEvent("E1")
                        .orElseThrow()
                        .getSpec()
                        .getStartMillis())
                .isEqualTo(startMillis);

        center.nowMillis = startMillis - 60_000;
        assertThat(amendStart(startMillis + 1000).getRefusal().toString()).contains("it began at");
    }

    private Decision amendStart(long startMillis) {
        return center.submitRequest(OperatorRequest.newBuilder()
                .setAmendEvent(AmendEvent.newBuilder().setEventId("E1").setStartMillis(startMillis)));
    }

    private CreateEvent.Builder createEvent(long targetWatts) {
        return CreateEvent.newBuilder()
                .setEvent(EventRecord.newBuilder()
                        .setEventId("E1")
                        .setTargetWatts(targetWatts)
                        .setStartMillis(center.nowMillis)
                        .setEndMillis(center.nowMillis + HOUR_MILLIS))
                .putCapacityWatts("north", 300)
                .putCapacityWatts("south", 100)
                .setGuardLimits(LIMITS);
    }

    private Decision submitCreation(CreateEvent.Builder creation) {
        return center.submitRequest(OperatorRequest.newBuilder().setCreateEvent(creation));
    }

    private Decision amendTarget(long targetWatts) {
        return center.submitRequest(OperatorRequest.newBuilder()
                .setAmendEvent(AmendEvent.newBuilder()
                        .setEventId("E1")
                        .setTargetWatts(targetWatts)
                        .setGuardLimits(LIMITS)));
    }

    @Test
    void takesNothingForOverByAClockThatNoRegionHasChecked() {
        center.importDevices("north", "H1", "d1");
        submitCreation(createEvent(100));
        center.deliverEvents("north", "south");
        long endMillis = center.nowMillis + 2 * HOUR_MILLIS;
        center.nowMillis += 5 * HOUR_MILLIS;

        Decision exemption = submitWithUncheckedTime(OperatorRequest.newBuilder()
                .setRequestId("exempt")
                .setAddRestriction(Restriction.newBuilder()
                        .setRestrictionId("x1")
                        .addDeviceIds("d1")
                        .setEndMillis(endMillis)));
        Decision amend = submitWithUncheckedTime(OperatorRequest.newBuilder()
                .setRequestId("amend")
                .setAmendEvent(AmendEvent.newBuilder().setEventId("E1").setTargetWatts(50)));

        assertThat(List.of(exemption, amend)).noneMatch(Decision::hasRefusal);
    }

    @Test
    void cancelsAllEventsThroughANodeWhoseUncheckedClockIsAhead() {
        submitCreation(createEvent(100));
        center.deliverEvents("north", "south");
        center.nowMillis += 5 * HOUR_MILLIS;
        submitWithUncheckedTime(OperatorRequest.newBuilder().setRequestId("earlier"));

        Decision cancel = submitWithUncheckedTime(
                OperatorRequest.newBuilder().setRequestId("cancel").setCancelEvents(CancelEvents.getDefaultInstance()));

        assertThat(center.getProgress(cancel).pendingRegions()).containsExactly("north", "south");
    }

    @Test
    void extendsARunningEventThatHasEndedOnlyByAnUncheckedClock() {
        submitCreation(createEvent(100));
        center.deliverEvents("north", "south");
        center.nowMillis += 86_400_000;

        Decision amend = submitWithUncheckedTime(OperatorRequest.newBuilder()
                .setRequestId("amend")
                .setAmendEvent(AmendEvent.newBuilder().setEventId("E1").setEndMillis(center.nowMillis + 60_000)));

        assertThat(amend.hasRefusal()).isFalse();
    }

    @Test
    void refusesAnEndThatHasPassedByAnUncheckedClock() {
        submitCreation(createEvent(100));
        center.deliverEvents("north", "south");
        center.nowMillis += 600_000;

        Decision amend = submitWithUncheckedTime(OperatorRequest.newBuilder()
                .setRequestId("amend")
                .setAmendEvent(AmendEvent.newBuilder().setEventId("E1").setEndMillis(center.nowMillis - 60_000)));

        assertThat(amend.getRefusal().getDetail()).contains("must be after");
    }

    private Decision submitWithUncheckedTime(OperatorRequest.Builder request) {
        return CenterFixture.parseDecision(center.applyEntry(
                CenterEntry.newBuilder().setIsTimeUnchecked(true).setRequest(request)));
    }

    private Decision cancelEvent(long rampMillis) {
        return center.submitRequest(OperatorRequest.newBuilder()
                .setCancelEvents(CancelEvents.newBuilder().setEventId("E1").setRampMillis(rampMillis)));
    }

    private void cancelLocally(String region) {
        center.applyLocalAction(
                region,
                LocalAction.newBuilder().setCancel(LocalCancel.newBuilder().addEventIds("E1")));
    }

    private void rebalanceShares(int baseRevision, long northWatts, long southWatts) {
        center.applyEntry(CenterEntry.newBuilder()
                .setRebalanceShares(RebalanceShares.newBuilder()
                        .setEventId("E1")
                        .setBaseRevision(baseRevision)
                        .putShareWatts("north", northWatts)
                        .putShareWatts("south", southWatts)));
    }

    private long getHardEndMillis() {
        return EventTable.getHardEndMillis(
                center.state.getEvents().findEvent("E1").orElseThrow());
    }

    private Map<String, Long> getShares() {
        return Map.copyOf(Maps.transformValues(
                center.state.getEvents().findEvent("E1").orElseThrow().getSharesMap(), Share::getWatts));
    }
}
