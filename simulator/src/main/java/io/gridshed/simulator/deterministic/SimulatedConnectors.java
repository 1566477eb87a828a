package io.gridshed.simulator.deterministic;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.client.config.ConnectorProcessConfig;
import io.gridshed.files.format.Mappers;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The connector processes of a run. Each connector is named after its kind. */
final class SimulatedConnectors {
    private static final int PROCESSES_PER_REGION = 2;

    private final SimulationContext context;
    private final Table<String, String, List<SimulatedConnector>> processes = HashBasedTable.create();

    SimulatedConnectors(SimulationContext context, SimulatedCluster cluster) {
        this.context = context;
        for (ConnectorConfig connector : cluster.getConfig().connectors()) {
            cluster.listCells()
                    .forEach(region -> processes.put(
                            connector.name(),
                            region,
                            connector.listProcesses(region).stream()
                                    .map(process -> new SimulatedConnector(
                                            context,
                                            cluster,
                                            connector.name(),
                                            process,
                                            () -> requireNonNull(processes.get(connector.name(), region))))
                                    .toList()));
        }
    }

    static List<ConnectorConfig> createConfigs(List<String> cells) {
        return Stream.of(ConnectorConfig.MQTT_KIND, ConnectorConfig.OCPP_KIND)
                .map(kind -> new ConnectorConfig(
                        kind,
                        kind,
                        Mappers.JSON.createObjectNode(),
                        cells.stream()
                                .flatMap(region -> IntStream.rangeClosed(1, PROCESSES_PER_REGION)
                                        .mapToObj(number -> new ConnectorProcessConfig(
                                                kind + "-" + region + "-" + number, region, kind, kind, number)))
                                .toList()))
                .toList();
    }

    SimulatedConnector getProcess(String kind, String region, int attemptNumber) {
        return requireNonNull(processes.get(kind, region)).get(attemptNumber % PROCESSES_PER_REGION);
    }

    void startFaults() {
        processes
                .values()
                .forEach(group -> context.repeatDuringFaults(
                        0,
                        4 * context.parameters().serverFaultGapMicros(),
                        () -> context.random().chooseItem(group).injectFault()));
    }
}
