package io.gridshed.simulator.verification;

import static io.gridshed.simulator.verification.AccuracyStudy.Outcome.computeStandardError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.gridshed.simulator.appliance.LoadModel;
import org.junit.jupiter.api.Test;

class AccuracyTest {
    /** At this size about half of the strata have fewer controls than the minimum. */
    @Test
    void smallStrataWithoutHistoryGiveUnbiasedTotalsAndValidIntervals() {
        AccuracyStudy.Outcome outcome = new AccuracyStudy(LoadModel.STATISTICAL, 5000, 540, 60, 0).runTrials(40);

        assertThat(outcome.relativeError().mean())
                .isCloseTo(0, within(3 * computeStandardError(outcome.relativeError())));
        assertThat(outcome.inertShare().mean()).isCloseTo(0, within(3 * computeStandardError(outcome.inertShare())));
        // With a true coverage of 95%, fewer than 34 of 40 has a probability of 0.3%.
        assertThat(outcome.coveredCount()).isGreaterThanOrEqualTo(34);
    }

    /** A thermostat's baseline is 26.67 Wh and its shed 1.7 Wh, so rounding all rows to the nearest Wh adds about 10%. */
    @Test
    void roundingDoesNotBiasAnEventOfTwentySeconds() {
        AccuracyStudy.Outcome outcome = new AccuracyStudy(LoadModel.STATISTICAL, 20_000, 20, 60, 0).runTrials(20);

        assertThat(outcome.roundingShare().mean()).isCloseTo(0, within(0.005));
    }
}
