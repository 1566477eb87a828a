package io.gridshed.center.devices;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Maps;
import com.google.common.collect.Table;
import io.gridshed.center.CenterSettings;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.requests.Caller;
import io.gridshed.center.requests.RequestRunner;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.BootstrapNodes;
import io.gridshed.client.operator.CredentialsRequest;
import io.gridshed.client.operator.DeviceListRequest;
import io.gridshed.client.operator.KeyStatus;
import io.gridshed.client.operator.MoveRequest;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.Outcome;
import io.gridshed.files.csv.CsvWriter;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.proto.center.RotateKeys;
import io.gridshed.protocol.credential.DeviceKeyDeriver;
import io.gridshed.protocol.credential.Secret;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.registry.device.DeviceIdTable;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** Moves and removes devices, and manages their keys. */
public final class DeviceService {
    private final Supplier<ClusterConfig> getConfig;
    private final List<Secret> deviceSecrets;
    private final CenterSettings settings;
    private final CenterReplica replica;
    private final RequestRunner runner;

    public DeviceService(
            Supplier<ClusterConfig> getConfig,
            List<Secret> deviceSecrets,
            CenterSettings settings,
            CenterReplica replica) {
        this.getConfig = getConfig;
        this.deviceSecrets = deviceSecrets;
        this.settings = settings;
        this.replica = replica;
        runner = new RequestRunner(replica);
    }

    public OperationResponse moveDevices(Caller caller, MoveRequest request) {
        getConfig.get().getRegion(request.destinationRegion());
        return request.deviceIds().isEmpty()
                ? awaitParts(caller, new LabelledMove(replica, caller, request).commitParts())
                : releaseDevices(caller, "move_devices", request, operation -> {
                    RoaringBitmap devices =
                            replica.readCurrentState(CenterState::getDirectory).findDevices(request.deviceIds());
                    new MovePlanner(replica, request.destinationRegion(), devices)
                            .setMove(operation, request.deviceIds());
                });
    }

    private OperationResponse awaitParts(Caller caller, List<Decision> parts) {
        long deadlineNanos = replica.getTimeSource().getMonotonicNanos()
                + settings.exemptionTimeout().toNanos();
        CellMap cellMap = replica.getCellMap();
        Set<String> effectiveCells = new TreeSet<>();
        Set<String> pendingCells = new TreeSet<>();
        NavigableSet<Instant> effectiveTimes = new TreeSet<>();
        for (Decision part : parts) {
            OperationResponse response = awaitRelease(
                    part,
                    Duration.ofNanos(
                            Math.max(0, deadlineNanos - replica.getTimeSource().getMonotonicNanos())));
            effectiveCells.addAll(response.listEffectiveCells(cellMap));
            pendingCells.addAll(response.listPendingCells(cellMap));
            Optional.ofNullable(response.effectiveAt()).ifPresent(effectiveTimes::add);
        }
        effectiveCells.removeAll(pendingCells);
        boolean isPending = !pendingCells.isEmpty();
        OperationResponse response = new OperationResponse(
                        isPending ? Outcome.PENDING : Outcome.ACKNOWLEDGED,
                        caller.requestId(),
                        isPending ? "The move continues; repeat the request to check." : null,
                        null,
                        null,
                        List.copyOf(effectiveCells),
                        List.copyOf(pendingCells),
                        List.of())
                .groupByRegion(cellMap);
        return isPending || effectiveTimes.isEmpty() ? response : response.withEffectiveAt(effectiveTimes.last());
    }

    public OperationResponse removeDevices(Caller caller, DeviceListRequest request) {
        return releaseDevices(
                caller,
                "remove_devices",
                request,
                operation -> operation.getReleaseDevicesBuilder().addAllDeviceIds(request.deviceIds()));
    }

    /** Revokes the devices' keys. They cannot connect until their new credentials are installed. */
    public OperationResponse rotateKeys(Caller caller, DeviceListRequest request) {
        Decision decision = runner.commitRequest(
                caller,
                "rotate_keys",
                request,
                operation -> operation.setRotateKeys(createRotation(request.deviceIds())));
        return runner.awaitDelivery(decision, settings.deliveryTimeout());
    }

    private RotateKeys createRotation(List<String> deviceIds) {
        var deriver = new DeviceKeyDeriver(deviceSecrets);
        DeviceDirectory directory = replica.readCurrentState(CenterState::getDirectory);
        checkSecrets(deriver, directory.findDevices(deviceIds).stream().map(directory::getKeyGeneration));
        int minGeneration = replica.readState(CenterState::wasRestored)
                ? deriver.getMinGenerationAfterRestore(replica.getEpochMillis())
                : deriver.getMinNewGeneration(0);
        return RotateKeys.newBuilder()
                .addAllDeviceIds(deviceIds)
                .setMinKeyGeneration(minGeneration)
                .addAllRegions(
                        minGeneration < deriver.getSharedGenerationCount()
                                ? List.of()
                                : getConfig.get().getCellNames())
                .build();
    }

    private static void checkSecrets(DeviceKeyDeriver deriver, IntStream keyGenerations) {
        if (!keyGenerations.allMatch(deriver::hasSecret)) {
            throw ProblemType.UNAVAILABLE.createException(
                    "This node lacks the newest device secret. Install its bundle, and restart it.");
        }
    }

