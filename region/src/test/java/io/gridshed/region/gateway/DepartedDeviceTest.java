package io.gridshed.region.gateway;

import org.junit.jupiter.api.Test;
import java.util.Map;
import static org.assertj.core.api.Assertions.assertThat;
/** Devices that were offline when their region released them. All durations are simulated time. */
class DepartedDeviceTest {
private final SimulatedCell cell = SimulatedCell.connectDevices(1, Map.of());
private final TestDevice device = cell.devices.getFirst();

@Test
void releasesAMovedDeviceBeforeRedirectingIt() {
cell.log.curtailAllDevices("E1");
cell.runFor(3000);
cell.unreachableDeviceCount = 1;
cell.lossProbability = 1;
cell.log.releaseDevice(0, "south");
cell.log.cancelEvent();
cell.runFor(200_000);
assertThat(device.agent.isCurtailing()).isTrue();

reconnectDevice();

assertThat(device.agent.isCurtailing()).isFalse();
assertThat(SimulatedCell.OTHER_NODE_LIST.getNodes()).contains(cell.requests.getLast().node());
}

private void reconnectDevice() {
cell.unreachableDeviceCount = 0;
cell.lossProbability = 0;
device.agent.notifyLinkUp(cell.clock.getElapsedMillis());
cell.runFor(60_000);
}
}
