package io.gridshed.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NativeLibraryTest {
    /** A test cannot mount a noexec directory, so an empty library file makes {@code dlopen} fail. */
    @Test
    void namesTheRemedyBeforeANodeStarts(@TempDir Path directory) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-DZstdNativePath=" + Files.createFile(directory.resolve("empty.so")),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Main.class.getName(),
                        "server",
                        "--config=" + directory.resolve("cluster.yaml"),
                        "--node=north-1")
                .redirectErrorStream(true)
                .start();

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
                .contains("noexec", "-Djava.io.tmpdir=DIRECTORY")
                .doesNotContain("\tat ");
        assertThat(process.waitFor()).isEqualTo(1);
    }
}
