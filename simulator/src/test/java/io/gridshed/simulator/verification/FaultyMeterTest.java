package io.gridshed.simulator.verification;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.simulator.appliance.MeterFault;
import java.util.List;
import org.junit.jupiter.api.Test;

class FaultyMeterTest {
    @Test
    void boundsTheEffectOfOnePercentFaultyMetersOnTheVerifiedTotal() {
        List<FaultyMeterStudy> studies = FaultyMeterStudy.createStudies(20_000, 4);
        List<MeterFault.Kind> kinds = List.of(MeterFault.Kind.values());

        assertThat(studies).allMatch(study -> study.countFalseDisqualifications() == 0);
        assertThat(FaultyMeterStudy.measureShifts(studies, kinds, null).mean()).isBetween(-0.005, 0.005);
        assertThat(FaultyMeterStudy.measureShifts(studies, kinds, FaultyMeterStudy.EVENT_START_SECONDS)
                        .mean())
                .isBetween(-0.015, 0.015);
    }
}
