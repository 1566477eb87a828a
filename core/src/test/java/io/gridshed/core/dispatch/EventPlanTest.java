package io.gridshed.core.dispatch;

import static io.gridshed.core.dispatch.PlannerFixture.RATED_WATTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.gridshed.core.dispatch.proto.DispatchAlarm;
import io.gridshed.core.dispatch.proto.RoundMeasurement;
import io.gridshed.core.plan.proto.EventPlan;
import io.gridshed.core.region.EventSteps;
import io.gridshed.core.region.RegionEvent;
import io.gridshed.core.region.RegionStateMachine;
import io.gridshed.core.region.proto.EventSpec;
import io.gridshed.core.region.proto.Program;
import io.gridshed.core.region.proto.RegistryChange;
import io.gridshed.core.region.proto.Rejection;
import io.gridshed.core.region.proto.RoundEntry;
import io.gridshed.protocol.message.DeviceType;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Plans and measurements of 100 chargers with a constant load, of which an ordinary event may use 50. */
class EventPlanTest {
    private static final int DEVICE_COUNT = 100;
    private static final long MINUTE_MILLIS = 60_000;

    private final PlannerFixture region = new PlannerFixture();

    @BeforeEach
    void enrollChargers() {
        region.enrollDevices(
                DEVICE_COUNT,
                (device, _) -> device.setProgram("summer").setDeviceType(DeviceType.EV_CHARGER.ordinal()));
        region.advanceRound(DEVICE_COUNT);
    }

    @Test
    void predictsTheSameExhaustionInThePreviewAndTheStatus() {
        putProgram(Program.newBuilder().setMaxEventDurationMillis(20 * MINUTE_MILLIS));
        EventSpec.Builder spec = region.createSpec("E1", 20, 50);
        EventPlan previewed = region.quoteCapacity(spec).getPlan();
        region.dispatchEvent(spec);

        assertThat(getEvent().controllerState().getPlan()).isEqualTo(previewed);
        assertThat(getEvent().rounds().getFirst().measurement().getAlarmsList())
                .containsExactly(DispatchAlarm.DISPATCH_ALARM_UNSUSTAINABLE);
        while (getEvent().assignedDevices().getCardinality() >= 19) {
            runRounds(1);
        }
        assertThat(region.nowMillis - previewed.getSustainableUntilMillis()).isBetween(0L, 15 * MINUTE_MILLIS);
    }

    @Test
    void clearsTheAlarmAtTheSustainedCapacity() {
        putProgram(Program.newBuilder().setMaxEventDurationMillis(20 * MINUTE_MILLIS));
        EventSpec.Builder spec = region.createSpec("E1", 20, 50);
        region.dispatchEvent(spec);
        runRounds(30);
        long capacityWatts = (long) getEvent().controllerState().getPlan().getSustainedCapacityWatts();

        region.dispatchEvent(spec.setRevision(2).setTargetWatts(capacityWatts));

        assertThat(getEvent().rounds().getLast().measurement().getAlarmsList()).isEmpty();
        runRounds(328);
        assertThat((long) getEvent().assignedDevices().getCardinality() * RATED_WATTS)
                .isGreaterThanOrEqualTo(capacityWatts);
        assertThat(capacityWatts).isGreaterThan(3L * RATED_WATTS);
    }

    @Test
    void countsDevicesWhoseRestEndsDuringTheEvent() {
        region.dispatchEvent(region.createSpec("E1", 80, 95).setEndMillis(region.nowMillis + MINUTE_MILLIS));
        runRounds(8);
        EventSpec.Builder spec = region.createSpec("E2", 1, 50);
        Program.Builder program = Program.newBuilder().setMaxEventDurationMillis(20 * MINUTE_MILLIS);

        putProgram(program.setMinRestMillis(600 * MINUTE_MILLIS));
        assertThat(region.quoteCapacity(spec).getPlan().getSustainedCapacityWatts())
                .isLessThan(4 * RATED_WATTS);
        putProgram(program.setMinRestMillis(5 * MINUTE_MILLIS));
        assertThat(region.quoteCapacity(spec).getPlan().getSustainedCapacityWatts())
                .isGreaterThan(7 * RATED_WATTS);
    }

    @Test
    void plansAShortPeakAboveTheCapacityOfAConstantTarget() {
        putProgram(Program.newBuilder().setMaxEventDurationMillis(20 * MINUTE_MILLIS));
        EventSpec.Builder spec = region.createSpec("E1", 1, 50).setTotalTargetWatts(1000);
        double constantWatts = region.quoteCapacity(spec).getPlan().getSustainedCapacityWatts();
        long peakMillis = spec.getEndMillis() - 10 * MINUTE_MILLIS;

        spec.addSteps(EventSteps.createStep(spec.getStartMillis(), peakMillis, 100))
                .addSteps(EventSteps.createStep(peakMillis, spec.getEndMillis(), 1000));
        EventPlan plan = region.quoteCapacity(spec).getPlan();

        assertThat(plan.getSustainedCapacityWatts()).isBetween(2.5 * constantWatts, 40.0 * RATED_WATTS);
        assertThat(plan.getTargetWattsList()).containsExactly(0.1f * RATED_WATTS, (float) RATED_WATTS);
    }

