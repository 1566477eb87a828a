package io.gridshed.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.gridshed.cli.operator.InProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UpCommandTest {
    @TempDir
    private Path directory;

    @Test
    void startsRestoredRegionWhoseConnectorAwaitsTheRebuildAndRestartsLocalProcesses() throws IOException {
        try {
            runCommand("cluster up --regions north --center-nodes 1 --nodes-per-region 1 --base-port 0");
            runCommand("connector add relay --kind mqtt --process-count 1");
            runCommand("cluster down --site north");
            MoreFiles.deleteRecursively(directory.resolve("nodes/north-1"), RecursiveDeleteOption.ALLOW_INSECURE);
            runCommand("archive restore --site north");

            assertThat(runCommand("cluster up")).contains("relay-north-1 waits for 'gridshed region rebuild north'");

            runCommand("region rebuild north --old-nodes-retired --exemptions-reconciled");
            assertThat(runCommand("cluster up")).contains("relay-north-1 is ready");

            List<Path> processIdFiles =
                    List.of(directory.resolve("run/center-1.pid"), directory.resolve("run/relay-north-1.pid"));
            List<String> processIds =
                    List.of(Files.readString(processIdFiles.get(0)), Files.readString(processIdFiles.get(1)));
            assertThat(runCommand("cluster restart --node center-1,relay-north-1 --min-ready none"))
                    .contains("center-1: Restarted", "relay-north-1: Restarted");
            assertThat(processIdFiles)
                    .allSatisfy(file -> assertThat(file).content().isNotIn(processIds));
        } finally {
            runCommand("cluster down");
        }
    }

    /** Returns the standard error output. */
    private String runCommand(String command) {
        var output = InProcessCluster.runOffline(command + " --data-dir", directory);
        assertThat(output.exitStatus()).as(command + ": " + output.err()).isZero();
        return output.err();
    }
}
