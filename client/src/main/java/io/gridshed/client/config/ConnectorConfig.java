package io.gridshed.client.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.format.Mappers;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.registry.device.ExpiryEnforcer;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * A connector: the processes, in any regions, that serve the devices whose {@code connector} column is {@code name}.
 *
 * @param kind the adapter that the processes run
 * @param settings the adapter's own keys
 */
public record ConnectorConfig(String name, String kind, JsonNode settings, List<ConnectorProcessConfig> processes) {
    public static final String MQTT_KIND = "mqtt";
    public static final String OCPP_KIND = "ocpp";
    public static final String VENDOR_CLOUD_KIND = "vendor_cloud";
    public static final String OPENADR_VTN_KIND = "openadr_vtn";

    /** A program of the utility's own, which uses the link directly. */
    public static final String EXTERNAL_KIND = "external";

    private static final int MAX_LISTED_PROCESS_COUNT = 8;

    public ConnectorConfig {
        ClusterConfig.checkName("name", name);
        checkArgument(
                kind != null && kind.matches("[a-z][a-z0-9_]{0,47}"),
                "connector %s: kind=%s must name an adapter, such as ocpp",
                name,
                kind);
        settings = settings == null || settings.isNull() ? Mappers.JSON.createObjectNode() : settings;
        checkArgument(settings.isObject(), "connector %s: settings must be a mapping", name);
        processes = processes == null ? List.of() : List.copyOf(processes);
        checkArgument(
                !kind.equals(VENDOR_CLOUD_KIND)
                        || processes.stream()
                                        .map(ConnectorProcessConfig::region)
                                        .distinct()
                                        .count()
                                == processes.size(),
                "connector %s: kind=%s allows one process per region, since two would undo each other's requests",
                name,
                kind);
    }

    /** An unknown adapter gets the weakest promises. */
    @JsonIgnore
    public ExpiryEnforcer getExpiryEnforcer() {
        return switch (kind) {
            case MQTT_KIND -> ExpiryEnforcer.DEVICE;
            case OCPP_KIND -> ExpiryEnforcer.EQUIPMENT;
            default -> ExpiryEnforcer.VENDOR;
        };
    }

    public List<ConnectorProcessConfig> listProcesses(String region) {
        return processes.stream()
                .filter(process -> process.region().equals(region))
                .toList();
    }

    /** Counts the cells with a process in the region of {@code cell}. */
    public int countRegionCells(String cell, CellMap cellMap) {
        return (int) cellMap.listCells(cellMap.getRegion(cell)).stream()
                .filter(other -> !listProcesses(other).isEmpty())
                .count();
    }

    public Optional<ConnectorProcessConfig> findProcess(String processId) {
        return processes.stream()
                .filter(process -> process.id().equals(processId))
                .findFirst();
    }

    public static ConnectorConfig getByProcess(List<ConnectorConfig> connectors, String processId) {
        return connectors.stream()
                .filter(connector -> connector.findProcess(processId).isPresent())
                .findFirst()
                .orElseThrow(() -> new InvalidInputException("unknown connector process '" + processId
                        + "'; expected one of " + listProcessIds(connectors)));
    }

    public static List<String> listProcessIds(List<ConnectorConfig> connectors) {
        return connectors.stream()
                .flatMap(connector -> connector.processes.stream())
                .map(ConnectorProcessConfig::id)
                .toList();
    }

    /**
     * Returns the function from a device's identifier to the processes that it may dial in {@code region}, which must have one.
     * Each list is a run of consecutive processes, so that a region may have more of them than a list can hold.
     */
    public Function<String, NodeList> createNodeListSelector(String region) {
        List<NodeAddress> addresses = Lists.transform(listProcesses(region), ConnectorProcessConfig::toNodeAddress);
        List<NodeList> lists = IntStream.range(0, addresses.size())
                .mapToObj(first -> new NodeList(IntStream.range(first, first + MAX_LISTED_PROCESS_COUNT)
                        .mapToObj(index -> addresses.get(index % addresses.size()))
                        .toList()))
                .toList();
        return deviceId ->
                lists.get(Hashing.consistentHash(Hashing.murmur3_128().hashUnencodedChars(deviceId), lists.size()));
    }

    /** Returns the processes that {@code connector run} can start. */
    public static List<ConnectorProcessConfig> listRunnableProcesses(List<ConnectorConfig> connectors) {
        return connectors.stream()
                .filter(connector -> !connector.kind.equals(EXTERNAL_KIND))
                .flatMap(connector -> connector.processes.stream())
                .toList();
    }
}
