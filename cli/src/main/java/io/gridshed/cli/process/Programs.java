package io.gridshed.cli.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Runs programs of the operating system. */
public final class Programs {
    private Programs() {}

    /** Returns when {@code command} has succeeded, and otherwise throws {@link UncheckedIOException} with its output. */
    public static void runProgram(List<String> command) {
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            if (process.onExit().join().exitValue() != 0) {
                throw new IOException("it exited with status %d: %s".formatted(process.exitValue(), output.strip()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot run " + command.getFirst() + ": " + e.getMessage(), e);
        }
    }
}
