package io.gridshed.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.agent.AgentSettings;
import io.gridshed.protocol.message.DeviceStatus;
import io.gridshed.protocol.message.Limits;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.message.SyncRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Authentic messages in orders that the agent never produces. An exception of a gateway's worker fails the test. */
class MessageOrderTest {
    private static final int DEVICE_COUNT = 12;
    private static final int STEP_COUNT = 1500;
    private static final SyncRequest FIRST_SYNC = new SyncRequest(
            new DeviceStatus(SequenceNumber.ZERO, false, false, 0, 0, 0, 0), true, false, 0, 0, 0, null);

    private final SimulatedCell cell = new SimulatedCell(DEVICE_COUNT, AgentSettings.DEFAULTS, Map.of());
    private final List<ScriptedDevice> devices = IntStream.range(0, DEVICE_COUNT)
            .mapToObj(deviceIndex -> new ScriptedDevice(cell, deviceIndex))
            .toList();
    private SplittableRandom random = new SplittableRandom(0);
    private int eventCount;
    private boolean hasEvent;

    MessageOrderTest() {
        cell.unreachableDeviceCount = DEVICE_COUNT;
        cell.datagramListener = datagram -> devices.forEach(device -> device.receiveDatagram(datagram));
        cell.runFor(100);
    }

    @Test
    void answersAndPushesAfterAProbeOvertakesTheFirstSync() {
        ScriptedDevice device = devices.getFirst();
        openSession(device);
        Runnable sync = device.createSync(FIRST_SYNC);
        device.createProbe(1000).run();
        sync.run();
        cell.runFor(500);
        assertThat(device.lastCommand).isNotNull();

        cell.log.curtailAllDevices("E1");
        cell.runFor(500);

        assertThat(device.lastCommand.state().isCurtailment()).isTrue();
    }

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("gridshed.seedCount", 60));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void servesOnAfterRandomlyOrderedMessages(long seed) {
        random = new SplittableRandom(seed);
        List<Runnable> deliveries = new ArrayList<>();
        for (int step = 0; step < STEP_COUNT; step++) {
            switch (random.nextInt(12)) {
                case 0, 1, 2, 3, 4 -> deliveries.add(drawMessage(devices.get(random.nextInt(1, DEVICE_COUNT))));
                case 5, 6, 7 -> {
                    for (int count = random.nextInt(4); count > 0 && !deliveries.isEmpty(); count--) {
                        int index = random.nextInt(deliveries.size());
                        (random.nextInt(8) == 0 ? deliveries.get(index) : deliveries.remove(index)).run();
                    }
                }
                case 8, 9, 10 -> cell.runFor(random.nextInt(20) == 0 ? 2500 : random.nextInt(60));
                default -> changeCell();
            }
        }
        cell.nodes.forEach(node -> node.control.isCutOff = false);
        cell.runFor(500);

        ScriptedDevice bystander = devices.getFirst();
        openSession(bystander);
        bystander.createSync(FIRST_SYNC).run();
        cell.runFor(500);

        assertThat(bystander.lastCommand).isNotNull();
        assertThat(devices.stream().skip(1)).anyMatch(device -> device.lastCommand != null);
    }

    private void openSession(ScriptedDevice device) {
        device.createHello(/* isUrgent= */ false, /* requestsToken= */ false).run();
        cell.runFor(20);
    }

    private Runnable drawMessage(ScriptedDevice device) {
        if (!device.hasSession()) {
            return device.createHello(random.nextBoolean(), random.nextBoolean());
        }
        return switch (random.nextInt(12)) {
            case 0 -> device.createHello(random.nextBoolean(), random.nextBoolean());
            // A delay above the limit makes an authentic request that is malformed.
            case 1, 2 -> device.createProbe((int) drawLong(1_000_000));
            case 3 -> device.createUpload(drawChunk(20));
            case 4 -> device.createBacklogUpload(drawChunk(40));
            case 5, 6 -> device.createConfirmation(drawStatus(device));
            case 7 -> device.createMqttSync(drawSync(device));
            case 8 -> device.createMqttConfirmation(drawStatus(device));
            default -> device.createSync(drawSync(device));
        };
    }

    private void changeCell() {
        int deviceIndex = random.nextInt(1, DEVICE_COUNT);
        switch (random.nextInt(40)) {
            case 0, 1, 2 -> cell.restartNode(0);
            case 3 -> {
                if (cell.log.getCommittedState().getRegistry().isOwned(deviceIndex)) {
                    cell.log.revokeKey(deviceIndex);
                    devices.get(deviceIndex).setKeyGeneration(1);
                }
            }
            case 4 -> cell.log.releaseDevice(deviceIndex, random.nextBoolean() ? "south" : "");
            case 5 -> cell.nodes.getFirst().control.isCutOff = true;
            case 6, 7, 8, 9, 10, 11 -> {
                if (hasEvent) {
                    cell.log.cancelEvent();
                } else {
                    cell.log.curtailAllDevices("E" + ++eventCount);
                }
                hasEvent = !hasEvent;
            }
            default -> cell.nodes.getFirst().control.isCutOff = false;
        }
    }

    private SyncRequest drawSync(ScriptedDevice device) {
        return new SyncRequest(
                drawStatus(device),
                random.nextBoolean(),
                random.nextInt(4) == 0,
                (int) drawLong(Limits.MAX_DELAY_MILLIS),
                (int) drawLong(Integer.MAX_VALUE),
                random.nextBoolean() ? SimulatedCell.NODE_LIST.getVersion() : random.nextInt(),
                random.nextBoolean() ? null : drawChunk(14));
    }

    private DeviceStatus drawStatus(ScriptedDevice device) {
        SequenceNumber applied = device.lastCommand != null && random.nextBoolean()
                ? device.lastCommand.state().sequenceNumber()
                : new SequenceNumber(random.nextInt(3) * MemoryControlLog.EPOCH, drawLong(Long.MAX_VALUE));
        return new DeviceStatus(
                applied,
                random.nextBoolean(),
                random.nextInt(4) == 0,
                random.nextInt(4) == 0 ? (int) drawLong(Integer.MAX_VALUE) : 0,
                random.nextLong() >> random.nextInt(64),
                drawLong(Limits.MAX_TIME_MILLIS),
                random.nextInt() >> random.nextInt(32));
    }

    private ReadingChunk drawChunk(int maxReadingCount) {
        int intervalSeconds = random.nextInt(8) == 0 ? 60 : TestDevice.INTERVAL_SECONDS;
        long intervalMillis = intervalSeconds * 1000L;
        long firstInterval = cell.clock.getEpochMillis() / intervalMillis + 3 - drawLong(200_000);
        List<Reading> readings = LongStream.range(0, random.nextInt(1, maxReadingCount))
                .mapToObj(index -> new Reading(
                        (firstInterval + index) * intervalMillis, random.nextInt(3) * 500, 0, SequenceNumber.ZERO))
                .toList();
        return ReadingChunk.encodeAll(intervalSeconds, readings).getFirst();
    }

    /** Draws the magnitude uniformly, so that both ends of the range occur. */
    private long drawLong(long maximum) {
        int bitCount = Long.SIZE - Long.numberOfLeadingZeros(maximum);
        return Math.min(maximum, random.nextLong() >>> 1 >>> (63 - random.nextInt(bitCount + 1)));
    }
}
