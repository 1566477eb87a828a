package io.gridshed.cli.interoperability;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.gridshed.cli.operator.InProcessCluster;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.awaitility.core.ConditionTimeoutException;

/** A process whose standard output and standard error go to one file. */
final class ChildProcess implements Closeable {
    private final Path outputFile;
    private final Process process;

    ChildProcess(Path outputDirectory, List<String> command) throws IOException {
        outputFile = Files.createTempFile(outputDirectory, "output", ".txt");
        process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
    }

    static void runCommand(Path outputDirectory, List<String> command) throws IOException, InterruptedException {
        try (var child = new ChildProcess(outputDirectory, command)) {
            assertThat(child.process.waitFor(InProcessCluster.TIMEOUT))
                    .as("%s has exited", command)
                    .isTrue();
            assertThat(child.process.exitValue())
                    .as("%s: %s", command, Files.readString(child.outputFile))
                    .isZero();
        }
    }

    Optional<MatchResult> findOutput(String regex) throws IOException {
        String output = Files.readString(outputFile);
        assertThat(process.isAlive())
                .as("the process is running; its output: %s", output)
                .isTrue();
        return Pattern.compile(regex).matcher(output).results().findFirst();
    }

    MatchResult awaitOutput(String regex) throws IOException {
        try {
            return await().atMost(InProcessCluster.TIMEOUT)
                    .until(() -> findOutput(regex), Optional::isPresent)
                    .orElseThrow();
        } catch (ConditionTimeoutException e) {
            throw new AssertionError("No match of '" + regex + "' in: " + Files.readString(outputFile), e);
        }
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
