package io.gridshed.cli.scenario;

import io.gridshed.simulator.scenario.ScenarioFiles;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that change a scenario file's values, as a picocli mixin. */
public final class ScenarioOverrideOptions {
    @Option(names = "--seed", paramLabel = "N", description = "Replaces the file's seed.")
    private @Nullable Long seed;

    @Option(
            names = "--device-count",
            paramLabel = "N",
            description = "Replaces the file's device_count, and scales every target_mw in proportion.")
    private @Nullable Integer deviceCount;

    @Option(
            names = "--set",
            paramLabel = "KEY=VALUE",
            description = "Replaces any key of the file, for example fleet.load_model=statistical.")
    private Map<String, String> valuesByKey = new LinkedHashMap<>();

    public ScenarioFiles.Resolved readScenario(Path file) {
        return ScenarioFiles.readScenario(file, new ScenarioFiles.Overrides(seed, deviceCount, valuesByKey));
    }
}
