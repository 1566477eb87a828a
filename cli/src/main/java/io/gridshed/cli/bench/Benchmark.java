package io.gridshed.cli.bench;

import io.gridshed.simulator.scenario.ScenarioFiles;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A scenario file, and the values that replace some of its keys. */
record Benchmark(String name, String scenarioName, Map<String, String> valuesByKey) {
    static final String REACH = "reach";

    /** The fleet and network of peak-event, with a first event, its cancel and a second event, and no hold. */
    private static final Map<String, String> REACH_VALUES = Map.of("duration_s", "85", "timeline", """
            - {at_s: 30, action: submit_event, event_id: E1, scope: all, target_mw: 450, end_at_s: 3630}
            - {at_s: 50, action: cancel_event, event_id: E1}
            - {at_s: 70, action: submit_event, event_id: E2, scope: all, target_mw: 450, end_at_s: 3670}
            """);

    /** Any name other than {@link #REACH} is that of a scenario file. */
    static Benchmark fromName(String name) {
        return name.equals(REACH)
                ? new Benchmark(name, "peak-event", REACH_VALUES)
                : new Benchmark(name, name, Map.of());
    }

    ScenarioFiles.Resolved readScenario(
            Path scenarioDirectory, @Nullable Integer deviceCount, Map<String, String> userValuesByKey) {
        Map<String, String> values = new LinkedHashMap<>(valuesByKey);
        values.putAll(userValuesByKey);
        return ScenarioFiles.readScenario(
                scenarioDirectory.resolve(scenarioName + ".yaml"),
                new ScenarioFiles.Overrides(null, deviceCount, values));
    }
}
