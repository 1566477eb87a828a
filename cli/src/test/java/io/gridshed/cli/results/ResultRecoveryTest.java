package io.gridshed.cli.results;

import static io.gridshed.cli.results.SimulatedRegion.CANDIDATES;
import static io.gridshed.cli.results.SimulatedRegion.START;
import static io.gridshed.cli.results.SimulatedRegion.TREATED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.ObjectArrays;
import io.gridshed.cli.results.SimulatedRegion.Kind;
import io.gridshed.cli.results.SimulatedRegion.Reading;
import io.gridshed.cli.results.Statement.Cause;
import io.gridshed.cli.results.Statement.Omission;
import io.gridshed.files.format.Mappers;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.ResultVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Results of a rebuilt or restored region. A backup is a new region that repeats the first steps of the lost one. */
class ResultRecoveryTest extends OneRegionFixture {
    private static final int DEVICE = TREATED.getFirst();
    private static final long HOURLY_SHED_WH = 500L * TREATED.size();

    @Test
    void skipsVersionNumbersThatOnlyTheLostCellKnew() throws IOException {
        ResultVersion listed = publishFirstVersion();
        restoreFirstVersion(listed);

        ResultVersion restated = publishCorrection(100);

        RegionalManifest manifest = restated.listRegionalManifests().getFirst();
        assertThat(manifest.version()).isEqualTo(SimulatedRegion.MIN_VERSION_AFTER_LOSS);
        assertThat(manifest.previousHash())
                .isEqualTo(listed.regions().getFirst().hash());
        assertThat(cluster.runResultsCommand("diff", "E1").getSuccessfulOutput())
                .containsOnlyOnce("readings_corrected");
        Path export = directory.resolve("export");
        cluster.runResultsCommand("export", "E1", "--output", export).getSuccessfulOutput();
        assertThat(CommandOutput.runCommand(
                                "results",
                                "audit",
                                export,
                                "--newest-hash",
                                restated.event().hash(),
                                "--public-key",
                                cluster.directory.getSecrets().getResultsPublicKeyFile())
                        .getSuccessfulOutput())
                .startsWith("PASSED");
    }

    @Test
    void creditsARestartedEventFromTheRebuildAndNamesTheLostPeriod() throws IOException {
        north = cluster.rebuildRegion(north);
        north.advanceTime(Duration.ofHours(1));
        north.finishRebuild(List.of("E1"), List.of());
        north.startEvent("E1", START, START.plus(Duration.ofHours(2)), 0, TREATED);
        north.advanceTime(Duration.ofHours(1));
        north.addReadings(ResultCluster.createReadings());

        assertThat(cluster.runResultsCommand("request", "E1").getSuccessfulOutput())
                .contains(
                        "Shed 4.000 kWh",
                        "lost commands for the time from 2026-08-14T16:00:00Z to 2026-08-14T17:15:00Z");
        assertThat(createStatement("2026-08-01", "2026-09-01").omissions())
                .extracting(Omission::cause)
                .contains(Cause.COMMANDS_LOST);
    }

    @Test
    void excludesTheIntervalThatALostEventCreditedAfterTheBackup() throws IOException {
        north.startEvent("E1", Duration.ofMinutes(61), 0, TREATED);
        north.advanceTime(Duration.ofMinutes(62));
        north.startEvent("E2", Duration.ofMinutes(58), 0, TREATED);
        north.advanceTime(Duration.ofMinutes(58));
        north.addReadings(ResultCluster.createReadings());
        ResultVersion lost = cluster.client.requestVersion("E2");
        north = cluster.rebuildRegion(north);
        north.startEvent("E1", Duration.ofMinutes(61), 0, TREATED);
        north.advanceTime(Duration.ofMinutes(62));
        north.detachFromCell();
        north.advanceTime(Duration.ofHours(2));
        north.finishRebuild(List.of("E1", "E2"), lost.listRegionalManifests());
        north.addReadings(ResultCluster.createReadings());

        ResultVersion restored = cluster.client.requestVersion("E1");

        assertThat(lost.event().manifest().totals().shedWh())
                .isCloseTo(HOURLY_SHED_WH * 58L / 59, within((long) TREATED.size()));
        assertThat(restored.event().manifest().totals().shedWh()).isEqualTo(HOURLY_SHED_WH);
        assertThat(restored.listRegionalManifests().getFirst().lostPeriod()).isNull();
    }

    @Test
    void keepsTheDayOfALostEventOutOfLaterBaselines() throws IOException {
        ResultVersion lost = publishFirstVersion();
        north = cluster.rebuildRegion(north);
        north.advanceTime(Duration.ofDays(3));
        north.finishRebuild(List.of("E1"), lost.listRegionalManifests());
        north.startEvent("E2", Duration.ofHours(1), 0, TREATED);
        north.advanceTime(Duration.ofHours(1));

        RegionalManifest later =
                cluster.client.requestVersion("E2").listRegionalManifests().getFirst();

        assertThat(later.parameters().eventDays()).containsExactly(LocalDate.of(2026, 8, 14));
        assertThat(later.version()).isEqualTo(1);
    }

