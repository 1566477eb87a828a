package io.gridshed.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
        assertThat(SimulatedCell.OTHER_NODE_LIST.getNodes())
                .contains(cell.requests.getLast().node());
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 200})
    void storesTheReadingsThatBeganBeforeARemoval(int finishedCount) {
        long intervalMillis = TestDevice.INTERVAL_SECONDS * 1000L;
        device.bufferReadings(finishedCount, cell.clock.getEpochMillis());
        cell.unreachableDeviceCount = 1;
        cell.runFor(intervalMillis);
        cell.log.releaseDevice(0, "");
        long lastStartMillis = cell.clock.getEpochMillis() / intervalMillis * intervalMillis;
        cell.runFor(3 * intervalMillis);

        reconnectDevice();

        assertThat(device.acknowledgedIntervalStarts)
                .hasSizeGreaterThan(finishedCount)
                .endsWith(lastStartMillis);
        assertThat(device.getBufferedReadingCount()).isPositive();
    }

    private void reconnectDevice() {
        cell.unreachableDeviceCount = 0;
        cell.lossProbability = 0;
        device.agent.notifyLinkUp(cell.clock.getElapsedMillis());
        cell.runFor(60_000);
    }
}
