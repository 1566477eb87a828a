package io.gridshed.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.agent.AgentSettings;
import io.gridshed.agent.platform.MessageKind;
import io.gridshed.gateway.shard.GatewayCounter;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.settlement.readings.ReadingSink.Priority;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All durations are simulated time. */
class UploadTest {
    private static final int DEVICE_COUNT = 40;
    private static final long DAY_MILLIS = 86_400_000;

    private final SimulatedCell cell = new SimulatedCell(DEVICE_COUNT, AgentSettings.DEFAULTS, Map.of());

    @ParameterizedTest
    @CsvSource({"3,CURRENT", "576,BACKLOG"})
    void acknowledgesReadingsOnlyAfterCommit(int readingCount, Priority priority) {
        bufferReadings(readingCount);
        cell.lossProbability = 0.05;
        cell.readings.isFailing = true;
        cell.runFor(20_000);
        assertThat(cell.devices).allMatch(device -> device.acknowledgedIntervalStarts.isEmpty());

        cell.readings.isFailing = false;
        cell.runFor(60_000);

        assertThat(cell.readings.countReadings(priority)).isEqualTo((long) DEVICE_COUNT * readingCount);
        for (TestDevice device : cell.devices) {
            assertThat(device.acknowledgedIntervalStarts)
                    .hasSize(readingCount)
                    .allMatch(startMillis -> cell.readings.hasReading(device.deviceIndex, startMillis));
        }
    }

    @Test
    void devicesSendNoBacklogWithoutCreditAndReturnWhenThereIsSome() {
        bufferReadings(576);
        cell.readings.backlogCreditBytes = 0;
        cell.runFor(10_000);
        assertThat(cell.requests).noneMatch(request -> request.kind() == MessageKind.BACKLOG_UPLOAD);

        cell.readings.backlogCreditBytes = 1 << 20;
        cell.runFor(6000);

        assertThat(cell.devices).allMatch(device -> device.getBufferedReadingCount() == 0);
    }

    @ParameterizedTest
    @CsvSource({"3", "200"})
    void storesReadingsBehindExpiredAndOffGridChunks(int readingCount) {
        long nowMillis = cell.clock.getEpochMillis();
        cell.readings.retentionStartMillis = nowMillis - 45 * DAY_MILLIS;
        for (TestDevice device : cell.devices) {
            device.bufferReadings(readingCount, nowMillis - 50 * DAY_MILLIS);
            device.appendReading(
                    new Reading((nowMillis / DAY_MILLIS - 3) * DAY_MILLIS + 1000, 1, 0, SequenceNumber.ZERO));
            device.bufferReadings(readingCount, nowMillis);
        }
        cell.runFor(10_000);
        assertThat(cell.devices).allMatch(device -> device.getBufferedReadingCount() == 0);
        assertThat(cell.devices).allMatch(device -> device.acknowledgedIntervalStarts.size() == readingCount);
        assertThat(cell.readings.countReadings(Priority.CURRENT) + cell.readings.countReadings(Priority.BACKLOG))
                .isEqualTo((long) DEVICE_COUNT * readingCount);
    }

    @Test
    void rejectsNoReadingAsExpiredByAnUnconfirmedClock() {
        long nowMillis = cell.clock.getEpochMillis();
        cell.nodes.forEach(node -> node.control.isClockConfirmed = false);
        cell.readings.retentionStartMillis = nowMillis + DAY_MILLIS;
        cell.devices.forEach(device -> device.bufferReadings(3, nowMillis));

        cell.runFor(10_000);

        assertThat(cell.devices).allMatch(device -> device.getBufferedReadingCount() == 3);
    }

    @Test
    void storesReadingsBeforeFutureOnesWhichDeviceKeeps() {
        bufferReadings(100);
        cell.readings.maxEndMillis = cell.clock.getEpochMillis() - 40 * 1000L * TestDevice.INTERVAL_SECONDS;
        cell.runFor(10_000);
        assertThat(cell.devices).allMatch(device -> device.acknowledgedIntervalStarts.size() == 60);
        assertThat(cell.devices).allMatch(device -> device.getBufferedReadingCount() == 40);
        assertThat(cell.readings.countReadings(Priority.BACKLOG)).isEqualTo(60L * DEVICE_COUNT);
        assertThat(cell.sumCounter(GatewayCounter.UPLOADS_REFUSED)).isBetween((long) DEVICE_COUNT, 4L * DEVICE_COUNT);
    }

    @Test
    void devicesUploadNoCurrentReadingsWhileTheQueueIsFull() {
        bufferReadings(3);
        cell.readings.isQueueFull = true;
        cell.runFor(60_000);
        assertThat(cell.requests).noneMatch(request -> request.kind() == MessageKind.UPLOAD);

        cell.readings.isQueueFull = false;
        cell.runFor(55_000);
        assertThat(cell.devices).allMatch(device -> device.acknowledgedIntervalStarts.size() >= 3);
    }

    @Test
    void acknowledgesARepeatedBacklogChunkWhenASlowLogCommitsIt() {
        bufferReadings(576);
        cell.readings.isLogSlow = true;
        cell.readings.commitGate = new CompletableFuture<>();
        cell.runFor(4000);
        assertThat(cell.readings.submittedChunkCount).hasValue(DEVICE_COUNT);

        cell.readings.backlogCreditBytes = 0;
        cell.readings.commitGate.complete(null);
        cell.runFor(2000);

        assertThat(cell.devices).allMatch(device -> device.getBufferedReadingCount() == 0);
    }

    @Test
    void admitsDevicesInProportionToCredit() {
        bufferReadings(576);
        cell.readings.backlogCreditBytes = 100;

        cell.runFor(1000);

        assertThat(cell.devices.stream().filter(device -> !device.acknowledgedIntervalStarts.isEmpty()))
                .hasSizeBetween(1, 6);
    }

    @Test
    void submitsRetransmittedBacklogOncePerNodeWhileCommitIsStalled() {
        bufferReadings(576);
        cell.readings.commitGate = new CompletableFuture<>();
        cell.runFor(10_000);
        // A device whose sync is late changes its primary, and that node knows nothing of the first upload.
        List<Map.Entry<Integer, NodeAddress>> uploads = cell.requests.stream()
                .filter(request -> request.kind() == MessageKind.BACKLOG_UPLOAD)
                .map(request -> Map.entry(request.deviceIndex(), request.node()))
                .toList();
        assertThat(uploads).hasSizeGreaterThan(3 * DEVICE_COUNT);
        assertThat(cell.readings.submittedChunkCount)
                .hasValue(Set.copyOf(uploads).size());

        cell.readings.commitGate.complete(null);
        cell.runFor(1000);

        assertThat(cell.devices).allMatch(device -> device.getBufferedReadingCount() == 0);
    }

    private void bufferReadings(int readingCount) {
        cell.devices.forEach(device -> device.bufferReadings(readingCount, cell.clock.getEpochMillis()));
    }
}
