package io.gridshed.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutputFailureTest {
    @ParameterizedTest
    @CsvSource({"export, 1", "exempt, 3"})
    @EnabledOnOs(OS.LINUX)
    void failsIfStandardOutputIsOnAFullDisk(String subcommand, int expectedStatus)
            throws IOException, InterruptedException {
        Process command = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Main.class.getName(),
                        "device",
                        subcommand,
                        "--help")
                .redirectOutput(new File("/dev/full"))
                .start();

        assertThat(command.getErrorStream()).asString(UTF_8).contains("cannot write to standard output");
        assertThat(command.waitFor()).isEqualTo(expectedStatus);
    }
}
