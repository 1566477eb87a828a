package io.gridshed.centerstate;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.proto.cell.ReleaseDevices;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.DeviceBatch;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.registry.device.ExpiryEnforcer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rebuilt cell learns which devices have left a connector for equipment. */
class FormerConnectorFlagTest {
    private final CenterFixture center = new CenterFixture();

    @ParameterizedTest
    @ValueSource(strings = {"north", "south", ""})
    void reachesARebuiltCellWhereverTheDeviceIs(String finalRegion) {
        importDevice("acme", ExpiryEnforcer.VENDOR);
        importDevice("", ExpiryEnforcer.DEVICE);
        importDevice("", ExpiryEnforcer.DEVICE);
        if (!finalRegion.equals("north")) {
            center.submitRequest(OperatorRequest.newBuilder()
                    .setReleaseDevices(
                            ReleaseDevices.newBuilder().addDeviceIds("d0").setDestinationRegion(finalRegion)));
            center.deliverAllItems();
        }
        center.restoreFromSnapshot();

        assertThat(hasFlagAfterRebuild()).isTrue();
    }

    @Test
    void isNotSetForADeviceThatEnforcedItsOwnExpiry() {
        importDevice("mqtt", ExpiryEnforcer.DEVICE);
        importDevice("acme", ExpiryEnforcer.VENDOR);

        assertThat(hasFlagAfterRebuild()).isFalse();
    }

    private boolean hasFlagAfterRebuild() {
        center.rebuildCell("north");
        center.deliverAllItems();
        return center.getCell("north").getRegistry().hasFormerConnector(center.getCellIndex("north", "d0"));
    }

    private void importDevice(String connector, ExpiryEnforcer enforcer) {
        DeviceBatch.Builder batch = DeviceBatch.newBuilder().setRegion("north");
        batch.addDevicesBuilder()
                .setDeviceId("d0")
                .setRatedWatts(1000)
                .setConnector(connector)
                .setExpiryEnforcer(enforcer.ordinal());
        center.applyEntry(CenterEntry.newBuilder().setImportDevices(batch));
        center.deliverAllItems();
    }
}
