package io.gridshed.simulator.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.files.format.InvalidInputException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFilesTest {
    private static final LoggedCommand COMMAND = new LoggedCommand(2, 7, "peak, \"hot\"", true, 900, "ab12");

    @TempDir
    Path directory;

    @Test
    void writesTheDocumentedDeviceLogColumns() throws IOException {
        writeLog(
                HistoryWriter.createWriter(directory),
                List.of(
                        new DeviceLogRow(10, "d1", DeviceLogKind.TRANSMITTED, COMMAND, 5),
                        new DeviceLogRow(11, "d1", DeviceLogKind.LINK_DOWN, null, 0)));

        try (var input = HistoryStreams.openFile(directory.resolve("device-log-0.csv.gz"))) {
            assertThat(new String(input.readAllBytes(), StandardCharsets.UTF_8).lines())
                    .containsExactly(
                            "time_us,device_id,kind,epoch,index,event_id,action,expires_at_us,content_hash,"
                                    + "request_sent_us,lag_us,release_hash",
                            "10,d1,transmitted,2,7,\"peak, \"\"hot\"\"\",curtail,900,ab12,5,,",
                            "11,d1,link_down,,,,,,,,,");
        }
    }

    @Test
    void readsTheRowsOfAllShardsInOrder() throws IOException {
        List<DeviceLogRow> rows = IntStream.range(1, 10_000)
                .mapToObj(time -> new DeviceLogRow(time, "d" + time, DeviceLogKind.APPLIED, COMMAND, time % 2))
                .toList();
        writeLog(HistoryWriter.createForShard(directory, 0), rows.subList(0, 5000));
        writeLog(HistoryWriter.createForShard(directory, 1), rows.subList(5000, rows.size()));

        List<DeviceLogRow> readRows = new ArrayList<>();
        new HistoryReader(directory).forEachRow(HistoryTables.DEVICE_LOG, readRows::add);

        assertThat(readRows).isEqualTo(rows);
    }

    @Test
    void refusesATruncatedLog() throws IOException {
        writeLog(
                HistoryWriter.createWriter(directory),
                List.of(new DeviceLogRow(1, "d1", DeviceLogKind.REBOOTED, null, 0)));
        Path file = directory.resolve("device-log-0.csv.gz");
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 12));

        assertThatThrownBy(() -> new HistoryReader(directory).forEachRow(HistoryTables.DEVICE_LOG, _ -> {}))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("device-log-0.csv.gz");
    }

    @Test
    void neverOverwritesAFile() throws IOException {
        writeLog(HistoryWriter.createWriter(directory), List.of());

        assertThatThrownBy(() -> writeLog(HistoryWriter.createWriter(directory), List.of()))
                .isInstanceOf(FileAlreadyExistsException.class);
    }

    @Test
    void namesTheLineOfAMalformedRecordAndAnUnknownVersion() throws IOException {
        Files.writeString(directory.resolve("operator.jsonl"), "\n{\"sent_us\": \"soon\"}\n");
        Files.writeString(directory.resolve("run.jsonl"), "{\"format_version\": 99}\n");
        var reader = new HistoryReader(directory);

        assertThatThrownBy(() -> reader.readRecords(HistoryFile.OPERATOR))
                .hasMessageContaining("operator.jsonl, line 2: sent_us");
        assertThatThrownBy(reader::readRun).hasMessageContaining("format_version=99");
    }

    private static void writeLog(HistoryWriter history, List<DeviceLogRow> rows) throws IOException {
        try (history;
                var log = history.createTable(HistoryTables.DEVICE_LOG, 0)) {
            rows.forEach(log::addRow);
        }
    }
}
