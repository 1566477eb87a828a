package io.gridshed.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cli.operator.InProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TutorialTest {
    @Test
    void runsEveryCommandInAnEmptyDirectory(@TempDir Path directory, @TempDir Path tools)
            throws IOException, InterruptedException {
        Path launcher = Files.writeString(
                tools.resolve("gridshed"),
                "#!/bin/bash\nsource '%s'\nrun_cli '%s' '' '' \"$@\"\n"
                        .formatted(
                                Path.of("src/main/distribution/bin/java-runtime.sh")
                                        .toAbsolutePath(),
                                System.getProperty("java.class.path")));
        Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
        String script = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(Path.of("../docs/tutorial.md")))
                .results()
                .map(block -> block.group(1))
                .collect(Collectors.joining());
        Path outputFile = tools.resolve("output.txt");
        var builder = new ProcessBuilder("bash", "-e", "-o", "pipefail", "-c", script)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile());
        builder.environment().put("PATH", tools + ":" + System.getenv("PATH"));
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment().put("GRIDSHED_JAVA_OPTIONS", "-Xms64m -Xmx1g");

        Process shell = builder.start();
        try {
            boolean hasExited = shell.waitFor(15, TimeUnit.MINUTES);

            String output = Files.readString(outputFile);
            assertThat(hasExited && shell.exitValue() == 0).as(output).isTrue();
            assertThat(Files.readAllLines(directory.resolve("billing.csv")))
                    .as(output)
                    .hasSizeGreaterThan(20)
                    .noneMatch(line -> line.contains(",h7,"));
            assertThat(output).containsPattern("has earned \\$26\\.\\d\\d");
        } finally {
            shell.descendants().forEach(ProcessHandle::destroyForcibly);
            shell.destroyForcibly();
            InProcessCluster.runOffline("cluster down --data-dir", directory.resolve("gridshed-data"));
        }
    }
}