    @Test
    void settlesTheOtherEventsAndNamesTheLostRows() throws IOException {
        ResultVersion lost = publishFirstVersion();
        north = cluster.rebuildRegion(north);
        north.finishRebuild(List.of("E1"), lost.listRegionalManifests());
        north.startEvent("E2", Duration.ofHours(1), 0, TREATED);
        north.advanceTime(Duration.ofHours(1));
        north.addReadings(ResultCluster.createReadings());
        cluster.client.requestVersion("E2");

        Statement statement = createStatement("2026-08-01", "2026-08-20");
        CommandOutput export = cluster.runResultsCommand("export", "E1", "--output", directory.resolve("export"));

        assertThat(statement.shedWh()).isEqualTo(HOURLY_SHED_WH);
        assertThat(statement.omissions())
                .extracting(Omission::eventId, Omission::region, Omission::cause, Omission::shedWh)
                .containsExactly(tuple("E1", "north", Cause.ROWS_LOST, 2 * HOURLY_SHED_WH));
        assertThat(export.exitStatus()).isEqualTo(1);
        assertThat(export.err()).startsWith("gridshed: region=north has lost the rows of event_id=E1 version=1");
        assertThat(directory.resolve("export")).doesNotExist();
        assertThat(cluster.runResultsCommand("proof", "E1", "north" + DEVICE).err())
                .isEqualTo(export.err());
    }

    @Test
    void addsTheOccurrenceAfterARebuildToTheSettledLostVersion() throws IOException {
        ResultVersion lost = publishFirstVersion();
        createStatement("2026-08-01", "2026-08-20");
        north = cluster.rebuildRegion(north);
        north.finishRebuild(List.of("E1"), lost.listRegionalManifests());
        north.advanceTime(Duration.ofHours(3));
        north.startEvent("E1", Duration.ofHours(1), 0, TREATED);
        north.advanceTime(Duration.ofHours(1));
        north.addReadings(CANDIDATES.stream()
                .map(index -> new Reading(index, 3, TREATED.contains(index) ? 100 : 600))
                .toList());

        assertThat(cluster.client
                        .requestVersion("E1")
                        .event()
                        .manifest()
                        .totals()
                        .shedWh())
                .isEqualTo(HOURLY_SHED_WH);
        assertThat(createStatement("2026-08-20", "2026-08-21", formatPrevious("2026-08-20"))
                        .adjustmentWh())
                .isEqualTo(HOURLY_SHED_WH);
    }

    @Test
    void refusesTheResultOfAnEventThatItsOnlyRegionHasLost() throws IOException {
        cluster.runEvent(List.of());
        cluster.rebuildRegion(north).finishRebuild(List.of("E1"), List.of());

        CommandOutput request = cluster.runResultsCommand("request", "E1");

        assertThat(request.exitStatus()).isEqualTo(1);
        assertThat(request.err()).contains("has lost it in a rebuild or restore");
    }

    @Test
    void settlesTheNewestVersionThatTheBackupHas() throws IOException {
        publishFirstVersion();
        restoreFirstVersion(publishCorrection(100));

        Statement statement = createStatement("2026-08-01", "2026-08-20");

        assertThat(statement.shedWh()).isEqualTo(2 * HOURLY_SHED_WH);
        assertThat(statement.omissions())
                .extracting(Omission::cause, Omission::shedWh)
                .containsExactly(tuple(Cause.ROWS_LOST, -100L));
    }

    @Test
    void settlesALaterEventThatHasTheIdentifierOfALostOne() throws IOException {
        publishFirstVersion();
        createStatement("2026-08-01", "2026-08-15");
        cluster.close();
        cluster = new ResultCluster(directory.resolve("restored"), "north");
        north = cluster.regions.getFirst();
        north.advanceTime(Duration.ofDays(2));
        cluster.runEvent(List.of());
        ResultVersion later = cluster.client.requestVersion("E1");

        Statement statement =
                createStatement("2026-08-15", "2026-08-22", "--previous=" + directory.resolve("2026-08-15"));

        assertThat(statement.events())
                .extracting(
                        Statement.SettledEvent::hash,
                        Statement.SettledEvent::inPeriod,
                        Statement.SettledEvent::previousVersion)
                .containsExactly(tuple(later.event().hash(), true, 0));
        assertThat(statement.adjustmentWh()).isZero();
    }

