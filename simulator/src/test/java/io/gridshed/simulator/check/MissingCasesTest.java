package io.gridshed.simulator.check;

import static io.gridshed.simulator.check.HistoryBuilder.ALL_REGIONS;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.simulator.history.OperatorRecord.Outcome;
import org.junit.jupiter.api.Test;

class MissingCasesTest {
    @Test
    void passesARunWithoutAnEventAndSaysWhy() {
        CheckReport report = new HistoryBuilder(200).checkHistory();

        assertThat(report.hasPassed()).isTrue();
        assertThat(report.formatSummary()).contains("No running event selected a device", "No result was published");
    }

    @Test
    void failsEachUnclaimedPromiseThatTheRunExercisesWithoutADeviceRow() {
        CheckReport report = new HistoryBuilder(200)
                .submitEvent(10)
                .addRound(20, "north", 1, "n1")
                .exemptDevice(30, "n1", Outcome.ACKNOWLEDGED)
                .cancelEvent(50, ALL_REGIONS)
                .checkHistory();

        assertThat(report.getViolationCount()).isZero();
        assertThat(report.hasPassed()).isFalse();
        assertThat(report.formatSummary().lines().filter(line -> line.contains("UNTESTED")))
                .extracting(line -> line.substring(0, line.indexOf(' ')))
                .containsExactly("P1", "P2", "P4", "P5", "P6", "SCOPE");
    }
}
