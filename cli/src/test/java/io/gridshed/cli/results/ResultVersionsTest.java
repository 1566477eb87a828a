package io.gridshed.cli.results;

import static io.gridshed.cli.results.SimulatedRegion.CANDIDATES;
import static io.gridshed.cli.results.SimulatedRegion.TREATED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import io.gridshed.cli.results.SimulatedRegion.Kind;
import io.gridshed.cli.results.SimulatedRegion.Reading;
import io.gridshed.client.results.MethodChangeRequest;
import io.gridshed.client.results.ResultRequest;
import io.gridshed.settlement.results.EventManifest;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.ResultStage;
import io.gridshed.settlement.results.ResultVersion;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.ResultFlag;
import io.gridshed.settlement.verification.ResultRow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The life cycle of results, from the regions' logs to the command line. */
class ResultVersionsTest {
    private static final int DEVICE = TREATED.getFirst();
    private static final int DEVICE_EVENT_WH = ResultCluster.computeUsualWattHours(DEVICE) * 6 / 5 - 500;
    private static final long REGION_SHED_WH = 1000L * TREATED.size();

    @TempDir
    private Path directory;

    private ResultCluster cluster;
    private SimulatedRegion north;

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void publishesTheSameRowsForAnyArrivalOrder() throws IOException {
        startCluster("north", "south");
        cluster.runEvent(List.of());
        List<Reading> readings = ResultCluster.createReadings();
        north.addReadings(readings);
        List<Reading> shuffled = new ArrayList<>(readings);
        shuffled.addAll(readings);
        Collections.shuffle(shuffled, new Random(1));
        Lists.partition(shuffled, 97).forEach(cluster.regions.getLast()::addReadings);

        ResultVersion version = cluster.client.requestVersion("E1");

        assertThat(version.event().manifest().totals().shedWh()).isEqualTo(2 * REGION_SHED_WH);
        Map<String, ResultRow> rows = readRows(version);
        assertThat(rows).hasSize(2 * TREATED.size());
        for (int deviceIndex : TREATED) {
            assertThat(rows.get("north" + deviceIndex))
                    .usingRecursiveComparison()
                    .ignoringFields("participant.deviceId", "participant.homeId")
                    .isEqualTo(rows.get("south" + deviceIndex));
        }
        north.addReadings(shuffled);
        assertThat(cluster.client.requestVersion("E1")).isEqualTo(version);
        assertThat(cluster.runResultsCommand("show", "E1").getSuccessfulOutput())
                .contains(version.event().hash(), "Shed 16.000 kWh", "control_group");
    }

    @Test
    void publishesProvisionalLateFinalAndRestatedVersionsByItself() throws IOException {
        startCluster("north");
        Reading lateReading = new Reading(DEVICE, 1, DEVICE_EVENT_WH);
        List<Reading> readings = ResultCluster.createReadings();
        assertThat(readings.remove(lateReading)).isTrue();
        cluster.runEvent(readings);

        north.advanceTime(ResultCluster.PROVISIONAL_DELAY);
        waitForVersionCount(1);
        north.addReadings(List.of(lateReading));
        north.advanceTime(ResultCluster.RESTATEMENT_INTERVAL);
        waitForVersionCount(2);
        north.advanceTime(Duration.ofHours(12));
        waitForVersionCount(3);
        north.addReadings(List.of(new Reading(DEVICE, 1, DEVICE_EVENT_WH + 100, Kind.CORRECTION)));
        north.advanceTime(ResultCluster.RESTATEMENT_INTERVAL);
        waitForVersionCount(4);

        assertThat(cluster.client.listVersions("E1"))
                .map(version -> version.event().manifest())
                .extracting(EventManifest::stage, manifest -> manifest.totals().shedWh(), EventManifest::reason)
                .containsExactly(
                        tuple(ResultStage.PROVISIONAL, REGION_SHED_WH - 500, "The event has ended (north)"),
                        tuple(
                                ResultStage.PROVISIONAL,
                                REGION_SHED_WH,
                                "Late or corrected readings have arrived (north)"),
                        tuple(ResultStage.FINAL, REGION_SHED_WH, "The period for buffered readings has ended (north)"),
                        tuple(
                                ResultStage.RESTATEMENT,
                                REGION_SHED_WH - 100,
                                "Late or corrected readings have arrived (north)"));
        assertThat(listChanges(2)).containsExactly("north" + DEVICE + " readings_added 500");
        assertThat(listChanges(3)).isEmpty();
        assertThat(listChanges(4)).containsExactly("north" + DEVICE + " readings_corrected -100");
    }