    @Test
    void keepsAVersionThatWasSettledBeforeItWasLost() throws IOException {
        publishFirstVersion();
        ResultVersion settled = publishCorrection(100);
        createStatement("2026-08-01", "2026-08-20");
        String previous = "--previous=" + directory.resolve("2026-08-20");
        restoreFirstVersion(settled);

        Statement afterRegionLoss = createStatement("2026-08-20", "2026-08-21", previous);
        cluster.close();
        cluster = new ResultCluster(directory.resolve("empty"), "north");
        Statement afterCenterLoss = createStatement("2026-08-20", "2026-08-22", previous);

        assertThat(afterRegionLoss.adjustmentWh()).isZero();
        assertThat(afterRegionLoss.omissions()).isEmpty();
        assertThat(afterCenterLoss.events()).isEqualTo(afterRegionLoss.events());
        assertThat(afterCenterLoss.omissions()).extracting(Omission::cause).containsExactly(Cause.SETTLED_VERSION_LOST);
    }

    @Test
    void booksACorrectionAgainstTheLedgersOfALostSettledVersion() throws IOException {
        publishFirstVersion();
        createStatement("2026-08-01", "2026-08-20");
        publishCorrection(100);
        createStatement("2026-08-20", "2026-08-21", formatPrevious("2026-08-20"));
        restoreCluster(ResultCluster.createReadings());
        publishCorrection(130);

        Statement withLastLedger = createStatement("2026-08-21", "2026-08-22", formatPrevious("2026-08-21"));
        Statement withBothLedgers =
                createStatement("2026-08-21", "2026-08-23", formatPrevious("2026-08-20"), formatPrevious("2026-08-21"));
        publishCorrection(135);
        Statement next = createStatement("2026-08-23", "2026-08-24", formatPrevious("2026-08-23"));

        assertThat(withLastLedger.adjustmentWh()).isZero();
        assertThat(withLastLedger.omissions())
                .extracting(Omission::cause, Omission::shedWh)
                .containsExactly(tuple(Cause.ROWS_LOST, -30L));
        assertThat(withBothLedgers.adjustmentWh()).isEqualTo(-30);
        assertThat(withBothLedgers.omissions()).isEmpty();
        assertThat(Files.readAllLines(directory.resolve("2026-08-23").resolve("homes.csv")).stream()
                        .skip(1))
                .filteredOn(line -> !line.endsWith(",0,0,0"))
                .singleElement()
                .asString()
                .endsWith(",0,-30,-30");
        assertThat(next.adjustmentWh()).isEqualTo(-5);
    }

    @Test
    void keepsALostSettledVersionWhileItsSuccessorLacksReadings() throws IOException {
        publishFirstVersion();
        publishCorrection(100);
        createStatement("2026-08-01", "2026-08-20");
        restoreCluster(ResultCluster.createReadings().stream()
                .filter(reading -> reading.deviceIndex() != TREATED.getLast())
                .toList());
        publishCorrection(130);

        Statement statement = createStatement("2026-08-20", "2026-08-21", formatPrevious("2026-08-20"));

        assertThat(statement.adjustmentWh()).isZero();
        assertThat(statement.omissions()).extracting(Omission::cause).containsExactly(Cause.ROWS_LOST);
    }

    /** Returns both sites to a backup with one version of {@code readings}. Later versions skip the lost numbers. */
    private void restoreCluster(List<Reading> readings) throws IOException {
        cluster.close();
        cluster = new ResultCluster(directory.resolve("restored"), "north");
        north = cluster.regions.getFirst();
        cluster.runEvent(readings);
        ResultVersion listed = cluster.client.requestVersion("E1");
        north.detachFromCell();
        north.finishRebuild(List.of("E1"), listed.listRegionalManifests());
        cluster.minVersion = SimulatedRegion.MIN_VERSION_AFTER_LOSS;
    }

    private String formatPrevious(String end) {
        return "--previous=" + directory.resolve(end);
    }

    private ResultVersion publishFirstVersion() {
        cluster.runEvent(ResultCluster.createReadings());
        return cluster.client.requestVersion("E1");
    }

    private ResultVersion publishCorrection(int addedWh) {
        int eventWh = ResultCluster.computeUsualWattHours(DEVICE) * 6 / 5 - 500;
        north.addReadings(List.of(new Reading(DEVICE, 1, eventWh + addedWh, Kind.CORRECTION)));
        return cluster.client.requestVersion("E1");
    }

    private void restoreFirstVersion(ResultVersion listed) throws IOException {
        north = cluster.rebuildRegion(north);
        publishFirstVersion();
        north.detachFromCell();
        north.finishRebuild(List.of("E1"), listed.listRegionalManifests());
    }

    private Statement createStatement(String start, String end, String... options) throws IOException {
        Object[] arguments = {"statement", "--json", "--from", start, "--to", end, "--output", directory.resolve(end)};
        return Mappers.JSON.readValue(
                cluster.runResultsCommand(ObjectArrays.concat(arguments, options, Object.class))
                        .getSuccessfulOutput(),
                Statement.class);
    }
}
