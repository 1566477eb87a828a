package io.gridshed.dispatch;

import static io.gridshed.dispatch.PlannerFixture.RATED_WATTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.EventSteps;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.Program;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.dispatch.DispatchAlarm;
import io.gridshed.proto.dispatch.RoundMeasurement;
import io.gridshed.proto.plan.EventPlan;
import io.gridshed.proto.plan.ReturnForecast;
import io.gridshed.protocol.message.DeviceType;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    @ParameterizedTest
    @CsvSource({"-35", "120"})
    void previewsTheCapacityOfARunningEventForAnotherEnd(int extensionMinutes) {
        putProgram(Program.newBuilder().setMaxEventDurationMillis(20 * MINUTE_MILLIS));
        EventSpec.Builder spec = region.createSpec("E1", 5, 50);
        region.dispatchEvent(spec);
        runRounds(30);
        double presentWatts = getEvent().controllerState().getPlan().getSustainedCapacityWatts();
        spec.setEndMillis(spec.getEndMillis() + extensionMinutes * MINUTE_MILLIS);

        double previewedWatts = region.quoteCapacity(spec.clone().setIsEndPreview(true))
                .getPlan()
                .getSustainedCapacityWatts();
        region.dispatchEvent(spec.setRevision(2));

        assertThat(previewedWatts)
                .isCloseTo(getEvent().controllerState().getPlan().getSustainedCapacityWatts(), withinPercentage(3))
                .isNotCloseTo(presentWatts, withinPercentage(30));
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
    void plansInTheUnitOfTheHighestRemainingStep() {
        EventSpec.Builder spec = createSchedule(0, 40, 1, 10, 60, 0);
        region.dispatchEvent(spec);
        runRounds(8);

        EventPlan plan = getEvent().controllerState().getPlan();

        assertThat(plan.getTargetWatts(0)).isEqualTo(10f * RATED_WATTS);
        assertThat(plan.getSustainedCapacityWatts()).isCloseTo(50.0 * RATED_WATTS, withinPercentage(1));
    }

    @Test
    void showsTheShortfallOfALaterOccurrenceInARunningEvent() {
        region.dispatchEvent(createSchedule(0, 30, 60, 0, 1440, 45, 1500, 0, 2880, 80, 2940, 0));
        runRounds(1);

        EventPlan plan = getEvent().controllerState().getPlan();

        assertThat(plan.getHasShortfall()).isTrue();
        assertThat(plan.getSustainableUntilMillis())
                .isEqualTo(getEvent().getSpec().getStartMillis() + 2880 * MINUTE_MILLIS);
    }

    @ParameterizedTest
    @CsvSource({"2, 20, 40", "40, 20, 2", "2, 600, 40"})
    void plansTheReturnOfEveryOccurrence(int firstCount, int gapMinutes, int secondCount) {
        long largeWindowMillis = quoteReturn(createSchedule(0, 40, 30, 0)).getRampWindowMillis();

        ReturnForecast forecast =
                quoteReturn(createSchedule(0, firstCount, 30, 0, 30 + gapMinutes, secondCount, 60 + gapMinutes, 0));

        assertThat(forecast.getRampWindowMillis()).isGreaterThan(largeWindowMillis / 2);
        assertThat(forecast.getRampExcessWattsPerMinute()).isPositive();
        assertThat(forecast.getFinalReturnWatts())
                .isBetween((long) firstCount * RATED_WATTS, 4L * firstCount * RATED_WATTS);
    }

    @ParameterizedTest
    @CsvSource({"1, true", "120, false"})
    void plansAReturnWithinHalfOfItsGap(int gapMinutes, boolean isExcessExpected) {
        EventSpec.Builder spec = createSchedule(0, 20, 30, 0, 30 + gapMinutes, 20, 60 + gapMinutes, 0);

        ReturnForecast forecast = quoteReturn(spec.setRestoreWindowMillis(60 * MINUTE_MILLIS));

        assertThat(forecast.getRampExcessWattsPerMinute() > 0).isEqualTo(isExcessExpected);
    }

    @Test
    void keepsMeasuringBeforeALaterOccurrence() {
        region.dispatchEvent(createSchedule(0, 20, 1, 0, 10, 20, 20, 0));
        runRounds(8);

        for (int round = 0; round < 6; round++) {
            runRounds(1);
            assertThat(getEvent().rounds().getLast().measurement().getTimeMillis())
                    .isEqualTo(region.nowMillis);
            assertThat(findCurrentWatts(30_000)).isEmpty();
        }
    }

    @Test
    void learnsNothingFromAnEventWithItsOwnAction() {
        double unmeasuredError = new FleetModel(region.state, DispatchSettings.DEFAULT, null)
                .getTypeModel(DeviceType.EV_CHARGER)
                .getGainError();
        EventSpec.Builder mild = region.createSpec("E1", 20, 50);
        mild.getActionsBuilder().setCyclingOffPercent(25);
        region.dispatchEvent(mild);
        runRounds(60);

        var model = new FleetModel(region.state, DispatchSettings.DEFAULT, null);
        assertThat(model.getTypeModel(DeviceType.EV_CHARGER).getGainError()).isEqualTo(unmeasuredError);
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
        CellEvent cancelled = getEvent();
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
                                CellStateMachine.createEntry(region.nowMillis)
                                        .setRound(entry)
                                        .build())
                        .getRejection())
                .isEqualTo(Rejection.REJECTION_STALE_ROUND);
        assertThat(ReboundMeter.isRebounding(
                        getEvent(), region.nowMillis + 3 * MINUTE_MILLIS, DispatchSettings.DEFAULT))
                .isFalse();
    }

    /** @param rows pairs of a minute and a device count; the last is the end */
    private EventSpec.Builder createSchedule(int... rows) {
        EventSpec.Builder spec = region.createSpec("E1", 1, 50).setRestoreWindowMillis(0);
        for (int index = 0; index + 2 < rows.length; index += 2) {
            spec.addSteps(EventSteps.createStep(
                    region.nowMillis + rows[index] * MINUTE_MILLIS,
                    region.nowMillis + rows[index + 2] * MINUTE_MILLIS,
                    (long) rows[index + 1] * RATED_WATTS));
        }
        long peakWatts = EventSteps.findPeakWatts(spec.getStepsList(), region.nowMillis);
        return spec.setTargetWatts(peakWatts)
                .setTotalTargetWatts(peakWatts)
                .setEndMillis(spec.getStepsList().getLast().getEndMillis());
    }

    /** Under a ramp limit of 10 devices a minute. */
    private ReturnForecast quoteReturn(EventSpec.Builder spec) {
        spec.getReturnLimitsBuilder().setMaxRampWattsPerMinute(10L * RATED_WATTS);
        return region.quoteCapacity(spec).getPlan().getReturnForecast();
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

    private CellEvent getEvent() {
        return region.getEvent("E1");
    }
}
