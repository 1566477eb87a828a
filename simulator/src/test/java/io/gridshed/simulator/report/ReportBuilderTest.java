package io.gridshed.simulator.report;

import static io.gridshed.simulator.history.DeviceLogKind.APPLIED;
import static io.gridshed.simulator.history.DeviceLogKind.CONFIRMED;
import static io.gridshed.simulator.history.DeviceLogKind.CURTAILMENT_STARTED;
import static io.gridshed.simulator.history.DeviceLogKind.LINK_DOWN;
import static io.gridshed.simulator.history.DeviceLogKind.LINK_UP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import io.gridshed.files.format.Mappers;
import io.gridshed.simulator.fleet.FleetFixtures;
import io.gridshed.simulator.history.DeviceLogKind;
import io.gridshed.simulator.history.DeviceLogRow;
import io.gridshed.simulator.history.DeviceRow;
import io.gridshed.simulator.history.EventStatusRecord;
import io.gridshed.simulator.history.FleetUsageRecord;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.HistoryReader;
import io.gridshed.simulator.history.HistorySource;
import io.gridshed.simulator.history.HistoryTables;
import io.gridshed.simulator.history.HistoryWriter;
import io.gridshed.simulator.history.LoggedCommand;
import io.gridshed.simulator.history.NodeUsageRecord;
import io.gridshed.simulator.history.OperatorRecord;
import io.gridshed.simulator.history.ReconnectRow;
import io.gridshed.simulator.history.ResultRecord;
import io.gridshed.simulator.history.ResultRowRecord;
import io.gridshed.simulator.history.RoundRecord;
import io.gridshed.simulator.history.RunRecord;
import io.gridshed.simulator.history.SplitHistory;
import io.gridshed.simulator.history.TableWriter;
import io.gridshed.simulator.history.TruthRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReportBuilderTest {
    /** 20 s after a boundary of the 60 s interval grid. */
    private static final long START_SECONDS = 6020;

    @TempDir
    Path directory;

    private HistoryWriter history;
    private TableWriter<DeviceLogRow> log;

    @BeforeEach
    void startHistory() throws IOException {
        history = HistoryWriter.createWriter(directory);
        log = history.createTable(HistoryTables.DEVICE_LOG, 0);
        history.appendRecord(HistoryFile.RUN, new RunRecord(1, "test", 1, 200, toMicros(0), 400, 60));
        try (var devices = history.createDeviceTable()) {
            IntStream.range(0, 200)
                    .forEach(device -> devices.addRow(new DeviceRow(
                            "d" + device,
                            "north",
                            "f",
                            "battery",
                            false,
                            false,
                            device < 150 ? "cable" : "cellular",
                            "",
                            device == 120 ? "vendor_cloud" : device < 150 ? "coap" : "mqtt",
                            "")));
        }
    }

    @Test
    void measuresReachFromTheFirstAttemptOverOnlineDevicesOfTheFirstRound() throws IOException {
        addRequest("a", "submit_event", 30, "unknown", "");
        addRequest("a", "submit_event", 31, "acknowledged", "");
        addRound("north", 1, 10, listIds(0, 90), List.of());
        addRound("south", 1, 10, listIds(90, 102), List.of());
        addRound("north", 1, 20, listIds(150, 200), List.of());
        listIds(0, 90).forEach(id -> addRow(32, id, CONFIRMED, 10, true));
        listIds(90, 98).forEach(id -> addRow(35, id, CONFIRMED, 10, true));
        addRow(33, "d98", CONFIRMED, 9, false); // An older state confirms nothing.
        addRow(100, "d98", CONFIRMED, 11, true);
        addLinkRow(89, "d100", LINK_DOWN);
        addLinkRow(10, "d101", LINK_DOWN);
        addLinkRow(40, "d101", LINK_UP);

        Report report = buildReport();

        assertThat(report.steps()).singleElement().satisfies(step -> {
            assertThat(step.outcome()).isEqualTo(OperatorRecord.Outcome.ACKNOWLEDGED);
            assertThat(step.selectedCount()).isEqualTo(102);
            assertThat(step.onlineCount()).isEqualTo(100);
            assertThat(step.reachP50Seconds()).isEqualTo(2);
            assertThat(step.reachP95Seconds()).isEqualTo(5);
            assertThat(step.reachP99Seconds()).isEqualTo(70);
            assertThat(step.slowestAppliedSeconds()).isGreaterThanOrEqualTo(step.worstRegionAppliedP99Seconds());
            assertThat(step.worstRegion()).isEqualTo("south");
            assertThat(step.worstRegionReachP95Seconds()).isInfinite();
            assertThat(step.confirmedFractionAt60Seconds()).isEqualTo(98 / 102.0);
        });
        JsonNode json = Mappers.JSON.readTree(Mappers.JSON.writeValueAsString(report));
        assertThat(json.at("/steps/0/at_s").toString()).isEqualTo("30");
        assertThat(json.at("/steps/0/worst_region_reach_p95_s").asText()).isEqualTo("Infinity");
        assertThat(json.at("/backlog/drain_s").isNumber()).isTrue();
    }

    @Test
    void selectsTheChangesOfAnAmendAndTheStillAssignedDevicesOfACancel() throws IOException {
        addRequest("a", "submit_event", 10, "acknowledged", "event_revision: 1");
        addRequest("b", "amend_event", 20, "acknowledged", "event_revision: 2");
        addRequest("c", "cancel_event", 100, "acknowledged", "");
        addRequest("d", "amend_event", 200, "refused", "");
        addRound("north", 1, 10, listIds(0, 5), List.of());
        addRound("north", 2, 20, listIds(5, 6), listIds(0, 1));
        addRow(50, "d1", CONFIRMED, 25, false); // Released by an opt-out.
        addRow(101, "d2", CONFIRMED, 30, false);
        addRow(101, "d3", CONFIRMED, 26, true); // A renewal is not the cancel.
        addRow(104, "d3", CONFIRMED, 30, false);
        addLinkRow(90, "d4", LINK_DOWN);
        addRow(21, "d5", APPLIED, 20, true);
        addRow(22, "d199", APPLIED, 20, true); // No recorded round added it.

        List<Report.Step> steps = buildReport().steps();

        assertThat(steps).extracting(Report.Step::selectedCount).containsExactly(5, 2, 4, 0);
        assertThat(steps.get(2).onlineCount()).isEqualTo(3);
        assertThat(steps.get(2).reachP50Seconds()).isEqualTo(4);
        assertThat(steps.get(2).notReleasedCount()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"50,false,0,1", "130,false,0,30", "50,true,1,Infinity"})
    void countsTheOptOutOfACloudsDeviceAsItsRelease(
            int optOutSeconds, boolean isCurtailedAgain, int expectedCount, double expectedP99Seconds)
            throws IOException {
        addRequest("a", "submit_event", 10, "acknowledged", "event_revision: 1");
        addRequest("c", "cancel_event", 100, "acknowledged", "");
        addRound("north", 1, 10, listIds(120, 122), List.of());
        addRow(20, "d120", APPLIED, 10, true);
        addLinkRow(optOutSeconds, "d120", DeviceLogKind.OPTED_OUT);
        if (isCurtailedAgain) {
            addLinkRow(60, "d120", DeviceLogKind.OPTED_IN);
            addRow(70, "d120", APPLIED, 20, true);
        }
        addRow(101, "d121", CONFIRMED, 30, false);

        Report.Step cancel = buildReport().steps().getLast();

        assertThat(cancel.notReleasedCount()).isEqualTo(expectedCount);
        assertThat(cancel.reachP99Seconds()).isEqualTo(expectedP99Seconds);
    }

    @Test
    void sumsTruthOverTheWindowRoundedOutwardAndOverEachWholeMinute() throws IOException {
        addRequest("a", "submit_event", 50, "acknowledged", "target_mw: 2");
        addRequest("b", "amend_event", 135, "acknowledged", "target_mw: 6");
        addRequest("c", "cancel_event", 200, "acknowledged", "");
        addRound("north", 1, 10, listIds(0, 3), List.of());
        addRow(51, "d0", CURTAILMENT_STARTED, 10, true);
        addRow(52, "d1", CURTAILMENT_STARTED, 10, true);
        addRow(90, "d1", CURTAILMENT_STARTED, 12, true);
        double[] wattHours = new double[400];
        Arrays.fill(wattHours, 500);
        history.appendRecord(HistoryFile.TRUTH, new TruthRecord("E1", "north", START_SECONDS, wattHours, Map.of()));
        history.appendRecord(HistoryFile.TRUTH, new TruthRecord("E1", "south", START_SECONDS, wattHours, Map.of()));
        history.appendRecord(HistoryFile.TRUTH, new TruthRecord("E2", "south", START_SECONDS, wattHours, Map.of()));
        history.appendRecord(
                HistoryFile.EVENT_STATUS, new EventStatusRecord(toMicros(70), "E1", 3, /* marginMegawatts= */ null));
        history.appendRecord(
                HistoryFile.EVENT_STATUS, new EventStatusRecord(toMicros(110), "E1", 4, /* marginMegawatts= */ null));
        history.appendRecord(
                HistoryFile.RESULTS,
                new ResultRecord(toMicros(300), toMicros(307), "E1", null, 1, "h", null, 175, NullNode.instance));
        history.appendRecord(HistoryFile.RESULT_ROWS, new ResultRowRecord("E1", "north", 1, "d2", 1.0, 1L, 1));

        Report.Event event = buildReport().events().getFirst();

        // The grid's boundaries around 50 s and 200 s are at 40 s and 220 s.
        assertThat(event.trueShedKilowattHours()).isCloseTo(180, within(1e-9));
        assertThat(event.minutes())
                .containsExactly(new Report.Minute(60, 2, 3.6, 3.5), new Report.Minute(120, 5, 3.6, null));
        assertThat(event.verifiedShedKilowattHours()).isEqualTo(175);
        assertThat(event.resultsLatencySeconds()).isEqualTo(7);
        assertThat(event.commandedWithoutResultRowCount()).isEqualTo(2);
        assertThat(event.deviceCountByStartCount()).isEqualTo(Map.of(1, 1, 2, 1));
    }

    @Test
    void comparesTheWindowsShedAndNamesTheCoverageOfAnIncompleteResult() throws IOException {
        addRequest("a", "submit_event", 40, "acknowledged", "");
        var manifest = Mappers.YAML.readTree(
                "manifest: {totals: {coverage: {expected_interval_count: 942, measured_interval_count: 818, overrun_shed_wh: 5000}}}");
        history.appendRecord(
                HistoryFile.RESULTS,
                new ResultRecord(toMicros(300), toMicros(307), "E1", null, 1, "h", null, 175, manifest));

        Report.Event event = buildReport().events().getFirst();

        assertThat(event.verifiedShedKilowattHours()).isEqualTo(170);
        assertThat(event.describeCoverage()).contains("86.8%");
    }

    @Test
    void extendsTheWindowOfARegionThatMissedTheCancel() throws IOException {
        addRequest("a", "submit_event", 40, "acknowledged", "");
        addRequest("b", "cancel_event", 100, "pending", "effective_regions: [north]");
        addRegionalResult("north", 100);
        addRegionalResult("east", 220);

        Report.Event event = buildReport().events().getFirst();

        assertThat(event.trueShedKilowattHours()).isCloseTo(60 + 180, within(1e-9));
        assertThat(event.verifiedShedKilowattHours()).isEqualTo(10);
        assertThat(event.largestRestoreStepMegawatts()).isCloseTo(3.6, within(1e-9));
        assertThat(event.maxRampMegawattsPerMinute()).isCloseTo(7.2, within(1e-9));
        assertThat(event.maxReboundMegawatts()).isZero();
    }

    @Test
    void extendsTheWindowOfARegionThatMissedAnEarlierEnd() throws IOException {
        addRequest("a", "submit_event", 40, "acknowledged", "end_us: " + toMicros(280));
        addRequest("b", "amend_event", 70, "pending", "effective_regions: [north], end_us: " + toMicros(100));
        addRegionalResult("north", 220);
        addRegionalResult("east", 220);

        assertThat(buildReport().events().getFirst().trueShedKilowattHours()).isCloseTo(60 + 180, within(1e-9));
    }

    @Test
    void addsTheSuppressedReboundOfFinishedEventsOnly() throws IOException {
        addRequest("a", "finished", "submit_event", 0, "acknowledged", "hard_end_us: " + toMicros(30));
        addRequest("b", "concurrent", "submit_event", 0, "acknowledged", "hard_end_us: " + toMicros(50));
        addRequest("c", "submit_event", 40, "acknowledged", "");
        history.appendRecord(
                HistoryFile.TRUTH,
                new TruthRecord(
                        "E1",
                        "north",
                        START_SECONDS + 60,
                        new double[] {1000},
                        Map.of("finished", new double[] {200}, "concurrent", new double[] {30})));

        assertThat(buildReport().events())
                .filteredOn(event -> event.eventId().equals("E1"))
                .extracting(Report.Event::trueShedKilowattHours)
                .containsExactly(1.2);
    }

    @Test
    void endsTheWindowWhenARetriedCancelTookEffect() throws IOException {
        addRequest("a", "submit_event", 40, "acknowledged", "");
        addRequest("b", "cancel_event", 90, "unknown", "");
        addRequest("b", "cancel_event", 135, "acknowledged", "effective_regions: [north]");
        addRegionalResult("north", 160);

        assertThat(buildReport().events().getFirst().trueShedKilowattHours()).isCloseTo(120, within(1e-9));
    }

    @Test
    void ignoresAWindowEndAfterTheResponseToTheCancel() throws IOException {
        addRequest("a", "submit_event", 40, "acknowledged", "");
        addRequest("b", "cancel_event", 90, "acknowledged", "effective_regions: [north]");
        addRegionalResult("north", 220);

        assertThat(buildReport().events().getFirst().trueShedKilowattHours()).isCloseTo(60, within(1e-9));
    }

    @Test
    void measuresTheSlowestBacklogWithoutDevicesThatLostTheirLinkAgain() throws IOException {
        try (var reconnects = history.createTable(HistoryTables.RECONNECTS, 0)) {
            reconnects.addRow(new ReconnectRow("d0", 1, toMicros(60), toMicros(61), 500, toMicros(65), 0));
            reconnects.addRow(new ReconnectRow("d1", 1, toMicros(90), toMicros(92), 500, toMicros(95), 0));
            reconnects.addRow(new ReconnectRow("d2", 1, toMicros(70), toMicros(71), 500, 0, 0));
            reconnects.addRow(new ReconnectRow("d3", 2, toMicros(200), toMicros(201), 500, toMicros(210), 0));
        }
        addLinkRow(72, "d2", LINK_DOWN);

        assertThat(buildReport().backlog())
                .isEqualTo(new Report.Backlog(
                        1500,
                        35,
                        2,
                        4,
                        1,
                        new Report.Recovery(4, 2.0, 2, 0, 0, 0),
                        new Report.Recovery(3, 10.0, 10, 0, 1, 2)));
    }

    @Test
    void reportsDevicesThatNeverFinishAfterTheirLinkReturns() throws IOException {
        try (var reconnects = history.createTable(HistoryTables.RECONNECTS, 0);
                var outageReturns = history.createTable(HistoryTables.OUTAGE_RETURNS, 0)) {
            reconnects.addRow(new ReconnectRow("d0", 1, toMicros(60), toMicros(61), 500, 0, 0));
            outageReturns.addRow(new ReconnectRow("d1", 0, toMicros(60), 0, 1, 0, toMicros(80)));
            outageReturns.addRow(new ReconnectRow("d2", 0, toMicros(341), 0, 1, 0, 0));
            outageReturns.addRow(new ReconnectRow("d3", 0, toMicros(340), 0, 0, toMicros(340), toMicros(341)));
        }
        addLinkRow(360, "d1", LINK_DOWN);

        Report report = buildReport();

        assertThat(report.backlog().drainSeconds()).isInfinite();
        assertThat(report.backlog().durable())
                .isEqualTo(new Report.Recovery(0, Double.POSITIVE_INFINITY, 0, 1, 0, 340));
        assertThat(report.outageReturns().connect())
                .isEqualTo(new Report.Recovery(0, Double.POSITIVE_INFINITY, 0, 1, 1, 300));
        assertThat(report.outageReturns().reachable()).isEqualTo(new Report.Recovery(2, 20.0, 20, 0, 0, 0));
        assertThat(report.outageReturns().cutShortCount()).isEqualTo(1);
        assertThat(ReportText.formatReport(report))
                .anyMatch(line -> line.contains("1 unfinished and 0 interrupted, after up to 340.0 s"));
    }

    @Test
    void excludesAStormFromTheIdlePeriod() throws IOException {
        try (var reconnects = history.createTable(HistoryTables.RECONNECTS, 0)) {
            for (String id : listIds(0, 100)) {
                addLinkRow(id.equals("d0") ? 10 : 200, id, LINK_DOWN);
                addLinkRow(260, id, LINK_UP);
                reconnects.addRow(new ReconnectRow(id, 1, toMicros(260), toMicros(261), 500, toMicros(300), 0));
            }
        }

        assertThat(buildReport().idle()).isEqualTo(new Cost.Idle(5, 200, null, null, null, null));
    }

    @Test
    void separatesReachByLinkClass() throws IOException {
        addRequest("a", "submit_event", 30, "acknowledged", "");
        addRound("north", 1, 10, listIds(147, 152), List.of());
        listIds(147, 150).forEach(id -> addRow(31, id, CONFIRMED, 10, true));
        addRow(38, "d150", CONFIRMED, 10, true);
        addLinkRow(10, "d151", LINK_DOWN);

        assertThat(buildReport().steps().getFirst().linkClasses())
                .isEqualTo(Map.of(
                        "cable",
                        new Report.Reach(3, 3, 1.0, 1.0, 1.0, 1.0),
                        "cellular",
                        new Report.Reach(2, 1, 8.0, 8.0, 8.0, 0.5)));
    }

    @Test
    void countsReachFromTheFirstNodeStartAfterAnExternalPowerLoss() throws IOException {
        addRequest("a", "submit_event", 30, "acknowledged", "");
        addRequest("b", "cancel_event", 101, "unknown", "");
        addRequest("b", "cancel_event", 125, "acknowledged", "");
        addRound("north", 1, 10, listIds(0, 1), List.of());
        addRow(31, "d0", CONFIRMED, 10, true);
        addRow(130, "d0", CONFIRMED, 11, false);
        history.appendRecord(HistoryFile.NODE_USAGE, new NodeUsageRecord(toMicros(98), "north-1", 200, 50, null));
        history.appendRecord(HistoryFile.NODE_USAGE, new NodeUsageRecord(toMicros(124), "north-1", 8, 9, null));
        history.appendRecord(HistoryFile.NODE_USAGE, new NodeUsageRecord(toMicros(124), "north-2", 6, 9, null));

        List<Report.Step> steps = buildReport().steps();

        assertThat(steps)
                .extracting(Report.Step::fromPowerReturn)
                .containsExactly(null, new Report.PowerReturn(116, 14, 14));
        assertThat(steps.get(1).cost()).isEqualTo(new Cost.Step(null, null, null));
    }

    @Test
    void computesCostsFromTheSamplesOfAllNodesAndShards() throws IOException {
        addRequest("a", "submit_event", 31, "acknowledged", "");
        addRequest("b", "cancel_event", 100, "acknowledged", "");
        addRound("north", 1, 10, listIds(0, 100), List.of());
        listIds(0, 100).forEach(id -> addRow(32, id, CONFIRMED, 10, true));
        for (int second = 0; second <= 400; second += 2) {
            for (int process = 0; process < 2; process++) {
                double cpuSeconds = 0.5 * second + (second > 31 ? 3 : 0);
                history.appendRecord(
                        HistoryFile.NODE_USAGE,
                        new NodeUsageRecord(
                                toMicros(second), "north-" + process, 60 + second, cpuSeconds, second == 32 ? 9L : 5L));
                history.appendRecord(
                        HistoryFile.FLEET_USAGE,
                        new FleetUsageRecord(
                                toMicros(second), process, cpuSeconds / 2, 60, 5L * second, 400L * second));
            }
        }

        Report report = buildReport();

        assertThat(report.steps().getFirst().cost()).isEqualTo(new Cost.Step(1.0, 60_000.0, 30_000.0));
        assertThat(report.idle()).isEqualTo(new Cost.Idle(131, 400, 1.0, 0.5, 5.0, 400.0));
        assertThat(report.nodes()).hasSize(2).containsEntry("north-1", new Cost.Node(0.5, 9L, 5L));
    }

    /** Also asserts that the report does not depend on the partitions, whose measures may pass through files. */
    private Report buildReport() throws IOException {
        log.close();
        history.close();
        var reader = new HistoryReader(directory);
        var builder = new ReportBuilder(reader);
        List<DeviceMeasures> parts = new ArrayList<>();
        for (HistorySource partition : new SplitHistory(reader).listPartitions()) {
            parts.add(DeviceMeasures.MAPPER.readValue(
                    DeviceMeasures.MAPPER.writeValueAsString(builder.measurePartition(partition)),
                    DeviceMeasures.class));
        }
        Report report = builder.assembleReport(builder.measurePartition(reader), 0);
        assertThat(builder.assembleReport(
                        parts.stream().reduce(DeviceMeasures::addMeasures).orElseThrow(), 0))
                .isEqualTo(report);
        return report;
    }

    private void addRequest(String requestId, String action, int atSeconds, String outcome, String otherKeys) {
        addRequest(requestId, "E1", action, atSeconds, outcome, otherKeys);
    }

    private void addRequest(
            String requestId, String eventId, String action, int atSeconds, String outcome, String otherKeys) {
        String yaml = "{request_id: %s, action: %s, event_id: %s, sent_us: %d, received_us: %d, outcome: %s, %s}"
                .formatted(
                        requestId, action, eventId, toMicros(atSeconds), toMicros(atSeconds + 1), outcome, otherKeys);
        history.appendRecord(HistoryFile.OPERATOR, FleetFixtures.parseYaml(yaml, OperatorRecord.class));
    }

    /** Adds a true shed of 1 kWh per second, and a result of 5 kWh. */
    private void addRegionalResult(String region, int windowEndSeconds) {
        double[] wattHours = new double[250];
        Arrays.fill(wattHours, 1000);
        JsonNode manifest = Mappers.JSON
                .createObjectNode()
                .put(
                        "window_end",
                        Instant.ofEpochSecond(START_SECONDS + windowEndSeconds).toString());
        history.appendRecord(HistoryFile.TRUTH, new TruthRecord("E1", region, START_SECONDS, wattHours, Map.of()));
        history.appendRecord(HistoryFile.RESULTS, new ResultRecord(null, 1, "E1", region, 1, "h", null, 5, manifest));
    }

    private void addRound(String region, int revision, int index, List<String> addedIds, List<String> releasedIds) {
        history.appendRecord(
                HistoryFile.ROUNDS, new RoundRecord("E1", region, index, revision, 1, index, 0, addedIds, releasedIds));
    }

    private void addRow(int atSeconds, String deviceId, DeviceLogKind kind, int index, boolean isCurtailment) {
        var command = new LoggedCommand(1, index, "E1", isCurtailment, 0, "hash");
        log.addRow(new DeviceLogRow(toMicros(atSeconds), deviceId, kind, command, 0));
    }

    private void addLinkRow(int atSeconds, String deviceId, DeviceLogKind kind) {
        log.addRow(new DeviceLogRow(toMicros(atSeconds), deviceId, kind, null, 0));
    }

    private static List<String> listIds(int start, int end) {
        return IntStream.range(start, end).mapToObj(number -> "d" + number).toList();
    }

    private static long toMicros(int atSeconds) {
        return (START_SECONDS + atSeconds) * 1_000_000;
    }
}
