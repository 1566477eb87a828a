package io.gridshed.connector.ocpp.simulated;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridshed.connector.ocpp.OcppJson;
import io.gridshed.connector.ocpp.OcppVersion;
import io.gridshed.core.readings.MeterRegister;
import java.util.List;
import java.util.Set;

/** The payloads that a charger sends. Its firmware version names its quirks, so that each combination is a model of its own. */
record ChargerPayloads(OcppVersion version, Set<ChargerQuirk> quirks) {
    private static final String VENDOR = "Gridshed";
    private static final String MODEL = "Simulated";
    private static final String ENERGY_MEASURAND = "Energy.Active.Import.Register";

    ObjectNode createBootNotification() {
        ObjectNode station = OcppJson.createObject().put("firmwareVersion", getFirmwareVersion());
        return isVersion16()
                ? station.put("chargePointVendor", VENDOR).put("chargePointModel", MODEL)
                : OcppJson.createObject()
                        .put("reason", "PowerUp")
                        .set(
                                "chargingStation",
                                station.put("vendorName", VENDOR).put("model", MODEL));
    }

    String getStateAction() {
        return isVersion16() ? "StatusNotification" : "TransactionEvent";
    }

    ObjectNode createState(String state, long chargerMillis, long sequenceNumber) {
        ObjectNode payload = OcppJson.createObject().put("timestamp", OcppJson.formatTime(chargerMillis));
        if (isVersion16()) {
            return payload.put("connectorId", 1).put("errorCode", "NoError").put("status", state);
        }
        payload.putObject("transactionInfo").put("transactionId", "1").put("chargingState", state);
        return payload.put("eventType", "Updated")
                .put("triggerReason", "ChargingStateChanged")
                .put("seqNo", sequenceNumber);
    }

    ObjectNode createSample(long chargerMillis, long energyWattHours, int powerWatts) {
        ObjectNode payload = createMeterValues();
        ArrayNode values = addMeterValue(payload, chargerMillis);
        addValue(values, ENERGY_MEASURAND, "Sample.Periodic", energyWattHours);
        if (quirks.contains(ChargerQuirk.REPEATS_TRANSACTION_START_REGISTER)) {
            addValue(values, ENERGY_MEASURAND, "Transaction.Begin", 0);
        }
        if (quirks.contains(ChargerQuirk.REPORTS_EXPORT_CURRENT)) {
            addValue(values, "Current.Export", "Sample.Periodic", powerWatts / ChargerProfiles.VOLTAGE);
        } else {
            addValue(values, "Power.Active.Import", "Sample.Periodic", powerWatts);
        }
        return payload;
    }

    ObjectNode createAlignedSamples(List<MeterRegister> registers) {
        ObjectNode payload = createMeterValues();
        for (MeterRegister register : registers) {
            ArrayNode values = addMeterValue(payload, register.boundaryMillis());
            addValue(values, ENERGY_MEASURAND, "Sample.Clock", register.energyWattHours());
            if (quirks.contains(ChargerQuirk.REPEATS_TRANSACTION_START_REGISTER)) {
                addValue(values, ENERGY_MEASURAND, "Transaction.Begin", 0);
            }
        }
        return payload;
    }

    /** Returns the result of {@code GetConfiguration} or {@code GetVariables}. */
    ObjectNode createVariables(JsonNode query) {
        ObjectNode result = OcppJson.createObject();
        boolean needsWatts = quirks.contains(ChargerQuirk.REJECTS_AMPERE_LIMITS);
        for (JsonNode key : query.path("key")) {
            result.withArrayProperty("configurationKey")
                    .addObject()
                    .put("key", key.asText())
                    .put("readonly", true)
                    .put("value", needsWatts ? "Power" : "Current,Power");
        }
        for (JsonNode variable : query.path("getVariableData")) {
            String value = switch (variable.at("/variable/name").asText()) {
                case "VendorName" -> VENDOR;
                case "Model" -> MODEL;
                case "FirmwareVersion" -> getFirmwareVersion();
                default -> needsWatts ? "W" : "A,W";
            };
            result.withArrayProperty("getVariableResult")
                    .add(variable.<ObjectNode>deepCopy()
                            .put("attributeStatus", "Accepted")
                            .put("attributeValue", value));
        }
        return result;
    }

    /** Returns the result of {@code ChangeConfiguration} or {@code SetVariables}. */
    ObjectNode createChangeResult(JsonNode change) {
        if (isVersion16()) {
            return OcppJson.createStatus("Accepted");
        }
        ObjectNode item = change.at("/setVariableData/0").deepCopy();
        item.put("attributeStatus", "Accepted").remove("attributeValue");
        ObjectNode result = OcppJson.createObject();
        result.putArray("setVariableResult").add(item);
        return result;
    }

    private String getFirmwareVersion() {
        return "1." + quirks.stream().mapToInt(quirk -> 1 << quirk.ordinal()).sum();
    }

    private boolean isVersion16() {
        return version == OcppVersion.V1_6;
    }

    private ObjectNode createMeterValues() {
        return OcppJson.createObject().put(isVersion16() ? "connectorId" : "evseId", 1);
    }

    private static ArrayNode addMeterValue(ObjectNode payload, long chargerMillis) {
        return payload.withArrayProperty("meterValue")
                .addObject()
                .put("timestamp", OcppJson.formatTime(chargerMillis))
                .putArray("sampledValue");
    }

    private void addValue(ArrayNode values, String measurand, String context, long value) {
        ObjectNode sampled = values.addObject().put("measurand", measurand).put("context", context);
        if (isVersion16()) {
            sampled.put("value", Long.toString(value));
        } else {
            sampled.put("value", value);
        }
    }
}
