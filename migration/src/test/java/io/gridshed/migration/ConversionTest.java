package io.gridshed.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.migration.v4.device.DeviceRegistryV4;
import io.gridshed.proto.cell.DeviceRecord;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class ConversionTest {
    @Test
    void keepsEveryDeviceRecord() throws IOException {
        ReleasedRegion.forEachRecordedState(region -> {
            DeviceRegistryV4 expected = region.getState().getRegistry();
            CellStateMachine live = region.migrateState();
            assertThat(live.getRegistry().getDeviceCount()).isEqualTo(expected.getDeviceCount());
            for (int index = 0; index < expected.getDeviceCount(); index++) {
                assertThat(live.getRegistry().getDeviceRecord(index))
                        .isEqualTo(SnapshotConverter.convertMessage(
                                expected.getDeviceRecord(index), DeviceRecord.parser()));
            }
        });
    }

    @Test
    void reportsTheDevicesThatLeftAnExemptHomeUnderVersion1WithoutChangingTheReleasedState() throws IOException {
        ReleasedRegion region = ReleasedRegion.createRegion(1);
        region.applyChange("enroll_devices { devices { device_id: 'd1' rated_watts: 1000 home_id: 'h1' } }");
        region.applyChange("add_restriction { restriction_id: 'medical' home_ids: 'h1' }");
        region.applyChange("enroll_devices { devices { device_id: 'd1' rated_watts: 1000 home_id: 'h2' } }");
        var releasedParts = region.getState().captureSnapshot().toList();

        assertThat(region.migrateState()
                        .findAuditRecord("upgrade-medical")
                        .orElseThrow()
                        .getDeviceIdsList())
                .containsExactly("d1");
        assertThat(region.getState().captureSnapshot().toList()).isEqualTo(releasedParts);
    }

    @Test
    void givesADecisionOfVersion3ThePrincipalOfItsAuditRecord() throws IOException {
        var center = new ReleasedCenter();
        center.formatVersion = 3;
        center.applyEntry("request { request_id: 'key' principal: 'nurse' is_repeatable: true }");

        assertThat(center.migrateState().findDecision("key").orElseThrow().getPrincipal())
                .isEqualTo("nurse");
    }
}
