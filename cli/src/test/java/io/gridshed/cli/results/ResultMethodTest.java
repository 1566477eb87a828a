package io.gridshed.cli.results;

import static com.google.common.base.Preconditions.checkState;
import static io.gridshed.cli.results.SimulatedRegion.START;
import static io.gridshed.cli.results.SimulatedRegion.TREATED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.gridshed.cli.results.SimulatedRegion.Reading;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.results.MethodChangeRequest;
import io.gridshed.client.results.ResultsClient;
import io.gridshed.protocol.message.MeteringKind;
import io.gridshed.settlement.results.DeviceProof;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.ResultVersion;
import io.gridshed.settlement.verification.RampShed;
import io.gridshed.settlement.verification.ResultFlag;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What published results say about their coverage, their ramps and their method. */
class ResultMethodTest extends OneRegionFixture {

    @Test
    void showsTheCoverageOfAnUnfinishedWindowWithEveryTotal() {
        north.startEvent("E1", Duration.ofMinutes(90), 0, TREATED);
        north.advanceTime(Duration.ofMinutes(91));
        north.addReadings(ResultCluster.createReadings().stream()
                .filter(reading -> reading.hour() < 1)
                .toList());

        assertThat(List.of(
                        runCommand("request", "E1"),
                        runCommand("show"),
                        runCommand("show", "E1", "--region", "north"),
                        runCommand(
                                "statement",
                                "--from",
                                START,
                                "--to",
                                "2026-09-01T00:00Z",
                                "--output",
                                directory.resolve("august")),
                        cluster.runResultsCommand("diff", "E1").err(),
                        exportAndAudit("E1")))
                .allMatch(text -> text.contains(
                        "covers 50.0% of the devices' intervals, and the window's last interval had not ended"));

        north.advanceTime(Duration.ofHours(1));
        north.addReadings(ResultCluster.createReadings());

        assertThat(runCommand("request", "E1")).contains("Shed 8.000 kWh").doesNotContain("covers");
        assertThat(runCommand("diff", "E1")).contains("readings_added").doesNotContain("parameters_changed");
    }

    @Test
    void publishesTheRegularFirstVersionSoonAfterAnEarlyRequest() {
        cluster.runEvent(List.of());
        north.advanceTime(ResultCluster.PROVISIONAL_DELAY.minusMinutes(1));
        cluster.client.requestVersion("E1");

        north.addReadings(ResultCluster.createReadings());
        north.advanceTime(Duration.ofMinutes(1));
        waitForVersionCount("E1", 2);

        assertThat(runCommand("show", "E1")).contains("Shed 8.000 kWh");
    }

    @Test
    void keepsTheVersionOfAnEventWithoutDevicesWhenItsWindowEnds() {
        north.startEvent("E1", Duration.ofMinutes(30), 0, List.of());
        north.advanceTime(Duration.ofMinutes(31));
        ResultVersion early = cluster.client.requestVersion("E1");

        north.advanceTime(Duration.ofHours(1));

        assertThat(cluster.client.requestVersion("E1")).isEqualTo(early);
    }

    @Test
    void labelsTheShedOfDevicesWithoutAMeterAsEstimated() {
        north.metering = MeteringKind.RUNTIME;
        north.enrollDevices("home");
        cluster.runEvent(ResultCluster.createReadings());

        assertThat(runCommand("request", "E1")).contains("8.000 kWh estimated from runtime");
    }

    @Test
    void flagsAndAuditsARowWhoseWindowEndsInASplitReading() {
        List<Reading> readings = ResultCluster.createReadings();
        readings.replaceAll(reading -> (reading.deviceIndex() == TREATED.getFirst() && reading.hour() == 1)
                        || reading.hour() < 0
                ? new Reading(reading.deviceIndex(), reading.hour(), reading.wattHours(), SimulatedRegion.Kind.SPLIT)
                : reading);
        cluster.runEvent(readings);

        assertThat(cluster.client
                        .requestVersion("E1")
                        .event()
                        .manifest()
                        .totals()
                        .flagCounts())
                .containsEntry("split_readings", 1L);
        assertThat(exportAndAudit("E1")).contains("PASSED");
    }

