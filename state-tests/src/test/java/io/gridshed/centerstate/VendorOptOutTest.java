package io.gridshed.centerstate;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.proto.cell.LocalOptOutEntry;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.DeviceBatch;
import io.gridshed.registry.device.ExpiryEnforcer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VendorOptOutTest {
    private final CenterFixture center = new CenterFixture();

    @ParameterizedTest
    @CsvSource({"DEVICE, false", "VENDOR, true"})
    void keepsAVendorsOptOutThroughANewKey(ExpiryEnforcer enforcer, boolean isKept) {
        importDevice(enforcer, 0);
        CellStateMachine cell = center.getCell("north");
        cell.applyEntry(
                cell.getAppliedIndex() + 1,
                CellStateMachine.createEntry(center.nowMillis)
                        .setLocalOptOuts(LocalOptOutEntry.newBuilder()
                                .addDeviceIndexes(0)
                                .addCounters(1)
                                .addIsOptedOut(true))
                        .build());
        assertThat(cell.isOptedOutLocally(0)).isTrue();

        importDevice(enforcer, 1);

        assertThat(cell.getRegistry().getKeyGeneration(0)).isEqualTo(1);
        assertThat(cell.isOptedOutLocally(0)).isEqualTo(isKept);
    }

    private void importDevice(ExpiryEnforcer enforcer, int keyGeneration) {
        DeviceBatch.Builder batch = DeviceBatch.newBuilder().setRegion("north");
        batch.addDevicesBuilder()
                .setDeviceId("d0")
                .setRatedWatts(1000)
                .setConnector("acme")
                .setExpiryEnforcer(enforcer.ordinal())
                .setKeyGeneration(keyGeneration);
        center.applyEntry(CenterEntry.newBuilder().setImportDevices(batch));
        center.deliverAllItems();
    }
}
