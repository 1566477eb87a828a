package io.gridshed.simulator.runner;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.simulator.fleet.Shard;
import io.gridshed.simulator.scenario.Scenario;
import io.gridshed.simulator.scenario.ScenarioFiles;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CollectionScheduleTest {
    @Test
    void collectsBeforeRequestsButNotNearAnotherStepOrInASmallProcess() {
        Scenario scenario = ScenarioFiles.readScenario(
                        Path.of("..", "scenarios", "uneven-storm.yaml"),
                        new ScenarioFiles.Overrides(null, null, Map.of()))
                .scenario();

        assertThat(CollectionSchedule.listTimes(scenario, Shard.WHOLE_FLEET)).containsExactly(60.0);
        assertThat(CollectionSchedule.listTimes(scenario, new Shard(0, 10))).isEmpty();
    }
}
