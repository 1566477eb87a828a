package io.gridshed.protocol.session;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The class that Jazzer drives; {@code protocol/fuzz} starts it. */
public final class ProtocolFuzzer {
    private static FuzzTarget target;

    private ProtocolFuzzer() {}

    /** Takes the name of a {@link FuzzTarget} and a corpus directory, to which it adds the inputs of the regression test. */
    public static void fuzzerInitialize(String[] arguments) throws IOException {
        target = FuzzTarget.valueOf(arguments[0]);
        List<byte[]> inputs = FuzzRegressionTest.listInputs(target);
        for (int index = 0; index < inputs.size(); index++) {
            Files.write(Path.of(arguments[1], "seed-" + index), inputs.get(index));
        }
    }

    public static void fuzzerTestOneInput(byte[] input) {
        target.checkInput(input);
    }
}