    @Test
    void keepsTheListedVersionWhenARebuiltCellNumbersItsVersionsAgain() throws IOException {
        startCluster("north");
        cluster.runEvent(ResultCluster.createReadings());
        ResultVersion listed = cluster.client.requestVersion("E1");
        north = cluster.rebuildRegion(north);
        cluster.runEvent(List.of());

        for (int hour = 0; hour < 3; hour++) {
            north.addReadings(List.of(new Reading(DEVICE, hour, 1)));
            assertThat(cluster.client.requestVersion("E1"))
                    .isEqualTo(new ResultVersion(listed.event(), listed.regions(), List.of("north")));
        }

        assertThat(cluster.client.listRegionalVersions("E1", "north")).hasSize(3);
        assertThatThrownBy(() -> readRows(listed)).hasMessageContaining("has lost the rows of event_id=E1 version=1");
        assertThatThrownBy(() ->
                        cluster.client.readProof(listed.regions().getFirst().manifest(), "north" + DEVICE))
                .hasMessageContaining("has lost the rows");
    }

    @Test
    void listsARegionalVersionThatIsSeveralAhead() throws IOException {
        startCluster("north");
        cluster.runEvent(ResultCluster.createReadings());
        cluster.client.requestVersion("E1");
        for (int wattHours = 1; wattHours <= 3; wattHours++) {
            north.addReadings(List.of(new Reading(DEVICE, 0, wattHours, Kind.CORRECTION)));
            cluster.requestRegionalVersion("north", ResultRequest.DEFAULT);
        }

        assertThat(cluster.client
                        .requestVersion("E1")
                        .regions()
                        .getFirst()
                        .manifest()
                        .version())
                .isEqualTo(4);
    }

    @Test
    void namesTheCauseOfEachChange() throws IOException {
        startCluster("north");
        cluster.runEvent(ResultCluster.createReadings());
        cluster.client.requestVersion("E1");
        north.addReadings(List.of(new Reading(DEVICE, 0, 1)));
        cluster.client.requestVersion("E1");
        north.addReadings(List.of(new Reading(CANDIDATES.getFirst(), 0, 9000, Kind.CORRECTION)));
        cluster.client.requestVersion("E1");
        ResultVersion version =
                cluster.client.changeMethod("E1", new MethodChangeRequest("average_10", "tariff", true));

        assertThat(listChanges(2)).containsExactly("north" + DEVICE + " readings_conflicted 0");
        assertThat(listChanges(3))
                .hasSize(TREATED.size())
                .allMatch(change -> change.contains(" control_group_changed "));
        assertThat(listChanges(4)).hasSize(TREATED.size()).allMatch(change -> change.contains(" parameters_changed "));
        assertThat(version.event().manifest().reason()).endsWith(": tariff (north)");
        assertThat(cluster.client.requestVersion("E1")).isEqualTo(version);
        assertThat(cluster.runResultsCommand("diff", "E1", "--json").getSuccessfulOutput())
                .contains("parameters_changed");
    }

    @Test
    void treatsAnImpossibleReadingAsMissing() throws IOException {
        startCluster("north");
        List<Reading> readings = ResultCluster.createReadings();
        readings.addFirst(new Reading(DEVICE, 0, -1_000_000, Kind.IMPOSSIBLE));
        readings.addFirst(new Reading(CANDIDATES.getFirst(), 0, 1_000_000, Kind.IMPOSSIBLE));
        cluster.runEvent(readings);

        ResultVersion version = cluster.client.requestVersion("E1");

        assertThat(version.event().manifest().totals().shedWh()).isEqualTo(REGION_SHED_WH - 500);
        assertThat(readRows(version).get("north" + DEVICE).flags())
                .contains(ResultFlag.IMPOSSIBLE_READINGS, ResultFlag.MISSING_READINGS);
    }

    @Test
    void showsACutOffRegionAsMissingUntilItReturns() throws IOException {
        startCluster("north", "south");
        cluster.runEvent(ResultCluster.createReadings());
        north.log.setAvailable(false);

        CommandOutput request = cluster.runResultsCommand("request", "E1");
        north.log.setAvailable(true);
        waitForVersionCount(2);

        assertThat(request.exitStatus()).isEqualTo(3);
        assertThat(request.out()).contains("MISSING REGIONS, not in the total: north", "Shed 8.000 kWh");
        EventManifest complete =
                cluster.client.listVersions("E1").getLast().event().manifest();
        assertThat(complete.missingRegions()).isEmpty();
        assertThat(complete.totals().shedWh()).isEqualTo(2 * REGION_SHED_WH);
        assertThat(listChanges(2))
                .hasSize(TREATED.size())
                .allMatch(change -> change.matches("north\\d+ row_added 1000"));
        assertThat(cluster.runResultsCommand("show", "E1", "--region", "north", "--site", "north")
                        .getSuccessfulOutput())
                .contains("The region was missing from version 1");
    }

