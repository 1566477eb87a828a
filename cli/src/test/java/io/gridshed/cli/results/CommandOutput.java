package io.gridshed.cli.results;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.gridshed.cli.Main;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What one run of the {@code gridshed} command in this process printed. */
public record CommandOutput(int exitStatus, String out, String err) {
    public static CommandOutput runCommand(Object... arguments) {
        PrintStream originalOut = System.out;
        PrintStream originalErr = System.err;
        var out = new ByteArrayOutputStream();
        var err = new ByteArrayOutputStream();
        System.setOut(new PrintStream(out, true, UTF_8));
        System.setErr(new PrintStream(err, true, UTF_8));
        try {
            int exitStatus = Main.createCommandLine()
                    .execute(Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new));
            return new CommandOutput(exitStatus, out.toString(UTF_8), err.toString(UTF_8));
        } finally {
            System.setOut(originalOut);
            System.setErr(originalErr);
        }
    }

    /** Returns standard output, after asserting that the command succeeded. */
    public String getSuccessfulOutput() {
        assertThat(exitStatus).as(out + err).isZero();
        return out;
    }

    /** Splits CSV without quoted values into one map per row. */
    public static List<Map<String, String>> parseCsv(String text) {
        List<List<String>> lines =
                text.lines().map(Splitter.on(',')::splitToList).toList();
        return lines.stream()
                .skip(1)
                .map(cells -> {
                    Map<String, String> row = new HashMap<>();
                    for (int index = 0; index < cells.size(); index++) {
                        row.put(lines.getFirst().get(index), cells.get(index));
                    }
                    return row;
                })
                .toList();
    }
}
