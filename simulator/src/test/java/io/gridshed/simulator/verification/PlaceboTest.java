package io.gridshed.simulator.verification;

import static io.gridshed.settlement.verification.VerificationParameters.DEFAULT_MINIMUM_CONTROL_COUNT;
import static io.gridshed.settlement.verification.VerificationParameters.METHOD_VERSION;
import static io.gridshed.simulator.verification.AccuracyStudy.Outcome.computeStandardError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.gridshed.simulator.verification.PlaceboStudy.Equipment;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PlaceboTest {
    private static final LocalDate DATE = LocalDate.parse("2026-08-14");

    @ParameterizedTest
    @EnumSource
    void creditsNoShedAndCoversZeroWithFewControls(Equipment equipment) {
        var study = new PlaceboStudy(
                PlaceboHomes.generateHomes(60, DATE),
                List.of(DATE),
                List.of(),
                DEFAULT_MINIMUM_CONTROL_COUNT,
                METHOD_VERSION);

        for (int controlCount : List.of(2, 5, 30)) {
            PlaceboStudy.Outcome outcome = study.runTrials(equipment, controlCount, 1000);

            assertThat(outcome.relativeError().mean())
                    .as("bias with controlCount=%d", controlCount)
                    .isCloseTo(0, within(3 * computeStandardError(outcome.relativeError())));
            assertThat(outcome.coveredFraction())
                    .as("coverage with controlCount=%d", controlCount)
                    .isBetween(0.92, 0.98);
        }
    }
}
