package io.gridshed.simulator.deterministic;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.client.operator.CredentialsRequest;
import io.gridshed.client.operator.DeviceListRequest;
import io.gridshed.client.operator.ImportReport;
import io.gridshed.client.operator.MoveRequest;
import io.gridshed.client.operator.Outcome;
import io.gridshed.client.operator.ProgramLimits;
import io.gridshed.protocol.credential.DeviceCredentials;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.simulator.deterministic.SimulatedOperator.Description;
import io.gridshed.simulator.deterministic.model.Operation;
import io.gridshed.simulator.deterministic.model.RegistryModel;
import io.gridshed.simulator.deterministic.runtime.Coverage;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.history.DeviceRow;
import io.gridshed.simulator.history.HistoryTables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Draws imports, programs, moves, removals with re-enrollment, and key rotations. */
final class RegistryRequests extends RequestSource {
    static final String PROGRAM = "program";
    static final String SUBSTATION = "substation";

    private static final String REST_PROGRAM = "rested";
    private static final List<String> PROGRAM_NAMES = List.of("summer", "winter");

    /** By device: the columns that never change. */
    private final Map<String, Map<String, String>> fixedColumns = new HashMap<>();

    /** The devices that are being removed or given a new key. */
    private final Set<SimulatedHome> busyHomes = new HashSet<>();

    private final List<Operation> imports = new ArrayList<>();

    RegistryRequests(Dependencies dependencies) {
        super(dependencies);
    }

    void enrollDevices(String region, List<SimulatedHome> regionHomes, List<String> chargerIds) {
        Map<String, Map<String, String>> rows = new LinkedHashMap<>();
        for (SimulatedHome home : regionHomes) {
            defineDevice(
                    home.deviceId,
                    region,
                    rows.size(),
                    random.chooseItem(List.of(DeviceType.values())),
                    home.usesRelay() ? ConnectorConfig.MQTT_KIND : "");
            rows.put(
                    home.deviceId,
                    Map.of(RegistryModel.REGION, region, RegistryModel.HOME_ID, "home-" + homes.indexOf(home) / 2));
        }
        for (String deviceId : chargerIds) {
            defineDevice(deviceId, region, rows.size(), DeviceType.EV_CHARGER, ConnectorConfig.OCPP_KIND);
            rows.put(deviceId, Map.of(RegistryModel.REGION, region, RegistryModel.HOME_ID, ""));
        }
        if (context.parameters().hasRests()) {
            rows.replaceAll((_, row) -> ImmutableMap.<String, String>builder()
                    .putAll(row)
                    .put(PROGRAM, REST_PROGRAM)
                    .buildOrThrow());
        }
        importUntilCommitted(rows);
    }

    private void defineDevice(String deviceId, String region, int rowIndex, DeviceType type, String connector) {
        String feeder = EventRequests.FEEDERS.get(rowIndex % EventRequests.FEEDERS.size());
        cluster.awaitPlacement(deviceId, region, cell -> {
            model.registry.addPlacement(deviceId, cell);
            context.history()
                    .appendRow(
                            HistoryTables.DEVICES,
                            new DeviceRow(
                                    deviceId, region, feeder, type.name(), false, false, "", "", connector, "", cell));
        });
        fixedColumns.put(
                deviceId,
                Map.of(
                        "device_id",
                        deviceId,
                        "device_type",
                        type.name(),
                        "rated_kw",
                        Integer.toString(HomeHardware.RATED_WATTS / 1000),
                        "feeder",
                        feeder,
                        "connector",
                        connector));
    }

    void importIntoHome(SimulatedHome home, String homeId) {
        findRegion(home)
                .ifPresent(region -> importRows(
                        Map.of(home.deviceId, Map.of(RegistryModel.REGION, region, RegistryModel.HOME_ID, homeId)),
                        _ -> {}));
    }

    /** Imports one column for one or two devices. */
    void updateDevices() {
        String column = random.chooseItem(List.of(RegistryModel.HOME_ID, RegistryModel.HOME_ID, SUBSTATION, PROGRAM));
        Map<String, Map<String, String>> rows = new LinkedHashMap<>();
        for (SimulatedHome home : chooseHomes(homes)) {
            String value = switch (column) {
                case PROGRAM -> random.chooseItem(PROGRAM_NAMES);
                case SUBSTATION -> "substation-" + imports.size();
                default -> chooseHomeId();
            };
            findRegion(home)
                    .ifPresent(region -> rows.put(
                            home.deviceId,
                            Map.of(RegistryModel.REGION, region, column, random.drawBoolean(0.2) ? "" : value)));
        }
        if (!rows.isEmpty()) {
            importRows(
                    rows,
                    outcome -> context.observer()
                            .countCaseIf(
                                    outcome == Outcome.ACKNOWLEDGED && column.equals(RegistryModel.HOME_ID),
                                    Coverage.HOME_CHANGED));
        }
    }

