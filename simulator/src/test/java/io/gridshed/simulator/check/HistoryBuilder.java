package io.gridshed.simulator.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.TextNode;
import io.gridshed.settlement.verification.IntervalRange;
import io.gridshed.simulator.check.CheckReport.PromiseResult;
import io.gridshed.simulator.history.AcknowledgedReadingsRow;
import io.gridshed.simulator.history.DeviceLogKind;
import io.gridshed.simulator.history.DeviceLogRow;
import io.gridshed.simulator.history.DeviceRow;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.HistoryTables;
import io.gridshed.simulator.history.LoggedCommand;
import io.gridshed.simulator.history.OperatorRecord;
import io.gridshed.simulator.history.OperatorRecord.Outcome;
import io.gridshed.simulator.history.ResultRecord;
import io.gridshed.simulator.history.ResultRowRecord;
import io.gridshed.simulator.history.RoundRecord;
import io.gridshed.simulator.history.RunRecord;
import io.gridshed.simulator.history.ServerFaultRecord;
import io.gridshed.simulator.history.ServerFaultRecord.Server;
import io.gridshed.simulator.history.SplitHistory;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Builds small histories. Times are seconds from the start of the run, and each request takes one second. */
final class HistoryBuilder {
    static final List<String> ALL_REGIONS = List.of("north", "south");
    static final List<String> NORTH_NODES = List.of("north-1", "north-2", "north-3");
    static final List<String> CENTER_NODES = List.of("center-1", "center-2", "center-3");
    static final int EVENT_END_SECONDS = 3000;
    static final int HARD_END_SECONDS = 3300;

    private static final long START_SECONDS = 1_800_000_000;

    private final MemoryHistory history;
    private int responseStartSeconds = 10;
    private int requestedEndSeconds = EVENT_END_SECONDS;
    private List<OperatorRecord.RequestedStep> requestedSteps;
    private int responseHardEndSeconds = HARD_END_SECONDS;

    HistoryBuilder(int durationSeconds) {
        this(durationSeconds, List.of(), List.of());
    }

    HistoryBuilder(int durationSeconds, List<String> voterIds, List<String> nonVoterIds) {
        List<RunRecord.Node> nodes = toServers(
                        Stream.concat(voterIds.stream(), nonVoterIds.stream()).toList())
                .stream()
                .map(server -> new RunRecord.Node(server.nodeId(), server.site(), voterIds.contains(server.nodeId())))
                .toList();
        history = new MemoryHistory(
                new RunRecord(1, "test", 1, 4, toMicros(0), durationSeconds, 60, 0, List.of(), nodes));
        addDevice("n1", "north", false, false);
        addDevice("s1", "south", false, false);
        addDevice("exempt", "north", true, false);
        addDevice("opted_out", "north", false, true);
    }

    /** Starts with event E1, acknowledged at 11 s, whose curtailment (1, 10) n1 obeys from 12 s until at most 700 s. */
    static HistoryBuilder createCurtailedHistory(int durationSeconds) {
        return new HistoryBuilder(durationSeconds).curtailDevice();
    }

    HistoryBuilder curtailDevice() {
        return submitEvent(10)
                .addRound(10.5, "north", 1, "n1")
                .deliverCommand(12, "n1", createCurtailment(10, 700))
                .addRow(12, "n1", DeviceLogKind.CURTAILMENT_STARTED);
    }

    static long toMicros(double seconds) {
        return START_SECONDS * 1_000_000 + Math.round(seconds * 1e6);
    }

    static LoggedCommand createCurtailment(long index, double expirySeconds) {
        return new LoggedCommand(1, index, "E1", true, toMicros(expirySeconds), "curtail" + index);
    }

    static LoggedCommand createRelease(long index) {
        return new LoggedCommand(1, index, "E1", false, 0, "release" + index);
    }

    static JsonNode createScope(String key, String value) {
        return JsonNodeFactory.instance.objectNode().put(key, value);
    }

