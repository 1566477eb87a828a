package io.gridshed.cli.fleet;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.Resources;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.format.Mappers;
import io.gridshed.simulator.scenario.Scenario;
import io.gridshed.simulator.scenario.ScenarioFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which fleet to run, as a picocli mixin. Every shard of one fleet needs the same values. */
final class FleetDefinitionOptions {
    private static final int DEFAULT_DEVICE_COUNT = 20_000;
    private static final int DEFAULT_FEEDERS_PER_REGION = 10;
    private static final String DEFAULT_SCENARIO_RESOURCE = "field-hold.yaml";

    @Option(
            names = "--scenario",
            paramLabel = "FILE",
            description = "Take the fleet, links and clocks from this file (default: the fleet of field-hold.yaml"
                    + " on ideal links, in equal shares of the cluster's regions).")
    private @Nullable Path scenarioFile;

    @Option(
            names = "--device-count",
            paramLabel = "N",
            description = "The devices of all shards (default: the scenario's, or " + DEFAULT_DEVICE_COUNT + ").")
    private @Nullable Integer deviceCount;

    @Option(names = "--seed", paramLabel = "N", description = "Replaces the scenario's seed.")
    private @Nullable Long seed;

    @Option(
            names = "--set",
            paramLabel = "KEY=VALUE",
            description = "Replaces any scenario key, for example fleet.mqtt_fraction=0.1.")
    private Map<String, String> valuesByKey = new LinkedHashMap<>();

    /** Reads the scenario, and checks that its devices fit the cluster. */
    Scenario readScenario(ClusterConfig config) throws IOException {
        var overrides = new ScenarioFiles.Overrides(seed, deviceCount, valuesByKey);
        Scenario scenario = scenarioFile == null
                ? ScenarioFiles.resolveScenario(createDefaultDocument(config), overrides)
                        .scenario()
                : ScenarioFiles.readScenario(scenarioFile, overrides).scenario();
        if (!config.getCellMap().listRegions().containsAll(scenario.getRegions())) {
            throw new InvalidInputException("fleet.region_fractions names %s, but the cluster has the regions %s"
                    .formatted(scenario.getRegions(), config.getCellMap().listRegions()));
        }
        if (scenario.telemetry().intervalSeconds() != config.readingIntervalS()) {
            throw new InvalidInputException(
                    "telemetry.interval_s=%d differs from the cluster's reading_interval_s; add --set telemetry.interval_s=%d"
                            .formatted(scenario.telemetry().intervalSeconds(), config.readingIntervalS()));
        }
        return scenario;
    }

    private ObjectNode createDefaultDocument(ClusterConfig config) throws IOException {
        int regionCount = config.getCellMap().listRegions().size();
        ObjectNode document = Mappers.YAML
                .readValue(
                        Resources.toByteArray(
                                Resources.getResource(FleetDefinitionOptions.class, DEFAULT_SCENARIO_RESOURCE)),
                        ObjectNode.class)
                .remove(List.of("network", "clocks", "timeline"))
                .put("device_count", requireNonNullElse(deviceCount, DEFAULT_DEVICE_COUNT))
                .put("feeder_count", DEFAULT_FEEDERS_PER_REGION * regionCount);
        document.withObject("/telemetry").put("interval_s", config.readingIntervalS());
        document.withObject("/fleet").remove(List.of("region_fractions", "hot_feeders"));
        config.getCellMap()
                .listRegions()
                .forEach(
                        region -> document.withObject("/fleet/region_fractions").put(region, 1.0 / regionCount));
        return document;
    }
}