    void definePrograms() {
        PROGRAM_NAMES.forEach(this::changeProgram);
        if (context.parameters().hasRests()) {
            setProgram(REST_PROGRAM, new ProgramLimits(null, null, random.nextLong(10, 40), null));
        }
    }

    void changeAnyProgram() {
        changeProgram(random.chooseItem(PROGRAM_NAMES));
    }

    private void changeProgram(String name) {
        var limits = new ProgramLimits(
                random.nextBoolean() ? random.nextInt(1, 4) : null,
                random.nextLong(20, 200),
                random.nextBoolean() ? random.nextLong(60) : null,
                null);
        setProgram(name, limits);
    }

    private void setProgram(String name, ProgramLimits limits) {
        countIfAcknowledged(
                operator.sendChange(
                        Description.ofDevices("set_program", List.of()),
                        CENTER,
                        ApiCall.createCall(random.nextBoolean() ? "PUT" : "PATCH", "/v1/programs/{name}")
                                .withParameter("name", name)
                                .withJson(limits)),
                Coverage.PROGRAM_CHANGED);
    }

    void moveDevices() {
        var request = new MoveRequest(
                chooseDeviceIds(homes.subList(1, homes.size()), Coverage.CURTAILED_DEVICE_MOVED),
                random.chooseItem(SimulatedCluster.REGIONS));
        SimulatedOperator.Change change = operator.sendChange(
                Description.ofMove(request.deviceIds(), request.destinationRegion()),
                CENTER,
                ApiCall.createCall("POST", "/v1/device-moves").withJson(request));
        request.deviceIds()
                .forEach(deviceId -> model.registry.addWrite(
                        change.operation, deviceId, RegistryModel.REGION, request.destinationRegion()));
    }

    /** Uses the one device that never moves, which finds its region again without an installer. */
    void removeAndEnrollDevice() {
        SimulatedHome home = homes.getFirst();
        findRegion(home).ifPresent(region -> {
            if (cluster.getCellMap().isSplit(region)) {
                operator.recordPossibleChange(Description.ofMove(List.of(home.deviceId), region));
            }
            removeDevice(home, () -> enrollAgain(home, List.of(region), () -> {}));
        });
    }

    /** The device's credentials are installed again, as for a unit that is taken to another home. */
    void removeAndEnrollInAnyRegion() {
        SimulatedHome home = chooseHomes(homes.subList(1, homes.size())).getFirst();
        if (findRegion(home).isPresent() && busyHomes.add(home)) {
            home.awaitInstaller();
            SimulatedCluster.REGIONS.forEach(
                    region -> operator.recordPossibleChange(Description.ofMove(List.of(home.deviceId), region)));
            Runnable enrollment = () ->
                    enrollAgain(home, SimulatedCluster.REGIONS, () -> installCredentials(home, /* isNewUnit= */ false));
            long removalMillis = context.getNow().minusSeconds(2).toEpochMilli();
            removeDevice(home, random.nextBoolean() ? enrollment : () -> awaitUploads(home, removalMillis, enrollment));
            if (random.nextBoolean()) {
                // The removal may still be pending then.
                var row = Map.of(RegistryModel.REGION, random.chooseItem(SimulatedCluster.REGIONS));
                operator.runLater(EventQueue.SECOND, () -> importRows(Map.of(home.deviceId, row), _ -> {}));
            }
        }
    }

    void rotateKey() {
        SimulatedHome home = chooseHomes(homes).getFirst();
        if (busyHomes.add(home)) {
            home.awaitInstaller();
            rotateUntilAcknowledged(home);
        }
    }

    /** Starts the record of one attempt to import a file. */
    Operation createImportOperation() {
        imports.add(new Operation(CENTER, context.getNowMicros()));
        return imports.getLast();
    }

    /** Voids the imports that were still pending when the center was lost. */
    void forgetPendingImports() {
        imports.stream().filter(operation -> !operation.isAcknowledged()).forEach(Operation::forgetResponses);
    }

    private void rotateUntilAcknowledged(SimulatedHome home) {
        sendDeviceRequest("rotate_keys", "/v1/key-rotations", home).addCompletionListener(response -> {
            if (response.outcome() == Outcome.ACKNOWLEDGED) {
                context.observer().countCase(Coverage.KEY_ROTATED);
                home.recordKeyRevocation();
                operator.runLater(drawMaxAbsenceMicros(), () -> installCredentials(home, random.nextBoolean()));
            } else {
                operator.retryLater("key rotation of " + home.deviceId, () -> rotateUntilAcknowledged(home));
            }
        });
    }

