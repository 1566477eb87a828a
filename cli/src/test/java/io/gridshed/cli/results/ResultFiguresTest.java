package io.gridshed.cli.results;

import static io.gridshed.cli.results.SimulatedRegion.CANDIDATES;
import static io.gridshed.cli.results.SimulatedRegion.TREATED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.cli.results.SimulatedRegion.Reading;
import io.gridshed.client.results.MethodChangeRequest;
import io.gridshed.client.results.ResultRequest;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.ResultTotals;
import io.gridshed.settlement.results.ResultVersion;
import io.gridshed.settlement.verification.SettlementMethod;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Views, method changes, interval sums and coverage, in two regions at UTC-5 whose devices have no history. */
class ResultFiguresTest {
    private static final int DEVICE = TREATED.getFirst();
    private static final String MARKET_METHOD = "--method=caiso_10_in_10";

    @TempDir
    private Path directory;

    private ResultCluster cluster;
    private ResultVersion settlement;

    @BeforeEach
    void publishResultWithOneMissingReadingPerRegion() throws IOException {
        cluster = new ResultCluster(directory.resolve("cluster"), ZoneId.of("America/Chicago"), "north", "south");
        List<Reading> readings = ResultCluster.createReadings();
        readings.removeIf(reading -> reading.hour() < 0 || (reading.deviceIndex() == DEVICE && reading.hour() == 1));
        readings.replaceAll(reading -> new Reading(
                reading.deviceIndex(),
                reading.hour(),
                reading.hour() < 2 && TREATED.contains(reading.deviceIndex()) ? 700 : 1200));
        cluster.runEvent(readings);
        settlement = cluster.client.requestVersion("E1");
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void keepsTheSettlementWhenAskedAboutAnotherMethod() throws IOException {
        CommandOutput view =
                cluster.runResultsCommand("view", "E1", MARKET_METHOD, "--output", directory.resolve("view"));
        CommandOutput request = cluster.runResultsCommand("request", "E1", MARKET_METHOD);
        CommandOutput unconfirmed = cluster.runResultsCommand("change-method", "E1", MARKET_METHOD, "--reason=tariff");

        assertThat(view.getSuccessfulOutput())
                .containsSubsequence("Settlement", "Shed 15.000 kWh", "View", "Shed 0.000 kWh", "covers 0.0%");
        assertThat(Files.readAllLines(directory.resolve("view/intervals.csv")))
                .contains("south,caiso_10_in_10,2026-08-14T11:00:00-05:00,3600,event,,,,0,8");
        assertThat(request.exitStatus()).isEqualTo(1);
        assertThat(request.err()).contains("results view", "results change-method");
        assertThat(unconfirmed.exitStatus()).isEqualTo(1);
        assertThat(unconfirmed.out()).isEqualTo(view.out());
        assertThat(unconfirmed.err()).contains("--confirm");
        assertThatThrownBy(() -> cluster.requestRegionalVersion("north", new ResultRequest("caiso_10_in_10", null)))
                .hasMessageContaining("is settled with method=control_group");
        assertThat(cluster.client.requestVersion("E1", new ResultRequest("control_group", null)))
                .isEqualTo(settlement);
    }

    @Test
    void changesTheMethodToItsViewInAllRegionsOrNone() {
        cluster.regions.forEach(region -> region.addReadings(ResultCluster.createReadings()));
        ResultVersion withHistory = cluster.client.requestVersion("E1");
        ResultTotals viewTotals = cluster.client
                .computeView("E1", SettlementMethod.parseName("average_10"))
                .totals();
        var change = new MethodChangeRequest("average_10", "tariff", true);

        cluster.regions.getLast().log.setAvailable(false);
        assertThatThrownBy(() -> cluster.client.changeMethod("E1", change))
                .hasMessageContaining("The method is unchanged");
        cluster.regions.getLast().log.setAvailable(true);
        assertThat(cluster.client.requestVersion("E1")).isEqualTo(withHistory);

        assertThat(cluster.client.changeMethod("E1", change).event().manifest().totals())
                .isEqualTo(viewTotals)
                .isNotEqualTo(withHistory.event().manifest().totals());
        assertThat(cluster.listAuditEntries().getLast()).contains("change_result_method", "E1", "average_10", "tariff");
    }

    @Test
    void exportsAndAuditsIntervalsAndCoverage() throws IOException {
        Path export = directory.resolve("export");
        Path intervalsFile = export.resolve("intervals.csv");

        String summary =
                cluster.runResultsCommand("export", "E1", "--output", export).getSuccessfulOutput();

        assertThat(summary).contains("Shed 15.000 kWh", "covers 93.7%");
        assertThat(Files.readAllLines(intervalsFile))
                .contains(
                        "north,control_group,2026-08-14T11:00:00-05:00,3600,event,9600,5600,4000,8,8",
                        "south,control_group,2026-08-14T12:00:00-05:00,3600,event,8400,4900,3500,7,8",
                        "south,control_group,2026-08-14T13:00:00-05:00,3600,after,9600,9600,0,8,8");
        assertThat(CommandOutput.parseCsv(Files.readString(export.resolve("totals.csv")))
                        .getFirst())
                .containsEntry("expected_interval_count", "32")
                .containsEntry("measured_interval_count", "30");
        Files.writeString(intervalsFile, Files.readString(intervalsFile).replaceFirst(",4000,", ",4001,"));
        Path publicKeyFile = cluster.directory.getSecrets().getResultsPublicKeyFile();
        assertThat(CommandOutput.runCommand(
                                "results",
                                "audit",
                                export,
                                "--public-key",
                                publicKeyFile,
                                "--newest-hash",
                                settlement.event().hash())
                        .out())
                .startsWith("FAILED: " + intervalsFile + ", line 2");
    }

    @Test
    void usesLocalTimeAndStatesCoverageInAStatement() throws IOException {
        Path output = directory.resolve("statement");

        CommandOutput statement = cluster.runResultsCommand(
                "statement", "--from", "2026-08-14", "--to", "2026-08-14 11:30", "--output", output);

        assertThat(statement.getSuccessfulOutput())
                .startsWith("2026-08-14T00:00:00-05:00 to 2026-08-14T11:30:00-05:00: 15.000 kWh shed [covers 93.7%");
        assertThat(Files.readAllLines(output.resolve("coverage.csv")))
                .hasSize(3)
                .contains("E1,home-north%d,north%d,2,1".formatted(DEVICE / 6, DEVICE));
        assertThat(cluster.runResultsCommand("show", "E1").getSuccessfulOutput())
                .contains("2026-08-14T11:00:00-05:00 to 2026-08-14T13:00:00-05:00")
                .doesNotContainPattern("\\dZ");
    }

    @Test
    void loadsOnlyTheReadingsOfParticipantsAndCommitsTheirPagesInOneEntry() {
        SimulatedRegion north = cluster.regions.getFirst();
        north.startEvent("E2", Duration.ofHours(1), 0, List.of(0));
        north.advanceTime(Duration.ofHours(1));
        north.loadedReadingCount.set(0);

        RegionalManifest manifest =
                cluster.client.requestVersion("E2").listRegionalManifests().getFirst();

        assertThat(north.loadedReadingCount.get())
                .isEqualTo((CANDIDATES.size() + 1L)
                        * manifest.parameters().computeMeasuredRange().countIntervals());
        assertThat(manifest.pageCount()).isEqualTo(2);
        assertThat(north.log.readBarrier().join()).isEqualTo(manifest.cut().readingsIndex() + 2);
    }
}
