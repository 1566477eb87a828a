package io.gridshed.core.center;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.core.center.proto.CellIdentity;
import io.gridshed.core.center.proto.CenterEntry;
import io.gridshed.core.center.proto.MergeLocalAction;
import io.gridshed.core.center.proto.OperatorRequest;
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

    private void mergeExemption(long sequence, String deviceId) {
        LocalAction.Builder action = LocalAction.newBuilder()
                .setAddRestriction(
                        Restriction.newBuilder().setRestrictionId("x1").addDeviceIds(deviceId));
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
