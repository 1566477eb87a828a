package io.gridshed.connector.ocpp.simulated;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridshed.connector.ocpp.OcppJson;
import io.gridshed.connector.ocpp.OcppVersion;
import io.gridshed.settlement.readings.MeterRegister;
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

    ObjectNode createState(String state, int transactionId, long chargerMillis, long sequenceNumber) {
        ObjectNode payload = OcppJson.createObject().put("timestamp", OcppJson.formatTime(chargerMillis));
        if (isVersion16()) {
            return payload.put("connectorId", 1).put("errorCode", "NoError").put("status", state);
        }
        payload.putObject("transactionInfo")
                .put("transactionId", Integer.toString(transactionId))
                .put("chargingState", state);
        return payload.put("eventType", "Updated")
                .put("triggerReason", "ChargingStateChanged")
                .put("seqNo", sequenceNumber);
    }

    String getTransactionAction(boolean isStart) {
        if (!isVersion16()) {
            return "TransactionEvent";
        }
        return isStart ? "StartTransaction" : "StopTransaction";
    }

    ObjectNode createTransactionChange(boolean isStart, int transactionId, long chargerMillis, long sequenceNumber) {
        if (!isVersion16()) {
            return createState(isStart ? "EVConnected" : "Idle", transactionId, chargerMillis, sequenceNumber)
                    .put("eventType", isStart ? "Started" : "Ended");
        }
        ObjectNode payload = OcppJson.createObject().put("timestamp", OcppJson.formatTime(chargerMillis));
        return isStart
                ? payload.put("connectorId", 1).put("idTag", "resident")
                : payload.put("transactionId", transactionId);
    }

    /** @param powerWatts negative if the power is not among the measurands */
    ObjectNode createSample(long chargerMillis, long energyWattHours, int powerWatts) {
        ObjectNode payload = createMeterValues(1);
        ArrayNode values = addMeterValue(payload, chargerMillis);
        addValue(values, ENERGY_MEASURAND, "Sample.Periodic", energyWattHours);
        if (quirks.contains(ChargerQuirk.REPEATS_TRANSACTION_START_REGISTER)) {
            addValue(values, ENERGY_MEASURAND, "Transaction.Begin", 0);
        }
        if (quirks.contains(ChargerQuirk.REPORTS_EXPORT_CURRENT)) {
            addValue(values, "Current.Export", "Sample.Periodic", powerWatts / ChargerProfiles.VOLTAGE);
        } else if (powerWatts >= 0) {
            addValue(values, "Power.Active.Import", "Sample.Periodic", powerWatts);
        }
        return payload;
    }

    ObjectNode createAlignedSamples(List<MeterRegister> registers) {
        ObjectNode payload = createMeterValues(quirks.contains(ChargerQuirk.STATION_ALIGNED_SAMPLES) ? 0 : 1);
        for (MeterRegister register : registers) {
            ArrayNode values = addMeterValue(
                    payload,
                    register.boundaryMillis() - (quirks.contains(ChargerQuirk.EARLY_ALIGNED_TIMESTAMPS) ? 1000 : 0));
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
            String unitNames = needsWatts ? "Power" : "Current,Power";
            result.withArrayProperty("configurationKey")
                    .addObject()
                    .put("key", key.asText())
                    .put("readonly", true)
                    .put("value", key.asText().equals("NumberOfConnectors") ? "1" : unitNames);
        }
        for (JsonNode variable : query.path("getVariableData")) {
            String value = switch (variable.at("/variable/name").asText()) {
                case "VendorName" -> VENDOR;
                case "Model" -> MODEL;
                case "FirmwareVersion" -> getFirmwareVersion();
                case "RateUnit" -> needsWatts ? "W" : "A,W";
                default -> "";
            };
            result.withArrayProperty("getVariableResult")
                    .add(variable.<ObjectNode>deepCopy()
                            .put("attributeStatus", value.isEmpty() ? "UnknownComponent" : "Accepted")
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

    private ObjectNode createMeterValues(int outletNumber) {
        return OcppJson.createObject().put(isVersion16() ? "connectorId" : "evseId", outletNumber);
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
