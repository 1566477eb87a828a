package io.gridshed.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cli.operator.InProcessCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MissingFileTest {
    @Test
    void namesTheCauseBesideThePath(@TempDir Path directory) {
        var output = InProcessCluster.runOffline(
                "settlement verify", directory, "--public-key", directory.resolve("key.pem"));

        assertThat(output.exitStatus()).isNotZero();
        assertThat(output.err()).contains(directory.toString(), ": no such file");
    }
}