    /** Device 5 is in no stratum, and so has no controls of its own. */
    @Test
    void provesAndAuditsARampInAndPooledControls() {
        List<Integer> devices = new ArrayList<>(TREATED);
        devices.add(5);
        north.rampIn = Duration.ofHours(1);
        north.startEvent("E1", Duration.ofHours(2), 0, devices);
        north.advanceTime(Duration.ofHours(2));
        north.addReadings(ResultCluster.createReadings());
        north.addReadings(List.of(new Reading(5, 0, 0), new Reading(5, 1, 0)));

        RegionalManifest manifest =
                cluster.client.requestVersion("E1").regions().getFirst().manifest();
        DeviceProof pooled = cluster.client.readProof(manifest, "north5");

        assertThat(cluster.client
                        .readProof(manifest, "north" + TREATED.getFirst())
                        .row()
                        .ramps())
                .isEqualTo(new RampShed(500, 0));
        assertThat(pooled.row().flags()).contains(ResultFlag.POOLED_CONTROLS);
        assertThat(runCommand("proof", "E1", "north5")).containsPattern("16:00Z +ramp_in +0 +1500");
        assertThat(exportAndAudit("E1")).contains("ramp-in 5.500", "no confidence interval for 1.500");
    }

    @Test
    void restatesMethodVersion1TogetherWithTheEventsThatShareItsDevices() throws IOException {
        north.startEvent("E1", Duration.ofHours(2), 0, TREATED);
        north.advanceTime(Duration.ofMinutes(90));
        north.startEvent("E2", Duration.ofMinutes(30), 1, TREATED);
        north.advanceTime(Duration.ofMinutes(30));
        north.addReadings(ResultCluster.createReadings());
        MethodVersion1Results.publishVersion(cluster, north, "E1");
        MethodVersion1Results.publishVersion(cluster, north, "E2");
        waitForVersionCount("E1", 1);
        waitForVersionCount("E2", 1);
        String proof = runCommand("proof", "E1", "north" + TREATED.getFirst(), "--json");
        Path proofFile = directory.resolve("proof.json");
        assertThat(runAudit("E1", Files.writeString(proofFile, proof)).out()).contains("PASSED");
        assertThat(runAudit("E1", Files.writeString(proofFile, proof.replace("\"feeder\" : \"\",", "")))
                        .out())
                .contains("FAILED", "participant.feeder");

        ResultVersion restated = cluster.client.requestVersion("E1");

        assertThat(restated.event().manifest().reason()).contains("the method version changed from 1 to 6");
        assertThat(runCommand("diff", "E1")).contains("method_version_changed");
        assertThat(exportAndAudit("E1")).contains("Shed ");
        waitForVersionCount("E2", 2);
        long laterShedWh = cluster.client
                .listVersions("E2")
                .getLast()
                .event()
                .manifest()
                .totals()
                .shedWh();
        assertThat(restated.event().manifest().totals().shedWh() + laterShedWh)
                .as("the shed of both hours, counted once")
                .isEqualTo(cluster.client
                        .listVersions("E1")
                        .getFirst()
                        .event()
                        .manifest()
                        .totals()
                        .shedWh());
    }

    @Test
    void answersAReplayedChangeOfMethodWithoutUndoingALaterOne() {
        cluster.runEvent(ResultCluster.createReadings());
        ResultVersion first = changeMethod("average_10", "first-key");
        ResultVersion second = changeMethod("control_group", "second-key");

        assertThat(changeMethod("average_10", "first-key")).isEqualTo(first);
        assertThat(cluster.client.requestVersion("E1")).isEqualTo(second);
    }

    @Test
    void keepsTheLaterOfTwoOverlappingChangesOfMethod() {
        cluster.runEvent(ResultCluster.createReadings());
        var hasLaterChangeStarted = new AtomicBoolean();
        cluster.afterMethodLookup = () -> {
            // The first change has loaded readings for its view when it makes its last check.
            if (north.loadedReadingCount.get() > 0 && !hasLaterChangeStarted.getAndSet(true)) {
                var _ = cluster.client.changeMethod("E1", new MethodChangeRequest("control_group", "Later", true));
            }
        };

        var _ = catchThrowable(
                () -> cluster.client.changeMethod("E1", new MethodChangeRequest("average_10", "Earlier", true)));

        checkState(cluster.listAuditEntries().size() == 2, "audit_entries=%s", cluster.listAuditEntries());
        assertThat(cluster.client
                        .requestVersion("E1")
                        .listRegionalManifests()
                        .getFirst()
                        .parameters()
                        .method())
                .hasToString("control_group");
    }