    private void addDevice(String deviceId, String region, boolean isExempt, boolean isOptedOut) {
        history.appendRow(
                HistoryTables.DEVICES,
                new DeviceRow(
                        deviceId,
                        region,
                        region + "-feeder",
                        "thermostat",
                        isExempt,
                        isOptedOut,
                        "",
                        region + "-substation",
                        "",
                        ""));
    }

    HistoryBuilder addConnectorDevice(String deviceId, String transport) {
        history.appendRow(
                HistoryTables.DEVICES,
                new DeviceRow(
                        deviceId,
                        "north",
                        "north-feeder",
                        "ev_charger",
                        false,
                        false,
                        "",
                        "",
                        transport,
                        transport.equals("vendor_cloud") ? "acme" : ""));
        return this;
    }

    HistoryBuilder addRow(double seconds, String deviceId, DeviceLogKind kind) {
        return addRow(seconds, deviceId, kind, null);
    }

    HistoryBuilder addRow(double seconds, String deviceId, DeviceLogKind kind, LoggedCommand command) {
        history.appendRow(HistoryTables.DEVICE_LOG, new DeviceLogRow(toMicros(seconds), deviceId, kind, command, 0));
        return this;
    }

    HistoryBuilder addLateRow(double seconds, String deviceId, DeviceLogKind kind, int lagSeconds) {
        history.appendRow(
                HistoryTables.DEVICE_LOG,
                new DeviceLogRow(toMicros(seconds), deviceId, kind, null, 0, lagSeconds * 1_000_000L));
        return this;
    }

    HistoryBuilder addReply(double seconds, String deviceId, LoggedCommand command, double requestSeconds) {
        history.appendRow(
                HistoryTables.DEVICE_LOG,
                new DeviceLogRow(
                        toMicros(seconds), deviceId, DeviceLogKind.TRANSMITTED, command, toMicros(requestSeconds)));
        return this;
    }

    HistoryBuilder deliverCommand(double seconds, String deviceId, LoggedCommand command) {
        return addRow(seconds, deviceId, DeviceLogKind.TRANSMITTED, command)
                .addRow(seconds, deviceId, DeviceLogKind.APPLIED, command);
    }

    HistoryBuilder setResponseStart(int seconds) {
        responseStartSeconds = seconds;
        return this;
    }

    /** Gives later requests a step of 0 between two that shed. */
    HistoryBuilder setRequestedGap(int startSeconds, int endSeconds) {
        requestedSteps = List.of(
                new OperatorRecord.RequestedStep(toMicros(0), 1),
                new OperatorRecord.RequestedStep(toMicros(startSeconds), 0),
                new OperatorRecord.RequestedStep(toMicros(endSeconds), 1));
        return this;
    }

    HistoryBuilder setRequestedEnd(int seconds) {
        requestedEndSeconds = seconds;
        return this;
    }

    HistoryBuilder setResponseHardEnd(int seconds) {
        responseHardEndSeconds = seconds;
        return this;
    }

    HistoryBuilder submitEvent(double seconds) {
        return submitEvent(seconds, Outcome.ACKNOWLEDGED, TextNode.valueOf("all"), ALL_REGIONS, List.of());
    }

    HistoryBuilder submitEvent(
            double seconds, Outcome outcome, JsonNode scope, List<String> effective, List<String> refused) {
        return addAttempt("submit", OperatorRecord.SUBMIT_EVENT, seconds, outcome, effective, refused, scope, 1);
    }

    HistoryBuilder amendEvent(double seconds, String requestId, Outcome outcome, long revision) {
        List<String> effective = outcome == Outcome.ACKNOWLEDGED ? ALL_REGIONS : List.of();
        return addAttempt(
                requestId, OperatorRecord.AMEND_EVENT, seconds, outcome, effective, List.of(), null, revision);
    }

    HistoryBuilder refuseAmendInAllRegions(double seconds, String requestId) {
        return addAttempt(
                requestId, OperatorRecord.AMEND_EVENT, seconds, Outcome.REFUSED, List.of(), ALL_REGIONS, null, 0);
    }

    HistoryBuilder cancelEvent(double seconds, List<String> effective) {
        return cancelEvent("cancel", seconds, effective);
    }

