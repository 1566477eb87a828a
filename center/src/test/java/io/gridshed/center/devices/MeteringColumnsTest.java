package io.gridshed.center.devices;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.files.csv.CsvReader;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.protocol.message.MeteringKind;
import io.gridshed.registry.device.MeterRange;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MeteringColumnsTest {
    private static final String HEADER = "device_id,metering,refresh_s,meter_min_kw,meter_max_kw\n";
    private static final DeviceRecord BATTERY = DeviceRecord.newBuilder()
            .setDeviceType(DeviceType.BATTERY.ordinal())
            .setRatedWatts(5000)
            .setIsMeterRangeKnown(true)
            .build();

    @Test
    void keepsTheValuesOfAbsentColumnsAndClearsThoseOfEmptyCells() throws IOException {
        DeviceRecord enrolled = parseRow(BATTERY, HEADER + "d,Runtime,300,-8,24");

        assertThat(enrolled.getMeteringKind()).isEqualTo(MeteringKind.RUNTIME.ordinal());
        assertThat(enrolled.getRefreshSeconds()).isEqualTo(300);
        assertThat(MeterRange.fromRecord(enrolled)).isEqualTo(new MeterRange(-8000, 24_000));
        assertThat(parseRow(enrolled, "device_id\nd")).isEqualTo(enrolled);
        assertThat(parseRow(enrolled, HEADER + "d,,,,")).isEqualTo(BATTERY);
    }

    @Test
    void keepsTheRangeOfTheFirstReleaseUntilARowGivesABound() throws IOException {
        DeviceRecord released = DeviceRecord.newBuilder().setRatedWatts(3000).build();

        assertThat(MeterRange.fromRecord(parseRow(released, HEADER + "d,metered,0,,")))
                .isEqualTo(new MeterRange(-24_000, 24_000));
        assertThat(MeterRange.fromRecord(parseRow(released, HEADER + "d,,,0,"))).isEqualTo(new MeterRange(0, 6000));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            d,estimated,,, | is not one of [metered, runtime, none]
            d,,7200,,      | must be from 0 to 5400 seconds
            d,,,8,         | export is negative
            d,,,0,         | must be below 0 for a battery
            d,,,,24000     | at most 1000 kW
            """)
    void refusesAnInvalidValueWithItsLine(String row, String cause) {
        assertThatThrownBy(() -> parseRow(BATTERY, HEADER + row)).hasMessageContainingAll("line 2", cause);
    }

    private static DeviceRecord parseRow(DeviceRecord enrolled, String file) throws IOException {
        try (var reader = CsvReader.openReader(
                new ByteArrayInputStream(file.getBytes(UTF_8)), "devices.csv", List.of("device_id"))) {
            var columns = new MeteringColumns(reader);
            DeviceRecord.Builder device = enrolled.toBuilder();
            reader.nextRow();
            columns.parseInto(device);
            return device.build();
        }
    }
}
