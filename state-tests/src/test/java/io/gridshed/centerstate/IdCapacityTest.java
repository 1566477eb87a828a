package io.gridshed.centerstate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.DeviceBatch;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The tables of homes and labels keep former names, so imports can fill them without adding a device. */
class IdCapacityTest {
    private static final int MAX_ID_COUNT = 20;

    private final CenterFixture center = new CenterFixture();

    @ParameterizedTest
    @ValueSource(strings = {"home_id", "substation", "feeder", "program"})
    void refusesAnImportBeforeATableOfNamesIsFull(String fieldName) throws InvalidProtocolBufferException {
        for (int index = 0; index < MAX_ID_COUNT / 2; index++) {
            assertThat(importName(fieldName, "first-" + index).hasRefusal()).isFalse();
        }
        for (int index = MAX_ID_COUNT / 2; index < MAX_ID_COUNT; index++) {
            importName(fieldName, "second-" + index);
        }

        assertThat(importName(fieldName, "last").getRefusal().getDetail())
                .contains("more than 20 devices, homes or labels");
    }

    private Decision importName(String fieldName, String name) throws InvalidProtocolBufferException {
        DeviceRecord.Builder device = DeviceRecord.newBuilder()
                .setDeviceId("d1")
                .setRatedWatts(1000)
                .setField(DeviceRecord.getDescriptor().findFieldByName(fieldName), name);
        CenterEntry entry = CenterEntry.newBuilder()
                .setFormatVersion(center.formatVersion)
                .setTimeMillis(center.nowMillis)
                .addAllRegions(CenterFixture.REGIONS)
                .setImportDevices(DeviceBatch.newBuilder().setRegion("north").addDevices(device))
                .build();
        return Decision.parseFrom(CenterInputs.applyEntry(center.state, entry, MAX_ID_COUNT));
    }
}