    @Test
    void refusesARunningOrUnknownEventAndAcceptsAnEmptyOne() throws IOException {
        startCluster("north");
        north.startEvent("E1", Duration.ofHours(2), 0, TREATED);

        CommandOutput running = cluster.runResultsCommand("request", "E1");
        assertThat(running.exitStatus()).isEqualTo(1);
        assertThat(running.err()).contains("it runs in region=north until 2026-08-14T18:00:00Z");
        assertThat(cluster.runResultsCommand("show", "E1").err()).contains("has no result yet");
        assertThat(cluster.runResultsCommand("request", "unknown").exitStatus()).isEqualTo(2);

        north.cancelEvent("E1");
        assertThat(readRows(cluster.client.requestVersion("E1")).values())
                .hasSize(TREATED.size())
                .allMatch(row -> row.shedWh() == 0 && row.missingIntervalCount() == 0);
    }

    @Test
    void keepsPublishedEvidencePastRetentionAndIgnoresDaysThatExpiredEarlier() throws IOException {
        startCluster("north");
        cluster.runEvent(ResultCluster.createReadings());
        north.expireReadings(-10 * 24);

        RegionalManifest manifest =
                cluster.client.requestVersion("E1").regions().getFirst().manifest();
        north.expireReadings(24);

        assertThat(manifest.parameters().lookBackDays()).isEqualTo(10);
        assertThat(manifest.reason()).endsWith("retention limits the look-back to 10 days");
        assertThat(cluster.client.readProof(manifest, "north" + DEVICE).findDefect(manifest))
                .isEmpty();
        assertThat(cluster.client.readProof(manifest, "north" + DEVICE).row().selectedDays())
                .containsExactly(1, 2, 3, 4, 7, 8, 9, 10);
    }

    @Test
    void refusesAMethodWhoseBaselineDaysHaveExpiredAndKeepsTheSettlement() throws IOException {
        startCluster("north");
        cluster.runEvent(ResultCluster.createReadings());
        // Only ERCOT's method reads this hour of the previous morning.
        north.addReadings(List.of(new Reading(DEVICE, -32, 1000)));
        ResultVersion settled = cluster.client.requestVersion("E1");
        north.expireReadings(24);

        CommandOutput change = cluster.runResultsCommand(
                "change-method", "E1", "--method", "ercot_8_of_10", "--reason", "Tariff", "--confirm");

        assertThat(change.exitStatus()).isEqualTo(1);
        assertThat(change.err()).contains("retention has deleted");
        assertThat(cluster.client.requestVersion("E1")).isEqualTo(settled);
    }

    @Test
    void releasesTheEvidenceOfAnEventAfterItsRetentionAndKeepsItsRows() throws IOException {
        startCluster("north");
        cluster.runEvent(ResultCluster.createReadings());
        north.advanceTime(ResultCluster.EVIDENCE_RETENTION.minusDays(1));
        ResultVersion version = cluster.client.requestVersion("E1");
        RegionalManifest manifest = version.regions().getFirst().manifest();
        north.expireReadings(24);
        assertThat(cluster.client.readProof(manifest, "north" + DEVICE).findDefect(manifest))
                .isEmpty();

        north.advanceTime(Duration.ofDays(50));
        await().atMost(Duration.ofMinutes(2)).until(() -> !north.store.isPinned(0, Long.MAX_VALUE));
        north.expireReadings(24);

        assertThat(readRows(version)).hasSize(TREATED.size());
        assertThat(cluster.runResultsCommand("request", "E1").err()).contains("evidence_retention_days");
        assertThat(cluster.client.listVersions("E1")).hasSize(1);
    }

    @Test
    void restatesAResultAfterAnUnconfirmedClockWasPastEvidenceRetention() throws IOException {
        startCluster("north");
        cluster.runEvent(ResultCluster.createReadings());
        Duration clockError = ResultCluster.EVIDENCE_RETENTION.multipliedBy(2);
        north.isClockConfirmed = false;
        north.advanceTime(clockError);
        waitForVersionCount(1);
        north.addReadings(List.of(new Reading(DEVICE, 1, DEVICE_EVENT_WH + 100, Kind.CORRECTION)));
        north.advanceTime(ResultCluster.RESTATEMENT_INTERVAL);
        waitForVersionCount(2);
        assertThat(north.store.isPinned(0, Long.MAX_VALUE)).isTrue();

        north.advanceTime(clockError.negated());
        north.addReadings(List.of(new Reading(DEVICE, 1, DEVICE_EVENT_WH + 200, Kind.CORRECTION)));
        north.advanceTime(ResultCluster.RESTATEMENT_INTERVAL);

        waitForVersionCount(3);
    }

