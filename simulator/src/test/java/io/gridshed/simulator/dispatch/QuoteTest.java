package io.gridshed.simulator.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.dispatch.RoundMeasurement;
import io.gridshed.proto.plan.EventPlan;
import io.gridshed.simulator.dispatch.QuoteStudy.Day;
import io.gridshed.simulator.dispatch.QuoteStudy.Outcome;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Compares quotes and plans with the true shed of appliances that decay and rebound. */
class QuoteTest {
    private static final int DEVICE_COUNT = 20_000;

    @Test
    void holdsTheQuoteAndRaisesTheAlarmAnHourBeforeAHigherTargetFails() {
        var study = new QuoteStudy(LoopFleet.PHYSICAL, 6, ClosedLoop.ONE_REGION);
        study.runEarlierDay(new Day(1, 35, 10, 16, 0), DEVICE_COUNT);
        var day = new Day(2, 38, 12, 17, 2);

        Outcome quoted = study.runDay(day, DEVICE_COUNT, 1, _ -> {});
        Outcome excessive = study.runDay(day, DEVICE_COUNT, 1.4, _ -> {});

        // The sampling error of so small a fleet is about 10% at the end.
        assertThat(quoted.shedRatios()).allMatch(ratio -> ratio > 0.8);
        assertThat(excessive.shedRatios().getLast()).isLessThan(0.5);
        assertThat(excessive.alarmMinutes()).isBetween(0, excessive.findShortfallMinutes() - 60);
    }

    @Test
    void keepsAControlGroupToTheEndAtTheQuoteOfAnEventWithoutRotation() {
        var study = new QuoteStudy(LoopFleet.PHYSICAL, 6, ClosedLoop.ONE_REGION);
        study.runEarlierDay(new Day(1, 35, 10, 16, 0), DEVICE_COUNT);

        var _ = study.runDay(new Day(2, 38, 12, 15, 0), DEVICE_COUNT, 1, loop -> {
            CellEvent event = loop.regions.get("north").getEvent("emergency");
            assertThat(ClosedLoop.getMeasurement(event).getControlCount()).isGreaterThan(DEVICE_COUNT / 20);
        });
    }

    @Test
    void keepsMarginsOnMildDaysUnderALimitOfOneHour() {
        var study = new QuoteStudy(LoopFleet.PHYSICAL, 6, ClosedLoop.ONE_REGION);
        study.runEarlierDay(new Day(1, 35, 10, 16, 2), DEVICE_COUNT);

        Outcome afternoon = study.runDay(new Day(2, 33, 11, 15, 1), DEVICE_COUNT, 1, _ -> {});
        Outcome evening = study.runDay(new Day(3, 32, 10, 18, 1), DEVICE_COUNT, 1, _ -> {});

        assertThat(afternoon.quotedWatts()).isPositive();
        assertThat(afternoon.alarmMinutes())
                .matches(minutes -> minutes < 0 || minutes > 5, "no alarm in the first 5 minutes");
        assertThat(evening.quotedWatts())
                .as("any target needs the whole limit on commanded load")
                .isZero();
    }

    @Test
    @ExpectedToFail(
            value = "An event as long as its duration limit must replace its devices just before its end",
            withExceptions = AssertionError.class)
    void quotesAnEventAsLongAsItsDurationLimitOnAMildEvening() {
        var study = new QuoteStudy(LoopFleet.PHYSICAL, 6, ClosedLoop.ONE_REGION);
        study.runEarlierDay(new Day(1, 35, 10, 16, 2), DEVICE_COUNT);

        assertThat(study.runDay(new Day(3, 31, 14, 18, 4), DEVICE_COUNT, 1, _ -> {})
                        .quotedWatts())
                .isPositive();
    }

    @Test
    @ExpectedToFail(value = "The quote is too high for the last hour", withExceptions = AssertionError.class)
    void holdsTheQuoteUnderALimitOfOneHour() {
        var study = new QuoteStudy(LoopFleet.PHYSICAL, 6, ClosedLoop.ONE_REGION);
        study.runEarlierDay(new Day(1, 35, 10, 16, 2), DEVICE_COUNT);

        Outcome outcome = study.runDay(new Day(2, 33, 11, 15, 1), DEVICE_COUNT, 1, _ -> {});

        // So small a fleet has a sampling error of about 10% at the end.
        assertThat(outcome.shedRatios()).allMatch(ratio -> ratio > 0.7);
    }

    @Test
    void keepsTomorrowsQuoteWhileAnotherEventRampsUp() {
        var loop = new ClosedLoop(FieldFleet.createVariant("field", 1), ClosedLoop.ONE_REGION, DEVICE_COUNT / 2, 1);
        loop.runUntil(30);
        EventSpec tomorrow = loop.createSpec("preview", 1, 86_400, 90_000).build();
        double initialWatts = quotePlan(loop, tomorrow).getSustainedCapacityWatts();
        loop.submitEvent(loop.createSpec("E1", 3e6, 30, 3630));

        for (int seconds : new int[] {50, 70, 150, 360}) {
            loop.runUntil(seconds);
            assertThat(quotePlan(loop, tomorrow).getSustainedCapacityWatts())
                    .as("seconds=%d", seconds)
                    .isCloseTo(initialWatts, withinPercentage(10));
        }
    }

    @Test
    void plansAndMeasuresTheRebound() {
        var loop = new ClosedLoop(LoopFleet.PHYSICAL, ClosedLoop.ONE_REGION, DEVICE_COUNT, 1);
        loop.runUntil(30);
        EventSpec.Builder spec = loop.createSpec("E1", 6e6, 30, 1230);
        EventPlan plan = quotePlan(loop, spec.build());
        loop.submitEvent(spec);
        loop.runUntil(2400);

        double lowestWatts = loop.samples.stream()
                .mapToDouble(sample -> sample.truth().shedWatts())
                .min()
                .orElseThrow();
        assertThat(lowestWatts).isLessThan(-3e6);
        assertThat((double) Collections.min(plan.getShedWattsList())).isCloseTo(lowestWatts, withinPercentage(30));
        CellEvent event = loop.regions.get("north").getEvent("E1");
        List<RoundMeasurement> measurements = event.controllerState().getReboundMeasurementsList();
        assertThat(measurements).hasSizeBetween(20, 50).allSatisfy(measurement -> {
            int seconds = 30 + (int) ((measurement.getTimeMillis() - spec.getStartMillis()) / 1000);
            assertThat(Math.abs(measurement.getShedWatts()
                            - loop.getSample(seconds).truth().shedWatts()))
                    .isLessThan(0.2 * 6e6);
        });
    }

    @Test
    void selectsNoMoreDevicesWhileAnEarlierCancelIsUndelivered() {
        var loop = new ClosedLoop(LoopFleet.PEAK_EVENT, ClosedLoop.ONE_REGION, DEVICE_COUNT, 1);
        LoopCell region = loop.regions.get("north");
        loop.runUntil(30);
        loop.submitEvent(loop.createSpec("E1", 1.8e6, 30, 3600));
        loop.runUntil(45);
        region.isDeliveryStalled = true;
        loop.cancelEvent("E1", 0);
        loop.runUntil(55);
        loop.submitEvent(loop.createSpec("E2", 1.8e6, 55, 3600));
        loop.runUntil(57);

        assertThat(region.getEvent("E2").rounds().getFirst().assignedCount())
                .isCloseTo(region.getEvent("E1").rounds().getFirst().assignedCount(), withinPercentage(5));
    }

    private static EventPlan quotePlan(ClosedLoop loop, EventSpec spec) {
        return loop.quoteCapacity(spec).get("north").getPlan();
    }
}
