package io.gridshed.protocol.session;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.gridshed.protocol.RandomMessages;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs every fuzz target without the fuzzer: on its seeds, on the stored corpus, and on mutations of both. */
class FuzzRegressionTest {
    private static final int MUTATION_COUNT = 10;

    @ParameterizedTest
    @EnumSource
    void survivesSeedsCorpusAndTheirMutations(FuzzTarget target) throws IOException {
        var random = new RandomMessages(target.name().hashCode());
        for (byte[] original : listInputs(target)) {
            for (int mutation = 0; mutation <= MUTATION_COUNT; mutation++) {
                byte[] input = mutation == 0 ? original : random.corruptBytes(original);
                assertThatCode(() -> target.checkInput(input))
                        .as(() -> HexFormat.of().formatHex(input))
                        .doesNotThrowAnyException();
            }
        }
    }

    /** If authentication failed, the plaintext targets would reach no payload parser and could never fail. */
    @Test
    void plaintextTargetsPassAuthentication() {
        assertThat(FuzzTarget.NODE_PLAINTEXT.createSeeds())
                .allSatisfy(input -> assertThat(new FuzzSession()
                                .receivePlaintextAtNode(input[0], Arrays.copyOfRange(input, 1, input.length)))
                        .isNotInstanceOf(FromDevice.Rejection.class));
        assertThat(FuzzTarget.DEVICE_PLAINTEXT.createSeeds())
                .allSatisfy(input -> assertThat(new FuzzSession()
                                .receivePlaintextAtDevice(input[0], Arrays.copyOfRange(input, 1, input.length)))
                        .isNotNull());
    }

    /** Returns the seeds, and the target's lines of {@code fuzz-corpus.txt}. */
    static List<byte[]> listInputs(FuzzTarget target) throws IOException {
        List<byte[]> inputs = new ArrayList<>(target.createSeeds());
        String prefix = target.name() + " ";
        try (InputStream corpus = FuzzRegressionTest.class.getResourceAsStream("fuzz-corpus.txt")) {
            new String(corpus.readAllBytes(), US_ASCII)
                    .lines()
                    .filter(line -> line.startsWith(prefix))
                    .forEach(line -> inputs.add(HexFormat.of().parseHex(line.substring(prefix.length()))));
        }
        return inputs;
    }
}
