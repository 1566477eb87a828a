package io.gridshed.connector.ocpp;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

final class Ocpp16Dialect implements OcppDialect {
    @Override
    public OcppRequest createSetProfile(ChargingProfile profile, RateUnit unit, OcppSettings settings, long nowMillis) {
        ObjectNode payload = OcppJson.createObject().put("connectorId", 0);
        ObjectNode fields = payload.putObject("csChargingProfiles")
                .put("chargingProfileId", ChargingProfile.PROFILE_ID)
                .put("chargingProfilePurpose", "ChargePointMaxProfile");
        profile.writeFields(fields, fields.putObject("chargingSchedule"), unit, settings, nowMillis);
        return new OcppRequest("SetChargingProfile", payload);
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
        ObjectNode payload = OcppJson.createObject();
        payload.putArray("key").add("ChargingScheduleAllowedChargingRateUnit");
        return new OcppRequest("GetConfiguration", payload);
    }

    @Override
    public RateUnit parseRateUnitResult(JsonNode result) {
        return RateUnit.selectUnit(result.at("/configurationKey/0/value").asText());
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
                createChange("AllowOfflineTxForUnknownId", true));
    }

    @Override
    public ChargerReport parseReport(OcppMessage.Call call) {
        int outletNumber = call.payload().path("connectorId").asInt();
        return switch (call.action()) {
            case "MeterValues" ->
                new ChargerReport(
                        outletNumber,
                        null,
                        MeterSample.parseSamples(call.payload().path("meterValue")));
            case "StatusNotification" ->
                new ChargerReport(
                        outletNumber,
                        ChargerReport.OutletState.parseState(call.payload().path("status")),
                        List.of());
            default -> ChargerReport.EMPTY;
        };
    }

    @Override
    public @Nullable ObjectNode createVersionResult(OcppMessage.Call call) {
        return switch (call.action()) {
            case "Authorize", "StopTransaction" -> createAuthorization();
            // The start's second gives a repeated call the same identifier in every process.
            case "StartTransaction" ->
                createAuthorization()
                        .put(
                                "transactionId",
                                1 + OcppJson.parseTime(call.payload().path("timestamp")) / 1000 % Integer.MAX_VALUE);
            case "DiagnosticsStatusNotification", "SignedFirmwareStatusNotification" -> OcppJson.createObject();
            default -> null;
        };
    }

    @Override
    public String getFormatErrorCode() {
        return "FormationViolation";
    }

    private static ObjectNode createAuthorization() {
        return OcppJson.createObject().set("idTagInfo", OcppJson.createStatus("Accepted"));
    }

    private static OcppRequest createChange(String key, Object value) {
        return new OcppRequest(
                "ChangeConfiguration", OcppJson.createObject().put("key", key).put("value", value.toString()));
    }
}
