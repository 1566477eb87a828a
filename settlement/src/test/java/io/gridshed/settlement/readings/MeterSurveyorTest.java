package io.gridshed.settlement.readings;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.device.DeviceField;
import io.gridshed.registry.device.DeviceTable;
import io.gridshed.registry.device.DeviceTableView;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MeterSurveyorTest implements ReadingSource {
    private static final int HOUR_SECONDS = 3600;
    private static final int FULL_HISTORY_HOURS = 24;
    private static final IntUnaryOperator CYCLING = hour -> hour % 2 * 4000;

    private final DeviceTable table = new DeviceTable();
    private final List<int[]> histories = new ArrayList<>();
    private int curtailedDeviceCount;

    @Test
    void diagnosesAndDisqualifiesEachKindOfFault() {
        addDevices(4, DeviceType.WATER_HEATER, FULL_HISTORY_HOURS, CYCLING);
        addFaultyDevices(FULL_HISTORY_HOURS);

        MeterSurvey survey = surveyMeters();

        assertThat(IntStream.range(4, 8)
                        .mapToObj(index -> survey.findDiagnosis(index).orElseThrow()))
                .containsExactly(
                        MeterDiagnosis.ABOVE_RANGE,
                        MeterDiagnosis.BELOW_RANGE,
                        MeterDiagnosis.CONSTANT,
                        MeterDiagnosis.ZERO);
        assertThat(survey.copyDisqualifiedDevices().stream()).containsExactly(4, 5, 6, 7);
    }

    @Test
    void disqualifiesNoMeterWithTooLittleHistory() {
        addDevices(4, DeviceType.WATER_HEATER, FULL_HISTORY_HOURS, CYCLING);
        addFaultyDevices(17);
        addFaultyDevices(0);

        assertThat(surveyMeters().countDisqualifiedDevices()).isZero();
        assertThat(surveyMeters().findDiagnosis(4)).contains(MeterDiagnosis.ABOVE_RANGE);
    }

    @Test
    void acceptsOneCounterResetIdleChargersAndAMildDay() {
        addDevices(1, DeviceType.BATTERY, FULL_HISTORY_HOURS, _ -> 8000);
        addDevices(9, DeviceType.BATTERY, FULL_HISTORY_HOURS, _ -> 0);
        addDevices(
                1,
                DeviceType.WATER_HEATER,
                FULL_HISTORY_HOURS,
                hour -> hour == 3 ? -9_000_000 : CYCLING.applyAsInt(hour));
        addDevices(9, DeviceType.EV_CHARGER, FULL_HISTORY_HOURS, CYCLING);
        addDevices(1, DeviceType.EV_CHARGER, FULL_HISTORY_HOURS, _ -> 6);
        addDevices(1, DeviceType.THERMOSTAT, FULL_HISTORY_HOURS, CYCLING);
        addDevices(9, DeviceType.THERMOSTAT, FULL_HISTORY_HOURS, _ -> 0);

        assertThat(surveyMeters().copyDisqualifiedDevices().stream()).containsExactly(0);
    }

    @Test
    void anEarlierCurtailmentDisqualifiesNeitherArm() {
        curtailedDeviceCount = 9;
        addDevices(9, DeviceType.THERMOSTAT, FULL_HISTORY_HOURS, hour -> hour == 0 ? 0 : 1600);
        addDevices(1, DeviceType.THERMOSTAT, FULL_HISTORY_HOURS, _ -> 1600);

        assertThat(surveyMeters().countDisqualifiedDevices()).isZero();
    }

    @Override
    public int getIntervalSeconds() {
        return HOUR_SECONDS;
    }

    @Override
    public ReadingBlock readBlock(ReadingQuery query) {
        var block = new ReadingBlock(query, HOUR_SECONDS);
        for (int device = query.firstDeviceIndex(); device < query.endDeviceIndex(); device++) {
            for (int hour = 0; hour < histories.get(device).length; hour++) {
                int curtailedSeconds = device < curtailedDeviceCount && hour == 0 ? HOUR_SECONDS : 0;
                block.addReading(
                        device, hour, histories.get(device)[hour], curtailedSeconds, /* isImpossible= */ false);
            }
        }
        return block;
    }

    @Override
    public long getLastChangeIndex(long startMillis, long endMillis) {
        return 1;
    }

    private MeterSurvey surveyMeters() {
        return MeterSurveyor.surveyMeters(new DeviceTableView(() -> table), this, 1, 1_800_000_000_000L, () -> {});
    }

    private void addFaultyDevices(int historyHours) {
        addDevices(1, DeviceType.WATER_HEATER, historyHours, CYCLING.andThen(wattHours -> 1000 * wattHours));
        addDevices(1, DeviceType.WATER_HEATER, historyHours, CYCLING.andThen(wattHours -> -wattHours));
        addDevices(1, DeviceType.WATER_HEATER, historyHours, hour -> 3000 + hour % 2);
        addDevices(1, DeviceType.WATER_HEATER, historyHours, _ -> 0);
    }

    private void addDevices(int deviceCount, DeviceType type, int historyHours, IntUnaryOperator wattHoursByHour) {
        for (int number = 0; number < deviceCount; number++) {
            int deviceIndex = table.getDeviceIds().addId("d" + histories.size());
            table.setRecord(
                    deviceIndex,
                    DeviceRecord.newBuilder()
                            .setDeviceType(type.ordinal())
                            .setRatedWatts(4000)
                            .setIsMeterRangeKnown(true)
                            .build());
            table.setValue(DeviceField.IS_OWNED, deviceIndex, 1);
            histories.add(IntStream.range(0, historyHours).map(wattHoursByHour).toArray());
        }
        table.publishDevices();
    }
}