    HistoryBuilder cancelEvent(String requestId, double seconds, List<String> effective) {
        Outcome outcome = effective.equals(ALL_REGIONS) ? Outcome.ACKNOWLEDGED : Outcome.PENDING;
        return addAttempt(requestId, OperatorRecord.CANCEL_EVENT, seconds, outcome, effective, List.of(), null, 2);
    }

    private HistoryBuilder addAttempt(
            String requestId,
            String action,
            double seconds,
            Outcome outcome,
            List<String> effective,
            List<String> refused,
            JsonNode scope,
            long revision) {
        boolean hasEvent = outcome == Outcome.ACKNOWLEDGED || outcome == Outcome.PENDING;
        return addRecord(
                HistoryFile.OPERATOR,
                new OperatorRecord(
                        requestId,
                        action,
                        seconds,
                        "E1",
                        toMicros(seconds),
                        toMicros(seconds + 1),
                        outcome,
                        effective,
                        refused,
                        List.of(),
                        scope,
                        hasEvent ? toMicros(responseHardEndSeconds) : null,
                        hasEvent ? revision : null,
                        null,
                        hasEvent ? toMicros(responseStartSeconds) : null,
                        hasEvent ? toMicros(EVENT_END_SECONDS) : null,
                        hasEvent ? (long) (HARD_END_SECONDS - EVENT_END_SECONDS) : null,
                        toMicros(requestedEndSeconds),
                        null,
                        requestedSteps,
                        List.of(),
                        List.of(),
                        Map.of()));
    }

    HistoryBuilder exemptDevice(double seconds, String deviceId, Outcome outcome) {
        return addDeviceRequest(OperatorRecord.SET_EXEMPTION, seconds, deviceId, outcome, null);
    }

    HistoryBuilder moveDevice(double seconds, String deviceId, String region) {
        return addDeviceRequest(OperatorRecord.MOVE_DEVICES, seconds, deviceId, Outcome.ACKNOWLEDGED, region);
    }

    private HistoryBuilder addDeviceRequest(
            String action, double seconds, String deviceId, Outcome outcome, String destination) {
        return addRecord(
                HistoryFile.OPERATOR,
                new OperatorRecord(
                        action,
                        action,
                        seconds,
                        null,
                        toMicros(seconds),
                        toMicros(seconds + 1),
                        outcome,
                        List.of(),
                        List.of(),
                        List.of(deviceId),
                        null,
                        null,
                        null,
                        null,
                        null,
                        null,
                        null,
                        null,
                        destination,
                        null,
                        List.of(),
                        List.of(),
                        Map.of()));
    }

    HistoryBuilder addRound(double seconds, String region, long revision, String... addedIds) {
        return addRound(seconds, "E1", region, revision, addedIds);
    }

    HistoryBuilder addRound(double seconds, String eventId, String region, long revision, String... addedIds) {
        return addRecord(
                HistoryFile.ROUNDS,
                new RoundRecord(eventId, region, 1, revision, 1, 10, toMicros(seconds), List.of(addedIds), List.of()));
    }

    HistoryBuilder addFault(double seconds, String action, List<String> nodeIds, List<String> peerIds) {
        return addRecord(
                HistoryFile.SERVER_FAULTS,
                new ServerFaultRecord(
                        toMicros(seconds), toMicros(seconds), action, toServers(nodeIds), toServers(peerIds), null));
    }

    private static List<Server> toServers(List<String> nodeIds) {
        return nodeIds.stream()
                .map(id -> new Server(id, id.substring(0, id.indexOf('-'))))
                .toList();
    }

    /** Adds a read of a version whose window is the first three minutes. {@code isRequested} means at {@code seconds}. */
    HistoryBuilder readManifest(
            double seconds,
            boolean isRequested,
            String eventId,
            String region,
            int version,
            String hash,
            String previousHash,
            double kilowattHours) {
        JsonNode manifest = JsonNodeFactory.instance
                .objectNode()
                .put("window_start", Instant.ofEpochSecond(START_SECONDS).toString())
                .put("window_end", Instant.ofEpochSecond(START_SECONDS + 180).toString());
        return addRecord(
                HistoryFile.RESULTS,
                new ResultRecord(
                        isRequested ? toMicros(seconds) : null,
                        toMicros(seconds + 1),
                        eventId,
                        region,
                        version,
                        hash,
                        previousHash,
                        kilowattHours,
                        manifest));
    }

