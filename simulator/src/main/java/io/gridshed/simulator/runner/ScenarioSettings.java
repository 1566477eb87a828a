package io.gridshed.simulator.runner;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridshed.center.CenterSettings;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.format.Mappers;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.simulator.scenario.Scenario;
import java.io.IOException;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.Map;

/** The cluster settings that a scenario implies. */
public final class ScenarioSettings {
    private static final String RESTORE_WINDOW_KEY = "max_default_restore_window";

    private ScenarioSettings() {}

    /**
     * Returns the scenario's cluster on the loopback address, with its cells, zones, settings and connectors.
     *
     * @param basePort the first of its consecutive ports; 0 selects a free range
     */
    public static ClusterConfig createLocalConfig(Scenario scenario, int basePort) throws IOException {
        var layout = new ClusterLayout(
                scenario.getRegions(),
                ZoneOffset.UTC,
                scenario.cluster().centerNodes(),
                scenario.cluster().nodesPerRegion(),
                scenario.cluster().nonVotersPerRegion(),
                scenario.telemetry().intervalSeconds(),
                scenario.cluster().cellCounts());
        var connectors = new ScenarioConnectors(scenario);
        return connectors.addConnectors(
                applySettings(scenario, layout.createLocalConfig(basePort, connectors.countPorts())));
    }

    /** Returns {@code config} with the scenario's reading interval, zones and settings, and appliance times divided by its time factor. */
    public static ClusterConfig applySettings(Scenario scenario, ClusterConfig config) {
        var result = new ClusterConfig(
                        config.formatVersion(),
                        scenario.telemetry().intervalSeconds(),
                        config.regions(),
                        config.cells(),
                        config.nodes(),
                        config.settings(),
                        config.connectors(),
                        config.topologyVersion())
                .withZones(scenario.cluster().listZones());

        try {
            for (Map.Entry<String, JsonNode> section :
                    scenario.cluster().settings().entrySet()) {
                result = result.withSettings(section.getKey(), section.getValue());
            }
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException("cluster: " + e.getMessage(), e);
        }
        double timeFactor = scenario.behavior().timeFactor();
        DispatchSettings dispatch = result.getSettings("dispatch", DispatchSettings.class, DispatchSettings.DEFAULT);
        ObjectNode center = result.settings().get("center") instanceof ObjectNode keys
                ? keys.deepCopy()
                : Mappers.JSON.createObjectNode();
        Duration restoreWindowCap = result.getSettings("center", CenterSettings.class, CenterSettings.DEFAULT)
                .maxDefaultRestoreWindow();
        center.put(
                RESTORE_WINDOW_KEY,
                Duration.ofMillis(Math.round(restoreWindowCap.toMillis() / timeFactor))
                        .toString());
        return result.withSettings("dispatch", dispatch.scaleByTimeFactor(timeFactor))
                .withSettings("center", center);
    }
}
