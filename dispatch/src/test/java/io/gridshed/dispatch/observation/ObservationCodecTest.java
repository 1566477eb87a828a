package io.gridshed.dispatch.observation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ObservationCodecTest {
    private static final int DEVICE_COUNT = 100_000;
    private static final long NOW_MILLIS = 1_800_000_000_000L;

    private final SplittableRandom random = new SplittableRandom(1);
    private final DeviceObservations sent = new DeviceObservations();

    @Test
    void reproducesRowsInAnyOrderWithUnknownValues() {
        int[] deviceIndexes = random.ints(1000, 0, DEVICE_COUNT).toArray();
        for (int deviceIndex : deviceIndexes) {
            if (random.nextBoolean()) {
                recordStatus(deviceIndex, NOW_MILLIS + random.nextInt(1_000_000), 1 + random.nextLong(1L << 31));
            }
        }
        var received = new DeviceObservations();

        ObservationCodec.applyRows(ObservationCodec.encodeRows(sent, deviceIndexes), received, _ -> {});

        for (int deviceIndex : deviceIndexes) {
            assertThat(getRow(received, deviceIndex)).isEqualTo(getRow(sent, deviceIndex));
        }
    }

    @Test
    void encodesAConfirmationInUnderTwelveBytes() {
        int[] deviceIndexes = random.ints(1000, 0, DEVICE_COUNT).toArray();
        for (int row = 0; row < 1000; row++) {
            recordStatus(deviceIndexes[row], NOW_MILLIS + row / 10, 123_456);
        }

        assertThat(ObservationCodec.encodeRows(sent, deviceIndexes).getSerializedSize())
                .isLessThan(12 * 1000);
    }

    private void recordStatus(int deviceIndex, long timeMillis, long appliedIndex) {
        sent.recordContact(deviceIndex, timeMillis);
        sent.recordConfirmation(deviceIndex, appliedIndex);
        long measurement = PowerMeasurement.packMeasurement(timeMillis, random.nextInt(-5000, 7000), true);
        sent.recordMeasurement(deviceIndex, measurement, appliedIndex);
    }

    private static List<Long> getRow(DeviceObservations observations, int deviceIndex) {
        return List.of(
                observations.getConfirmedIndex(deviceIndex),
                observations.getLastHeardMillis(deviceIndex),
                observations.getMeasurement(deviceIndex),
                observations.getMeasuredIndex(deviceIndex));
    }
}
