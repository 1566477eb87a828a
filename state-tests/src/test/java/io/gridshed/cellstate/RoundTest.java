package io.gridshed.cellstate;

import static io.gridshed.cellstate.CellFixture.END_MILLIS;
import static io.gridshed.cellstate.CellFixture.START_MILLIS;
import static io.gridshed.cellstate.CellFixture.createExemption;
import static io.gridshed.cellstate.CellFixture.createRegion;
import static io.gridshed.cellstate.CellFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.gridshed.proto.cell.ActionSettings;
import io.gridshed.proto.cell.AssignmentCause;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.EventScope;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.proto.cell.ReleaseDevices;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.dispatch.EventDesign;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.SequenceNumber;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class RoundTest {
    private static final RoaringBitmap NO_DEVICES = new RoaringBitmap();

    private final CellFixture region = createRegion(7, 8);

    @Test
    void numbersCurtailmentWithEpochAndLogIndex() {
        region.deliverEvent(createSpec("E1", 1)
                .setActions(ActionSettings.newBuilder()
                        .setCyclingOffPercent(50)
                        .setBatteryDischargeWatts(3000)
                        .setEvChargingLimitWatts(1400)));

        ControlResult result = region.addDevices("E1", 0, 1, 2, 3);

        assertThat(region.getDesiredState(0).sequenceNumber()).isEqualTo(new SequenceNumber(7, result.getLogIndex()));
        assertThat(region.getDesiredStates().subList(0, 5))
                .extracting(DesiredState::action)
                .containsExactly(
                        new Action.Cycling(50, 1800),
                        new Action.WaterHeaterShed(),
                        new Action.BatteryDischarge(3000),
                        new Action.ChargingLimit(1400),
                        Action.RELEASE);
    }

    @Test
    void usesDefaultActionsOfRoundWhenEventHasNone() {
        region.deliverEvent(createSpec("E1", 1));

        region.applyRound(region.planRound("E1", RoaringBitmap.bitmapOf(0), NO_DEVICES)
                .setDefaultActions(ActionSettings.newBuilder().setSetpointOffsetTenthsCelsius(15)));

        assertThat(region.getDesiredState(0).action()).isEqualTo(new Action.SetpointOffset(15));
    }

    @Test
    void rejectsRoundPlannedBeforeCancel() {
        region.startEvent("E1", 0);
        RoundEntry.Builder staleRound = region.planRound("E1", RoaringBitmap.bitmapOf(0, 1), NO_DEVICES);
        region.deliverEvent(createSpec("E1", 2).setIsCancelled(true));

        assertThat(region.applyRound(staleRound).getRejection()).isEqualTo(Rejection.REJECTION_EVENT_NOT_RUNNING);
        assertThat(region.getCurtailedDevices()).isEmpty();
    }

    @Test
    void rejectsRoundPlannedBeforeAmend() {
        region.startEvent("E1", 0);
        RoundEntry.Builder staleRound = region.planRound("E1", RoaringBitmap.bitmapOf(1), NO_DEVICES);
        region.deliverEvent(createSpec("E1", 2).setTargetWatts(1));

        assertThat(region.applyRound(staleRound).getRejection()).isEqualTo(Rejection.REJECTION_STALE_REVISION);
        assertThat(region.getCurtailedDevices()).containsExactly(0);
    }

    @Test
    void rejectsSecondRoundPlannedFromSameState() {
        region.startEvent("E1", 0);
        RoundEntry.Builder deposedLeaderRound = region.planRound("E1", RoaringBitmap.bitmapOf(1), NO_DEVICES);
        region.addDevices("E1", 2);

        assertThat(region.applyRound(deposedLeaderRound).getRejection()).isEqualTo(Rejection.REJECTION_STALE_ROUND);
        assertThat(region.getCurtailedDevices()).containsExactly(0, 2);
    }

    @Test
    void rejectsRoundAfterEndBeforePhaseChanges() {
        region.startEvent("E1");
        region.nowMillis = END_MILLIS;

        assertThat(region.addDevices("E1", 0).getRejection()).isEqualTo(Rejection.REJECTION_EVENT_NOT_RUNNING);
    }

    @Test
    void fixesDesignOnceDeviceIsSelected() {
        region.startEvent("E1");
        EventDesign second = EventDesign.newBuilder().setOrderKey(2).build();
        region.applyRound(
                region.planRound("E1", RoaringBitmap.bitmapOf(0), NO_DEVICES).setDesign(second));

        ControlResult result = region.applyRound(region.planRound("E1", NO_DEVICES, NO_DEVICES)
                .setDesign(EventDesign.newBuilder().setOrderKey(3)));

        assertThat(result.getRejection()).isEqualTo(Rejection.REJECTION_INVALID);
        assertThat(region.getEvent("E1").design()).isEqualTo(second);
    }

    @Test
    void rejectsMalformedBitmap() {
        region.deliverEvent(createSpec("E1", 1));

        ControlResult result = region.applyRound(
                region.planRound("E1", NO_DEVICES, NO_DEVICES).setAddedDevices(ByteString.copyFromUtf8("invalid")));

        assertThat(result.getRejection()).isEqualTo(Rejection.REJECTION_INVALID);
        assertThat(region.getEvent("E1").getRoundNumber()).isZero();
    }

    @Test
    void dropsAdditionsThatBecameIneligibleAfterPlanning() {
        region.startEvent("other", 3);
        region.deliverEvent(createSpec("E1", 1));
        RoundEntry.Builder round =
                region.planRound("E1", RoaringBitmap.bitmapOf(0, 1, 2, 3, 4, 5, 99, -1), RoaringBitmap.bitmapOf(4));
        region.addRestriction(createExemption("x", "d0"));
        region.reportOptOut(1, 1, true);
        region.applyChange(
                change -> change.setReleaseDevices(ReleaseDevices.newBuilder().addDeviceIds("d2")));

        region.applyRound(round);

        assertThat(region.getEvent("E1").assignedDevices()).containsExactly(5);
        assertThat(region.getCurtailedDevices()).containsExactly(3, 5);
    }

    @Test
    void requiresEveryListOfScopeToMatch() {
        EventSpec.Builder spec = createSpec("E1", 1)
                .setScope(EventScope.newBuilder()
                        .addFeeders("f1")
                        .addDeviceTypes(0)
                        .addDeviceTypes(1));
        region.deliverEvent(spec);

        region.addDevices("E1", 0, 1, 2, 3, 4, 5, 6, 7);

        assertThat(region.getCurtailedDevices()).containsExactly(1, 5);
        assertThat(region.state.findEligibleDevices(spec.build(), START_MILLIS)).containsExactly(1, 5);
        spec.setScope(EventScope.newBuilder().addSubstations("unknown"));
        assertThat(region.state.findEligibleDevices(spec.build(), START_MILLIS)).isEmpty();
    }

    @Test
    void keepsDisplacedDeviceWhenItsFirstEventIsCancelled() {
        region.startEvent("economic", 0, 1);
        region.deliverEvent(createSpec("emergency", 1).setPriority(1));
        region.addDevices("emergency", 1);

        assertThat(region.addDevices("economic", 1).getAddedCount()).isZero();
        region.deliverEvent(createSpec("economic", 2).setIsCancelled(true));

        assertThat(region.getCurtailedDevices()).containsExactly(1);
        assertThat(region.getDesiredState(1).eventId()).isEqualTo("emergency");
        assertThat(region.getEvent("economic").changes().get(1).cause())
                .isEqualTo(AssignmentCause.ASSIGNMENT_CAUSE_DISPLACEMENT);
    }

    @Test
    void reconstructsEventAsOfEarlierIndex() {
        region.startEvent("E1", 0, 1);
        region.releaseDevices("E1", 0);
        long controlIndex = region.state.getAppliedIndex();
        region.addDevices("E1", 2);
        region.deliverEvent(createSpec("E1", 2).setIsCancelled(true));

        CellEvent earlier = region.getEvent("E1").findAsOf(controlIndex).orElseThrow();

        assertThat(earlier.assignedDevices()).containsExactly(1);
        assertThat(earlier.selectedDevices()).containsExactly(0, 1);
        assertThat(earlier.getRoundNumber()).isEqualTo(2);
        assertThat(earlier.getCancelMillis()).isZero();
        assertThat(region.getEvent("E1").findAsOf(1)).isEmpty();
    }
}
