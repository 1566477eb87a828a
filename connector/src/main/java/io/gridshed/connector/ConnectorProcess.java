package io.gridshed.connector;

import com.google.common.io.Closer;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.client.config.ConnectorProcessConfig;
import io.gridshed.connector.api.Adapter;
import io.gridshed.connector.api.AdapterContext;
import io.gridshed.connector.api.AdapterProvider;
import io.gridshed.connector.api.AdapterSettings;
import io.gridshed.connector.link.ConnectorLink;
import io.gridshed.connector.link.GrpcLinkTransport;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.gateway.mqtt.MqttTransport;
import io.gridshed.gateway.shard.GatewayCounters;
import io.gridshed.gateway.shard.GatewaySettings;
import io.gridshed.server.RunningNode.ExitReason;
import io.gridshed.server.node.NodeRuntime;
import io.gridshed.server.node.SystemTimeSource;
import io.gridshed.server.task.TaskRunner;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/** One running process of a connector: its link, its adapter and its status port. */
public final class ConnectorProcess implements Closeable {
    private static final Duration CONFIG_INTERVAL = Duration.ofSeconds(2);

    /** The longest time for which a message waits for its batch. */
    private static final Duration LINK_INTERVAL = Duration.ofMillis(4);

    private final Closer closer = Closer.create();
    private final PrometheusMeterRegistry metrics = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

    private final CompletableFuture<ExitReason> exitReason = new CompletableFuture<>();

    private ConnectorProcess() {}

    /** Returns the kinds of adapter that this installation has. */
    public static List<String> listKinds() {
        return Stream.concat(
                        Stream.of(ConnectorConfig.MQTT_KIND), streamProviders().map(AdapterProvider::getKind))
                .sorted()
                .toList();
    }

    /** Throws an {@link InvalidInputException} if a process of {@code connector} would refuse its settings. */
    public static void checkSettings(ConnectorConfig connector) {
        switch (connector.kind()) {
            case ConnectorConfig.EXTERNAL_KIND -> {}
            case ConnectorConfig.MQTT_KIND -> AdapterSettings.checkNoSettings(connector.name(), connector.settings());
            default -> getProvider(connector).checkSettings(connector.name(), connector.settings());
        }
    }

    /** Starts the process that {@code cluster.yaml} lists as {@code processId}, without waiting for its cell. */
    public static ConnectorProcess startProcess(ClusterDirectory directory, String processId) throws IOException {
        var process = new ConnectorProcess();
        try {
            process.startParts(directory, processId);
            return process;
        } catch (IOException | RuntimeException e) {
            process.close();
            throw e;
        }
    }

    /** Returns a future that completes when the process should exit. */
    public CompletableFuture<ExitReason> getExitReason() {
        return exitReason;
    }

    public PrometheusMeterRegistry getMetrics() {
        return metrics;
    }

    @Override
    public void close() throws IOException {
        closer.close();
    }

    private void startParts(ClusterDirectory directory, String processId) throws IOException {
        ClusterConfig config = directory.readConfig();
        ClusterSecrets secrets = directory.getSecrets();
        ConnectorConfig connector = ConnectorConfig.getByProcess(config.connectors(), processId);
        checkSettings(connector);
        ConnectorProcessConfig process = connector.findProcess(processId).orElseThrow();
        var files = new AdapterContext.CredentialFiles(
                secrets.getAuthorityCertificateFile(),
                secrets.getConnectorCertificateFile(processId),
                secrets.getConnectorKeyFile(processId),
                secrets.getConnectorSecretFile(connector.name()));
        closer.register(metrics::close);
        var transport = new GrpcLinkTransport(files);
        closer.register(transport::close);
        var monitor = new ConnectorMonitor(files.authorityFile());
        List<ConnectorProcessConfig> otherProcesses = connector.listProcesses(process.region()).stream()
                .filter(other -> !other.equals(process))
                .toList();
        var link = new ConnectorLink(
                config,
                process.region(),
                transport,
                () -> monitor.probeProcesses(otherProcesses),
                SystemTimeSource.INSTANCE,
                metrics);
        var _ = link.getRestartRequest().thenRun(() -> exitReason.complete(ExitReason.RESTART));
        Gauge.builder("gridshed.connector.attached.devices", link::getAttachedDeviceCount)
                .register(metrics);
        Gauge.builder("gridshed.connector.serving.nodes", link::getServingNodeCount)
                .register(metrics);

        var context = new AdapterContext(
                connector.name(),
                process.region(),
                connector.countRegionCells(process.region(), config.getCellMap()),
                new InetSocketAddress(process.bindHost(), process.basePort()),
                config.readingIntervalS(),
                connector.settings(),
                files,
                directory.resolvePath("connector-cache").resolve(connector.name()),
                link,
                metrics);
        Adapter adapter = connector.kind().equals(ConnectorConfig.MQTT_KIND)
                ? startMqttPort(config, connector, context, link)
                : getProvider(connector).startAdapter(context);
        closer.register(adapter::close);
        var tasks = new TaskRunner(NodeRuntime.SYSTEM, metrics);
        closer.register(tasks::closeAndWait);
        tasks.repeatTask("connector-link", LINK_INTERVAL, link::runOnce);
        var configuredNodes = new AtomicReference<>(config.nodes());
        tasks.repeatTask("connector-nodes", CONFIG_INTERVAL, () -> {
            // Otherwise a node names the others.
            if (link.getServingNodeCount() == 0) {
                ClusterConfig present = directory.readConfig();
                if (!configuredNodes.getAndSet(present.nodes()).equals(present.nodes())) {
                    link.replaceNodes(present);
                }
            }
        });
        closer.register(StatusServer.startServer(process, files, link, metrics));
    }

    private Adapter startMqttPort(
            ClusterConfig config, ConnectorConfig connector, AdapterContext context, ConnectorLink link)
            throws IOException {
        var counters = new GatewayCounters();
        MqttTransport transport = MqttTransport.startTransport(
                link.createMqttBackend(connector.createNodeListSelector(context.region())),
                config.getSettings(GatewaySettings.SECTION, GatewaySettings.class, GatewaySettings.DEFAULTS),
                counters,
                context.bindAddress(),
                context.files().certificateFile(),
                context.files().keyFile());
        counters.registerMetrics(metrics);
        transport.registerMetrics(metrics);
        return transport::close;
    }

    private static AdapterProvider getProvider(ConnectorConfig connector) {
        return streamProviders()
                .filter(provider -> provider.getKind().equals(connector.kind()))
                .findFirst()
                .orElseThrow(() -> new InvalidInputException("connector %s: kind=%s is not one of %s"
                        .formatted(connector.name(), connector.kind(), listKinds())));
    }

    private static Stream<AdapterProvider> streamProviders() {
        return ServiceLoader.load(AdapterProvider.class).stream().map(ServiceLoader.Provider::get);
    }
}
