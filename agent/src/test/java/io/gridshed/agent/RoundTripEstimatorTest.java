package io.gridshed.agent;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoundTripEstimatorTest {
    private final RoundTripEstimator estimator = new RoundTripEstimator();

    @Test
    void followsEndOfCongestionInOneSample() {
        estimator.addSample(3000);
        estimator.addSample(100);

        assertThat(estimator.getSmoothedMillis()).isEqualTo(200);
        assertThat(estimator.getTimeoutMillis()).isEqualTo(600);
    }

    @Test
    void smoothsOneShortSampleOfUncongestedLink() {
        estimator.addSample(200);
        estimator.addSample(40);

        assertThat(estimator.getSmoothedMillis()).isEqualTo(180);
    }
}
