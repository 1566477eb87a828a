package io.gridshed.simulator.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CapacityTest {
    @ParameterizedTest
    @EnumSource
    void emergencyMeetsItsTargetAndReportsItsTrueShed(CapacityStudy.Situation situation) {
        List<CapacityStudy.Sample> samples = new CapacityStudy(situation, LoopFleet.STEADY, 8000).runTrial(1, 150, 240);

        assertThat(samples).allMatch(sample -> Math.abs(sample.trueFraction() - 1) < 0.05);
        assertThat(CapacityStudy.computeReportError(samples)).isBetween(-0.02, 0.02);
    }
}
