package io.gridshed.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.simulator.scenario.ScenarioFiles;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BenchmarkTest {
    private static final Path SCENARIO_DIRECTORY = Path.of("..", "scenarios");

    @Test
    void reachKeepsFleetOfPeakEventAndScalesItsTargets() {
        ScenarioFiles.Resolved reach = Benchmark.fromName("reach").readScenario(SCENARIO_DIRECTORY, 500_000, Map.of());
        ScenarioFiles.Resolved peak =
                Benchmark.fromName("peak-event").readScenario(SCENARIO_DIRECTORY, 500_000, Map.of());

        assertThat(reach.scenario().getFleetDefinition())
                .isEqualTo(peak.scenario().getFleetDefinition());
        assertThat(reach.document().findValues("target_mw"))
                .hasSize(2)
                .allMatch(target -> Math.abs(target.asDouble() - 45) < 1e-9);
    }

    @Test
    void unknownNameIsRefusedWithItsFile() {
        assertThatThrownBy(() -> Benchmark.fromName("missing").readScenario(SCENARIO_DIRECTORY, null, Map.of()))
                .hasMessageContaining("missing.yaml");
    }
}
