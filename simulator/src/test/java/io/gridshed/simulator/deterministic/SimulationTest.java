package io.gridshed.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMultiset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SimulationTest {
    private static final int FIXED_SEED_COUNT = 100;

    @Test
    void fixedSeedsKeepEveryPromiseAndReachEveryRace() {
        var summary = new SimulationSummary();
        for (long seed = 1; seed <= FIXED_SEED_COUNT; seed++) {
            SimulationResult result = Simulation.runSeed(seed, null);
            assertThat(result.violations()).as(result::describeFailure).isEmpty();
            summary.addResult(result);
        }

        assertThat(summary.listUnreachedCases()).as(summary::formatTable).isEmpty();
    }

    @Test
    void oneSeedGivesSameHistoryTwiceWithOrWithoutTrace() {
        for (long seed = 1; seed <= 3; seed++) {
            List<String> trace = new ArrayList<>();
            List<Object> history = Simulation.runSeed(seed, null).history();

            assertThat(Simulation.runSeed(seed, trace::add).history()).isEqualTo(history);
            assertThat(trace).hasSizeGreaterThan(history.size());
            assertThat(Simulation.runSeed(seed + 1, null).history()).isNotEqualTo(history);
        }
    }

    @Test
    void failsACheckWithoutCasesUnlessTheSeedsAreFew() {
        var summary = new SimulationSummary();
        var result = new SimulationResult(
                1,
                List.of(),
                ImmutableMultiset.of(),
                Map.of("model_P7", 5L, "history_P7", 0L),
                Duration.ZERO,
                List.of());
        summary.addResult(result);
        assertThat(summary.hasPassed()).isTrue();
        assertThat(summary.formatTable()).containsPattern("Checks without a case.*: checked_history_p7\\R");

        Collections.nCopies(199, result).forEach(summary::addResult);

        assertThat(summary.hasPassed()).isFalse();
    }

    @Test
    void failureNamesViolationsAndReplayCommand() {
        var result = new SimulationResult(
                42, List.of("P4: late"), ImmutableMultiset.of(), Map.of(), Duration.ZERO, List.of());

        assertThat(result.describeFailure()).contains("P4: late", "gridshed simulate --seed 42 --trace");
    }
}
