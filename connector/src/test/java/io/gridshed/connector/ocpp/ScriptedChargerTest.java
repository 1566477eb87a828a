package io.gridshed.connector.ocpp;

import static io.gridshed.connector.ocpp.ChargerFixture.START_MILLIS;
import static io.gridshed.connector.ocpp.ScriptedCharger.formatSample;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridshed.connector.api.Directive;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.settlement.readings.RegisterSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ScriptedChargerTest {
    private static final long INTERVAL_MILLIS = 300_000;

    @Test
    void takesOnlyAnIdentifierThatItHasIssuedForItsOwnTransaction() {
        long ownId = new ScriptedCharger(OcppVersion.V1_6)
                .sendCall(
                        "StartTransaction",
                        "{\"connectorId\":1,\"timestamp\":\"%s\"}".formatted(OcppJson.formatTime(START_MILLIS)))
                .path("transactionId")
                .asLong();

        assertThat(findExclusionInTransaction(ownId)).isEmpty();
        for (long foreignId : List.of(4711L, START_MILLIS / 1000 - 5400, ownId - 1, ownId + 1)) {
            assertThat(findExclusionInTransaction(foreignId))
                    .as("transactionId=%d", foreignId)
                    .contains("another management system");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "GetConfiguration",
                "GetLocalListVersion",
                "TriggerMessage",
                "GetCompositeSchedule",
                "MeterValuesAlignedData"
            })
    void configuresAChargerThatNeverAnswersAnOptionalCall(String ignoredText) {
        var charger = new ScriptedCharger(OcppVersion.V1_6);
        charger.ignoredCallText = ignoredText;

        charger.advanceSeconds(120);

        assertThat(charger.receivedCalls)
                .filteredOn(call -> call.contains(ignoredText))
                .hasSize(1);
        assertThat(charger.receivedCalls).anyMatch(call -> call.contains("ClockAlignedDataInterval"));
        assertThat(charger.sendCall("Authorize", "{\"idTag\":\"x\"}")).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"TriggerMessage", "GetConfiguration"})
    void closesADeadConnectionAfterASkippedCall(String ignoredText) {
        var charger = new ScriptedCharger(OcppVersion.V1_6);
        charger.ignoredCallText = ignoredText;
        charger.advanceSeconds(120);

        charger.ignoredCallText = "";

        assertThatThrownBy(() -> charger.advanceSeconds(700)).hasMessageContaining("closed the connection");
    }

    @Test
    void abandonsACallThatPrecedesABoot() {
        var charger = new ScriptedCharger(OcppVersion.V1_6);
        charger.device.setDirective(Directive.createRelease(new SequenceNumber(1, 2), ""));
        charger.ignoredCallText = "";
        charger.advanceSeconds(3);
        assertThat(charger.receivedCalls).singleElement().asString().contains("ClearChargingProfile");
        charger.ignoredCallText = null;

        charger.sendCall("BootNotification", "{}");
        charger.advanceSeconds(10);

        assertThat(charger.receivedCalls).anyMatch(call -> call.contains("ClockAlignedDataInterval"));
    }

    @Test
    void namesTimestampsWithoutAnOffsetAsTheCauseOfAnExclusion() {
        var charger = new ScriptedCharger(OcppVersion.V1_6);
        charger.resultsByCallText.put("GetCompositeSchedule", "{\"status\":\"Accepted\"}");

        charger.sendCall(
                "MeterValues",
                "{\"connectorId\":1,\"meterValue\":[%s]}"
                        .formatted(formatSample(charger.nowMillis, 1000, "Sample.Periodic")
                                .replace("Z", "")));
        charger.advanceSeconds(35);

        assertThat(charger.device.exclusion).contains("UTC offset");
    }

    @ParameterizedTest
    @CsvSource({
        "V1_6, 3, true, Invalid", "V2_0_1, 3, true, Invalid",
        "V1_6, 3, false, Accepted", "V2_0_1, 3, false, Accepted",
        "V1_6, -1, true, Accepted", "V2_0_1, 0, true, Accepted"
    })
    void refusesATagOnlyIfTheChargerAcceptsItsOwnersByItself(
            OcppVersion version, int listVersion, boolean isPreAuthorizationAccepted, String expectedStatus) {
        var charger = new ScriptedCharger(version);
        boolean isVersion16 = version == OcppVersion.V1_6;
        charger.resultsByCallText.put(
                "GetLocalListVersion",
                "{\"%s\":%d}".formatted(isVersion16 ? "listVersion" : "versionNumber", listVersion));
        charger.resultsByCallText.put("GetConfiguration", """
                {"configurationKey":[{"key":"HeartbeatInterval","value":"300"},{"key":"LocalAuthListEnabled","value":"true"}]}""");
        charger.resultsByCallText.put(
                "GetVariables",
                formatVariables(
                        "getVariableResult",
                        formatVariable("AuthCacheCtrlr", "Enabled", "Accepted", "false"),
                        formatVariable("LocalAuthListCtrlr", "Enabled", "Accepted", "true")));
        String status = isPreAuthorizationAccepted ? "Accepted" : "Rejected";
        charger.resultsByCallText.put(
                "LocalPreAuthorize",
                isVersion16
                        ? OcppJson.createStatus(status).toString()
                        : formatVariables(
                                "setVariableResult",
                                formatVariable("AuthCtrlr", "LocalAuthorizeOffline", "Accepted", ""),
                                formatVariable("AuthCtrlr", "LocalPreAuthorize", status, "")));

        JsonNode result = charger.sendCall(
                "Authorize", "{\"idTag\":\"x\",\"idToken\":{\"idToken\":\"x\",\"type\":\"ISO14443\"}}");

        assertThat(result.findPath("status").asText()).isEqualTo(expectedStatus);
        assertThat(charger.device.exclusion).doesNotContain("several outlets");
        assertThat(charger.receivedCalls)
                .filteredOn(call -> call.contains("OfflineTxForUnknownId"))
                .singleElement()
                .asString()
                .contains(expectedStatus.equals("Accepted") ? "\"true\"" : "\"false\"");
    }

    @Test
    void excludesAnUnlistedChargerWhoseCompositeScheduleIsInvalidJson() {
        var charger = new ScriptedCharger(OcppVersion.V1_6);
        charger.resultsByCallText.put("GetCompositeSchedule", """
                {"status":"Accepted","chargingSchedule":{"chargingSchedulePeriod":[{"startPeriod":0,"limit":32},]}}""");

        charger.sendCall("BootNotification", "{\"chargePointVendor\":\"V\",\"chargePointModel\":\"M\"}");
        charger.advanceSeconds(60);

        assertThat(charger.device.exclusion).contains("GetCompositeSchedule");
    }

    @Test
    void neitherCurtailsNorMixesTheMetersOfAStationWhoseEventsNameNoOutlet() {
        var charger = new ScriptedCharger(OcppVersion.V2_0_1);
        charger.resultsByCallText.put(
                "AvailabilityState",
                formatVariables(
                        "getVariableResult", formatVariable("EVSE", "AvailabilityState", "Accepted", "Available")));
        charger.device.setDirective(new Directive(
                new SequenceNumber(1, 2),
                "E1",
                new Action.ChargingLimit(0),
                ComfortLimit.APPLIANCE_DEFAULT,
                0,
                START_MILLIS + 900_000));
        for (int index = 0; index < 4; index++) {
            charger.sendCall("TransactionEvent", """
                    {"eventType":"Updated","transactionInfo":{"transactionId":"t%d"},"meterValue":[%s]}
                    """.formatted(
                    index % 2,
                    formatSample(START_MILLIS + index * INTERVAL_MILLIS, 1000 + 400 * (index % 2), "Sample.Clock")));
            charger.advanceSeconds(295);
        }

        assertThat(charger.receivedCalls).noneMatch(call -> call.contains("SetChargingProfile"));
        assertThat(charger.device.readings).isEmpty();
        assertThat(charger.device.exclusion).contains("several outlets");
    }

    /** Each sample arrives on a connection of its own, so whatever is only in memory is lost. */
    @ParameterizedTest
    @ValueSource(ints = {-7, -3, 0, 3, 10, 30})
    void storesAClockSampleNearItsBoundaryBeforeItIsAcknowledged(int offsetSeconds) {
        var charger = new ScriptedCharger(OcppVersion.V1_6);
        for (int index = -12; index < 0; index++) {
            sendSample(
                    charger,
                    START_MILLIS + index * INTERVAL_MILLIS + 1000L * offsetSeconds,
                    10_000 + 600 * index,
                    "Sample.Clock");
            charger.reconnectCharger();
        }

        assertThat(charger.device.readings)
                .extracting(Reading::energyWattHours)
                .hasSize(11)
                .containsOnly(600);
    }

    @Test
    void storesTheEstimatesOfALongBacklogBeforeItsLastSampleIsAcknowledged() {
        var charger = new ScriptedCharger(OcppVersion.V1_6);
        for (int second = -96 * 300 - 10; second < -200; second += 20) {
            sendSample(charger, START_MILLIS + 1000L * second, 100_000 + 2 * second, "Sample.Periodic");
        }

        assertThat(charger.device.readings)
                .extracting(Reading::energyWattHours)
                .hasSize(95)
                .containsOnly(600);
    }

    @Test
    void estimatesNoRegisterThatTheCellHasDropped() {
        var charger = new ScriptedCharger(OcppVersion.V1_6);
        int chargeCount = RegisterSet.MAX_REGISTER_COUNT / 2 + 7;
        for (int chargeIndex = 0; chargeIndex < chargeCount; chargeIndex++) {
            long startMillis = START_MILLIS - 72 * INTERVAL_MILLIS * (chargeCount - chargeIndex);
            long startWattHours = 1280L * chargeIndex;
            List<String> samples = IntStream.range(0, 3)
                    .mapToObj(index -> formatSample(
                            startMillis + index * INTERVAL_MILLIS, startWattHours + 640L * index, "Sample.Clock"))
                    .toList();
            charger.sendCall("MeterValues", "{\"connectorId\":1,\"meterValue\":%s}".formatted(samples));
        }

        charger.link.failAfterRequests(0);
        charger.advanceSeconds(120);

        assertThat(charger.link.isAvailable()).as("no further request").isTrue();
        assertThat(charger.device.readings).hasSize(2 * chargeCount);
    }

    @Test
    void storesTheWholeChargersFirstSampleBeforeItIsAcknowledged() {
        var charger = new ScriptedCharger(OcppVersion.V1_6);
        charger.sendCall(
                "MeterValues",
                "{\"connectorId\":0,\"meterValue\":[%s]}"
                        .formatted(formatSample(START_MILLIS - INTERVAL_MILLIS, 1000, "Sample.Clock")));

        charger.reconnectCharger();
        sendSample(charger, START_MILLIS, 1600, "Sample.Clock");

        assertThat(charger.device.readings).extracting(Reading::energyWattHours).containsExactly(600);
    }

    @Test
    @ExpectedToFail(
            value = "Without a local list, neither the charger nor the connector knows the owner's tags",
            withExceptions = AssertionError.class)
    void refusesAStrangerAtAChargerWithoutALocalList() {
        JsonNode result = new ScriptedCharger(OcppVersion.V1_6).sendCall("Authorize", "{\"idTag\":\"stranger\"}");

        assertThat(result.findPath("status").asText()).isEqualTo("Invalid");
    }

    private static void sendSample(ScriptedCharger charger, long timeMillis, long wattHours, String context) {
        assertThat(charger.sendCall(
                        "MeterValues",
                        "{\"connectorId\":1,\"meterValue\":[%s]}"
                                .formatted(formatSample(timeMillis, wattHours, context))))
                .isNotNull();
    }

    private static String formatVariables(String listName, String... items) {
        return "{\"%s\":%s}".formatted(listName, List.of(items));
    }

    private static String formatVariable(String component, String variable, String status, String value) {
        return """
                {"component":{"name":"%s"},"variable":{"name":"%s"},"attributeStatus":"%s","attributeValue":"%s"}""".formatted(component, variable, status, value);
    }

    /** Returns the exclusion of a charger with a limit of 16 A that connects in a transaction. */
    private static String findExclusionInTransaction(long transactionId) {
        var charger = new ScriptedCharger(OcppVersion.V1_6);
        charger.resultsByCallText.put("GetCompositeSchedule", """
                {"status":"Accepted","chargingSchedule":{"chargingSchedulePeriod":[{"startPeriod":0,"limit":16}]}}""");
        charger.sendCall("MeterValues", "{\"connectorId\":1,\"transactionId\":%d}".formatted(transactionId));
        charger.advanceSeconds(10);
        return charger.device.exclusion;
    }
}
