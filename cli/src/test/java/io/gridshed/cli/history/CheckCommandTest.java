package io.gridshed.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cli.Main;
import io.gridshed.files.format.Mappers;
import io.gridshed.simulator.history.DeviceLogKind;
import io.gridshed.simulator.history.DeviceLogRow;
import io.gridshed.simulator.history.DeviceRow;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.HistoryTables;
import io.gridshed.simulator.history.HistoryWriter;
import io.gridshed.simulator.history.LoggedCommand;
import io.gridshed.simulator.history.RunRecord;
import io.gridshed.simulator.history.SimulatorRecord;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckCommandTest {
    private final StringWriter output = new StringWriter();
    private final StringWriter errors = new StringWriter();

    private int shardCount;
    private List<String> promises = List.of("P1");

    @TempDir
    private Path directory;

    @Test
    void succeedsAndSaysWhichPromisesTheHistoryDidNotTest() throws IOException {
        writeHistory(1, 2);

        assertThat(runCommand("history", "check", directory.toString())).isZero();
        assertThat(output.toString()).containsPattern("P1 +kept +4 +0").containsPattern("P9 +untested");
    }

    @Test
    void failsAndCountsTheViolationsOfAllFiles() throws IOException {
        writeHistory(2, 1);

        assertThat(runCommand("history", "check", "--json", directory.toString()))
                .isEqualTo(1);
        assertThat(Mappers.JSON
                        .readTree(output.toString())
                        .at("/promises/0/violation_count")
                        .asInt())
                .isEqualTo(2);
    }

    @Test
    void failsIfAClaimedPromiseIsUntested() throws IOException {
        promises = List.of("P1", "P9");
        writeHistory(1, 2);

        assertThat(runCommand("history", "check", directory.toString())).isEqualTo(1);
        assertThat(output.toString()).containsPattern("P9 +UNTESTED");
    }

    @Test
    void refusesHistoryWithoutEveryShardAndDeviceLog() throws IOException {
        shardCount = 2;
        writeHistory(1, 2);
        var shard = new SimulatorRecord(10, 1, 1, 10, 1, 0, 0, 0, 0, 0, 0, 0, 0, 1);
        for (int index = 0; index < shardCount; index++) {
            try (var history = HistoryWriter.createForShard(directory, index)) {
                history.appendRecord(HistoryFile.SIMULATOR, shard);
            }
            assertThat(runCommand("history", "check", directory.toString())).isEqualTo(2);
        }

        assertThat(errors.toString())
                .contains("1 finished shards and 2 of their 2", "2 finished shards and 2 of their 4");
    }

    @Test
    void refusesTruncatedLog() throws IOException {
        writeHistory(1, 2);
        Path log = directory.resolve("device-log-1.csv.gz");
        Files.write(log, Arrays.copyOf(Files.readAllBytes(log), (int) Files.size(log) - 12));

        assertThat(runCommand("history", "check", directory.toString())).isEqualTo(2);
        assertThat(errors.toString()).contains("device-log-1.csv.gz");
    }

    @Test
    void refusesDirectoryWithoutHistory() {
        assertThat(runCommand("history", "check", directory.toString())).isEqualTo(2);
    }

    /** Writes two devices, each in its own file, that apply releases with the given indexes. */
    private void writeHistory(long... indexes) throws IOException {
        try (var history = HistoryWriter.createWriter(directory);
                var devices = history.createDeviceTable()) {
            history.appendRecord(
                    HistoryFile.RUN,
                    new RunRecord(RunRecord.FORMAT_VERSION, "test", 1, 2, 0, 10, 60, shardCount, promises, List.of()));
            for (int device = 0; device < 2; device++) {
                devices.addRow(new DeviceRow("d" + device, "north", "f1", "thermostat", false, false));
                try (var log = history.createTable(HistoryTables.DEVICE_LOG, device)) {
                    for (long index : indexes) {
                        var release = new LoggedCommand(1, index, "", false, 0, "hash" + index);
                        log.addRow(new DeviceLogRow(5, "d" + device, DeviceLogKind.APPLIED, release, 0));
                    }
                }
            }
        }
    }

    private int runCommand(String... arguments) {
        return Main.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errors))
                .execute(arguments);
    }
}
