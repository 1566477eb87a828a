package io.gridshed.core.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import io.gridshed.core.region.proto.DeviceRecord;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackedRecordsTest {
    /** The two accented letters share their first byte, so a prefix can end inside a character. */
    private static final List<String> NAMES = List.of("", "d1", "d10", "d2", "\u00e9", "\u00e8", "x".repeat(64));

    @Test
    void restoresEveryFieldOfTheSchema() {
        var random = new Random(1);
        List<DeviceRecord> records =
                Stream.generate(() -> createRandomRecord(random)).limit(2000).toList();

        assertThat(PackedRecords.decodeRecords(encodeRecords(records))).isEqualTo(records);
    }

    @Test
    void keepsTheStoredEncoding() {
        DeviceRecord first = DeviceRecord.newBuilder()
                .setDeviceId("d10")
                .setHomeId("h1")
                .setRatedWatts(4500)
                .setFeeder("f")
                .build();
        List<DeviceRecord> records =
                List.of(first, first.toBuilder().setDeviceId("d11").build());
        ByteString stored = ByteString.fromHex("229423010001660003643130000268310002013102" + "00");

        assertThat(encodeRecords(records)).isEqualTo(stored);
        assertThat(PackedRecords.decodeRecords(stored)).isEqualTo(records);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0294", "200500000000", "8080010100000000", "004001610000", "00ff000000"})
    void refusesMalformedInput(String hex) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> PackedRecords.decodeRecords(ByteString.fromHex(hex)))
                .withMessageContaining("position=0");
    }

    private static ByteString encodeRecords(List<DeviceRecord> records) {
        var encoder = new PackedRecords.Encoder();
        records.forEach(encoder::addRecord);
        return encoder.toByteString();
    }

    private static DeviceRecord createRandomRecord(Random random) {
        DeviceRecord.Builder record = DeviceRecord.newBuilder();
        for (var field : DeviceRecord.getDescriptor().getFields()) {
            record.setField(
                    field,
                    switch (field.getJavaType()) {
                        case STRING -> NAMES.get(random.nextInt(NAMES.size()));
                        case BOOLEAN -> random.nextBoolean();
                        default -> random.nextBoolean() ? random.nextInt(2) : random.nextInt();
                    });
        }
        return record.build();
    }
}
