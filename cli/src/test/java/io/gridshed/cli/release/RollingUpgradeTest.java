package io.gridshed.cli.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.Resources;
import io.gridshed.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The short form of {@code fault-tests/rolling_upgrade.py}, with real processes of the previous release. */
@EnabledOnOs(OS.LINUX)
class RollingUpgradeTest {
    private static final int MISSING_COMMIT_STATUS = 3;

    @Test
    void upgradesGoesBackAndFinalizesDuringEvents(@TempDir Path outputDirectory) throws Exception {
        Path scenarioFile = Path.of(
                Resources.getResource(getClass(), "rolling-upgrade.yaml").toURI());
        var output = new StringWriter();

        int exitStatus = Main.createCommandLine()
                .setOut(new PrintWriter(output, true))
                .setErr(new PrintWriter(output, true))
                .execute(
                        "scenario",
                        "run",
                        scenarioFile.toString(),
                        "--output=" + outputDirectory,
                        "--previous-release=" + buildPreviousRelease());

        assertThat(exitStatus).as("%s", output).isZero();
        assertThat(output.toString())
                .contains(
                        "restart_server [north-1] previous",
                        "members=[center-3, north-3, ocpp-north-1, ocpp-north-2] run an earlier release",
                        "members=[ocpp-north-1, ocpp-north-2] run an earlier release",
                        "finalize_upgrade {center=7, north=7}",
                        "north/control has 3 equal replicas")
                .containsPattern("result +stepped: verified ")
                .containsPattern("history +0 violations");
    }

    private static String buildPreviousRelease() throws IOException, InterruptedException {
        Process build = new ProcessBuilder("src/test/fixtures/build-previous-release.sh")
                .redirectErrorStream(true)
                .start();
        String output = new String(build.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assumeTrue(build.waitFor() != MISSING_COMMIT_STATUS, output);
        assertThat(build.exitValue()).as(output).isZero();
        return output.lines().toList().getLast();
    }
}
