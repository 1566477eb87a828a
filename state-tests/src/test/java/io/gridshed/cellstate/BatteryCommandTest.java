package io.gridshed.cellstate;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.DeviceType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatteryCommandTest {
    @Test
    void sendsTheDocumentedPowerIfTheEventSetsNone() throws IOException {
        CellFixture region = CellFixture.createRegion(1, 1);
        region.enrollDevices(List.of(CellFixture.createDevice(0)
                .setDeviceType(DeviceType.BATTERY.ordinal())
                .build()));

        region.startEvent("E1", 0);

        var discharge = (Action.BatteryDischarge) region.getDesiredState(0).action();
        assertThat(Files.readString(Path.of("../docs/reference/device-protocol.md")))
                .contains(discharge.powerWatts() + " means the enrolled `rated_kw`");
    }
}
