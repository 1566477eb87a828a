package io.gridshed.simulator.check;

import static io.gridshed.simulator.check.HistoryBuilder.createCurtailment;
import static io.gridshed.simulator.check.HistoryBuilder.toMicros;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.gridshed.simulator.fault.ServerStep;
import io.gridshed.simulator.history.DeviceLogKind;
import io.gridshed.simulator.history.DeviceLogRow;
import io.gridshed.simulator.history.DeviceRow;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.HistoryTables;
import io.gridshed.simulator.history.OperatorRecord;
import io.gridshed.simulator.history.OperatorRecord.Outcome;
import io.gridshed.simulator.history.RunRecord;
import io.gridshed.simulator.history.ServerFaultRecord;
import io.gridshed.simulator.history.ServerFaultRecord.Server;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The region north has the cells north and north-b, of which north-b is cut off from the center from 5 s on. */
class CellPromisesTest {
    private static final JsonNode ALL = TextNode.valueOf("all");

    private final MemoryHistory history = new MemoryHistory(new RunRecord(
            1,
            "test",
            1,
            2,
            toMicros(0),
            55,
            60,
            0,
            List.of(),
            List.of(
                    new RunRecord.Node("center-1", "center", true),
                    new RunRecord.Node("north-1", "north", true, "north"),
                    new RunRecord.Node("north-b-1", "north-b", true, "north"))));

    @BeforeEach
    void cutOffCell() {
        for (String cell : List.of("north", "north-b")) {
            history.appendRow(
                    HistoryTables.DEVICES,
                    new DeviceRow("in-" + cell, "north", "f", "thermostat", false, false, "", "", "", "", cell));
        }
        history.appendRecord(
                HistoryFile.SERVER_FAULTS,
                new ServerFaultRecord(
                        toMicros(5),
                        toMicros(5),
                        ServerStep.PARTITION_LINK,
                        List.of(new Server("north-b-1", "north-b")),
                        List.of(new Server("center-1", "center")),
                        null));
    }

    @Test
    void acceptsAnEventForAllRegionsInTheReachableCell() {
        submitToReachableCell(ALL);
        sendCurtailment(12, "in-north");

        assertThat(HistoryChecker.checkHistory(history).getViolationCount()).isZero();
    }

    @Test
    void detectsACommandInTheRefusedCell() {
        submitToReachableCell(ALL);
        sendCurtailment(12, "in-north-b");

        assertThat(listViolations(Promise.P10)).singleElement().asString().contains("in-north-b");
    }

    @Test
    void detectsAnEventThatNamesTheRegionAndRunsInPartOfIt() {
        submitToReachableCell(HistoryBuilder.createScope("region", "north"));

        assertThat(listViolations(Promise.P10)).singleElement().asString().contains("north-b");
    }

    @Test
    void holdsACellToACancelThatIsPendingInItsRegion() {
        submitBeforeTheCut();
        addAttempt(OperatorRecord.CANCEL_EVENT, 20, Outcome.PENDING, null, List.of(), List.of("north"), List.of());
        sendCurtailment(30, "in-north");
        sendCurtailment(30, "in-north-b");

        assertThat(listViolations(Promise.P4)).singleElement().asString().doesNotContain("in-north-b");
    }

    @Test
    void holdsEveryCellToACancelThatIsEffectiveInItsRegion() {
        submitBeforeTheCut();
        addAttempt(
                OperatorRecord.CANCEL_EVENT,
                20,
                Outcome.ACKNOWLEDGED,
                null,
                List.of("north"),
                List.of("north"),
                List.of());
        sendCurtailment(30, "in-north-b");

        assertThat(listViolations(Promise.P4)).singleElement().asString().contains("in-north-b");
    }

    private void submitBeforeTheCut() {
        addAttempt(
                OperatorRecord.SUBMIT_EVENT,
                1,
                Outcome.ACKNOWLEDGED,
                ALL,
                List.of("north"),
                List.of("north", "north-b"),
                List.of());
    }

    private void submitToReachableCell(JsonNode scope) {
        addAttempt(
                OperatorRecord.SUBMIT_EVENT,
                10,
                Outcome.ACKNOWLEDGED,
                scope,
                List.of(),
                List.of("north"),
                List.of("north-b"));
    }

    private void addAttempt(
            String action,
            double seconds,
            Outcome outcome,
            JsonNode scope,
            List<String> effectiveRegions,
            List<String> effectiveCells,
            List<String> refusedCells) {
        history.appendRecord(
                HistoryFile.OPERATOR,
                new OperatorRecord(
                        action,
                        action,
                        seconds,
                        "E1",
                        toMicros(seconds),
                        toMicros(seconds + 1),
                        outcome,
                        effectiveRegions,
                        refusedCells.isEmpty() ? List.of() : List.of("north"),
                        List.of(),
                        scope,
                        toMicros(3000),
                        1L,
                        null,
                        toMicros(seconds),
                        toMicros(3000),
                        0L,
                        null,
                        null,
                        null,
                        effectiveCells,
                        refusedCells,
                        Map.of()));
    }

    private void sendCurtailment(double seconds, String deviceId) {
        history.appendRow(
                HistoryTables.DEVICE_LOG,
                new DeviceLogRow(
                        toMicros(seconds), deviceId, DeviceLogKind.TRANSMITTED, createCurtailment(10, 700), 0));
    }

    private List<String> listViolations(Promise promise) {
        return HistoryChecker.checkHistory(history).getResult(promise).samples();
    }
}
