package io.gridshed.protocol.mqtt;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.protocol.message.DeviceStatus;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.payload.PayloadReader;
import io.gridshed.protocol.payload.PayloadWriter;
import io.gridshed.protocol.wire.ByteReader;
import io.gridshed.protocol.wire.ByteWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnknownPowerTest {
    private static final DeviceStatus UNMETERED =
            new DeviceStatus(new SequenceNumber(1, 2), false, false, 0, 0, 3, DeviceStatus.UNKNOWN_POWER);

    @ParameterizedTest
    @ValueSource(strings = {"", ",\"power_w\":null,\"energy_j\":null"})
    void readsAbsentJsonPowerAsUnknown(String fields) {
        assertThat(decodeStatus(fields)).isEqualTo(UNMETERED);
        assertThat(JsonFields.parsePayload(UplinkJson.encodeStatus(UNMETERED).encodeObject())
                        .hasField("power_w"))
                .isFalse();
    }

    @Test
    void roundsFractionalJsonMeasurements() {
        DeviceStatus status = decodeStatus(",\"power_w\":1499.6,\"energy_j\":7.2");

        assertThat(status.powerWatts()).isEqualTo(1500);
        assertThat(status.energyJoules()).isEqualTo(7);
    }

    @Test
    void marksUnknownPowerWithAFlagInTheBinaryStatus() {
        var output = new ByteWriter(64);
        PayloadWriter.writeDeviceStatus(output, UNMETERED);
        byte[] bytes = output.toByteArray();

        assertThat(bytes).containsExactly(1, 2, 4, 0, 0, 3, 0);
        assertThat(PayloadReader.readDeviceStatus(new ByteReader().openRange(bytes, 0, bytes.length)))
                .isEqualTo(UNMETERED);
    }

    private static DeviceStatus decodeStatus(String fields) {
        String json = "{\"epoch\":1,\"index\":2,\"uptime_ms\":3" + fields + "}";
        return UplinkJson.decodeStatus(JsonFields.parsePayload(json.getBytes(UTF_8)));
    }
}
