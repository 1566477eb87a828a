package io.gridshed.registry.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import io.gridshed.proto.cell.DeviceRecord;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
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
    void aTableAppendsAndPacksEveryFieldOfTheNewDevices() {
        var random = new Random(2);
        var table = new DeviceTable();
        Map<String, DeviceRecord> expected = new LinkedHashMap<>();
        for (int recordCount : List.of(0, 1, 20_000, 20_000)) {
            List<DeviceRecord> records = Stream.generate(() -> createRandomRecord(random).toBuilder()
                            .setDeviceId("d" + random.nextInt(100_000))
                            .setComfortMinimumTenths(random.nextInt(500))
                            .setComfortMaximumTenths(random.nextInt(1000))
                            .build())
                    .limit(recordCount)
                    .toList();
            List<DeviceRecord> expectedKnown = records.stream()
                    .filter(record -> expected.putIfAbsent(record.getDeviceId(), record) != null)
                    .toList();

            assertThat(table.addNewDevices(RecordColumns.copyOf(records), 0)).isEqualTo(expectedKnown);
        }
        table.publishDevices();
        var encoder = new PackedRecords.Encoder();
        IntStream.range(0, expected.size()).forEach(index -> encoder.addDevice(table, index));
        var registry = new DeviceTableView(() -> table);

        assertThat(IntStream.range(0, expected.size())
                        .mapToObj(registry::getDeviceRecord)
                        .toList())
                .isEqualTo(List.copyOf(expected.values()))
                .isEqualTo(PackedRecords.decodeRecords(encoder.toByteString()));
        for (DeviceField field : List.of(DeviceField.HOME, DeviceField.FEEDER)) {
            assertThat(table.findDevicesByName(field, List.of("d1")).toArray())
                    .isNotEmpty()
                    .isEqualTo(table.findOwnedDevices(
                                    index -> table.getName(field, index).equals("d1"))
                            .toArray());
        }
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
                        case MESSAGE ->
                            Stream.generate(() -> VendorGroups.createGroup(
                                            NAMES.get(random.nextInt(NAMES.size())),
                                            NAMES.get(random.nextInt(NAMES.size()))))
                                    .limit(random.nextInt(4))
                                    .toList();
                        default -> random.nextBoolean() ? random.nextInt(2) : random.nextInt();
                    });
        }
        return record.build();
    }
}
