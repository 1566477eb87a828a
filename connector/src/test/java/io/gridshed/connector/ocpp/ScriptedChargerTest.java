package io.gridshed.connector.ocpp;

import static io.gridshed.connector.ocpp.ChargerFixture.START_MILLIS;
import static io.gridshed.connector.ocpp.ScriptedCharger.formatSample;
import static org.assertj.core.api.Assertions.assertThat;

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
        charger.resultsByCallText.put("LocalAuthListEnabled", "{\"configurationKey\":[{\"value\":\"true\"}]}");
        charger.resultsByCallText.put(
                "LocalAuthListCtrlr",
                "{\"getVariableResult\":[{\"variable\":{\"name\":\"Enabled\"},\"attributeValue\":\"true\"}]}");
        charger.resultsByCallText.put(
                "LocalPreAuthorize",
                (isVersion16 ? "{\"status\":\"%s\"}" : "{\"setVariableResult\":[{\"attributeStatus\":\"%s\"}]}")
                        .formatted(isPreAuthorizationAccepted ? "Accepted" : "Rejected"));

        JsonNode result = charger.sendCall(
                "Authorize", "{\"idTag\":\"x\",\"idToken\":{\"idToken\":\"x\",\"type\":\"ISO14443\"}}");

        assertThat(result.findPath("status").asText()).isEqualTo(expectedStatus);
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
                "AvailabilityState", "{\"getVariableResult\":[{\"attributeStatus\":\"Accepted\"}]}");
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
}
