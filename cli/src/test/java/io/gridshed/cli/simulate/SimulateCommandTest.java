package io.gridshed.cli.simulate;

import static io.gridshed.cli.results.CommandOutput.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.results.CommandOutput;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulateCommandTest {
    @Test
    void runsBothEndsOfSeedRange() {
        assertThat(runCommand("simulate", "--seeds", "7..8").getSuccessfulOutput())
                .contains("Seeds: 2, failed: 0");
    }

    @Test
    void printsSameTraceAndHashForSameSeed() {
        String output = runCommand("simulate", "--seed", 7, "--trace").getSuccessfulOutput();

        assertThat(output).contains("Faults stop").containsPattern("History hash: [0-9a-f]{16}");
        assertThat(runCommand("simulate", "--seed", 7, "--trace").getSuccessfulOutput())
                .isEqualTo(output);
    }

    @ParameterizedTest
    @ValueSource(strings = {"9..1", "5", "1-9", "1..99999999999999999999"})
    void refusesMalformedSeedRange(String range) {
        CommandOutput output = runCommand("simulate", "--seeds", range);

        assertThat(output.exitStatus()).isEqualTo(ExitStatus.INVALID_INPUT);
        assertThat(output.err()).contains("--seeds=" + range);
    }

    @Test
    void needsEitherSeedOrRange() {
        assertThat(runCommand("simulate").exitStatus()).isEqualTo(ExitStatus.INVALID_INPUT);
        assertThat(runCommand("simulate", "--seed", 1, "--seeds", "1..2").exitStatus())
                .isEqualTo(ExitStatus.INVALID_INPUT);
    }
}