    /** Scans the directory for the enrolled devices whose keys are of an earlier secret. */
    public KeyStatus getKeyStatus() {
        var deriver = new DeviceKeyDeriver(deviceSecrets);
        DeviceDirectory directory = replica.readCurrentState(CenterState::getDirectory);
        int sharedEnd = deriver.getSharedGenerationCount();
        int outdatedEnd = Math.max(sharedEnd, deriver.getMinNewGeneration(0));
        IntFunction<IntStream> streamDevicesBelow = generation -> IntStream.range(0, directory.getDeviceCount())
                .filter(index -> directory.getKeyGeneration(index) < generation
                        && !directory.getFinalRegion(index).isEmpty());
        return new KeyStatus(
                streamDevicesBelow.apply(sharedEnd).count(),
                streamDevicesBelow.apply(outdatedEnd).count(),
                streamDevicesBelow
                        .apply(outdatedEnd)
                        .limit(KeyStatus.MAX_LISTED_COUNT)
                        .mapToObj(directory::getDeviceId)
                        .toList());
    }

    /** Writes the credentials of the selected devices as CSV, after recording the export in the audit log. */
    public void exportCredentials(String principal, CredentialsRequest request, OutputStream output)
            throws IOException {
        String selectedRegion = request.region();
        if (selectedRegion != null) {
            getConfig.get().getRegion(selectedRegion);
        }
        DeviceDirectory directory = replica.readCurrentState(CenterState::getDirectory);
        List<String> deviceIds = request.deviceIds();
        int deviceCount = directory.getDeviceCount();
        int[] listedIndexes = requireNonNullElse(deviceIds, List.<String>of()).stream()
                .mapToInt(deviceId -> getEnrolledDeviceIndex(directory, deviceId))
                .toArray();
        Supplier<IntStream> streamIndexes =
                () -> deviceIds == null ? IntStream.range(0, deviceCount) : Arrays.stream(listedIndexes);
        var deriver = new DeviceKeyDeriver(deviceSecrets);
        checkSecrets(deriver, streamIndexes.get().map(directory::getKeyGeneration));
        runner.commitRequest(
                new Caller(principal, UUID.randomUUID().toString()),
                "export_credentials",
                request,
                operation -> operation.addAllSubjectDeviceIds(requireNonNullElse(deviceIds, List.of())));
        Map<String, String> bootstrapNodes = Maps.toMap(
                getConfig.get().getCellNames(),
                region -> BootstrapNodes.createNodeList(getConfig.get(), region).toString());
        Table<String, String, Function<String, NodeList>> relaySelectors = createRelaySelectors();
        CellMap cellMap = getConfig.get().getCellMap();
        List<String> columns = List.of("device_id", "key", "bootstrap_nodes", "region", "cell");
        var writer = new CsvWriter(output, cellMap.hasSplitRegion() ? columns : columns.subList(0, columns.size() - 1));
        for (var indexes = streamIndexes.get().iterator(); indexes.hasNext(); ) {
            int index = indexes.nextInt();
            String finalRegion = directory.getFinalRegion(index);
            // A restore of the center can lose a pending move. If it completes, its source redirects the device.
            String region = directory.getRegion(index);
            String nodes = bootstrapNodes.get(region);
            if (nodes != null
                    && !finalRegion.isEmpty()
                    && (selectedRegion == null || selectedRegion.equals(cellMap.getRegion(finalRegion)))) {
                String deviceId = directory.getDeviceId(index);
                byte[] key = deriver.deriveKey(deviceId, directory.getKeyGeneration(index));
                Function<String, NodeList> selectRelays = relaySelectors.isEmpty()
                        ? null
                        : relaySelectors.get(directory.getRecord(index).getConnector(), region);
                writer.addText(deviceId)
                        .addText(HexFormat.of().formatHex(key))
                        .addText(
                                selectRelays == null
                                        ? nodes
                                        : selectRelays.apply(deviceId).toString())
                        .addText(cellMap.getRegion(region));
                (cellMap.hasSplitRegion() ? writer.addText(region) : writer).endRow();
            }
        }
        writer.close();
    }

    /** Returns, by MQTT connector and region, what selects the processes that a device dials in place of the nodes. */
    private Table<String, String, Function<String, NodeList>> createRelaySelectors() {
        Table<String, String, Function<String, NodeList>> selectors = HashBasedTable.create();
        for (ConnectorConfig connector : getConfig.get().connectors()) {
            if (connector.kind().equals(ConnectorConfig.MQTT_KIND)) {
                connector
                        .processes()
                        .forEach(process -> selectors
                                .row(connector.name())
                                .computeIfAbsent(process.region(), connector::createNodeListSelector));
            }
        }
        return selectors;
    }

    private OperationResponse releaseDevices(
            Caller caller, String action, Object request, Consumer<OperatorRequest.Builder> setOperation) {
        return awaitRelease(runner.commitRequest(caller, action, request, setOperation), settings.exemptionTimeout());
    }

    private OperationResponse awaitRelease(Decision decision, Duration timeout) {
        OperationResponse response = runner.awaitDelivery(decision, timeout);
        long effectiveMillis = replica.readState(state -> state.findDecision(decision.getRequestId()))
                .orElse(decision)
                .getEffectiveMillis();
        return response.outcome() == Outcome.ACKNOWLEDGED && effectiveMillis > 0
                ? response.withEffectiveAt(Instant.ofEpochMilli(effectiveMillis))
                : response;
    }

    static int getDeviceIndex(DeviceDirectory directory, String deviceId) {
        int index = directory.findDeviceIndex(deviceId);
        if (index == DeviceIdTable.NOT_FOUND) {
            throw ProblemType.NOT_FOUND.createException("Unknown device_id: " + deviceId);
        }
        return index;
    }

    private static int getEnrolledDeviceIndex(DeviceDirectory directory, String deviceId) {
        int index = getDeviceIndex(directory, deviceId);
        if (directory.getFinalRegion(index).isEmpty()) {
            throw ProblemType.NOT_FOUND.createException("device_id=" + deviceId + " was removed");
        }
        return index;
    }
}
