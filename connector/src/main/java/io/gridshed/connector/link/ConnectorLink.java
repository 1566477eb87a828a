package io.gridshed.connector.link;

import com.google.protobuf.ByteString;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.connector.api.AttachedDevice;
import io.gridshed.connector.api.CellLink;
import io.gridshed.connector.api.DeviceListener;
import io.gridshed.connector.api.DeviceProfile;
import io.gridshed.connector.api.TimeBounds;
import io.gridshed.gateway.link.ConnectorHub;
import io.gridshed.gateway.link.proto.DeviceRequest;
import io.gridshed.gateway.link.proto.DeviceResponse;
import io.gridshed.gateway.mqtt.MqttBackend;
import io.gridshed.protocol.credential.DeviceCredentials;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.time.TimeSource;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;

/** The link of one connector process. One thread calls {@link #runOnce} every few milliseconds. */
public final class ConnectorLink implements CellLink {
    /** The resolution of the attachments' timers. */
    private static final int SCAN_INTERVAL_MILLIS = 250;

    private final LinkContext context;
    private final CellClient homeCell;
    private final EnrollmentPoller enrollments;
    private final CutOffDetector cutOffDetector;
    private volatile boolean hasSubscriber;
    private volatile int attachedDeviceCount;
    private long nextScanMillis = Long.MIN_VALUE;

    public ConnectorLink(
            ClusterConfig config,
            String region,
            LinkTransport transport,
            ProcessProbe probe,
            TimeSource timeSource,
            MeterRegistry metrics) {
        context = new LinkContext(
                new LinkThread(timeSource, metrics),
                transport,
                metrics,
                config.readingIntervalS(),
                new AtomicLong(),
                new LinkedHashMap<>(),
                new LinkedHashMap<>(),
                new CompletableFuture<>());
        homeCell = new CellClient(region, ConnectorHub.listCellNodes(config.nodes()), context);
        context.cells().put(region, homeCell);
        enrollments = new EnrollmentPoller(homeCell, context);
        cutOffDetector = new CutOffDetector(probe);
    }

    /** Returns a future that completes when a node asks this process to exit. */
    public CompletableFuture<Void> getRestartRequest() {
        return context.restartRequest();
    }

    public void runOnce() {
        context.thread().runTasks();
        long nowMillis = context.thread().getNowMillis();
        if (nowMillis >= nextScanMillis) {
            nextScanMillis = nowMillis + SCAN_INTERVAL_MILLIS;
            attachedDeviceCount = context.attachments().size();
            context.attachments().values().forEach(attachment -> attachment.advanceTime(nowMillis));
            if (cutOffDetector.detectCutOff(getServingNodeCount() > 0, nowMillis)) {
                context.attachments().values().forEach(Attachment::requestHandover);
            }
            homeCell.setDown(cutOffDetector.isCellDown());
        }
        enrollments.advanceTime(nowMillis);
        context.cells().values().forEach(cell -> cell.runOnce(nowMillis));
    }

    public int getAttachedDeviceCount() {
        return attachedDeviceCount;
    }

    /** Returns how many nodes of the connector's own region are connected and can prove their state current. */
    public int getServingNodeCount() {
        return homeCell.getServingNodeCount();
    }

    /** Takes the nodes of a newer configuration, as after a restore on other hosts. Any thread may call this. */
    public void replaceNodes(ClusterConfig config) {
        context.thread()
                .submitTask(() -> context.cells().values().stream()
                        .filter(cell -> cell.getServingNodeCount() == 0)
                        .forEach(cell -> cell.handleTopology(ConnectorHub.listCellNodes(config.nodes()))));
    }

    /** Returns what serves an MQTT port over this link. */
    public MqttBackend createMqttBackend(Function<String, NodeList> getNodeList) {
        return new RelayBackend(this, homeCell, context, getNodeList);
    }

    @Override
    public CompletableFuture<Optional<DeviceProfile>> authenticateDevice(String deviceId, String password) {
        // Both come from a client that has not authenticated, and a batch holds many of them.
        if (!DeviceIdTable.isValidId(deviceId) || password.length() != 2 * DeviceCredentials.KEY_LENGTH) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return context.thread()
                .submitOperation(() -> homeCell.sendRequest(
                        deviceId,
                        LinkRequest.Kind.URGENT,
                        () -> DeviceRequest.newBuilder().setLoginPassword(ByteString.copyFromUtf8(password))))
                .thenApply(answer -> Optional.of(answer.response())
                        .filter(DeviceResponse::hasProfile)
                        .map(response -> EnrollmentPoller.decodeProfile(response.getProfile(), homeCell.getRegion())));
    }

    @Override
    public void subscribeToEnrollments(Consumer<DeviceProfile> consumer) {
        hasSubscriber = true;
        context.thread().submitTask(() -> enrollments.addConsumer(consumer));
    }

    @Override
    public boolean hasListedEnrollments() {
        return enrollments.isComplete();
    }

    @Override
    public AttachedDevice attachDevice(DeviceProfile profile, DeviceListener listener) {
        var attachment = new EquipmentAttachment(
                profile, homeCell, context, listener, !hasSubscriber, () -> enrollments.forgetDevice(profile));
        context.thread().submitTask(attachment::startAttachment);
        return attachment;
    }

    @Override
    public CompletableFuture<Void> refreshDirectives(Collection<AttachedDevice> devices) {
        List<AttachedDevice> copy = List.copyOf(devices);
        return context.thread()
                .submitOperation(() -> CompletableFuture.allOf(copy.stream()
                        .map(device -> ((EquipmentAttachment) device).refreshDirective())
                        .toArray(CompletableFuture<?>[]::new)));
    }

    @Override
    public Optional<TimeBounds> findRegionTime() {
        return homeCell.findRegionTime();
    }
}
