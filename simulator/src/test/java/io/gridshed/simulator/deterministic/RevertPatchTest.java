package io.gridshed.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RevertPatchTest {
    private static final Path ROOT = Path.of("..").toAbsolutePath();
    private static final String TARGET_PREFIX = "+++ b/";

    static List<Path> listPatches() throws IOException {
        try (Stream<Path> files = Files.list(ROOT.resolve("simulator/reverts"))) {
            return files.filter(file -> file.toString().endsWith(".patch")).toList();
        }
    }

    @ParameterizedTest
    @MethodSource("listPatches")
    void appliesToACopyOfItsSources(Path patch, @TempDir Path directory) throws IOException, InterruptedException {
        for (String line : Files.readAllLines(patch)) {
            if (line.startsWith(TARGET_PREFIX)) {
                Path source = Path.of(line.substring(TARGET_PREFIX.length()));
                Files.createDirectories(directory.resolve(source).getParent());
                Files.copy(ROOT.resolve(source), directory.resolve(source));
            }
        }

        Process git = new ProcessBuilder("git", "apply", "--unidiff-zero", "--whitespace=nowarn", patch.toString())
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();

        assertThat(git.getInputStream()).hasContent("");
        assertThat(git.waitFor()).isZero();
    }
}
