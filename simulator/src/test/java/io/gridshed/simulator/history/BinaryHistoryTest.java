package io.gridshed.simulator.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.files.format.InvalidInputException;
import io.gridshed.settlement.verification.IntervalRange;
import io.gridshed.simulator.check.MemoryHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BinaryHistoryTest {
    private static final int DEVICE_COUNT = 6000;
    private static final int PARTITION_COUNT = 2;
    private static final long START_MICROS = 1_800_000_000_000_000L;

    private final MemoryHistory expected =
            new MemoryHistory(new RunRecord(RunRecord.FORMAT_VERSION, "test", 1, DEVICE_COUNT, START_MICROS, 10, 60));

    @TempDir
    Path directory;

    @BeforeEach
    void writeHistory() throws IOException {
        var random = new SplittableRandom(1);
        List<String> addedIds = new ArrayList<>();
        List<String> releasedIds = new ArrayList<>();
        try (var history = HistoryWriter.createWriter(directory);
                var deviceRows = history.createDeviceRows(0);
                var serverRows = history.createServerRows(0)) {
            history.appendRecord(HistoryFile.RUN, expected.readRun());
            for (int device = 0; device < DEVICE_COUNT; device++) {
                int partition = device * PARTITION_COUNT / DEVICE_COUNT;
                addDeviceRows(deviceRows.getPartition(partition), device, random);
                addResultRow(serverRows.getPartition(partition), device, random);
                boolean isAdded = random.nextBoolean();
                serverRows.getPartition(partition).addRoundDevice(0, device, isAdded);
                (isAdded ? addedIds : releasedIds).add(DeviceIds.formatId(device));
            }
            var round = new RoundRecord("E1", "north", 1, 1, 1, 10, START_MICROS, addedIds, releasedIds);
            history.appendRecord(HistoryFile.ROUND_SUMMARIES, round.withDevices(List.of(), List.of()));
            expected.appendRecord(HistoryFile.ROUNDS, round);
        }
    }

    @Test
    void readsEveryRowAsItWasWritten() {
        assertHasExpectedRows(new HistoryReader(directory));
    }

    @Test
    void givesEachPartitionItsOwnDevices() {
        List<HistorySource> partitions = new HistoryReader(directory).listPartitions();

        assertThat(partitions).hasSize(PARTITION_COUNT).allSatisfy(partition -> {
            List<String> deviceIds = readRows(partition, HistoryTables.DEVICES).stream()
                    .map(DeviceRow::deviceId)
                    .toList();
            RoundRecord round = partition.readRecords(HistoryFile.ROUNDS).getFirst();
            assertThat(deviceIds).hasSize(DEVICE_COUNT / PARTITION_COUNT);
            assertThat(partition.readRecords(HistoryFile.RESULT_ROWS))
                    .map(ResultRowRecord::deviceId)
                    .isEqualTo(deviceIds);
            assertThat(Stream.concat(round.addedDeviceIds().stream(), round.releasedDeviceIds().stream())
                            .sorted())
                    .isEqualTo(deviceIds);
            assertThat(round.addedCount())
                    .isEqualTo(
                            expected.readRecords(HistoryFile.ROUNDS).getFirst().addedCount());
        });
    }

    @Test
    void exportsATextHistoryWithTheSameRowsOnce() throws IOException {
        assertThat(HistoryExporter.exportHistory(directory)).isTrue();
        assertThat(HistoryExporter.exportHistory(directory)).isFalse();
        for (String name : List.of("device-rows-0.bin", "server-rows-for0.bin", "round-summaries.jsonl.gz")) {
            Files.delete(directory.resolve(name));
        }

        assertThat(directory.resolve("device-log-0.csv.gz")).exists();
        assertHasExpectedRows(new HistoryReader(directory));
    }

    @Test
    void refusesEveryTruncatedOrAlteredFile() throws IOException {
        Path file = directory.resolve("device-rows-0.bin");
        byte[] original = Files.readAllBytes(file);
        BlockFile.Block block = BlockFile.listBlocks(file).getFirst();
        List<byte[]> damagedContents = new ArrayList<>();
        for (int length : List.of(0, (int) block.offset() + block.length(), original.length - 1)) {
            damagedContents.add(Arrays.copyOf(original, length));
        }
        for (int offset : List.of(0, 8, 15, 19, 23, (int) block.offset() + block.length() / 2)) {
            damagedContents.add(original.clone());
            damagedContents.getLast()[offset] ^= 1;
        }

        for (byte[] content : damagedContents) {
            Files.write(file, content);
            assertThatThrownBy(() -> assertHasExpectedRows(new HistoryReader(directory)))
                    .isInstanceOf(InvalidInputException.class)
                    .hasMessageContaining("device-rows-0.bin");
        }
    }

    @Test
    void refusesAHistoryWithoutTheDevicesOfItsRounds() throws IOException {
        Files.delete(directory.resolve("server-rows-for0.bin"));

        assertThatThrownBy(new HistoryReader(directory)::listPartitions).hasMessageContaining("server-rows");
    }

    private void addDeviceRows(PartitionWriter rows, int device, RandomGenerator random) {
        String id = DeviceIds.formatId(device);
        var deviceRow = new DeviceRow(
                id, "north", "Straße, 1", "battery", device % 2 == 0, device % 3 == 0, "cable", "s1", "coap", "");
        rows.addDevice(deviceRow);
        expected.appendRow(HistoryTables.DEVICES, deviceRow);
        long timeMicros = START_MICROS + random.nextInt();
        for (DeviceLogKind kind : DeviceLogKind.values()) {
            int index = random.nextInt(200);
            LoggedCommand command = index == 0
                    ? null
                    : new LoggedCommand(
                            2,
                            index,
                            "E1",
                            index % 2 == 0,
                            index % 3 * START_MICROS,
                            "h" + index / 2,
                            index % 5 == 0 ? "token" : "");
            var row = new DeviceLogRow(
                    timeMicros, id, kind, command, drawOptionalTime(timeMicros, random), random.nextInt(9000));
            rows.addLogRow(timeMicros, device, kind, command, row.requestSentMicros(), row.lagMicros());
            expected.appendRow(HistoryTables.DEVICE_LOG, row);
        }
        var readings = new AcknowledgedReadingsRow(timeMicros, id, 1_800_000_000, 60, 1 + device, random.nextInt());
        rows.addAcknowledgedReadings(timeMicros, device, 1_800_000_000, 60, 1 + device, readings.energyWattHours());
        expected.appendRow(HistoryTables.ACKNOWLEDGED_READINGS, readings);
        var table = device % 2 == 0 ? HistoryTables.RECONNECTS : HistoryTables.OUTAGE_RETURNS;
        var reconnect = new ReconnectRow(
                id,
                START_MICROS,
                timeMicros,
                drawOptionalTime(timeMicros, random),
                device,
                drawOptionalTime(timeMicros, random),
                drawOptionalTime(timeMicros, random));
        rows.addReconnect(table, reconnect);
        expected.appendRow(table, reconnect);
    }

    /** The first row is longer than a block. */
    private void addResultRow(PartitionWriter rows, int device, RandomGenerator random) {
        int listLength = device == 0 ? 5000 : device % 3;
        var row = device % 7 == 1
                ? new ResultRowRecord(
                        "E1", "north", 1, DeviceIds.formatId(device), null, null, null, 0, true, null, null)
                : new ResultRowRecord(
                        "E1",
                        "north",
                        2,
                        DeviceIds.formatId(device),
                        random.nextGaussian(),
                        random.nextLong(),
                        device,
                        3,
                        false,
                        IntStream.range(0, listLength)
                                .mapToObj(index -> new IntervalRange(2 * index, 2 * index + 1))
                                .toList(),
                        IntStream.range(0, listLength)
                                .boxed()
                                .collect(Collectors.toMap(index -> index, _ -> random.nextDouble())));
        rows.addResultRow(row);
        expected.appendRecord(HistoryFile.RESULT_ROWS, row);
    }

    private static long drawOptionalTime(long originMicros, RandomGenerator random) {
        return random.nextBoolean() ? 0 : originMicros + random.nextInt(-2, 3) * 1000L;
    }

    /** The order among different partitions is not specified. */
    private void assertHasExpectedRows(HistorySource history) {
        for (HistoryTable<?> table : List.of(
                HistoryTables.DEVICES,
                HistoryTables.DEVICE_LOG,
                HistoryTables.ACKNOWLEDGED_READINGS,
                HistoryTables.RECONNECTS,
                HistoryTables.OUTAGE_RETURNS)) {
            assertThat(groupByDevice(readRows(history, table))).isEqualTo(groupByDevice(readRows(expected, table)));
        }
        assertThat(groupByDevice(history.readRecords(HistoryFile.RESULT_ROWS)))
                .isEqualTo(groupByDevice(expected.readRecords(HistoryFile.RESULT_ROWS)));
        assertThat(history.readRecords(HistoryFile.ROUNDS)).isEqualTo(expected.readRecords(HistoryFile.ROUNDS));
    }

    private static Map<String, List<Object>> groupByDevice(List<?> rows) {
        return rows.stream().map(Object.class::cast).collect(Collectors.groupingBy(SplitHistory::getDeviceId));
    }

    private static <T> List<T> readRows(HistorySource history, HistoryTable<T> table) {
        List<T> rows = new ArrayList<>();
        history.forEachRow(table, rows::add);
        return rows;
    }
}
