package io.gridshed.simulator.runner;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.simulator.scenario.Scenario;
import io.gridshed.simulator.scenario.ScenarioFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SimulatorWarmUpTest {
    static List<Path> listScenarioFiles() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("..", "scenarios"))) {
            return files.toList();
        }
    }

    @ParameterizedTest
    @MethodSource("listScenarioFiles")
    void derivesOneRegionWithTheSameDeviceTypes(Path file) {
        var measured = ScenarioFiles.readScenario(file, new ScenarioFiles.Overrides(null, null, Map.of()));

        Scenario warmUp = SimulatorWarmUp.createScenario(measured).scenario();

        assertThat(warmUp.getRegions()).hasSize(1);
        assertThat(new ScenarioConnectors(warmUp).countPorts()).isZero();
        assertThat(warmUp.fleet().deviceTypes())
                .usingRecursiveComparison()
                .ignoringFieldsMatchingRegexes(".*transports")
                .isEqualTo(measured.scenario().fleet().deviceTypes());
    }
}
