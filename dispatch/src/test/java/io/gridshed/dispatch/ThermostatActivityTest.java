package io.gridshed.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.dispatch.observation.PowerMeasurement;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.observation.EventAggregate;
import io.gridshed.registry.device.DeviceTable;
import io.gridshed.registry.device.DeviceTableView;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

class ThermostatActivityTest {
    private static final int DEVICE_COUNT = 320;
    private static final int CYCLE_MINUTES = 20;
    private static final RoaringBitmap DEVICES = RoaringBitmap.bitmapOfRange(0, DEVICE_COUNT);

    private final DeviceTable table = new DeviceTable();
    private final DeviceObservations observations = new DeviceObservations();
    private final ThermostatActivity activity = new ThermostatActivity(DEVICES);
    private int minute;

    @BeforeEach
    void enrollDevices() {
        for (int index : DEVICES) {
            table.setRecord(index, DeviceRecord.newBuilder().setRatedWatts(4000).build());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 40})
    void raisesNoAlarmForHealthyMetersAfterAnOutage(int minutesBeforeOutage) {
        observeDevices(minutesBeforeOutage, /* isOnline= */ true, this::isRunning);
        observeDevices(42, /* isOnline= */ false, this::isRunning);

        assertThat(observeDevices(40, /* isOnline= */ true, this::isRunning))
                .noneMatch(ThermostatActivityTest::hasAlarm);
    }

    @Test
    void keepsMetersVerifiedDuringAnOutage() {
        observeDevices(40, /* isOnline= */ true, this::isRunning);
        observeDevices(42, /* isOnline= */ false, this::isRunning);

        assertThat(observeDevices(40, /* isOnline= */ true, this::isRunning))
                .extracting(EventAggregate::getUnverifiedThermostatCount)
                .containsOnly(0);
    }

    @Test
    void raisesAlarmForDeadMetersAcrossAnOutage() {
        IntPredicate hasWorkingMeter = index -> index % 2 == 0;
        observeDevices(40, /* isOnline= */ true, _ -> true);
        assertThat(observeDevices(20, /* isOnline= */ true, hasWorkingMeter))
                .noneMatch(ThermostatActivityTest::hasAlarm);
        observeDevices(42, /* isOnline= */ false, hasWorkingMeter);

        assertThat(observeDevices(15, /* isOnline= */ true, hasWorkingMeter).getLast())
                .matches(ThermostatActivityTest::hasAlarm);
    }

    /** The duty is 40%. */
    private boolean isRunning(int deviceIndex) {
        return (minute + deviceIndex) % CYCLE_MINUTES < 8;
    }

    private static boolean hasAlarm(EventAggregate aggregate) {
        return ThermostatActivity.hasDeadMeters(List.of(aggregate.getThermostats()));
    }

    /** Returns one aggregate for each minute. */
    private List<EventAggregate> observeDevices(int minuteCount, boolean isOnline, IntPredicate reportsRunning) {
        List<EventAggregate> aggregates = new ArrayList<>();
        for (; aggregates.size() < minuteCount; minute++) {
            long nowMillis = 1_800_000_000_000L + minute * 60_000L;
            if (isOnline) {
                for (int index : DEVICES) {
                    observations.recordMeasurement(
                            index,
                            PowerMeasurement.packMeasurement(nowMillis, reportsRunning.test(index) ? 3600 : 0, false),
                            0);
                }
            }
            var aggregate = EventAggregate.newBuilder();
            activity.addReports(
                    DEVICES,
                    new DeviceReports(new DeviceTableView(() -> table), observations, _ -> true, nowMillis, 30_000),
                    DispatchSettings.DEFAULT,
                    aggregate);
            aggregates.add(aggregate.build());
        }
        return aggregates;
    }
}
