package io.gridshed.cli.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.Resources;
import io.gridshed.cli.Main;
import io.gridshed.files.format.Mappers;
import io.gridshed.simulator.check.HistoryChecker;
import io.gridshed.simulator.check.Promise;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.HistoryReader;
import io.gridshed.simulator.history.HistorySource;
import io.gridshed.simulator.history.HistoryTable;
import io.gridshed.simulator.history.ResultRecord;
import io.gridshed.simulator.history.ResultRowRecord;
import io.gridshed.simulator.history.RunRecord;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class ScenarioEndToEndTest {
    @Test
    void verifiesAnEventAfterBothLeadersLosePower(@TempDir Path outputDirectory) throws Exception {
        Path scenarioFile =
                Path.of(Resources.getResource(getClass(), "leader-loss.yaml").toURI());

        String output = runCommand("scenario", "run", scenarioFile.toString(), "--output", outputDirectory.toString());

        assertThat(output).containsPattern("cut_server_power \\[center-\\d, north-\\d]");
        JsonNode report =
                Mappers.JSON.readTree(outputDirectory.resolve("report.json").toFile());
        assertThat(report.at("/steps/0/selected_count").asInt())
                .as("%s", output)
                .isBetween(500, 700);
        assertThat(report.at("/steps/0/link_classes/home/selected_count"))
                .isEqualTo(report.at("/steps/0/selected_count"));
        assertThat(report.at("/nodes/north-4/peak_resident_bytes").asLong()).isGreaterThan(10_000_000);
        assertThat(report.at("/steps/1/not_released_count").asInt(-1)).isZero();
        assertThat(report.at("/events/0/commanded_without_result_row_count").asInt(-1))
                .isZero();
        assertThat(report.at("/events/0/verified_shed_kwh").asDouble())
                .as("%s", output)
                .isPositive()
                .isCloseTo(report.at("/events/0/true_shed_kwh").asDouble(), withinPercentage(15));
        assertThat(ProcessHandle.current().children())
                .noneMatch(child -> child.info().commandLine().orElse("").contains(outputDirectory.toString()));
        var history = new HistoryReader(outputDirectory);
        // Without it, the check of P5 cannot tell which request set an event's end.
        assertThat(history.readRecords(HistoryFile.OPERATOR).getFirst().requestedEndMicros())
                .isNotNull();
        checkThatAlteredResultsViolateP8(history);
    }

    @Test
    void demoRunsAndVerifiesAnEventAndLeavesNoProcess() {
        String output = runCommand(
                "demo",
                "--device-count=2000",
                "--set=cluster.nodes_per_region=1",
                "--set=cluster.center_nodes=1",
                "--set=fleet.region_fractions={north: 1}",
                "--set=telemetry.interval_s=2",
                "--set=duration_s=14",
                """
--set=timeline=
- {at_s: 0, action: submit_event, event_id: E1, target_mw: 6, end_at_s: 3600, retry_until_s: 8}
- {at_s: 8, action: cancel_event, event_id: E1, retry_until_s: 14}
- {at_s: 14, action: request_results, event_id: E1}""");

        assertThat(output).containsPattern("result +E1: verified ").containsPattern("history +0 violations");
        assertThat(ProcessHandle.current().children())
                .noneMatch(child -> child.info().commandLine().orElse("").contains("gridshed-demo-"));
    }

    /** Returns the output of a command that must succeed. */
    private static String runCommand(String... arguments) {
        var output = new StringWriter();
        int exitStatus = Main.createCommandLine()
                .setOut(new PrintWriter(output, true))
                .setErr(new PrintWriter(output, true))
                .execute(arguments);
        assertThat(exitStatus).as("%s", output).isZero();
        return output.toString();
    }

    /** Shows that the checker understands the manifests and rows that real servers publish. */
    private static void checkThatAlteredResultsViolateP8(HistoryReader history) {
        assertThat(findP8Violations(history, record -> {
                    if (record instanceof ResultRecord version
                            && version.manifest().path("signed") instanceof ObjectNode signed) {
                        signed.put("document", signed.path("document").asText().replace("provisional", "final"));
                    }
                    return true;
                }))
                .anyMatch(violation -> violation.contains("does not match its hash"));
        assertThat(findP8Violations(
                        history,
                        record -> !(record instanceof ResultRowRecord row
                                && row.deviceId().endsWith("0"))))
                .anyMatch(violation -> violation.contains("but its rows total"));
    }

    /** @param editRecord may modify a record, and returns whether to keep it */
    private static List<String> findP8Violations(HistoryReader history, Predicate<Object> editRecord) {
        var altered = new HistorySource() {
            @Override
            public RunRecord readRun() {
                return history.readRun();
            }

            @Override
            public <T> void forEachRecord(HistoryFile<T> file, Consumer<T> consumer) {
                history.readRecords(file).stream().filter(editRecord).forEach(consumer);
            }

            @Override
            public <T> void forEachRow(HistoryTable<T> table, Consumer<T> consumer) {
                history.forEachRow(table, consumer);
            }
        };
        return HistoryChecker.checkHistory(altered).getResult(Promise.P8).samples();
    }
}
