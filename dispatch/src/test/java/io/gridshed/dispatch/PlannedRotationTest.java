package io.gridshed.dispatch;

import static io.gridshed.dispatch.PlannerFixture.RATED_WATTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.gridshed.proto.cell.Program;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.dispatch.DispatchAlarm;
import io.gridshed.protocol.message.DeviceType;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

/** Rotation as the plan decides it, and the limit on commanded load during it. */
class PlannedRotationTest {
    private static final int DEVICE_COUNT = 2000;
    private static final long HOUR_MILLIS = 3_600_000;

    private final PlannerFixture region = new PlannerFixture();

    @Test
    void replacesTheFirstDevicesOverTheWindowOfThePlan() {
        enrollDevices(DeviceType.THERMOSTAT, HOUR_MILLIS);
        IntUnaryOperator getPowerWatts = deviceIndex -> region.isCurtailed(deviceIndex) ? 0 : RATED_WATTS * 2 / 5;
        advanceRound(getPowerWatts);
        var spec = region.createSpec("E1", 160, 50).setEndMillis(region.nowMillis + 4 * HOUR_MILLIS);
        double windowFraction = region.quoteCapacity(spec).getPlan().getRotationWindowFraction();
        region.dispatchEvent(spec);
        RoaringBitmap first = region.getEvent("E1").assignedDevices();

        for (int round = 0; round < 180; round++) {
            advanceRound(getPowerWatts);
            region.planner = round == 90
                    ? new RoundPlanner(region.readObservations(), DispatchSettings.DEFAULT)
                    : region.planner;
            region.runRound("E1");
        }

        assertThat(windowFraction).isGreaterThan(0.5);
        assertThat((double) RoaringBitmap.andCardinality(
                                first, region.getEvent("E1").assignedDevices())
                        / first.getCardinality())
                .isCloseTo(0.5 / windowFraction, within(0.07));
    }

    @Test
    void stopsAtTwiceTheTargetThroughRotationsIfMetersShowNeitherShedNorRebound() {
        enrollDevices(DeviceType.EV_CHARGER, HOUR_MILLIS / 6);
        advanceRound(_ -> RATED_WATTS);
        region.dispatchEvent(region.createSpec("E1", 50, 50));

        for (int round = 0; round < 300; round++) {
            advanceRound(_ -> RATED_WATTS);
            assertThat(region.runRound("E1")).as("round=%d", round).isLessThanOrEqualTo(101);
        }

        assertThat(region.getEvent("E1").selectedDevices().getCardinality()).isGreaterThan(400);
        assertThat(region.getEvent("E1").rounds().getLast().measurement().getAlarmsList())
                .contains(DispatchAlarm.DISPATCH_ALARM_COMMAND_LIMIT);
    }

    @Test
    void quotesUnmeasuredWaterHeatersInProportionToTheirLoad() {
        enrollDevices(DeviceType.WATER_HEATER, 0);
        advanceRound(_ -> RATED_WATTS * 3 / 20);
        double typicalWatts =
                region.quoteCapacity(region.createSpec("E1", 1, 50)).getPlan().getSustainedCapacityWatts();
        advanceRound(_ -> RATED_WATTS);

        assertThat(region.quoteCapacity(region.createSpec("E1", 1, 50))
                                .getPlan()
                                .getSustainedCapacityWatts()
                        / typicalWatts)
                .isCloseTo(20.0 / 3, within(0.3));
    }

    private void enrollDevices(DeviceType type, long limitMillis) {
        region.applyChange(RegistryChange.newBuilder()
                .setPutProgram(Program.newBuilder().setName("summer").setMaxEventDurationMillis(limitMillis)));
        region.enrollDevices(
                DEVICE_COUNT, (device, _) -> device.setProgram("summer").setDeviceType(type.ordinal()));
    }

    private void advanceRound(IntUnaryOperator getPowerWatts) {
        region.advanceRound(0);
        for (int deviceIndex = 0; deviceIndex < DEVICE_COUNT; deviceIndex++) {
            region.reportPower(deviceIndex, getPowerWatts.applyAsInt(deviceIndex));
        }
    }
}