    private void installCredentials(SimulatedHome home, boolean isNewUnit) {
        ApiCall call = ApiCall.createCall("POST", "/v1/credential-exports")
                .withJson(new CredentialsRequest(null, List.of(home.deviceId)));
        operator.sendOnce(CENTER, call, operator.createRequestId(), response -> {
            List<String> fields = response.body()
                    .lines()
                    .skip(1)
                    .flatMap(Splitter.on(',')::splitToStream)
                    .toList();
            if (fields.isEmpty()) {
                operator.retryLater("credentials of " + home.deviceId, () -> installCredentials(home, isNewUnit));
                return;
            }

            home.installCredentials(
                    new DeviceCredentials(
                            home.deviceId,
                            HexFormat.of().parseHex(fields.get(1)),
                            requireNonNull(cluster.getNodeLists()
                                    .get(
                                            fields.getLast().isEmpty()
                                                    ? fields.get(fields.size() - 2)
                                                    : fields.getLast()))),
                    isNewUnit);
            busyHomes.remove(home);
        });
    }

    private void removeDevice(SimulatedHome home, Runnable nextStep) {
        context.observer().countCaseIf(home.isCurtailed(), Coverage.CURTAILED_DEVICE_REMOVED);
        SimulatedOperator.Change change = sendDeviceRequest("remove_devices", "/v1/device-removals", home);
        model.registry.addWrite(change.operation, home.deviceId, RegistryModel.REGION, "");
        change.addCompletionListener(_ -> operator.runLater(drawMaxAbsenceMicros(), nextStep));
    }

    /** A removed device can still upload the readings that began before its removal. */
    private void awaitUploads(SimulatedHome home, long removalMillis, Runnable nextStep) {
        boolean isOffline = !home.getImpairment().equals(HomeNetwork.Impairment.NONE);
        if (isOffline || home.hasReadingBefore(removalMillis)) {
            operator.retryLater(
                    "uploads of the removed " + home.deviceId, () -> awaitUploads(home, removalMillis, nextStep));
        } else {
            nextStep.run();
        }
    }

    private long drawMaxAbsenceMicros() {
        return Math.max(15 * EventQueue.SECOND, random.drawBoolean(0.3) ? context.getRemainingFaultMicros() : 0);
    }

    private void enrollAgain(SimulatedHome home, List<String> regions, Runnable nextStep) {
        importRows(Map.of(home.deviceId, Map.of(RegistryModel.REGION, random.chooseItem(regions))), outcome -> {
            if (outcome == Outcome.ACKNOWLEDGED) {
                context.observer().countCase(Coverage.DEVICE_ENROLLED_AGAIN);
                nextStep.run();
            } else {
                operator.retryLater("enrollment of " + home.deviceId, () -> enrollAgain(home, regions, nextStep));
            }
        });
    }

    private SimulatedOperator.Change sendDeviceRequest(String action, String path, SimulatedHome home) {
        List<String> deviceIds = List.of(home.deviceId);
        return operator.sendChange(
                Description.ofDevices(action, deviceIds),
                CENTER,
                ApiCall.createCall("POST", path).withJson(new DeviceListRequest(deviceIds)));
    }

    private void importUntilCommitted(Map<String, Map<String, String>> rows) {
        String deviceId = rows.keySet().iterator().next();
        operator.runLater(2 * EventQueue.SECOND, () -> {
            if (cluster.readCenterState(state -> state.getDirectory().findDeviceIndex(deviceId))
                    == DeviceIdTable.NOT_FOUND) {
                importRows(rows, _ -> importUntilCommitted(rows));
            }
        });
    }

    /** An import has no idempotency key, so each attempt is an operation of its own. {@code rows} are by device. */
    private void importRows(Map<String, Map<String, String>> rows, Consumer<Outcome> listener) {
        Operation operation = createImportOperation();
        List<String> lines = new ArrayList<>();
        rows.forEach((deviceId, columns) -> {
            columns.forEach((column, value) -> model.registry.addWrite(operation, deviceId, column, value));
            Map<String, String> row = new TreeMap<>(columns);
            row.putAll(requireNonNull(fixedColumns.get(deviceId)));
            if (lines.isEmpty()) {
                lines.add(String.join(",", row.keySet()));
            }
            lines.add(String.join(",", row.values()));
        });
        operator.sendOnce(
                CENTER,
                ApiCall.createCall("POST", "/v1/devices").withBody(String.join("\n", lines)),
                operator.createRequestId(),
                response -> {
                    Outcome outcome = response.parseUploadOutcome(ImportReport.class);
                    context.observer()
                            .writeTrace(() -> "The import of device_ids=" + rows.keySet() + " has outcome=" + outcome);
                    operation.recordResponse(context.getNowMicros(), outcome, List.of());
                    listener.accept(outcome);
                });
    }

    private Optional<String> findRegion(SimulatedHome home) {
        return cluster.readCenterState(state -> {
            int index = state.getDirectory().findDeviceIndex(home.deviceId);
            return index == DeviceIdTable.NOT_FOUND
                    ? Optional.empty()
                    : Optional.of(
                            cluster.getCellMap().getRegion(state.getDirectory().getRegion(index)));
        });
    }
}
