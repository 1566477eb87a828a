package io.gridshed.core.center;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.core.center.proto.CellIdentity;
import io.gridshed.core.center.proto.CenterEntry;
import io.gridshed.core.center.proto.CreateEvent;
import io.gridshed.core.center.proto.DeviceBatch;
import io.gridshed.core.center.proto.EventRecord;
import io.gridshed.core.center.proto.MergeLocalAction;
import io.gridshed.core.center.proto.OperatorRequest;
import io.gridshed.core.region.RegionStateMachine;
import io.gridshed.core.region.proto.LocalAction;
import io.gridshed.core.region.proto.LocalAuditRecord;
import io.gridshed.core.region.proto.ReleaseDevices;
import io.gridshed.core.region.proto.Restriction;
import org.junit.jupiter.api.Test;

/** Later entries confirm outbox items by sequence, so an entry of format version 1 must add no further item at a replay. */
class Version1ReplayTest {
    private final CenterFixture center = new CenterFixture();

    @Test
    void sendsOnlyTheNamedDevicesOfARegionalExemptionWithAReusedIdentifier() {
        center.importDevices("north", "", "d1", "d2");
        mergeExemption(1, "d1");
        center.submitRequest(OperatorRequest.newBuilder()
                .setReleaseDevices(
                        ReleaseDevices.newBuilder().addDeviceIds("d1").setDestinationRegion("south")));
        center.deliverAllItems();

        mergeExemption(2, "d2");

        assertThat(center.state.getOutbox().listItems()).isEmpty();
        center.rebuildCell("north");
        assertThat(center.isExempt("north", "d2")).isTrue();
    }

    @Test
    void recordsNoLostRevisionAtARebuild() {
        center.submitRequest(OperatorRequest.newBuilder()
                .setCreateEvent(CreateEvent.newBuilder()
                        .setEvent(EventRecord.newBuilder()
                                .setEventId("E1")
                                .setTargetWatts(200)
                                .setStartMillis(center.nowMillis)
                                .setEndMillis(center.nowMillis + 3_600_000))
                        .putCapacityWatts("north", 300)));

        center.state.applyEntry(CenterEntry.newBuilder()
                .setFormatVersion(1)
                .setRequest(OperatorRequest.newBuilder()
                        .setRequestId("rebuild")
                        .setRebuildCell(center.createCell("north", "second-cell")))
                .build());

        assertThat(center.state.getCells().getCell("north").getCellId()).isEqualTo("second-cell");
        assertThat(center.state
                        .getEvents()
                        .listEvents()
                        .getFirst()
                        .getSharesOrThrow("north")
                        .getLostCellRevision())
                .isZero();
    }

    @Test
    void retainsNoDeviceWhoseAdoptionIsUndeliveredAtARegionalHomeExemption() {
        center.importDevices("south", "h1", "d1");
        center.deliverAllItems();
        center.submitRequest(OperatorRequest.newBuilder()
                .setReleaseDevices(
                        ReleaseDevices.newBuilder().addDeviceIds("d1").setDestinationRegion("north")));
        center.deliverNextItem("south");

        mergeRestriction(1, Restriction.newBuilder().addHomeIds("h1"));

        assertThat(center.state.getRestrictions().listRestrictions())
                .singleElement()
                .satisfies(record -> assertThat(record.getRetainedDevices()).isEmpty());
    }

    @Test
    void learnsAtTheUpgradeWhichDevicesHaveLeftAnExemptHome() {
        center.importDevices("north", "h1", "d1");
        center.submitRequest(OperatorRequest.newBuilder()
                .setAddRestriction(
                        Restriction.newBuilder().setRestrictionId("medical").addHomeIds("h1")));
        center.deliverAllItems();
        DeviceBatch.Builder batch = DeviceBatch.newBuilder().setRegion("north");
        batch.addDevicesBuilder().setDeviceId("d1").setRatedWatts(1000).setHomeId("h2");
        center.state.applyEntry(CenterEntry.newBuilder()
                .setFormatVersion(1)
                .setImportDevices(batch)
                .build());
        center.deliverAllItems();
        RegionStateMachine cell = center.getCell("north");
        cell.restoreSnapshot(cell.captureSnapshot()
                .map(part -> part.hasHeader()
                        ? part.toBuilder()
                                .setHeader(part.getHeader().toBuilder().clearIsMigratedToVersion4())
                                .build()
                        : part)
                .iterator());

        center.importDevices("north", "h3", "d2");
        center.deliverAllItems();
        center.rebuildCell("north");

        assertThat(center.isExempt("north", "d1")).isTrue();
        assertThat(center.isExempt("north", "d2")).isFalse();
    }

    private void mergeExemption(long sequence, String deviceId) {
        mergeRestriction(sequence, Restriction.newBuilder().addDeviceIds(deviceId));
    }

    private void mergeRestriction(long sequence, Restriction.Builder restriction) {
        LocalAction.Builder action = LocalAction.newBuilder().setAddRestriction(restriction.setRestrictionId("x1"));
        center.state.applyEntry(CenterEntry.newBuilder()
                .setFormatVersion(1)
                .setMergeLocalAction(MergeLocalAction.newBuilder()
                        .setCell(CellIdentity.newBuilder().setRegion("north").setCellId("north-cell"))
                        .setRecord(LocalAuditRecord.newBuilder()
                                .setSequence(sequence)
                                .setAction(action)))
                .build());
    }
}
