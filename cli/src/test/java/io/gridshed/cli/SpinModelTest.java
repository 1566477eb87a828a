package io.gridshed.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks the models in {@code model/} exhaustively, and each of their injected bugs. It needs Spin and gcc. */
class SpinModelTest {
    static final List<String> MODELS = List.of(
            "archive.pml",
            "commands.pml",
            "connector.pml",
            "ledger.pml",
            "membership.pml",
            "observations.pml",
            "ownership.pml",
            "ownership_periods.pml",
            "periods.pml",
            "release_token.pml",
            "restart.pml",
            "restart_five_voters.pml",
            "selection.pml",
            "upgrade.pml",
            "vendor.pml");

    private static final Path MODEL_DIRECTORY = Path.of("..", "model").toAbsolutePath();
    private static final Pattern BUG_DECLARATION = Pattern.compile("#ifdef (BUG_\\w+)(?: /\\* (\\w+) \\*/)?");

    @TempDir
    Path directory;

    @ParameterizedTest
    @FieldSource("MODELS")
    @Execution(ExecutionMode.CONCURRENT)
    void findsNoViolationInCompleteSearch(String model) throws Exception {
        assertThat(runVerifier(model, "-O1", "-DNO_BUG"))
                .contains("errors: 0")
                .doesNotContain("Search not completed", "max search depth too small");
    }

    @ParameterizedTest(name = "{0} with {1} violates {2}")
    @MethodSource("listInjectedBugs")
    @Execution(ExecutionMode.CONCURRENT)
    void findsInjectedBug(String model, String bug, String expectedProperty) throws Exception {
        assertThat(runVerifier(model, "-O0", "-D" + bug)).contains("assertion violated " + expectedProperty + " ");
    }

    static List<Arguments> listInjectedBugs() throws IOException {
        List<Arguments> bugs = new ArrayList<>();
        for (String model : MODELS) {
            BUG_DECLARATION
                    .matcher(Files.readString(MODEL_DIRECTORY.resolve(model)))
                    .results()
                    .forEach(match -> bugs.add(Arguments.of(model, match.group(1), match.group(2))));
        }
        return bugs;
    }

    private String runVerifier(String model, String optimization, String definition) throws Exception {
        runCommand("spin", definition, "-a", MODEL_DIRECTORY.resolve(model).toString());
        runCommand("gcc", optimization, "-w", "-DSAFETY", "-o", "pan", "pan.c");
        return runCommand(directory.resolve("pan").toString(), "-w22");
    }

    private String runCommand(String... command) throws IOException, InterruptedException {
        Path outputFile = directory.resolve("output.txt");
        Process process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        try {
            assertThat(process.waitFor(5, TimeUnit.MINUTES))
                    .as("%s finished", List.of(command))
                    .isTrue();
        } finally {
            process.destroyForcibly();
        }
        String output = Files.readString(outputFile);
        assertThat(process.exitValue())
                .as("exit status of %s with output:%n%s", List.of(command), output)
                .isZero();
        return output;
    }
}