    HistoryBuilder addResultRow(String eventId, double shedWattHours, long actualWattHours, int readingCount) {
        return addRecord(
                HistoryFile.RESULT_ROWS,
                new ResultRowRecord(eventId, "north", 1, "n1", shedWattHours, actualWattHours, readingCount));
    }

    /** Adds a row of n1 that counts three intervals with 60 Wh, and has {@code share} of each. */
    HistoryBuilder addSharedResultRow(String eventId, double share) {
        return addRecord(
                HistoryFile.RESULT_ROWS,
                new ResultRowRecord(
                        eventId,
                        "north",
                        1,
                        "n1",
                        10.0,
                        60L,
                        3,
                        0,
                        /* isControl= */ false,
                        List.of(),
                        Map.of(0, share, 1, share, 2, share)));
    }

    HistoryBuilder addLateResultRow(int readingCount, int firstInterval) {
        return addRecord(
                HistoryFile.RESULT_ROWS,
                new ResultRowRecord(
                        "E1",
                        "north",
                        1,
                        "n1",
                        10.0,
                        30L,
                        readingCount,
                        firstInterval,
                        /* isControl= */ false,
                        List.of(new IntervalRange(0, firstInterval)),
                        Map.of()));
    }

    /** Adds a row of n1 in E1 that claims only the window's offsets from {@code fromOffset} to {@code toOffset}, exclusive. */
    HistoryBuilder addPartialResultRow(
            String region, boolean isControl, int fromOffset, int toOffset, long actualWattHours, int readingCount) {
        return addRecord(
                HistoryFile.RESULT_ROWS,
                new ResultRowRecord(
                        "E1",
                        region,
                        1,
                        "n1",
                        10.0,
                        actualWattHours,
                        readingCount,
                        0,
                        isControl,
                        List.of(new IntervalRange(0, fromOffset), new IntervalRange(toOffset, 3)),
                        Map.of()));
    }

    HistoryBuilder acknowledgeReadings(double seconds, int firstInterval, int count, long wattHours) {
        history.appendRow(
                HistoryTables.ACKNOWLEDGED_READINGS,
                new AcknowledgedReadingsRow(
                        toMicros(seconds), "n1", START_SECONDS + 60L * firstInterval, 60, count, wattHours));
        return this;
    }

    <T> HistoryBuilder addRecord(HistoryFile<T> file, T record) {
        history.appendRecord(file, record);
        return this;
    }

    /** Also asserts that no count depends on the partitions. */
    CheckReport checkHistory() {
        CheckReport report = HistoryChecker.checkHistory(history);
        assertThat(HistoryChecker.checkHistory(new SplitHistory(history)))
                .usingRecursiveComparison()
                .ignoringFields("promises.samples")
                .isEqualTo(report);
        return report;
    }

    /** Asserts that exactly these promises are violated, and that a sample of the first has {@code expectedText}. */
    void assertViolates(String expectedText, Promise... expected) {
        CheckReport report = checkHistory();
        assertThat(report.promises())
                .as(report.formatSummary())
                .filteredOn(result -> result.violationCount() > 0)
                .extracting(PromiseResult::promise)
                .containsExactlyInAnyOrderElementsOf(Arrays.asList(expected));
        assertThat(report.getResult(expected[0]).samples()).anyMatch(sample -> sample.contains(expectedText));
    }

    void assertLegal() {
        CheckReport report = checkHistory();
        assertThat(report.getViolationCount()).as(report.formatSummary()).isZero();
    }

    /** Asserts that no promise is violated, and that the history did test {@code promise}. */
    void assertKeeps(Promise promise) {
        assertLegal();
        assertThat(checkHistory().getResult(promise).caseCount()).isPositive();
    }
}
