package io.gridshed.connector.ocpp;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

final class Ocpp201Dialect implements OcppDialect {
    @Override
    public OcppRequest createSetProfile(
            ChargingProfile profile,
            @Nullable String transactionId,
            RateUnit unit,
            OcppSettings settings,
            long nowMillis) {
        ObjectNode payload = OcppJson.createObject().put("evseId", 1);
        ObjectNode fields = payload.putObject("chargingProfile").put("id", ChargingProfile.PROFILE_ID);
        if (transactionId != null) {
            fields.put("transactionId", transactionId);
        }
        ObjectNode schedule = fields.putArray("chargingSchedule").addObject().put("id", ChargingProfile.PROFILE_ID);
        profile.writeFields(fields, schedule, unit, settings, nowMillis);
        return new OcppRequest("SetChargingProfile", payload);
    }

    @Override
    public boolean requiresTransactionId() {
        return true;
    }

    /** This version rejects a second profile of one stack level. */
    @Override
    public boolean mayReplaceTransactionProfile(@Nullable String transactionId) {
        return false;
    }

    @Override
    public OcppRequest createScheduleQuery(long durationSeconds, RateUnit unit) {
        return new OcppRequest(
                "GetCompositeSchedule",
                OcppJson.createObject()
                        .put("evseId", 1)
                        .put("duration", durationSeconds)
                        .put("chargingRateUnit", unit.getSymbol()));
    }

    /** EVSEs are numbered from 1 without gaps, and each must have this variable. */
    @Override
    public OcppRequest createOutletCountQuery() {
        ObjectNode variable = createVariable("EVSE", "AvailabilityState");
        variable.withObjectProperty("component").putObject("evse").put("id", 2);
        return createQuery(List.of(variable));
    }

    @Override
    public boolean hasSecondOutlet(JsonNode outletCountResult) {
        return streamAccepted(outletCountResult.path("getVariableResult"), "EVSE", "AvailabilityState")
                .anyMatch(item -> item.at("/component/evse/id").asInt(2) > 1);
    }

    @Override
    public OcppRequest createClearProfile() {
        return new OcppRequest(
                "ClearChargingProfile", OcppJson.createObject().put("chargingProfileId", ChargingProfile.PROFILE_ID));
    }

    @Override
    public OcppRequest createOutletTrigger(String requestedMessage) {
        OcppRequest request = OcppRequest.createTrigger(requestedMessage);
        request.payload().putObject("evse").put("id", 1);
        return request;
    }

    @Override
    public String getStateMessage() {
        return "TransactionEvent";
    }

    /** An accepted charger of this version rejects a trigger of {@code BootNotification}. */
    @Override
    public OcppRequest createModelQuery() {
        return createQuery(List.of(
                createVariable("ChargingStation", "VendorName"),
                createVariable("ChargingStation", "Model"),
                createVariable("ChargingStation", "FirmwareVersion")));
    }

    @Override
    public ChargerModel parseModelResult(JsonNode result) {
        return new ChargerModel(
                findValue(result, "ChargingStation", "VendorName"),
                findValue(result, "ChargingStation", "Model"),
                findValue(result, "ChargingStation", "FirmwareVersion"));
    }

    @Override
    public ChargerModel parseBootNotification(JsonNode payload) {
        JsonNode station = payload.path("chargingStation");
        return new ChargerModel(
                station.path("vendorName").asText(""),
                station.path("model").asText(""),
                station.path("firmwareVersion").asText(""));
    }

    @Override
    public OcppRequest createRateUnitQuery() {
        return createQuery(List.of(createVariable("SmartChargingCtrlr", "RateUnit")));
    }

    @Override
    public RateUnit parseRateUnitResult(JsonNode result) {
        return RateUnit.selectUnit(findValue(result, "SmartChargingCtrlr", "RateUnit"));
    }

    @Override
    public List<OcppRequest> createConfiguration(int readingIntervalSeconds) {
        return List.of(
                createChange("AlignedDataCtrlr", "Measurands", MeterSample.ENERGY_MEASURAND),
                // A triggered sample has the aligned measurands. A charger without the power refuses this second
                // change.
                createChange("AlignedDataCtrlr", "Measurands", SAMPLED_MEASURANDS),
                createChange("AlignedDataCtrlr", "Interval", readingIntervalSeconds),
                createChange("SampledDataCtrlr", "TxUpdatedMeasurands", SAMPLED_MEASURANDS),
                createChange("SampledDataCtrlr", "TxUpdatedInterval", SAMPLE_INTERVAL_SECONDS),
                createChange("OCPPCommCtrlr", "WebSocketPingInterval", PING_INTERVAL_SECONDS),
                createChange("AuthCtrlr", "LocalAuthorizeOffline", true),
                // A transaction's last message would repeat all of its samples.
                createChange("SampledDataCtrlr", "TxEndedInterval", 0),
                createChange("AlignedDataCtrlr", "TxEndedInterval", 0));
    }

