package io.gridshed.centerstate;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.LocalOptOutEntry;
import io.gridshed.proto.cell.ReleaseDevices;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.DeviceBatch;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.proto.center.RotateKeys;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SecretRotationTest {
    private static final int NEW_SECRET_GENERATION = 1 << 16;

    private final CenterFixture center = new CenterFixture();

    @ParameterizedTest
    @CsvSource({"north,true", "north,false", "south,true", "south,false"})
    void enrollsARemovedDeviceAgainUnderTheNewestSecret(String region, boolean isRemovalConfirmed) {
        center.importDevices("north", "", "removed", "enrolled");
        center.deliverAllItems();
        center.submitRequest(OperatorRequest.newBuilder()
                .setReleaseDevices(ReleaseDevices.newBuilder().addDeviceIds("removed")));
        if (isRemovalConfirmed) {
            center.deliverAllItems();
        }

        importDevice(region, "removed");
        importDevice("north", "enrolled");

        assertThat(getKeyGeneration(region, "removed")).isEqualTo(NEW_SECRET_GENERATION);
        assertThat(getKeyGeneration("north", "removed")).isEqualTo(NEW_SECRET_GENERATION);
        assertThat(getKeyGeneration("north", "enrolled")).isZero();
    }

    @Test
    void rotatesTheKeyOfARemovedDevice() {
        center.importDevices("north", "", "removed");
        center.deliverAllItems();
        center.submitRequest(OperatorRequest.newBuilder()
                .setReleaseDevices(ReleaseDevices.newBuilder().addDeviceIds("removed")));
        center.deliverAllItems();
        int formerGeneration = getKeyGeneration("north", "removed");

        Decision decision = center.submitRequest(OperatorRequest.newBuilder()
                .setRotateKeys(RotateKeys.newBuilder().addDeviceIds("removed")));
        center.deliverAllItems();

        assertThat(getKeyGeneration("north", "removed"))
                .as("key generation after refusal=%s", decision.getRefusal())
                .isGreaterThan(formerGeneration);
    }

    @Test
    void rotatesARemovedDevicesKeyInEveryFormerRegionAndKeepsItRemoved() {
        center.importDevices("north", "", "removed", "enrolled");
        center.deliverAllItems();
        for (String destination : List.of("south", "")) {
            center.submitRequest(OperatorRequest.newBuilder()
                    .setReleaseDevices(
                            ReleaseDevices.newBuilder().addDeviceIds("removed").setDestinationRegion(destination)));
            center.deliverAllItems();
        }

        Decision decision = center.submitRequest(OperatorRequest.newBuilder()
                .setRotateKeys(RotateKeys.newBuilder().addDeviceIds("removed").addDeviceIds("enrolled")));
        center.deliverAllItems();

        assertThat(decision.getRegistryRegionsList()).containsExactlyInAnyOrder("north", "south");
        assertThat(getKeyGeneration("north", "enrolled")).isOne();
        for (String region : List.of("north", "south")) {
            assertThat(getKeyGeneration(region, "removed")).isOne();
            assertThat(center.getCell(region).getRegistry().isOwned(center.getCellIndex(region, "removed")))
                    .isFalse();
        }
        center.importDevices("north", "", "removed");
        center.deliverAllItems();
        assertThat(getKeyGeneration("north", "removed")).isOne();
    }

    @Test
    void forgetsTheOptOutOfARemovedUnitWithItsKey() {
        center.importDevices("north", "", "rotated", "unchanged");
        center.deliverAllItems();
        for (String deviceId : List.of("rotated", "unchanged")) {
            center.applyAtCell(
                    "north",
                    CellStateMachine.createEntry(center.nowMillis)
                            .setLocalOptOuts(LocalOptOutEntry.newBuilder()
                                    .addDeviceIndexes(center.getCellIndex("north", deviceId))
                                    .addCounters(5)
                                    .addIsOptedOut(true)));
            center.submitRequest(OperatorRequest.newBuilder()
                    .setReleaseDevices(ReleaseDevices.newBuilder().addDeviceIds(deviceId)));
        }
        center.deliverAllItems();

        center.submitRequest(OperatorRequest.newBuilder()
                .setRotateKeys(RotateKeys.newBuilder().addDeviceIds("rotated")));
        center.importDevices("north", "", "rotated", "unchanged");
        center.deliverAllItems();

        CellStateMachine cell = center.getCell("north");
        assertThat(cell.isOptedOutLocally(center.getCellIndex("north", "unchanged")))
                .isTrue();
        assertThat(cell.isOptedOutLocally(center.getCellIndex("north", "rotated")))
                .isFalse();
        assertThat(cell.getRegistry().getOptOutCounter(center.getCellIndex("north", "rotated")))
                .isZero();
    }

    private void importDevice(String region, String deviceId) {
        center.applyEntry(CenterEntry.newBuilder()
                .setImportDevices(DeviceBatch.newBuilder()
                        .setRegion(region)
                        .setMinKeyGeneration(NEW_SECRET_GENERATION)
                        .addDevices(
                                DeviceRecord.newBuilder().setDeviceId(deviceId).setRatedWatts(1000))));
        center.deliverAllItems();
    }

    private int getKeyGeneration(String region, String deviceId) {
        return center.getCell(region).getRegistry().getKeyGeneration(center.getCellIndex(region, deviceId));
    }
}
