package io.gridshed.cli.release;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.replication.DurableFiles;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The archive that a release wrote restores, with the entries that follow its snapshots. */
class ReleasedArchiveTest {
    @ParameterizedTest
    @ValueSource(strings = {"44df8a5a", "0.3.0"})
    void restoresEverySite(String release, @TempDir Path directory) throws Exception {
        var fixture = new ReleaseFixture(release, directory);
        DurableFiles.deleteTree(fixture.getDataDirectory().resolve("nodes"));

        var output = fixture.runCli("archive restore --site center,north,south");

        assertThat(output.exitStatus()).as("%s", output).isZero();
        try (var cluster = fixture.startRestoredCluster()) {
            assertThat(cluster.runForJson("device show late-1")
                            .at("/live/exemptions/0/reason")
                            .asText())
                    .isEqualTo("oxygen concentrator");
            assertThat(cluster.runForJson("event status stepped").at("/event/steps"))
                    .hasSizeGreaterThan(2);
            assertThat(cluster.runForJson(
                                    "readings show --home early-home-1 --start",
                                    fixture.getStopTime().minusSeconds(86_400),
                                    "--end",
                                    fixture.getStopTime())
                            .at("/readings/0/import_wh")
                            .asInt())
                    .isEqualTo(32);
            Path billing = directory.resolve("restored-billing.csv");
            assertThat(cluster.runCli("payment export 1 --output", billing).exitStatus())
                    .isZero();
            assertThat(billing).hasSameTextualContentAs(directory.resolve("billing.csv"));
        }
    }
}
