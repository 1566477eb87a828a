package io.gridshed.cli.bench;

import com.google.common.io.Closer;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.config.NodePort;
import io.gridshed.client.operator.EventRequest;
import io.gridshed.client.operator.ExemptionKind;
import io.gridshed.client.operator.ExemptionRequest;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.operator.Scope;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.format.EnumNames;
import io.gridshed.server.registry.DeviceFileWriter;
import io.gridshed.server.registry.RegistryReader.EnrolledDevice;
import io.gridshed.simulator.fleet.population.Feeder;
import io.gridshed.simulator.fleet.population.Population;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Opt-outs, status reads, previews, imports and idle connections, spread over the center's nodes until it is closed. */
final class OperatorLoad implements Closeable {
    private static final int FLEET_DEVICES_PER_IMPORTED_DEVICE = 10;

    private final Population population;
    private final HotFeeders feeders;
    private final List<OperatorClient> clients = new ArrayList<>();
    private final List<RequestStream> streams = new ArrayList<>();
    private final Closer closer = Closer.create();
    private int importCount;

    /** @param getEventId returns the identifier of a hot feeder's running event */
    OperatorLoad(
            ClusterDirectory directory,
            Population population,
            HotFeeders feeders,
            Function<Feeder, String> getEventId,
            LoadOptions options,
            Path importFile) {
        this.population = population;
        this.feeders = feeders;
        ClusterConfig config = directory.readConfig();
        List<NodeConfig> centerNodes = config.getSiteNodes(ClusterConfig.CENTER);
        centerNodes.forEach(node -> clients.add(OperatorClient.connectToSite(directory, List.of(node), Duration.ZERO)));
        closer.register(() -> clients.forEach(OperatorClient::close));

        startStream("opt-outs", options.optOutsPerSecond, this::sendOptOut);
        startStream(
                "event status",
                options.readsPerSecond / 2.0,
                () -> readEventStatus(getEventId.apply(feeders.chooseFeeder())));
        startStream(
                "device status",
                options.readsPerSecond / 2.0,
                () -> describeRead(
                        chooseClient().getDevice(feeders.chooseDeviceId()).live() != null));
        startStream("previews", options.previewsPerSecond, this::sendPreview);
        // More ports would exceed the open-file limit of this process. The probes use these two nodes.
        startIdleConnections(centerNodes.getFirst(), NodePort.HTTPS, options);
        NodeConfig regionNode = getLoadedRegionNode(config);
        startIdleConnections(regionNode, NodePort.HTTPS, options);
        startIdleConnections(regionNode, NodePort.MQTT, options);

        // A node runs one import at a time, so each follows the one before.
        RequestStream imports = startStream("imports", 0, () -> importDevices(importFile));
        ScheduledExecutorService importer = Executors.newSingleThreadScheduledExecutor();
        var _ = importer.scheduleWithFixedDelay(
                () -> imports.runRequest(System.nanoTime()), 0, 100, TimeUnit.MILLISECONDS);
        closer.register(importer::close);
    }

    /** Returns the region node that gets idle connections. */
    static NodeConfig getLoadedRegionNode(ClusterConfig config) {
        return config.getSiteNodes(config.getCellNames().getFirst()).getFirst();
    }

    List<RequestStream.Summary> listSummaries() {
        return streams.stream().map(RequestStream::getSummary).toList();
    }

    @Override
    public void close() throws IOException {
        closer.close();
    }

    private RequestStream startStream(String name, double ratePerSecond, Callable<String> request) {
        var stream = new RequestStream(name, ratePerSecond, request);
        streams.add(stream);
        closer.register(stream::close);
        return stream;
    }

    private void startIdleConnections(NodeConfig node, NodePort port, LoadOptions options) {
        IdleConnections connections = closer.register(new IdleConnections(node, port));
        startStream("idle " + port + ", " + node.id(), options.idleConnectionsPerSecond, () -> {
            connections.openConnection();
            return "connected";
        });
    }

    private OperatorClient chooseClient() {
        return clients.get(ThreadLocalRandom.current().nextInt(clients.size()));
    }

    private String sendOptOut() {
        var request = ExemptionRequest.ofDevices(ExemptionKind.OPT_OUT, List.of(feeders.chooseDeviceId()), "benchmark");
        return EnumNames.formatConstant(chooseClient()
                .addExemption(UUID.randomUUID().toString(), request)
                .outcome());
    }

    /** Half of the reads accept the age that the console accepts. */
    private String readEventStatus(String eventId) {
        Duration maxAge = Duration.ofSeconds(ThreadLocalRandom.current().nextBoolean() ? 2 : 0);
        return describeRead(chooseClient()
                .getEventStatus(eventId, maxAge)
                .unreachableRegions()
                .isEmpty());
    }

    private String sendPreview() {
        Feeder feeder = feeders.chooseFeeder();
        var random = ThreadLocalRandom.current();
        Scope scope = switch (random.nextInt(20)) {
            case 0 -> Scope.ALL;
            case 1 -> new Scope(null, null, null, List.of(DeviceType.ALL.get(random.nextInt(DeviceType.ALL.size()))));
            case 2, 3 -> new Scope(null, List.of(feeder.substation()), null, null);
            default -> Scope.ofFeeder(feeder.feederId());
        };
        var request =
                EventRequest.createRequest("preview", scope, 1, Instant.now().plus(Duration.ofHours(1)));
        return describeRead(
                chooseClient().previewEvent(request).unreachableRegions().isEmpty());
    }

    /** The first import enrolls devices that never connect, and each later one changes the rating of all of them. */
    private String importDevices(Path file) throws IOException {
        int ratedWatts = 1000 + 100 * (importCount++ % 2);
        Stream<EnrolledDevice> devices = IntStream.range(
                        0, Math.ceilDiv(population.getDeviceCount(), FLEET_DEVICES_PER_IMPORTED_DEVICE))
                .mapToObj(device -> new EnrolledDevice(
                        device,
                        population.getRegion(device),
                        DeviceRecord.newBuilder()
                                .setDeviceId("imported-" + device)
                                .setRatedWatts(ratedWatts)
                                .setSubstation(population.getFeeder(device).substation())
                                .setFeeder(population.getFeeder(device).feederId())
                                .build()));
        try (var output = new BufferedOutputStream(Files.newOutputStream(file))) {
            DeviceFileWriter.writeDevices(devices, output);
        }
        return EnumNames.formatConstant(Objects.requireNonNull(chooseClient()
                .importDevices(file, /* isDryRun= */ false, _ -> {})
                .outcome()));
    }

    private static String describeRead(boolean isComplete) {
        return isComplete ? "answered" : "region_unreachable";
    }
}