    @Test
    void recordsEachRequestInTheAuditLog() throws IOException {
        startCluster("north");
        cluster.runEvent(ResultCluster.createReadings());

        cluster.client.requestVersion("E1", new ResultRequest(null, "Dispute 17"));

        assertThat(cluster.listAuditEntries())
                .singleElement()
                .asString()
                .contains("request_results", "E1", "Dispute 17");
    }

    @Test
    @ExpectedToFail(value = "The audit entry follows the regions' answers", withExceptions = AssertionError.class)
    void recordsARequestBeforeARegionPublishesItsVersion() throws IOException {
        startCluster("north");
        cluster.runEvent(ResultCluster.createReadings());
        var firstAuditEntries = new CompletableFuture<List<String>>();
        cluster.beforeListing = () -> firstAuditEntries.complete(cluster.listAuditEntries());

        cluster.client.requestVersion("E1", new ResultRequest(null, "Dispute 17"));

        assertThat(firstAuditEntries.resultNow()).isNotEmpty();
    }

    /**
     * Under a day-matching method every credited interval earns exactly 1000 Wh, so the sums count intervals. In the two shared
     * hours, the first event has 10 of 50 and 30 of 60 curtailed minutes.
     */
    @Test
    void dividesEachIntervalAmongOverlappingEvents() throws IOException {
        startCluster("north");
        List<Integer> devices = CANDIDATES.subList(0, 4);
        north.startEvent("E1", Duration.ofMinutes(150), 0, devices.subList(0, 3));
        north.advanceTime(Duration.ofMinutes(70));
        north.startEvent("E2", Duration.ofMinutes(40), 1, devices.subList(1, 2));
        north.advanceTime(Duration.ofMinutes(55));
        north.addDevices("E1", devices.subList(1, 2));
        north.advanceTime(Duration.ofMinutes(25));
        north.startEvent("E3", Duration.ofMinutes(90), 0, devices.subList(2, 4));
        north.advanceTime(Duration.ofMinutes(90));
        north.addReadings(ResultCluster.createReadings().stream()
                .map(reading -> new Reading(reading.deviceIndex(), reading.hour(), reading.hour() < 0 ? 1000 : 0))
                .toList());

        assertThat(computeShedByDevice("E1", devices)).containsExactly(3000L, 2200L, 2500L, null);
        assertThat(computeShedByDevice("E2", devices)).containsExactly(null, 800L, null, null);
        assertThat(computeShedByDevice("E3", devices)).containsExactly(null, null, 1500L, 2000L);
    }

    @Test
    void leavesADeviceThatAnotherEventCurtailsOutOfTheControlGroup() throws IOException {
        startCluster("north");
        int control = CANDIDATES.getFirst();
        north.startEvent("E2", Duration.ofHours(2), 0, List.of(control));
        List<Reading> readings = ResultCluster.createReadings();
        readings.addAll(0, List.of(new Reading(control, 0, 0), new Reading(control, 1, 0)));
        cluster.runEvent(readings);

        assertThat(cluster.client
                        .requestVersion("E1")
                        .event()
                        .manifest()
                        .totals()
                        .shedWh())
                .isEqualTo(REGION_SHED_WH);
    }

    @Test
    void leavesTheReboundOfAConcurrentEventOutOfTheControlGroup() throws IOException {
        startCluster("north");
        int control = CANDIDATES.getFirst();
        north.startEvent("E2", Duration.ofHours(1), 0, List.of(control));
        List<Reading> readings = ResultCluster.createReadings();
        readings.addAll(0, List.of(new Reading(control, 0, 0), new Reading(control, 1, 5000)));
        cluster.runEvent(readings);

        ResultVersion version = cluster.client.requestVersion("E1");

        assertThat(version.event().manifest().totals().shedWh()).isEqualTo(REGION_SHED_WH);
    }

