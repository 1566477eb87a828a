package io.gridshed.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.ObjectArrays;
import io.gridshed.cli.Main;
import io.gridshed.cli.bench.CpuSeries;
import io.gridshed.files.format.Mappers;
import io.gridshed.simulator.report.Report;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class BenchBrokersTest {
    private final StringWriter output = new StringWriter();

    @Test
    @EnabledOnOs(OS.LINUX)
    void measuresMosquittoAndStopsIt(@TempDir Path directory) {
        int exitStatus = runCommand("mosquitto", "--device-count=8", "--repeat-count=1", "--output=" + directory);

        assertThat(exitStatus).as("%s", output).isZero();
        assertThat(output.toString())
                .containsPattern("command_qos0_us +mosquitto +\\d")
                .containsPattern("reconnect_us +mosquitto +\\d")
                .containsPattern("resident_bytes_per_device +mosquitto +[1-9]");
        assertThat(ProcessHandle.current().children())
                .noneMatch(child -> child.info().commandLine().orElse("").contains(directory.toString()));
    }

    @Test
    void refusesAMissingBrokerBeforeAnyRun(@TempDir Path directory) {
        assertThat(runCommand("coap", "hivemq", "--output=" + directory)).isNotZero();

        assertThat(output.toString()).contains("needs --hivemq");
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void spacesTheStepsOfALargeFleet() throws IOException {
        assertThat(new Workload(15_000, true).createScenario().scenario().timeline())
                .hasSize(3 * 3 + 40);
        assertThat(new Workload(200_000, false).createScenario().scenario().timeline())
                .hasSize(3 * 3 + 20);
    }

    @Test
    void countsOnlyMeasuredCommandsThatWereConfirmedBeforeTheNextStep() {
        int startSeconds = Workload.COMMANDS.startSeconds();
        List<Report.Step> steps = List.of(
                createStep(startSeconds - 1, 0.5), createStep(startSeconds, 0.5), createStep(startSeconds + 1, 1.5));

        assertThat(new Workload(1000, false).countConfirmedCommands(steps)).isCloseTo(990 + 500, within(1e-6));
    }

    @Test
    void subtractsTheIdleCpuOfEachPhase() {
        var cpu = new CpuSeries();
        cpu.addSample(Workload.RECONNECTS.startSeconds(), 0);
        cpu.addSample(Workload.COMMANDS.startSeconds(), 30);
        cpu.addSample(Workload.COMMANDS.endSeconds(), 50);
        cpu.addSample(Workload.COMMANDS.endSeconds() + 100, 100);

        Map<Measure, Double> values = Workload.computeCpuMeasures(cpu, 0, 1e6, 100_000);

        assertThat(values.get(Measure.IDLE_CORES)).isCloseTo(0.5, within(1e-6));
        assertThat(values.get(Measure.COMMAND_GROSS_US)).isCloseTo(20, within(1e-6));
        assertThat(values.get(Measure.COMMAND_US)).isCloseTo(10, within(1e-6));
        assertThat(values.get(Measure.RECONNECT_US)).isCloseTo(200, within(1e-6));
    }

    @Test
    void comparesWithTheBestBrokerOfEachMeasure() {
        var table = new ComparisonTable();
        table.addRun("first", /* isBroker= */ true, Map.of(Measure.COMMAND_US, 60.0, Measure.COMMAND_QOS0_US, 50.0));
        table.addRun("second", /* isBroker= */ true, Map.of(Measure.COMMAND_US, 90.0, Measure.COMMAND_QOS0_US, 40.0));
        for (double micros : List.of(20.0, 50.0, 10.0)) {
            table.addRun("coap", /* isBroker= */ false, Map.of(Measure.COMMAND_US, micros));
        }

        table.printTable(new PrintWriter(output, true));

        assertThat(output.toString())
                .containsPattern("command_us +coap +20.0 +10.0 +50.0 +3.00")
                .containsPattern("command_qos0_us +coap +20.0 +10.0 +50.0 +2.00");
    }

    private int runCommand(String... arguments) {
        return Main.createCommandLine()
                .setOut(new PrintWriter(output, true))
                .setErr(new PrintWriter(output, true))
                .execute(ObjectArrays.concat("bench-brokers", arguments));
    }

    private static Report.Step createStep(int atSeconds, double tailSeconds) {
        return Mappers.JSON.convertValue(
                Map.of(
                        "at_s",
                        atSeconds,
                        "online_count",
                        1000,
                        "selected_count",
                        1000,
                        "response_s",
                        0.1,
                        "reach_p50_s",
                        0.2,
                        "reach_p95_s",
                        tailSeconds,
                        "reach_p99_s",
                        tailSeconds),
                Report.Step.class);
    }
}
