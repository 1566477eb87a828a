package io.gridshed.cli.results;

import static io.gridshed.cli.results.SimulatedRegion.TREATED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import io.gridshed.cli.results.SimulatedRegion.Kind;
import io.gridshed.cli.results.SimulatedRegion.Reading;
import io.gridshed.registry.results.SignedManifest;
import io.gridshed.server.results.ResultEncoding;
import io.gridshed.settlement.results.MerkleTree;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.RowCodec;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Exports an event with three versions, and checks that the audit locates each kind of change. */
class AuditTest {
    private static final String DEVICE_ID = "north" + TREATED.getLast();
    private static final String REGIONAL_VERSION = "regions/north/version-2/";

    private static ResultCluster cluster;
    private static String newestHash;

    @TempDir
    private Path directory;

    private Path export;

    @BeforeAll
    static void publishVersions(@TempDir Path clusterDirectory) throws IOException {
        cluster = new ResultCluster(clusterDirectory, "north", "south");
        cluster.runEvent(ResultCluster.createReadings());
        cluster.client.requestVersion("E1");
        SimulatedRegion north = cluster.regions.getFirst();
        north.addReadings(List.of(
                new Reading(TREATED.getLast(), 0, 5), new Reading(TREATED.getLast(), 4, 99_999, Kind.IMPOSSIBLE)));
        cluster.client.requestVersion("E1");
        north.addReadings(List.of(new Reading(TREATED.getLast(), 1, 4000, Kind.CORRECTION)));
        newestHash = cluster.client.requestVersion("E1").event().hash();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @BeforeEach
    void exportVersions() {
        export = directory.resolve("export");
        assertThat(cluster.runResultsCommand("export", "E1", "--output", export).getSuccessfulOutput())
                .contains(newestHash);
    }

    @Test
    void passesAnUnchangedExportWhoseTextIsNoFormula() throws IOException {
        assertThat(runAudit(export).getSuccessfulOutput()).startsWith("PASSED: event E1, signed versions up to 3");
        assertThat(Files.readString(export.resolve("totals.csv")))
                .contains("region,south,,8,8000,", "device_type,,thermostat,16,", "feeder,south,'=A1,4,4000,");
        assertThat(Files.readString(export.resolve("regions/north/version-3/rows.csv")))
                .contains(",'=A1,", ",control_group,-")
                .doesNotContain(",=A1");
        assertThat(cluster.runResultsCommand("export", "E1", "--output", export).err())
                .contains("is not an empty directory");
    }

    @Test
    void locatesAChangedReading() throws IOException {
        int lineNumber =
                changeLine("readings.csv", DEVICE_ID + ",2026-08-07T17", line -> line.replace(",3600,", ",3600,1"));

        // The device has 10 earlier days of 4 readings, of which 08-07 is the sixth, and 5 readings on the event day.
        assertFinding("readings.csv, lines %d to %d".formatted(lineNumber - 21, lineNumber + 23), DEVICE_ID);
    }

    @Test
    void locatesAnAddedReading() throws IOException {
        changeLine(
                "readings.csv",
                DEVICE_ID + ",2026-08-07T17",
                line -> line + "\n" + DEVICE_ID + ",2026-08-07T03:00:00Z,3600,1,");

        assertFinding("version-2/readings.csv, lines", DEVICE_ID, "these 46", "which lists 45");
    }

    @Test
    void locatesAChangedRow() throws IOException {
        int lineNumber =
                changeLine("rows.csv", DEVICE_ID, line -> line.replace(",control_group,1000,", ",control_group,1001,"));

        assertFinding("version-2/rows.csv, line " + lineNumber + ":", DEVICE_ID);
    }

    @Test
    void locatesARowThatWasChangedTogetherWithItsHash() throws IOException {
        changeLine("rows.csv", "north2040", line -> {
            List<String> fields = Splitter.on(',')
                    .splitToList(line.replace("home-", "other-"))
                    .subList(0, RowCodec.COLUMNS.size());
            return String.join(",", fields) + "," + MerkleTree.hashLeaf(RowCodec.encodeFields(fields));
        });

        assertFinding("version-2/rows.csv, lines 2 to 13", "page 0");
    }

    @Test
    void locatesARemovedRow() throws IOException {
        changeLine("rows.csv", DEVICE_ID, _ -> "");

        assertFinding("version-2/rows.csv, lines 14 to", "page 1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"version-1", "version-3", "regions/south/version-1"})
    void locatesAChangedManifest(String version) throws IOException {
        Path file = export.resolve(version).resolve("manifest.json");
        Files.writeString(file, Files.readString(file).replace("provisional", "final"));

        assertFinding(file + ": the signature is invalid");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"version-1", "version-2", "version-3", "regions/north/version-2", "regions/north/version-3"})
    void locatesARemovedVersion(String version) throws IOException {
        MoreFiles.deleteRecursively(export.resolve(version));

        assertFinding(export.resolve(version) + ": the version is missing");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"regions/north/version-4", "regions/west/version-1", "regions/north/version-03", "version-1"})
    void locatesRowsOutsideTheSignedVersions(String version) throws IOException {
        Path file = Files.createDirectories(export.resolve(version)).resolve("rows.csv");
        Files.copy(export.resolve(REGIONAL_VERSION + "rows.csv"), file);

        assertFinding("version-");
    }

    @ParameterizedTest
    @CsvSource({"rows.csv, device_id", "readings.csv, device_id", "pages.csv, page"})
    void locatesLinesAboveAHeader(String fileName, String firstColumn) throws IOException {
        changeLine(fileName, firstColumn, header -> "home,shed_wh\nH1,999999\n" + header);

        assertFinding(fileName + ", line ", "above the header");
    }

    @Test
    void locatesAnAddedColumn() throws IOException {
        changeLine("rows.csv", "device_id", header -> header + ",paid_wh");

        assertFinding("rows.csv, line 1");
    }

    @Test
    void locatesAChangedTotal() throws IOException {
        Path file = export.resolve("totals.csv");
        Files.writeString(file, Files.readString(file).replace("south,,8,8000", "south,,8,9000"));

        assertFinding("totals.csv, line 4");
    }

    /** Signatures prove only who published a figure. This is the check that the figure follows from the readings. */
    @Test
    void recomputationFindsRowsThatDoNotFollowFromTheirParameters() throws IOException {
        Path version = export.resolve(REGIONAL_VERSION);
        String document = Files.readString(version.resolve("manifest.json"))
                .replace("\"minimum_control_count\" : 5", "\"minimum_control_count\" : 500");
        RegionalManifest manifest = ResultEncoding.parseManifest(
                        new SignedManifest(document, ""), RegionalManifest.class)
                .manifest();

        assertThatThrownBy(() -> new RegionalAudit(version, manifest, new PrintWriter(Writer.nullWriter()))
                        .recomputeVersion(_ -> {}))
                .hasMessageContaining(
                        "rows.csv, line 3: device_id=north2037 has flags='', but the readings give 'small_control_group'");
    }

    @Test
    void acceptsAPartialExportOnlyWhenToldSo() {
        Path partial = directory.resolve("partial");
        cluster.runResultsCommand("export", "E1", "--output", partial, "--newest-only", "--no-readings")
                .getSuccessfulOutput();

        assertThat(runAudit(partial, "--newest-only", "--no-readings").getSuccessfulOutput())
                .contains("not recomputed");
        assertThat(runAudit(partial, "--newest-only").out()).contains("FAILED", "readings.csv");
        assertThat(runAudit(partial, "--no-readings").out()).contains("FAILED", "north/version-1");
    }

    @Test
    void checksTheProofOfOneDevice() throws IOException {
        String text = cluster.runResultsCommand("proof", "E1", DEVICE_ID).getSuccessfulOutput();
        String json =
                cluster.runResultsCommand("proof", "E1", DEVICE_ID, "--json").getSuccessfulOutput();
        Path file = directory.resolve("proof.json");

        assertThat(text).contains("curtail@2026-08-14T16:00:00Z#", "release:event_end@", "corrected", "Merkle path");
        assertThat(runAudit(Files.writeString(file, json)).getSuccessfulOutput())
                .contains("device " + DEVICE_ID);
        assertThat(runAudit(Files.writeString(file, json.replaceFirst("(energy_wh.*) 4000,", "$1 400,")))
                        .out())
                .contains("FAILED", "input_hash");
        assertThat(runAudit(Files.writeString(file, json.replace("\"shed_wh\" : -", "\"shed_wh\" : ")))
                        .out())
                .contains("FAILED", "merkle_path");
        assertThat(runAudit(Files.writeString(file, "{}")).exitStatus()).isEqualTo(1);
        assertThat(cluster.runResultsCommand("proof", "E1", "north1").err()).contains("device_id=north1 has no row");
    }

    /** Changes the first line with {@code prefix} in a file of the second version, and returns its number. */
    private int changeLine(String fileName, String prefix, UnaryOperator<String> change) throws IOException {
        Path file = export.resolve(REGIONAL_VERSION + fileName);
        List<String> lines = new ArrayList<>(Files.readAllLines(file));
        int index = lines.indexOf(lines.stream()
                .filter(line -> line.startsWith(prefix))
                .findFirst()
                .orElseThrow());
        lines.set(index, change.apply(lines.get(index)));
        Files.write(file, lines);
        return index + 1;
    }

    private void assertFinding(String... expectedParts) {
        CommandOutput audit = runAudit(export);
        assertThat(audit.out()).startsWith("FAILED: ").contains(expectedParts);
        assertThat(audit.exitStatus()).isEqualTo(1);
    }

    private static CommandOutput runAudit(Path path, String... options) {
        List<Object> arguments = new ArrayList<>(List.of("results", "audit", path, "--newest-hash", newestHash));
        arguments.addAll(List.of("--public-key", cluster.directory.getSecrets().getResultsPublicKeyFile()));
        arguments.addAll(List.of(options));
        return CommandOutput.runCommand(arguments.toArray());
    }
}
