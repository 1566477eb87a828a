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
        AccuracyStudy.Outcome outcome = new AccuracyStudy(LoadModel.STATISTICAL, 5000, 9, 0).runTrials(40);

        assertThat(outcome.relativeError().mean())
                .isCloseTo(0, within(3 * computeStandardError(outcome.relativeError())));
        assertThat(outcome.inertShare().mean()).isCloseTo(0, within(3 * computeStandardError(outcome.inertShare())));
        // With a true coverage of 95%, fewer than 34 of 40 has a probability of 0.3%.
        assertThat(outcome.coveredCount()).isGreaterThanOrEqualTo(34);
    }
}