    /** The earlier event has curtailed the devices in the later one's adjustment period. */
    @Test
    void takesNoAdjustmentFromTheCurtailedHoursOfAnEarlierEvent() {
        north.startEvent("E1", Duration.ofHours(1), 0, TREATED);
        north.advanceTime(Duration.ofHours(1));
        north.advanceTime(Duration.ofHours(3));
        north.startEvent("E2", Duration.ofHours(1), 0, TREATED);
        north.advanceTime(Duration.ofHours(1));
        north.addReadings(IntStream.rangeClosed(-14 * 24, 4)
                .mapToObj(hour -> new Reading(TREATED.getFirst(), hour, hour == 0 || hour == 4 ? 0 : 900))
                .toList());

        ResultVersion version =
                cluster.client.changeMethod("E2", new MethodChangeRequest("pjm_4_of_5", "Tariff", true));

        assertThat(version.event().manifest().totals().shedWh()).isEqualTo(900);
        assertThat(version.event().manifest().totals().flagCounts()).containsEntry("unadjusted", 1L);
        assertThat(exportAndAudit("E2")).contains("PASSED");
    }

    /** Only the earlier event's rebound is in the later one's adjustment period. */
    @Test
    void takesNoAdjustmentFromTheReboundOfAnEarlierEvent() {
        north.startEvent("E1", Duration.ofHours(1), 0, TREATED);
        north.advanceTime(Duration.ofHours(1));
        north.advanceTime(Duration.ofHours(4));
        north.startEvent("E2", Duration.ofHours(1), 0, TREATED);
        north.advanceTime(Duration.ofHours(1));
        north.addReadings(IntStream.rangeClosed(-14 * 24, 5)
                .mapToObj(hour ->
                        new Reading(TREATED.getFirst(), hour, hour == 0 || hour == 5 ? 0 : hour == 1 ? 1800 : 900))
                .toList());

        ResultVersion version =
                cluster.client.changeMethod("E2", new MethodChangeRequest("pjm_4_of_5", "Tariff", true));

        assertThat(version.event().manifest().totals().shedWh()).isEqualTo(900);
    }

    /** The two devices without history form a stratum, whose control has no reading in the rebound period. */
    @Test
    void namesTheCauseOfAReboundThatChangedThroughPooledControls() {
        int device = TREATED.getFirst();
        List<Integer> controls = SimulatedRegion.CANDIDATES.stream()
                .filter(index -> !TREATED.contains(index))
                .toList();
        List<Reading> readings = ResultCluster.createReadings();
        readings.removeIf(reading -> reading.deviceIndex() == device && reading.hour() < 0);
        readings.removeIf(
                reading -> reading.deviceIndex() == controls.getFirst() && (reading.hour() < 0 || reading.hour() > 1));
        cluster.runEvent(readings);
        cluster.client.requestVersion("E1");
        north.addReadings(List.of(new Reading(controls.getLast(), 2, 5000, SimulatedRegion.Kind.CORRECTION)));
        cluster.client.requestVersion("E1");

        assertThat(CommandOutput.parseCsv(runCommand("diff", "E1")))
                .filteredOn(row -> row.get("device_id").equals("north" + device))
                .extracting(row -> row.get("causes"))
                .containsExactly("control_group_changed");
    }

    @Test
    void statesTheShortenedLookBackOfAView() {
        cluster.runEvent(ResultCluster.createReadings());
        north.expireReadings(-10 * 24);

        assertThat(runCommand("view", "E1", "--method", "average_10"))
                .contains("limits the look-back in north to 10 days");
    }

    private ResultVersion changeMethod(String method, String idempotencyKey) {
        try (OperatorClient client = OperatorClient.connectToSite(cluster.directory, ClusterConfig.CENTER)) {
            return client.sendRequest(
                    ApiRequest.createRequest("POST", ResultsClient.METHOD_PATH, "E1")
                            .withJson(new MethodChangeRequest(method, "Tariff", true))
                            .withIdempotencyKey(idempotencyKey),
                    ResultVersion.class);
        }
    }

    private void waitForVersionCount(String eventId, int count) {
        await().atMost(Duration.ofMinutes(2))
                .until(() -> cluster.client.listVersions(eventId).size() == count);
    }

    private String exportAndAudit(String eventId) {
        Path export = directory.resolve("export");
        runCommand("export", eventId, "--output", export);
        return runAudit(eventId, export).getSuccessfulOutput();
    }

    private CommandOutput runAudit(String eventId, Path path) {
        return CommandOutput.runCommand(
                "results",
                "audit",
                path,
                "--public-key",
                directory.resolve("cluster/secrets/results-public.pem"),
                "--newest-hash",
                cluster.client.listVersions(eventId).getLast().event().hash());
    }

    private String runCommand(Object... arguments) {
        return cluster.runResultsCommand(arguments).getSuccessfulOutput();
    }
}