    @Test
    void quotesTheLowestCapacityOfADailySchedule() {
        EventSpec.Builder spec = region.createSpec("E1", 60, 50).setTotalTargetWatts(1000);
        long secondMillis = spec.getStartMillis() + 1440 * MINUTE_MILLIS;
        spec.addSteps(EventSteps.createStep(spec.getStartMillis(), spec.getEndMillis(), 100))
                .addSteps(EventSteps.createStep(spec.getEndMillis(), secondMillis, 0))
                .addSteps(EventSteps.createStep(secondMillis, secondMillis + 60 * MINUTE_MILLIS, 1000))
                .setEndMillis(secondMillis + 60 * MINUTE_MILLIS);

        EventPlan plan = region.quoteCapacity(spec).getPlan();

        assertThat(plan.getSustainedCapacityWatts()).isCloseTo(50.0 * RATED_WATTS, withinPercentage(1));
        assertThat(plan.getSustainableUntilMillis()).isEqualTo(secondMillis);
    }

    @Test
    void withholdsAMeasurementThatItsOwnCommandsOrItsAgeHaveOutdated() {
        region.dispatchEvent(region.createSpec("E1", 20, 50));
        assertThat(findCurrentWatts(0)).isEmpty();

        runRounds(1);
        assertThat(findCurrentWatts(15_000))
                .hasValueSatisfying(watts -> assertThat(watts).isCloseTo(20.0 * RATED_WATTS, within(1.0)));
        assertThat(findCurrentWatts(30_000)).isEmpty();
    }

    @Test
    void showsAShedOf0OnlyUntilAScheduledBegin() {
        EventSpec.Builder spec = region.createSpec("E1", 20, 50).setStartMillis(region.nowMillis + MINUTE_MILLIS);
        region.dispatchEvent(spec);

        assertThat(findCurrentWatts(MINUTE_MILLIS - 1)).contains(0.0);
        assertThat(findCurrentWatts(MINUTE_MILLIS)).isEmpty();
        region.deliverSpec(spec.setRevision(2).setStartMillis(region.nowMillis));
        assertThat(findCurrentWatts(0)).isEmpty();
    }

    @Test
    void measuresAfterACancelWithoutChangingTheAssignment() {
        EventSpec.Builder spec = region.createSpec("E1", 20, 50);
        region.dispatchEvent(spec);
        runRounds(6);
        region.deliverSpec(spec.setRevision(2).setIsCancelled(true));
        RegionEvent cancelled = getEvent();
        assertThat(findCurrentWatts(0)).isEmpty();

        region.advanceRound(DEVICE_COUNT);
        cancelled.selectedDevices().forEach((int deviceIndex) -> region.reportPower(deviceIndex, RATED_WATTS + 500));
        assertThat(ReboundMeter.isMeasurementDue(cancelled, region.nowMillis, DispatchSettings.DEFAULT))
                .isTrue();
        RoundEntry entry = region.planner.measureRebound(cancelled, region.nowMillis);
        region.applyRound(entry);

        assertThat(findCurrentWatts(0)).contains(-20 * 500.0);
        assertThat(getEvent().changes()).isEqualTo(cancelled.changes());
        assertThat(getEvent().controllerState().getTimeMillis())
                .isEqualTo(cancelled.controllerState().getTimeMillis());
        assertThat(getEvent().rounds()).isEqualTo(cancelled.rounds());
        assertThat(region.state
                        .applyEntry(
                                region.state.getAppliedIndex() + 1,
                                RegionStateMachine.createEntry(region.nowMillis)
                                        .setRound(entry)
                                        .build())
                        .getRejection())
                .isEqualTo(Rejection.REJECTION_STALE_ROUND);
        assertThat(ReboundMeter.isRebounding(
                        getEvent(), region.nowMillis + 3 * MINUTE_MILLIS, DispatchSettings.DEFAULT))
                .isFalse();
    }

    private Optional<Double> findCurrentWatts(long delayMillis) {
        return Measurements.findCurrent(getEvent(), region.nowMillis + delayMillis)
                .map(RoundMeasurement::getShedWatts);
    }

    private void runRounds(int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            region.advanceRound(DEVICE_COUNT);
            if (RoundSchedule.isRoundDue(getEvent(), region.nowMillis, DispatchSettings.DEFAULT)) {
                region.runRound("E1");
            }
        }
    }

    private void putProgram(Program.Builder program) {
        region.applyChange(RegistryChange.newBuilder().setPutProgram(program.setName("summer")));
    }

    private RegionEvent getEvent() {
        return region.getEvent("E1");
    }
}
