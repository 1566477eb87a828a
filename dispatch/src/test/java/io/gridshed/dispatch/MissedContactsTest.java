package io.gridshed.dispatch;

import static io.gridshed.dispatch.PlannerFixture.RATED_WATTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.proto.dispatch.DispatchAlarm;
import io.gridshed.proto.dispatch.RoundMeasurement;
import io.gridshed.protocol.message.DeviceType;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A sixth of a fleet reboots into its fallback and stays silent. A twentieth of all contacts are lost and repeated. */
class MissedContactsTest {
    private static final int DEVICE_COUNT = 6000;
    private static final int RETRY_SECONDS = 3;
    private static final int FIRST_CHECKED_SECOND = 200;

    private final PlannerFixture region = new PlannerFixture();
    private final SplittableRandom random = new SplittableRandom(1);

    /** @param phaseSeconds the time over which the first contacts are spread */
    @ParameterizedTest
    @CsvSource({"12, 12, 12", "25, 25, 12", "12, 1, 17", "25, 1, 31"})
    void coversTheTrueShedAndRaisesTheAlarm(int intervalSeconds, int phaseSeconds, int detectionSeconds) {
        region.enrollDevices(DEVICE_COUNT, (device, _) -> device.setDeviceType(DeviceType.EV_CHARGER.ordinal()));
        region.advanceRound(DEVICE_COUNT);
        region.dispatchEvent(region.createSpec("E1", DEVICE_COUNT * 3 / 4, 50));
        region.advanceRound(DEVICE_COUNT);
        int[] dueSeconds = random.ints(DEVICE_COUNT, 1, phaseSeconds + 1).toArray();
        int rebootSecond = FIRST_CHECKED_SECOND - detectionSeconds;

        for (int second = 1; second <= FIRST_CHECKED_SECOND + 40; second++) {
            region.nowMillis += 1000;
            for (int deviceIndex = 0; deviceIndex < DEVICE_COUNT; deviceIndex++) {
                if (dueSeconds[deviceIndex] == second && (second <= rebootSecond || !isRebooted(deviceIndex))) {
                    dueSeconds[deviceIndex] += tryContact(deviceIndex) ? intervalSeconds : RETRY_SECONDS;
                }
            }
            if (second % 10 != 0) {
                continue;
            }
            region.runRound("E1");
            RoundMeasurement measurement =
                    region.getEvent("E1").rounds().getLast().measurement();
            if (second <= rebootSecond) {
                assertThat(measurement.getAlarmsList())
                        .as("second=%d", second)
                        .doesNotContain(DispatchAlarm.DISPATCH_ALARM_DEVICES_SILENT);
            } else if (second >= FIRST_CHECKED_SECOND) {
                double trueWatts = (double) RATED_WATTS
                        * region.getEvent("E1").assignedDevices().stream()
                                .filter(deviceIndex -> !isRebooted(deviceIndex))
                                .count();
                assertThat(measurement.getAlarmsList())
                        .as("second=%d", second)
                        .contains(DispatchAlarm.DISPATCH_ALARM_DEVICES_SILENT);
                assertThat(measurement.getShedWatts() - measurement.getUnobservedWatts())
                        .as("second=%d", second)
                        .isLessThanOrEqualTo(trueWatts);
            }
        }
    }

    private boolean tryContact(int deviceIndex) {
        boolean isDelivered = random.nextInt(20) > 0;
        if (isDelivered) {
            region.reportPower(deviceIndex, region.isCurtailed(deviceIndex) ? 0 : RATED_WATTS);
        }
        return isDelivered;
    }

    private static boolean isRebooted(int deviceIndex) {
        return deviceIndex % 6 == 0;
    }
}
