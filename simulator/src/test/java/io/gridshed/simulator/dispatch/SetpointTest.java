package io.gridshed.simulator.dispatch;

import static io.gridshed.simulator.dispatch.SetpointStudy.EVENT_ID;
import static io.gridshed.simulator.dispatch.SetpointStudy.START_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.proto.dispatch.DispatchAlarm;
import io.gridshed.proto.dispatch.RoundMeasurement;
import org.junit.jupiter.api.Test;

/** An emergency's target alternates, on loads that draw constant power. */
class SetpointTest {
    private static final int DEVICE_COUNT = 10_000;

    private final ClosedLoop loop = new ClosedLoop(LoopFleet.CONSTANT, ClosedLoop.ONE_REGION, DEVICE_COUNT, 1);

    @Test
    void keepsDevicesThroughBriefDecreasesAndFollowsALastingOne() {
        double targetWatts = 0.28 * quoteCapacityWatts();

        SetpointStudy.followTargets(loop, 2, 60, 3600, index -> targetWatts * (index % 2 == 0 ? 1.1 : 0.9));

        assertThat(getMeasurement().getAlarmsList()).contains(DispatchAlarm.DISPATCH_ALARM_TARGET_NOT_FOLLOWED);
        assertThat(getEvent().selectedDevices().getCardinality()).isLessThan(DEVICE_COUNT * 2 / 5);
        loop.runUntil(START_SECONDS + 181);
        assertThat(loop.getTrueShedWatts(START_SECONDS + 160, START_SECONDS + 180))
                .isCloseTo(0.9 * targetWatts, withinPercentage(5));
        assertThat(getMeasurement().getAlarmsList()).doesNotContain(DispatchAlarm.DISPATCH_ALARM_TARGET_NOT_FOLLOWED);
    }

    @Test
    void followsAFirstDecreaseAndADeeperOneAtOnce() {
        double targetWatts = 0.28 * quoteCapacityWatts();
        double[] ratios = {1, 0.9, 1, 0.5};

        SetpointStudy.followTargets(loop, 40, ratios.length, 3600, index -> targetWatts * ratios[index]);

        assertThat(loop.getTrueShedWatts(START_SECONDS + 60, START_SECONDS + 70))
                .isLessThan(0.95 * targetWatts);
        assertThat(loop.getTrueShedWatts(START_SECONDS + 140, START_SECONDS + 150))
                .isLessThan(0.7 * targetWatts);
    }

    @Test
    void keepsTheControlGroupAndShowsTheShortfallWhileReleasedDevicesRest() {
        double highWatts = 0.7 * quoteCapacityWatts();

        SetpointStudy.followTargets(loop, 130, 3, 3600, index -> index % 2 == 0 ? highWatts : highWatts / 3);

        assertThat(getEvent().selectedDevices().getCardinality()).isLessThan((int) (0.82 * DEVICE_COUNT));
        double trueWatts = loop.getTrueShedWatts(START_SECONDS + 370, START_SECONDS + 380);
        assertThat(trueWatts).isLessThan(0.9 * highWatts);
        assertThat(highWatts - getMeasurement().getShortfallWatts()).isCloseTo(trueWatts, withinPercentage(10));
        assertThat(getMeasurement().getAlarmsList()).contains(DispatchAlarm.DISPATCH_ALARM_TARGET_NOT_FOLLOWED);
        loop.runUntil(START_SECONDS + 601);
        assertThat(loop.getTrueShedWatts(START_SECONDS + 580, START_SECONDS + 600))
                .isCloseTo(highWatts, withinPercentage(5));
    }

    private double quoteCapacityWatts() {
        loop.runUntil(START_SECONDS);
        return loop.quoteCapacity(
                        loop.createSpec(EVENT_ID, 1, START_SECONDS, 3600).build())
                .values()
                .iterator()
                .next()
                .getCapacityWatts();
    }

    private CellEvent getEvent() {
        return loop.regions.values().iterator().next().getEvent(EVENT_ID);
    }

    private RoundMeasurement getMeasurement() {
        return ClosedLoop.getMeasurement(getEvent());
    }
}
