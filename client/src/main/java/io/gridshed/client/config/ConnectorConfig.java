package io.gridshed.client.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.databind.JsonNode;
import io.gridshed.client.format.Mappers;
import io.gridshed.core.device.ExpiryEnforcer;
import java.util.List;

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
}
