package io.gridshed.cli.results;

import static io.gridshed.cli.results.SimulatedRegion.CANDIDATES;
import static io.gridshed.cli.results.SimulatedRegion.FIRST_HOME_SERIES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import io.gridshed.cellstate.selection.SurveyCells;
import io.gridshed.cli.results.SimulatedRegion.Kind;
import io.gridshed.cli.results.SimulatedRegion.Reading;
import io.gridshed.settlement.results.ResultTotals;
import io.gridshed.settlement.verification.MeterSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An event of one hour on the homes 339 to 343. The treated home 341 has devices in two pages. */
class PremisesResultTest extends OneRegionFixture {
    private static final int TREATED_HOME = 341;
    private static final List<Integer> TREATED_DEVICES = List.of(2046, 2047, 2048);

    @BeforeEach
    void startEvent() {
        north.stratumCell = SurveyCells.FIRST_HOME_CELL;
        north.startEvent("E1", Duration.ofHours(1), 50, TREATED_DEVICES);
    }

    @Test
    void publishesAnAuditableRowPerHome() throws IOException {
        finishEvent();
        addHomeReadings();

        assertThat(runCommand("request", "E1")).contains("Shed 1.200 kWh", "by 3 devices, with 18 controls");
        north.addReadings(List.of(new Reading(2040, 0, 9000, Kind.CORRECTION)));
        assertThat(runCommand("request", "E1", "--source", "premises"))
                .contains("Shed 2.000 kWh", "by 1 homes, with 4 controls", "premises:control_group");
        Path export = directory.resolve("export");
        runCommand("export", "E1", "--output", export);

        assertThat(CommandOutput.parseCsv(Files.readString(export.resolve("regions/north/version-2/rows.csv"))))
                .extracting(
                        row -> row.get("home_id"),
                        row -> row.get("arm"),
                        row -> row.get("flags").contains("contradicted_device_meters"))
                .containsExactly(
                        tuple("home-north339", "control", false),
                        tuple("home-north340", "control", true),
                        tuple("home-north341", "treated", false),
                        tuple("home-north342", "control", false),
                        tuple("home-north343", "control", false));
        assertThat(CommandOutput.runCommand(
                                "results",
                                "audit",
                                export,
                                "--newest-hash",
                                cluster.client
                                        .listVersions("E1")
                                        .getLast()
                                        .event()
                                        .hash(),
                                "--public-key",
                                cluster.directory.getSecrets().getResultsPublicKeyFile())
                        .getSuccessfulOutput())
                .startsWith("PASSED: event E1, signed versions up to 2");
        assertThat(runCommand("proof", "E1", "north2048")).contains("home-north341");
    }

    @Test
    void refusesTheSourceBeforeItsReadingsAreImported() {
        finishEvent();

        assertThat(cluster.runResultsCommand("request", "E1", "--source", "premises")
                        .err())
                .contains("No treated home in region=north has premises readings");
        assertThat(runCommand("request", "E1")).contains("by 3 devices");
    }

    @Test
    void listsChangesThatSumToTheDifferenceBetweenTheSources() {
        finishEvent();
        addHomeReadings();
        runCommand("request", "E1");

        runCommand("request", "E1", "--source", "premises");
        assertThat(sumChanges("E1", 1)).isEqualTo(800);
        runCommand("request", "E1", "--source", "devices");
        assertThat(sumChanges("E1", 2)).isEqualTo(-800);
    }

    @Test
    void listsTheChangesOfAPageThatHasOnlyFurtherDevices() {
        north.advanceTime(Duration.ofHours(5));
        north.maxHomeNumber = TREATED_HOME;
        north.enrollDevices("home");
        north.startEvent("E2", Duration.ofHours(1), 50, TREATED_DEVICES);
        north.advanceTime(Duration.ofHours(2));
        north.addReadings(CANDIDATES.stream()
                .map(index -> new Reading(index, 5, TREATED_DEVICES.contains(index) ? 100 : 500))
                .toList());
        north.addReadings(IntStream.rangeClosed(339, TREATED_HOME)
                .mapToObj(home -> new Reading(FIRST_HOME_SERIES + home, 5, home == TREATED_HOME ? 3000 : 5000))
                .toList());
        runCommand("request", "E2");

        runCommand("request", "E2", "--source", "premises");

        assertThat(sumChanges("E2", 1)).isEqualTo(2000 - 1200);
    }

