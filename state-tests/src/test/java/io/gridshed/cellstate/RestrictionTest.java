package io.gridshed.cellstate;

import static com.google.common.base.Preconditions.checkState;
import static io.gridshed.cellstate.CellFixture.START_MILLIS;
import static io.gridshed.cellstate.CellFixture.createDevice;
import static io.gridshed.cellstate.CellFixture.createExemption;
import static io.gridshed.cellstate.CellFixture.createRegion;
import static io.gridshed.cellstate.CellFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.EventPhase;
import io.gridshed.proto.cell.LocalAction;
import io.gridshed.proto.cell.LocalAuditRecord;
import io.gridshed.proto.cell.LocalCancel;
import io.gridshed.proto.cell.RegistryBatch;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.proto.cell.RemoveRestrictions;
import io.gridshed.proto.cell.RestrictionKind;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class RestrictionTest {
    private final CellFixture region = createRegion(1, 4);

    @Test
    void releasesExemptDevicesAndReportsUnknownOnes() {
        region.startEvent("E1", 0, 1);

        ControlResult result = region.addRestriction(createExemption("x", "d0", "unknown"));

        assertThat(region.getCurtailedDevices()).containsExactly(1);
        assertThat(result.getSkippedDeviceIdsList()).containsExactly("unknown");
    }

    @Test
    void coversDevicesThatJoinExemptHomeLater() {
        region.startEvent("E1", 0, 1, 2, 3);
        region.addRestriction(createExemption("medical").addHomeIds("h0").addHomeIds("h2"));

        region.enrollDevices(
                List.of(createDevice(4).build(), createDevice(3).setHomeId("h0").build()));

        assertThat(region.getCurtailedDevices()).containsExactly(2);
        assertThat(findEligibleDevices("E1")).containsExactly(2);
    }

    @Test
    void keepsNewerExemptionWhenOlderOneIsRemoved() {
        region.addRestriction(createExemption("old", "d0", "d1"));
        region.addRestriction(createExemption("new", "d0"));

        removeRestriction("old");

        assertThat(findEligibleDevices("E1")).containsExactly(1, 2, 3);
    }

    @Test
    void ignoresExemptionThatArrivesAfterItsRemoval() {
        removeRestriction("x");
        region.addRestriction(createExemption("x", "d0"));

        assertThat(findEligibleDevices("E1")).contains(0);
    }

    @Test
    void endsExemptionAtItsEndTime() {
        region.addRestriction(createExemption("x", "d0").setEndMillis(START_MILLIS + 1000));

        region.advanceTo(START_MILLIS + 999);
        assertThat(findEligibleDevices("E1")).doesNotContain(0);
        region.advanceTo(START_MILLIS + 1000);
        assertThat(findEligibleDevices("E1")).contains(0);
    }

    @Test
    void limitsOptOutToItsEvent() {
        region.startEvent("E1", 0);
        region.startEvent("E2", 1);

        region.addRestriction(createExemption("x", "d0", "d1")
                .setKind(RestrictionKind.RESTRICTION_KIND_OPT_OUT)
                .setEventId("E1"));

        assertThat(region.getCurtailedDevices()).containsExactly(1);
        assertThat(findEligibleDevices("E1")).doesNotContain(0);
        assertThat(findEligibleDevices("E2")).contains(0);
    }

    @Test
    void freesOptOutOfAnEventThatFinishedAYearAgo() {
        finishEventWithOptOut();
        region.applyChange(change -> change.setEndOptOutsEventId("E1"));

        assertThat(region.state.findRestrictions(0)).isEmpty();
    }

    private void finishEventWithOptOut() {
        region.startEvent("E1", 0, 1);
        region.addRestriction(createExemption("x", "d0")
                .setKind(RestrictionKind.RESTRICTION_KIND_OPT_OUT)
                .setEventId("E1"));
        region.advanceBy(Duration.ofDays(365));
        checkState(region.getEvent("E1").getPhase() == EventPhase.EVENT_PHASE_FINISHED, "event_id=E1 is unfinished");
    }

    @Test
    void keepsLocalOptOutWithHighestCounter() {
        region.startEvent("E1", 0);

        region.reportOptOut(0, 3, true);
        region.reportOptOut(0, 2, false);
        assertThat(region.getCurtailedDevices()).isEmpty();
        assertThat(findEligibleDevices("E1")).doesNotContain(0);

        region.reportOptOut(0, 4, false);
        assertThat(findEligibleDevices("E1")).contains(0);
    }

    @Test
    void recordsEachLocalActionOnceInHashChain() {
        region.startEvent("E1", 0);
        LocalAction.Builder cancelAll = LocalAction.newBuilder()
                .setRequestId("r1")
                .setPrincipal("operator")
                .setCancel(LocalCancel.newBuilder().setIsForAllEvents(true));
        region.applyEntry(entry -> entry.setLocalAction(cancelAll));
        region.startEvent("E2", 1, 2);

        ControlResult repeated = region.applyEntry(entry -> entry.setLocalAction(cancelAll));
        region.applyEntry(entry -> entry.setLocalAction(
                LocalAction.newBuilder().setRequestId("r2").setAddRestriction(createExemption("x", "d2"))));

        assertThat(repeated.getCancelledEventIdsList()).containsExactly("E1");
        assertThat(region.getEvent("E1").isCancelledLocally()).isTrue();
        assertThat(region.getCurtailedDevices()).containsExactly(1);
        List<LocalAuditRecord> records = region.state.getAuditRecords(0, 10);
        assertThat(records).extracting(LocalAuditRecord::getSequence).containsExactly(1L, 2L);
        assertThat(records.get(1).getPreviousHash().toByteArray())
                .isEqualTo(Hashing.sha256()
                        .hashBytes(
                                records.get(0).toBuilder().clearHash().build().toByteArray())
                        .asBytes());
    }

    @Test
    void rejectsALocalExemptionThatNamesAnUnownedDevice() {
        LocalAction.Builder action =
                LocalAction.newBuilder().setRequestId("r1").setAddRestriction(createExemption("x", "d1", "unowned"));

        ControlResult result = region.applyEntry(entry -> entry.setLocalAction(action));

        assertThat(result.getRejection()).isEqualTo(Rejection.REJECTION_UNKNOWN_DEVICE);
        assertThat(region.state.findRestrictedDevices("x")).isEmpty();
        assertThat(region.state.findAuditRecord("r1")).isEmpty();
    }

    private void removeRestriction(String restrictionId) {
        region.applyChange(change ->
                change.setRemoveRestrictions(RemoveRestrictions.newBuilder().addRestrictionIds(restrictionId)));
    }

    private RoaringBitmap findEligibleDevices(String eventId) {
        return region.state.findEligibleDevices(createSpec(eventId, 1).build(), region.nowMillis);
    }

    @Test
    void recordsTheReleasesOfABatchAsOneChange() {
        CellFixture cell = CellFixture.createRegion(1, 3);
        cell.startEvent("E1", 0, 1, 2);
        RegistryBatch.Builder batch = RegistryBatch.newBuilder();
        for (String deviceId : List.of("d0", "d1", "d0")) {
            batch.addChangesBuilder()
                    .setCenterSequence(++cell.centerSequence)
                    .setAddRestriction(CellFixture.createExemption("x" + cell.centerSequence, deviceId));
        }

        cell.applyChange(change -> change.setBatch(batch));

        assertThat(cell.getCurtailedDevices()).containsExactly(2);
        assertThat(cell.getEvent("E1").changes().getLast().releasedDevices()).containsExactly(0, 1);
    }
}
