package io.gridshed.simulator.fleet.cloud;

import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.connector.cloud.CloudSettings;
import io.gridshed.files.format.Mappers;
import io.gridshed.simulator.fleet.settings.FleetDefinition;
import io.gridshed.simulator.fleet.settings.VendorCloudSettings;
import io.gridshed.simulator.fleet.step.DeviceStep;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.HistoryWriter;
import io.gridshed.simulator.history.ReferenceClock;
import io.gridshed.simulator.history.ServerFaultRecord;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** The simulated clouds of one fleet process. Thread-safe. */
public final class VendorClouds implements Closeable {

    private final FleetDefinition definition;
    private final Map<String, VendorCloud> clouds = new ConcurrentHashMap<>();
    private final List<CloudServer> servers = new CopyOnWriteArrayList<>();

    public VendorClouds(FleetDefinition definition) {
        this.definition = definition;
    }

    public VendorCloud getCloud(VendorCloudSettings settings) {
        return clouds.computeIfAbsent(
                settings.name(),
                _ -> new VendorCloud(settings, definition.telemetry().intervalSeconds()));
    }

    /** Serves each cloud that has a device, at the {@code url} of the connector with its name. */
    public void startServers(List<ConnectorConfig> connectors) throws IOException {
        for (VendorCloud cloud : clouds.values()) {
            String name = cloud.getSettings().name();
            ConnectorConfig connector = connectors.stream()
                    .filter(candidate -> candidate.name().equals(name))
                    .findAny()
                    .orElseThrow(() -> new IOException("The cluster has no connector for vendor_clouds name=" + name));
            URI url = Mappers.JSON
                    .treeToValue(connector.settings(), CloudSettings.class)
                    .url();
            servers.add(new CloudServer(
                    cloud, new InetSocketAddress(InetAddress.getLoopbackAddress(), url.getPort()), definition.seed()));
        }
    }

    /** Starts and records an outage, if this process serves the cloud {@code name}. */
    public void startOutage(String name, Duration duration, HistoryWriter history) {
        servers.stream().filter(server -> server.getName().equals(name)).forEach(server -> {
            long startMicros = ReferenceClock.getMicros();
            server.startOutage(duration);
            history.appendRecord(
                    HistoryFile.SERVER_FAULTS,
                    new ServerFaultRecord(
                            startMicros,
                            ReferenceClock.getMicros() + duration.toMillis() * 1000,
                            DeviceStep.InterruptVendorCloud.ACTION,
                            List.of(),
                            List.of(),
                            name));
        });
    }

    @Override
    public void close() {
        servers.forEach(CloudServer::close);
    }
}
