package io.gridshed.cli.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.Resources;
import io.gridshed.api.format.Mappers;
import io.gridshed.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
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
        var output = new StringWriter();

        int exitStatus = Main.createCommandLine()
                .setOut(new PrintWriter(output, true))
                .setErr(new PrintWriter(output, true))
                .execute("scenario", "run", scenarioFile.toString(), "--output", outputDirectory.toString());

        assertThat(exitStatus).as("%s", output).isZero();
        assertThat(output.toString()).containsPattern("cut_server_power \\[center-\\d, north-\\d]");
        JsonNode report =
                Mappers.JSON.readTree(outputDirectory.resolve("report.json").toFile());
        assertThat(report.at("/steps/0/selected_count").asInt())
                .as("%s", output)
                .isBetween(500, 700);
        assertThat(report.at("/steps/1/not_released_count").asInt(-1)).isZero();
        assertThat(report.at("/events/0/commanded_without_result_row_count").asInt(-1))
                .isZero();
        assertThat(report.at("/events/0/verified_shed_kwh").asDouble())
                .as("%s", output)
                .isPositive()
                .isCloseTo(report.at("/events/0/true_shed_kwh").asDouble(), withinPercentage(15));
        assertThat(ProcessHandle.current().children())
                .noneMatch(child -> child.info().commandLine().orElse("").contains(outputDirectory.toString()));
    }
}