    @Test
    void namesARevisionAsACorrectionAndOnlyAConflictAsAConflict() {
        finishEvent();
        addHomeReadings();
        runCommand("request", "E1", "--source", "premises");

        north.addReadings(List.of(new Reading(FIRST_HOME_SERIES + TREATED_HOME, 0, 2500, Kind.REVISION)));
        runCommand("request", "E1");
        assertThat(CommandOutput.parseCsv(runCommand("diff", "E1")))
                .extracting(row -> row.get("causes"), row -> row.get("difference_wh"))
                .containsExactly(tuple("readings_corrected", "500"));

        north.addReadings(List.of(new Reading(FIRST_HOME_SERIES + TREATED_HOME, 0, 2000)));
        runCommand("request", "E1");
        assertThat(CommandOutput.parseCsv(runCommand("diff", "E1")))
                .extracting(row -> row.get("causes"), row -> row.get("difference_wh"))
                .containsExactly(tuple("readings_conflicted", "0"));
    }

    @Test
    void restatesTheResultAfterARevisedReading() {
        finishEvent();
        addHomeReadings();
        runCommand("request", "E1", "--source", "premises");
        north.addReadings(List.of(new Reading(FIRST_HOME_SERIES + TREATED_HOME, 0, 2500, Kind.CORRECTION)));
        north.advanceTime(ResultCluster.RESTATEMENT_INTERVAL);

        await().atMost(Duration.ofMinutes(1)).until(() -> getTotals("E1").shedWh() == 2500);
    }

    @Test
    @ExpectedToFail(value = "An event has one source at a time", withExceptions = AssertionError.class)
    void restatesTheDeviceRowsOfAnEventThatIsSettledOnPremisesMeters() {
        finishEvent();
        addHomeReadings();
        runCommand("request", "E1");
        runCommand("request", "E1", "--source", "premises");
        north.addReadings(List.of(new Reading(TREATED_DEVICES.getFirst(), 0, 0, Kind.CORRECTION)));
        runCommand("request", "E1");

        assertThat(cluster.client.listVersions("E1").stream()
                        .map(version -> version.regions().getFirst().manifest())
                        .filter(manifest -> manifest.parameters().resolveSource() == MeterSource.DEVICES)
                        .map(manifest -> manifest.totals().shedWh()))
                .endsWith(1300L);
    }

    @Test
    void dividesAHomeBetweenEventsThatCurtailDifferentDevices() {
        north.startEvent("E2", Duration.ofHours(1), 50, List.of(2049, 2058));
        finishEvent();
        addHomeReadings();
        north.addReadings(List.of(new Reading(FIRST_HOME_SERIES + 343, 0, 4700, Kind.CORRECTION)));
        runCommand("request", "E1", "--source", "premises");
        runCommand("request", "E2", "--source", "premises");

        assertThat(getTotals("E1").shedWh()).isEqualTo(1500);
        assertThat(getTotals("E2").shedWh()).isEqualTo(500 + 300);
    }

    /** The devices' meters show 1,200 of the 2,000 Wh that the home's meter shows. */
    @Test
    @ExpectedToFail(value = "Each event takes its share of its own source", withExceptions = AssertionError.class)
    void dividesAHomeBetweenEventsWithDifferentSources() {
        north.startEvent("E2", Duration.ofHours(1), 50, List.of(2049));
        finishEvent();
        addHomeReadings();
        runCommand("request", "E1");
        runCommand("request", "E2", "--source", "premises");

        assertThat(getTotals("E1").shedWh() + getTotals("E2").shedWh()).isEqualTo(2000);
    }

    private void finishEvent() {
        north.advanceTime(Duration.ofHours(2));
        north.addReadings(CANDIDATES.stream()
                .map(index -> new Reading(index, 0, TREATED_DEVICES.contains(index) ? 100 : 500))
                .toList());
    }

    private void addHomeReadings() {
        north.addReadings(IntStream.rangeClosed(339, 343)
                .mapToObj(home -> new Reading(FIRST_HOME_SERIES + home, 0, home == TREATED_HOME ? 3000 : 5000))
                .toList());
    }

    private long sumChanges(String eventId, int baseVersion) {
        return cluster.client
                .streamChanges(
                        cluster.client
                                .listVersions(eventId)
                                .getLast()
                                .listRegionalManifests()
                                .getFirst(),
                        baseVersion)
                .mapToLong(change -> change.after().shedWh()
                        - (change.before() == null ? 0 : change.before().shedWh()))
                .sum();
    }

    private ResultTotals getTotals(String eventId) {
        return cluster.client.listVersions(eventId).getLast().event().manifest().totals();
    }

    private String runCommand(Object... arguments) {
        return cluster.runResultsCommand(arguments).getSuccessfulOutput();
    }
}
