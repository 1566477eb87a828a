package io.gridshed.simulator.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Checks the true shed for 25 minutes after a decrease whose rebound exceeds the new target. */
class LargeDecreaseTest {
    @ParameterizedTest
    @CsvSource({"steady, 20000, 95, 7", "field, 50000, 95, 20", "field, 100000, 95, 10"})
    void staysAboveNineTenthsOfNewTarget(String fleetName, int deviceCount, int decreasePercent, int eventMinutes) {
        var run = DecreaseStudy.runDecrease(fleetName, deviceCount, 1, decreasePercent, eventMinutes);
        double[] ratios = run.shedRatios();

        assertThat(Arrays.stream(ratios).min().orElseThrow()).isGreaterThan(0.9 - run.standardErrorRatio());
        assertThat(ratios[ratios.length - 1]).isLessThan(1.05 + 2 * run.standardErrorRatio());
    }

    @Test
    void staysWithinATenthOfNewTargetOnNoisyLoadsThatDoNotRebound() {
        var run = DecreaseStudy.runDecrease("constant", 10_000, 52, 95, 10);

        assertThat(DecreaseStudy.findRenewedPeak(run.shedRatios())).isLessThan(1.1);
        assertThat(Arrays.stream(run.shedRatios()).min().orElseThrow()).isGreaterThan(0.9);
    }

    @Test
    @ExpectedToFail(
            value = "Where the sampling error exceeds 5% of the new target, the shed rises again to over 110% of it",
            withExceptions = AssertionError.class)
    void staysBelowElevenTenthsOfNewTargetDespiteSamplingError() {
        var run = DecreaseStudy.runDecrease("constant", 1000, 53, 95, 10);

        assertThat(DecreaseStudy.findRenewedPeak(run.shedRatios())).isLessThan(1.1);
    }

    @Test
    @ExpectedToFail(
            value = "After a decrease by 98%, the shed dips under 90% of the new target",
            withExceptions = AssertionError.class)
    void staysAboveNineTenthsOfNewTargetDespiteSamplingError() {
        var run = DecreaseStudy.runDecrease("field", 20_000, 2, 98, 10);

        assertThat(Arrays.stream(run.shedRatios()).min().orElseThrow()).isGreaterThan(0.9);
    }

    @Test
    @ExpectedToFail(
            value =
                    "On appliances that rebound, the shed is a multiple of the new target 6 minutes after a decrease by 90%",
            withExceptions = AssertionError.class)
    void nearsNewTargetWithinSixMinutes() {
        var run = DecreaseStudy.runDecrease("field", 20_000, 1, 90, 20);

        assertThat(run.shedRatios()[360 / ClosedLoop.SAMPLE_SECONDS]).isLessThan(1.05 + 2 * run.standardErrorRatio());
    }
}
