package io.gridshed.simulator.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each case also runs without its limit, which the true load must then exceed. */
class ControlledReturnTest {
    private static final int DEVICE_COUNT = 20_000;

    @Test
    void showsAnExcessOfTheFeedersWhoseRandomLoadExceedsTheirLimits() {
        ReturnStudy.Rebound rebound = new ReturnStudy(LoopFleet.PHYSICAL, 5000, 2, 1.5, 0).runRebound(true);

        assertThat(rebound.feederPeakRatios()).allMatch(ratio -> ratio > 1);
        assertThat(rebound.feedersWithShownExcess()).containsExactlyInAnyOrder("f0", "f1", "f2");
    }

    @Test
    void keepsTheTrueReboundWithinTheLimitsOfTheEventAndOfItsFeeders() {
        ReturnStudy.Rebound controlled = createStudy(1).runRebound(true);
        ReturnStudy.Rebound uncontrolled = createStudy(1).runRebound(false);

        assertThat(controlled.peakRatio()).isLessThan(1);
        assertThat(controlled.feederPeakRatios()).allMatch(ratio -> ratio < 1);

        assertThat(controlled.comfortViolationCount()).isZero();
        assertThat(uncontrolled.peakRatio()).isGreaterThan(1);
        assertThat(uncontrolled.feederPeakRatios()).allMatch(ratio -> ratio > 1);
    }

    @ParameterizedTest
    @EnumSource
    void keepsTheTrueRampOfTwoEventsWithinTheLimitOfTheFleet(ReturnStudy.Stop stop) {
        assertThat(createStudy(0.2).runRamp(stop, 0.25, true).peakRatio()).isBetween(0.3, 1.0);
        assertThat(createStudy(0.2).runRamp(stop, 0.25, false).peakRatio()).isGreaterThan(1);
    }

    /** At this time factor, the devices that stay curtailed take four fifths of the limit by their decay. */
    @ParameterizedTest
    @EnumSource
    void countsTheDecayOfTheShedAgainstTheRampLimit(ReturnStudy.Stop stop) {
        var study = new ReturnStudy(LoopFleet.PHYSICAL.withBehavior(Map.of("time_factor", 30)), DEVICE_COUNT, 1, 1, 0);

        assertThat(study.runRamp(stop, 0.47, true).peakRatio()).isBetween(0.7, 1.0);
    }

    @Test
    @ExpectedToFail(
            value = "A feeder's window has no feedback, so it leaves much of its limit unused",
            withExceptions = AssertionError.class)
    void returnsTheDevicesOfLimitedFeedersWithinThreeHours() {
        ReturnStudy.Rebound rebound = createStudy(1).runRebound(true);

        assertThat(rebound.returnHours()).isLessThan(3);
    }

    @Test
    @ExpectedToFail(
            value = "No feeder is measured, so its excess is an estimate",
            withExceptions = AssertionError.class)
    void showsAtLeastTheTrueExcessOfAFeeder() {
        var study = new ReturnStudy(FieldFleet.createVariant("field", 1), 6000, 1, 1, 0);
        double peakRatio = study.runRebound(true).feederPeakRatios().get(1);

        LoopCell north = study.loop.regions.get("north");
        double limitWatts = (double) north.state.getFeederLimits().get("f1");
        assertThat(north.getEvent("a").controllerState().getReturnForecast().getFeederExcessesList())
                .anyMatch(excess ->
                        excess.getFeeder().equals("f1") && excess.getExcessWatts() >= (peakRatio - 1) * limitWatts);
    }

    private static ReturnStudy createStudy(double eventHours) {
        return new ReturnStudy(LoopFleet.PHYSICAL, DEVICE_COUNT, 1, eventHours, 0);
    }
}
