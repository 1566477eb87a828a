package io.gridshed.simulator.runner;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.client.config.ConnectorProcessConfig;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.Mappers;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.cluster.ConnectorLayout;
import io.gridshed.server.node.ConnectionBudget;
import io.gridshed.simulator.fault.ServerSelector;
import io.gridshed.simulator.fleet.settings.ConnectionCounts;
import io.gridshed.simulator.fleet.settings.Transport;
import io.gridshed.simulator.fleet.settings.VendorCloudSettings;
import io.gridshed.simulator.fleet.step.DeviceStep;
import io.gridshed.simulator.scenario.Scenario;
import io.gridshed.simulator.scenario.Step;
import java.util.List;

/** The connectors that a scenario's transports imply. */
public record ScenarioConnectors(Scenario scenario) {
    private static final List<Transport> CONNECTION_TRANSPORTS = List.of(Transport.MQTT, Transport.OCPP);

    /** Returns the number of ports that {@link #addConnectors} takes. */
    public int countPorts() {
        return ConnectorProcessConfig.PORT_COUNT
                        * CONNECTION_TRANSPORTS.stream()
                                .mapToInt(this::countProcesses)
                                .sum()
                + scenario.fleet().vendorClouds().size()
                        * (1 + ConnectorProcessConfig.PORT_COUNT * listCells().size());
    }

    /** Returns {@code config} with the connectors on the loopback address, at the ports after those of its nodes. */
    public ClusterConfig addConnectors(ClusterConfig config) {
        var layout = new ConnectorLayout(config, ClusterLayout.LOOPBACK_ADDRESS, /* basePort= */ null);
        for (Transport transport : CONNECTION_TRANSPORTS) {
            if (countProcesses(transport) > 0) {
                String name = transport.getExternalName();
                layout.putConnector(new ConnectorConfig(name, name, Mappers.JSON.createObjectNode(), List.of()));
                listCells()
                        .forEach(cell -> layout.addProcesses(name, cell, countProcesses(transport, cell), _ -> false));
            }
        }
        for (VendorCloudSettings cloud : scenario.fleet().vendorClouds()) {
            layout.putConnector(new ConnectorConfig(
                    cloud.name(),
                    ConnectorConfig.VENDOR_CLOUD_KIND,
                    cloud.toConnectorSettings(layout.allocatePorts(1)),
                    List.of()));
            listCells().forEach(cell -> layout.addProcesses(cloud.name(), cell, 1, _ -> false));
        }
        checkSelectors(Lists.transform(layout.getConfig().connectors(), ConnectorConfig::name));
        return layout.getConfig();
    }

    private void checkSelectors(List<String> names) {
        for (Step step : scenario.timeline()) {
            if (step.action() instanceof Step.OnDevices(DeviceStep.InterruptVendorCloud outage)) {
                Checks.checkInput(
                        scenario.fleet().vendorClouds().stream()
                                .anyMatch(cloud -> cloud.name().equals(outage.name())),
                        "The step with at_s=%s has name=%s, which is not in fleet.vendor_clouds"
                                .formatted(step.atSeconds(), outage.name()));
            }
            for (JsonNode name : step.source().findValues("connector")) {
                Checks.checkInput(
                        names.contains(name.asText())
                                || (name.asText().equals(ServerSelector.ALL_CONNECTORS) && !names.isEmpty()),
                        "The step with at_s=%s names connector=%s, but the scenario's transports give %s"
                                .formatted(step.atSeconds(), name.asText(), names));
            }
        }
    }

    private int countProcesses(Transport transport) {
        return listCells().stream()
                .mapToInt(cell -> countProcesses(transport, cell))
                .sum();
    }

    /** A scenario with faults of connectors gets a spare process. */
    private int countProcesses(Transport transport, String cell) {
        String region = scenario.getCellMap().getRegion(cell);
        int requiredCount = new ConnectionCounts(scenario.getFleetDefinition())
                .countConnectorProcesses(transport, region, ConnectionBudget.readOpenFileLimit());
        // The center places whole substations, so a cell can get more than its part.
        requiredCount = Math.min(
                requiredCount,
                Math.ceilDiv(
                        2 * requiredCount,
                        scenario.getCellMap().listCells(region).size()));
        return requiredCount > 0
                        && scenario.timeline().stream()
                                .anyMatch(step -> step.source().findValue("connector") != null)
                ? requiredCount + 1
                : requiredCount;
    }

    private List<String> listCells() {
        return scenario.getCellMap().listCells();
    }
}
