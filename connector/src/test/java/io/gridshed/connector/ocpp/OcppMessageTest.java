package io.gridshed.connector.ocpp;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OcppMessageTest {
    @ParameterizedTest
    @ValueSource(strings = {"", "null", "{}", "[]", "[2]", "[2,7,\"Heartbeat\",{}]", "[9,\"a\",{}]", "[2,\"a"})
    void ignoresTextWithoutAHeader(String text) {
        assertThat(OcppMessage.parseText(text)).isNull();
    }

    @Test
    void keepsTheHeaderOfAnInvalidPayload() {
        var expected = new OcppMessage.CallResult("a", MissingNode.getInstance());
        assertThat(OcppMessage.parseText("[3,\"a\",{\"configurationKey\":]}]")).isEqualTo(expected);
        assertThat(OcppMessage.parseText("[3,\"a\",{\"key\":" + "[".repeat(60_000)))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    12345 | {"value":"12.345","unit":"kWh"}
    12300 | {"value":1.23,"unitOfMeasure":{"unit":"kWh","multiplier":1}}
    30    | {"value":"10","phase":"L1"},{"value":"20","phase":"L2-N"},{"value":"5","phase":"N"}
    31    | {"value":"10","phase":"L1"},{"value":"31"}
    7     | {"value":"7"},{"value":"900","location":"Inlet"}
    -1    | {"value":"7","measurand":"Energy.Active.Export.Register"}
    -1    | {"value":"7","unit":"varh"}
    -1    | {"value":"1234","format":"SignedData"}
    -1    | {"value":"NaN"}
    -1    | {"value":""}
    -1    | {"value":"1e300"}
    -1    | {"value":"-5"}
    """)
    void parsesARegister(long expectedWattHours, String sampledValues) throws IOException {
        JsonNode values = OcppJson.MAPPER.readTree(
                "[{\"timestamp\":\"2027-01-15T10:00:00.250+02:00\",\"sampledValue\":[" + sampledValues + "]}]");
        assertThat(MeterSample.parseSamples(values))
                .containsExactly(
                        new MeterSample(1_800_000_000_250L, expectedWattHours, MeterSample.UNKNOWN, List.of()));
    }
}