    @Override
    public OcppRequest createLocalListEnabledQuery() {
        return createQuery(List.of(createVariable("LocalAuthListCtrlr", "Enabled")));
    }

    @Override
    public boolean isLocalListEnabled(JsonNode result) {
        return Boolean.parseBoolean(findValue(result, "LocalAuthListCtrlr", "Enabled"));
    }

    @Override
    public OcppRequest createPreAuthorizationChange() {
        return createChange("AuthCtrlr", "LocalPreAuthorize", true);
    }

    @Override
    public boolean isPreAuthorizationAccepted(JsonNode result) {
        return streamAccepted(result.path("setVariableResult"), "AuthCtrlr", "LocalPreAuthorize")
                .findAny()
                .isPresent();
    }

    @Override
    public OcppRequest createOfflineTagChange(boolean acceptsUnknownTags) {
        return createChange("AuthCtrlr", "OfflineTxForUnknownIdEnabled", acceptsUnknownTags);
    }

    @Override
    public ObjectNode createTagResult(String status) {
        return OcppJson.createObject().set("idTokenInfo", OcppJson.createStatus(status));
    }

    @Override
    public ChargerReport parseReport(OcppMessage.Call call) {
        JsonNode payload = call.payload();
        return switch (call.action()) {
            case "MeterValues" ->
                new ChargerReport(
                        payload.path("evseId").asInt(),
                        null,
                        MeterSample.parseSamples(payload.path("meterValue")),
                        null,
                        /* endsTransaction= */ false);
            case "StatusNotification" ->
                ChargerReport.fromStatus(payload.path("evseId").asInt(), payload.path("connectorStatus"));
            // Only a transaction's first event needs to name its EVSE.
            case "TransactionEvent" ->
                new ChargerReport(
                        payload.at("/evse/id").asInt(ChargerReport.UNNAMED_OUTLET),
                        ChargerReport.OutletState.parseState(payload.at("/transactionInfo/chargingState")),
                        MeterSample.parseSamples(payload.path("meterValue")),
                        payload.at("/transactionInfo/transactionId").asText(null),
                        payload.path("eventType").asText().equals("Ended"));
            default -> ChargerReport.EMPTY;
        };
    }

    @Override
    public @Nullable ObjectNode createVersionResult(OcppMessage.Call call) {
        return switch (call.action()) {
            case "Authorize", "TransactionEvent" ->
                call.payload().has("idToken") ? createTagResult("Accepted") : OcppJson.createObject();
            case "NotifyEvent", "NotifyReport", "NotifyChargingLimit", "ClearedChargingLimit" ->
                OcppJson.createObject();
            default -> null;
        };
    }

    @Override
    public String getFormatErrorCode() {
        return "FormatViolation";
    }

    /** A result may list any variables in any order, and several components have a variable of one name. */
    private static Stream<JsonNode> streamAccepted(JsonNode items, String component, String variable) {
        return items.valueStream()
                .filter(item -> item.at("/component/name").asText().equalsIgnoreCase(component)
                        && item.at("/variable/name").asText().equalsIgnoreCase(variable)
                        && item.path("attributeStatus").asText().equals("Accepted"));
    }

    private static String findValue(JsonNode result, String component, String variable) {
        return streamAccepted(result.path("getVariableResult"), component, variable)
                .map(item -> item.path("attributeValue").asText(""))
                .findFirst()
                .orElse("");
    }

    private static ObjectNode createVariable(String component, String variable) {
        ObjectNode item = OcppJson.createObject();
        item.putObject("component").put("name", component);
        item.putObject("variable").put("name", variable);
        return item;
    }

    private static OcppRequest createQuery(List<ObjectNode> variables) {
        ObjectNode payload = OcppJson.createObject();
        payload.putArray("getVariableData").addAll(variables);
        return new OcppRequest("GetVariables", payload);
    }

    private static OcppRequest createChange(String component, String variable, Object value) {
        ObjectNode payload = OcppJson.createObject();
        payload.putArray("setVariableData")
                .add(createVariable(component, variable).put("attributeValue", value.toString()));
        return new OcppRequest("SetVariables", payload);
    }
}
