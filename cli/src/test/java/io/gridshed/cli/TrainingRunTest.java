package io.gridshed.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A server trains its AOT cache in the background and starts without one, so no other test detects a failed training. */
class TrainingRunTest {
    @Test
    void completesTheWorkload(@TempDir Path directory) throws IOException, InterruptedException {
        Path logFile = directory.resolve("training.log");
        Path clusterDirectory = directory.resolve("cluster");
        Process process = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-XX:TieredStopAtLevel=1",
                        "-Xmx768m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        TrainingRun.class.getName(),
                        clusterDirectory.toString())
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        try {
            boolean hasExited = process.waitFor(Duration.ofMinutes(6));

            String log = Files.readString(logFile);
            assertThat(hasExited).as(log).isTrue();
            assertThat(process.exitValue()).as(log).isZero();
            assertThat(clusterDirectory.resolve("backup")).exists();
        } finally {
            process.destroyForcibly().waitFor();
        }
    }
}
