package io.gridshed.dispatch;

import static io.gridshed.dispatch.PlannerFixture.RATED_WATTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.observation.TelemetryValue;
import io.gridshed.protocol.message.DeviceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CellShedTest {
    private static final int DEVICE_COUNT = 100;
    private final PlannerFixture region = new PlannerFixture();

    @Test
    void isZeroOnlyWhileNoEventAffectsTheLoad() {
        region.enrollDevices(
                DEVICE_COUNT,
                (device, _) -> device.setProgram("summer").setDeviceType(DeviceType.EV_CHARGER.ordinal()));
        region.advanceRound(DEVICE_COUNT);
        assertThat(findShedWatts()).isZero();
        EventSpec.Builder spec = region.createSpec("E1", 20, 50);
        region.dispatchEvent(spec);
        assertThat(findShedWatts()).isNull();
        for (int round = 0; round < 6; round++) {
            region.advanceRound(DEVICE_COUNT);
            region.runRound("E1");
        }
        assertThat(findShedWatts()).isCloseTo(20.0 * RATED_WATTS, within(1.0));

        region.deliverSpec(spec.setRevision(2).setIsCancelled(true));
        assertThat(findShedWatts()).isNull();
        CellEvent cancelled = region.state.findEvent("E1").orElseThrow();
        region.advanceRound(DEVICE_COUNT);
        cancelled.selectedDevices().forEach((int deviceIndex) -> region.reportPower(deviceIndex, RATED_WATTS + 500));
        region.applyRound(region.planner.measureRebound(cancelled, region.nowMillis));
        assertThat(findShedWatts()).isEqualTo(-20 * 500.0);

        region.nowMillis += 40_000;
        assertThat(findShedWatts()).isNull();
        region.nowMillis += 3_600_000;
        assertThat(findShedWatts()).isZero();
    }

    @Test
    void isNotAgedByAScheduledEvent() {
        region.enrollDevices(DEVICE_COUNT, 1);
        region.advanceRound(DEVICE_COUNT);
        region.dispatchEvent(region.createSpec("E1", 20, 50).setStartMillis(region.nowMillis + 1_800_000));
        region.nowMillis += 200_000;

        assertThat(CellShed.sumEvents(region.state.getEvents(), region.nowMillis, DispatchSettings.DEFAULT))
                .isEqualTo(TelemetryValue.newBuilder()
                        .setWatts(0)
                        .setTimeMillis(region.nowMillis)
                        .build());
    }

    @ParameterizedTest
    @CsvSource({"0, false", "3900, true"})
    void isUncertainIfItsMarginIsLarge(int noiseWatts, boolean isUncertain) {
        region.enrollDevices(DEVICE_COUNT, (device, _) -> device.setDeviceType(DeviceType.EV_CHARGER.ordinal()));
        region.advanceRound(DEVICE_COUNT);
        region.dispatchEvent(region.createSpec("E1", 20, 50));
        for (int round = 0; round < 6; round++) {
            region.advanceRound(0);
            for (int index = 0; index < DEVICE_COUNT; index++) {
                region.reportPower(
                        index,
                        region.isCurtailed(index) ? 0 : RATED_WATTS + (index % 2 == 0 ? noiseWatts : -noiseWatts));
            }
            region.runRound("E1");
        }

        TelemetryValue shed = CellShed.sumEvents(region.state.getEvents(), region.nowMillis, DispatchSettings.DEFAULT);

        assertThat(shed.hasWatts()).isTrue();
        assertThat(shed.getIsUncertain()).isEqualTo(isUncertain);
    }

    private Double findShedWatts() {
        TelemetryValue shed = CellShed.sumEvents(region.state.getEvents(), region.nowMillis, DispatchSettings.DEFAULT);
        return shed.hasWatts() ? shed.getWatts() : null;
    }
}
