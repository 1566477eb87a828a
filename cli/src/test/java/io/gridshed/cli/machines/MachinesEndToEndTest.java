package io.gridshed.cli.machines;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.Resources;
import io.gridshed.cli.Main;
import io.gridshed.files.format.Mappers;
import io.gridshed.simulator.fault.ServerStep;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.HistoryReader;
import io.gridshed.simulator.history.ServerFaultRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs a scenario on six machines, each a network namespace. */
class MachinesEndToEndTest {
    private static final String COORDINATOR = "192.0.2.5";

    @TempDir
    Path directory;

    @Test
    @Timeout(600)
    void checksEachMachinesDevicesAgainstTheFaultsOfTheOthers() throws Exception {
        assumeTrue(
                canRunCommand("unshare --map-root-user --net --mount-proc --pid --fork nft list tables"),
                "This user can create no network namespace");
        Path launcher = Files.writeString(directory.resolve("gridshed"), """
                #!/bin/sh
                exec "$JAVA" --enable-native-access=ALL-UNNAMED -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -Xmx512m %s "$@"
                """.formatted(Main.class.getName()));
        Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
        Path log = directory.resolve("coordinator.log");
        // SeaweedFS names its Unix sockets after its ports, and namespaces share them.
        String basePort = Long.toString(2000 + ProcessHandle.current().pid() % 1000 * 10);
        var builder = new ProcessBuilder(
                        "bash",
                        "../benchmarks/rehearse_machines.sh",
                        launcher.toString(),
                        directory.toString(),
                        "4",
                        "2",
                        Path.of(Resources.getResource(getClass(), "machine-faults.yaml")
                                        .toURI())
                                .toString(),
                        "--base-port",
                        basePort)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
        builder.environment()
                .put(
                        "JAVA",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString());
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        builder.environment().put("GRIDSHED_SERVER_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1");

        Process process = builder.start();
        try {
            int exitStatus = process.waitFor();
            assertThat(exitStatus).as(Files.readString(log)).isZero();
        } finally {
            process.destroyForcibly();
        }

        Path output = directory.resolve(COORDINATOR).resolve("output");
        JsonNode report = Mappers.JSON.readTree(output.resolve("report.json").toFile());
        assertThat(report.path("device_count").asInt()).isEqualTo(2000);
        assertThat(report.path("simulators")).hasSize(2);
        assertThat(report.at("/steps/0/selected_count").asInt()).isGreaterThan(500);
        assertThat(report.at("/events/0/commanded_without_result_row_count").asInt(-1))
                .isZero();
        assertThat(output.resolve("check.txt"))
                .content()
                .containsPattern("P4 +kept")
                .containsPattern("P7 +kept")
                .containsPattern("P10 +kept");
        assertThat(new HistoryReader(output).readRecords(HistoryFile.SERVER_FAULTS))
                .map(ServerFaultRecord::action)
                .containsOnlyOnce(ServerStep.CUT_POWER, ServerStep.RESTART)
                .contains(ServerStep.PARTITION_LINK, ServerStep.HEAL_LINK);
        assertThat(output.resolve("time.md"))
                .content()
                .containsPattern("Servers \\| 4 \\| [1-9]")
                .containsPattern("cancel_event E1 \\| [0-9]{3} \\|( [0-9.]+ \\|){4} 2 \\|")
                .contains("request_results E1 | Fleet");
    }

    private static boolean canRunCommand(String command) throws IOException, InterruptedException {
        return new ProcessBuilder("sh", "-c", "PATH=$PATH:/usr/sbin " + command)
                        .inheritIO()
                        .start()
                        .waitFor()
                == 0;
    }
}