    @Test
    void settlesAPeriodAndCarriesARestatementIntoTheNext() throws IOException {
        startCluster("north");
        cluster.runEvent(ResultCluster.createReadings());
        cluster.client.requestVersion("E1");
        Path august = directory.resolve("august");
        Path september = directory.resolve("september");
        CommandOutput first = cluster.runResultsCommand(
                "statement", "--from", "2026-08-01T00:00Z", "--to", "2026-09-01T00:00Z", "--output", august);
        assertThat(first.exitStatus()).isZero();
        assertThat(first.err()).containsOnlyOnce("MISSING").contains("event_id=unverified");
        north.enrollDevices("renamed");
        north.addReadings(List.of(new Reading(DEVICE, 1, DEVICE_EVENT_WH + 100, Kind.CORRECTION)));
        cluster.client.requestVersion("E1");

        String summary = cluster.runResultsCommand(
                        "statement",
                        "--from",
                        "2026-09-01T00:00Z",
                        "--to",
                        "2026-10-01T00:00Z",
                        "--previous",
                        august,
                        "--output",
                        september)
                .getSuccessfulOutput();

        assertThat(CommandOutput.parseCsv(Files.readString(august.resolve("homes.csv"))))
                .map(home -> Long.valueOf(home.get("total_wh")))
                .containsExactly(1000L, 2000L, 2000L, 2000L, 1000L);
        String homeId = "home-north" + DEVICE / 6;
        assertThat(summary).contains("E1, version 2 (provisional): -0.100 kWh as an adjustment to version 1");
        assertThat(Files.readAllLines(september.resolve("homes.csv")))
                .hasSize(2)
                .contains(homeId + ",,0,-100,-100");
        assertThat(Files.readAllLines(september.resolve("adjustments.csv")))
                .contains("E1,1,2," + homeId + ",north" + DEVICE + ",-100,readings_corrected");
        assertThat(cluster.runResultsCommand(
                                "statement",
                                "--from",
                                "2026-08-15T00:00Z",
                                "--to",
                                "2026-10-01T00:00Z",
                                "--previous",
                                august,
                                "--output",
                                directory.resolve("overlap"))
                        .err())
                .contains("must equal the end of the previous statement");
    }

    private void startCluster(String... regionNames) throws IOException {
        cluster = new ResultCluster(directory.resolve("cluster"), regionNames);
        north = cluster.regions.getFirst();
    }

    private void waitForVersionCount(int count) {
        await().atMost(Duration.ofMinutes(2))
                .pollInterval(Duration.ofMillis(250))
                .until(() -> cluster.client.listVersions("E1").size() == count);
    }

    private Map<String, ResultRow> readRows(ResultVersion version) {
        Map<String, ResultRow> rows = new HashMap<>();
        cluster.client.forEachTreatedRow(
                version, (_, row) -> rows.put(row.participant().deviceId(), row));
        return rows;
    }

    private List<Long> computeShedByDevice(String eventId, List<Integer> devices) {
        var request = new MethodChangeRequest(BaselineMethod.AVERAGE_10.toString(), "tariff", true);
        Map<String, ResultRow> rows = readRows(cluster.client.changeMethod(eventId, request));
        return devices.stream()
                .map(deviceIndex -> rows.get("north" + deviceIndex))
                .map(row -> row == null ? null : row.shedWh())
                .toList();
    }

    private List<String> listChanges(int version) {
        return CommandOutput.parseCsv(
                        cluster.runResultsCommand("diff", "E1", "--to", version).getSuccessfulOutput())
                .stream()
                .map(row -> row.get("device_id") + " " + row.get("causes") + " " + row.get("difference_wh"))
                .toList();
    }

    @Test
    void makesNoVersionWhenOnlyTheEndOfACancelsRampHasPassed() throws IOException {
        startCluster("north");
        north.startEvent("E1", Duration.ofHours(2), 0, SimulatedRegion.TREATED);
        north.advanceTime(Duration.ofMinutes(70));
        north.cancelEvent("E1", Duration.ofSeconds(30));
        north.addReadings(ResultCluster.createReadings());
        north.advanceTime(Duration.ofSeconds(29));
        ResultVersion first = cluster.client.requestVersion("E1");

        north.advanceTime(Duration.ofSeconds(2));
        assertThat(cluster.client.requestVersion("E1").event().hash())
                .isEqualTo(first.event().hash());

        north.addReadings(List.of(new SimulatedRegion.Reading(
                SimulatedRegion.TREATED.getFirst(), 0, 1, SimulatedRegion.Kind.CORRECTION)));
        ResultVersion corrected = cluster.client.requestVersion("E1");
        assertThat(corrected.event().manifest().version()).isEqualTo(2);
        cluster.client.forEachTreatedRow(
                first, (_, row) -> assertThat(row.participant().commands()).doesNotContain("release"));
        cluster.client.forEachTreatedRow(
                corrected, (_, row) -> assertThat(row.participant().commands()).contains("release:cancel"));
    }
}
