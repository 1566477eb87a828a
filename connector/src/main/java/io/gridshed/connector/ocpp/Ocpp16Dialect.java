package io.gridshed.connector.ocpp;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Ints;
import java.util.List;
import org.jspecify.annotations.Nullable;

final class Ocpp16Dialect implements OcppDialect {
    private final TransactionIds transactionIds;

    Ocpp16Dialect(String deviceId) {
        transactionIds = new TransactionIds(deviceId);
    }

    @Override
    public OcppRequest createSetProfile(
            ChargingProfile profile,
            @Nullable String transactionId,
            RateUnit unit,
            OcppSettings settings,
            long nowMillis) {
        ObjectNode payload = OcppJson.createObject().put("connectorId", 1);
        ObjectNode fields =
                payload.putObject("csChargingProfiles").put("chargingProfileId", ChargingProfile.PROFILE_ID);
        if (transactionId != null) {
            fields.put("transactionId", Integer.parseInt(transactionId));
        }
        profile.writeFields(fields, fields.putObject("chargingSchedule"), unit, settings, nowMillis);
        return new OcppRequest("SetChargingProfile", payload);
    }

    @Override
    public boolean requiresTransactionId() {
        return false;
    }

    @Override
    public boolean mayReplaceTransactionProfile(@Nullable String transactionId) {
        return transactionId == null || !transactionIds.isOwnId(Integer.parseInt(transactionId));
    }

    @Override
    public OcppRequest createScheduleQuery(long durationSeconds, RateUnit unit) {
        return new OcppRequest(
                "GetCompositeSchedule",
                OcppJson.createObject()
                        .put("connectorId", 1)
                        .put("duration", durationSeconds)
                        .put("chargingRateUnit", unit.getSymbol()));
    }

    @Override
    public OcppRequest createOutletCountQuery() {
        return createQuery("NumberOfConnectors");
    }

    @Override
    public boolean hasSecondOutlet(JsonNode outletCountResult) {
        return requireNonNullElse(Ints.tryParse(findValue(outletCountResult, "NumberOfConnectors")), 1) > 1;
    }

    @Override
    public OcppRequest createClearProfile() {
        return new OcppRequest("ClearChargingProfile", OcppJson.createObject().put("id", ChargingProfile.PROFILE_ID));
    }

    @Override
    public OcppRequest createOutletTrigger(String requestedMessage) {
        OcppRequest request = OcppRequest.createTrigger(requestedMessage);
        request.payload().put("connectorId", 1);
        return request;
    }

    @Override
    public String getStateMessage() {
        return "StatusNotification";
    }

    @Override
    public OcppRequest createModelQuery() {
        return OcppRequest.createTrigger("BootNotification");
    }

    @Override
    public ChargerModel parseModelResult(JsonNode result) {
        return ChargerModel.UNKNOWN;
    }

    @Override
    public ChargerModel parseBootNotification(JsonNode payload) {
        return new ChargerModel(
                payload.path("chargePointVendor").asText(""),
                payload.path("chargePointModel").asText(""),
                payload.path("firmwareVersion").asText(""));
    }

    @Override
    public OcppRequest createRateUnitQuery() {
        return createQuery("ChargingScheduleAllowedChargingRateUnit");
    }

    @Override
    public RateUnit parseRateUnitResult(JsonNode result) {
        return RateUnit.selectUnit(findValue(result, "ChargingScheduleAllowedChargingRateUnit"));
    }

    @Override
    public List<OcppRequest> createConfiguration(int readingIntervalSeconds) {
        return List.of(
                createChange("MeterValuesAlignedData", MeterSample.ENERGY_MEASURAND),
                createChange("ClockAlignedDataInterval", readingIntervalSeconds),
                createChange("MeterValuesSampledData", SAMPLED_MEASURANDS),
                createChange("MeterValueSampleInterval", SAMPLE_INTERVAL_SECONDS),
                createChange("WebSocketPingInterval", PING_INTERVAL_SECONDS),
                createChange("LocalAuthorizeOffline", true),
                // A transaction's last message would repeat all of its samples.
                createChange("StopTxnSampledData", ""),
                createChange("StopTxnAlignedData", ""));
    }

    @Override
    public OcppRequest createLocalListEnabledQuery() {
        return createQuery("LocalAuthListEnabled");
    }

    @Override
    public boolean isLocalListEnabled(JsonNode result) {
        return Boolean.parseBoolean(findValue(result, "LocalAuthListEnabled"));
    }

    @Override
    public OcppRequest createPreAuthorizationChange() {
        return createChange("LocalPreAuthorize", true);
    }

    @Override
    public boolean isPreAuthorizationAccepted(JsonNode result) {
        return result.path("status").asText().equals("Accepted");
    }

    @Override
    public OcppRequest createOfflineTagChange(boolean acceptsUnknownTags) {
        return createChange("AllowOfflineTxForUnknownId", acceptsUnknownTags);
    }

    @Override
    public ObjectNode createTagResult(String status) {
        return OcppJson.createObject().set("idTagInfo", OcppJson.createStatus(status));
    }

    @Override
    public ChargerReport parseReport(OcppMessage.Call call) {
        JsonNode payload = call.payload();
        int outletNumber = payload.path("connectorId").asInt();
        // A transaction that started offline has the identifier -1 until its start is answered.
        int namedId = payload.path("transactionId").asInt();
        String transactionId = namedId > 0 ? Integer.toString(namedId) : null;
        return switch (call.action()) {
            case "MeterValues" ->
                new ChargerReport(
                        outletNumber,
                        null,
                        MeterSample.parseSamples(payload.path("meterValue")),
                        transactionId,
                        /* endsTransaction= */ false);
            case "StatusNotification" -> ChargerReport.fromStatus(outletNumber, payload.path("status"));
            case "StartTransaction" ->
                new ChargerReport(
                        outletNumber,
                        null,
                        List.of(),
                        Integer.toString(createTransactionId(payload)),
                        /* endsTransaction= */ false);
            case "StopTransaction" ->
                new ChargerReport(
                        ChargerReport.UNNAMED_OUTLET, null, List.of(), transactionId, /* endsTransaction= */ true);
            default -> ChargerReport.EMPTY;
        };
    }

    @Override
    public @Nullable ObjectNode createVersionResult(OcppMessage.Call call) {
        return switch (call.action()) {
            case "Authorize", "StopTransaction" -> createTagResult("Accepted");
            case "StartTransaction" ->
                createTagResult("Accepted").put("transactionId", createTransactionId(call.payload()));
            case "DiagnosticsStatusNotification", "SignedFirmwareStatusNotification" -> OcppJson.createObject();
            default -> null;
        };
    }

    @Override
    public String getFormatErrorCode() {
        return "FormationViolation";
    }

    private int createTransactionId(JsonNode start) {
        return transactionIds.createId(OcppJson.parseTime(start.path("timestamp")));
    }

    /** A result may list any keys in any order. Returns the empty string if it lacks {@code key}. */
    private static String findValue(JsonNode result, String key) {
        return result.path("configurationKey")
                .valueStream()
                .filter(item -> item.path("key").asText().equalsIgnoreCase(key))
                .map(item -> item.path("value").asText("").strip())
                .findFirst()
                .orElse("");
    }

    private static OcppRequest createQuery(String key) {
        ObjectNode payload = OcppJson.createObject();
        payload.putArray("key").add(key);
        return new OcppRequest("GetConfiguration", payload);
    }

    private static OcppRequest createChange(String key, Object value) {
        return new OcppRequest(
                "ChangeConfiguration", OcppJson.createObject().put("key", key).put("value", value.toString()));
    }
}
