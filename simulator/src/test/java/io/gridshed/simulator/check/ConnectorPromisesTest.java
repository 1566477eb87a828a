package io.gridshed.simulator.check;

import io.gridshed.simulator.fault.ServerStep;
import io.gridshed.simulator.history.DeviceLogKind;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.LoggedCommand;
import io.gridshed.simulator.history.OperatorRecord;
import io.gridshed.simulator.history.ServerFaultRecord;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The bounds that hold behind a connector. */
class ConnectorPromisesTest {
    private static final LoggedCommand CURTAILMENT = HistoryBuilder.createCurtailment(10, 700);

    @ParameterizedTest
    @CsvSource({"ocpp,21.5,true", "ocpp,23,false", "mqtt,21.5,true", "mqtt,23,false"})
    void boundsTheLastTransmissionAfterACancel(String transport, double sentSeconds, boolean isKept) {
        HistoryBuilder history = createHistory(transport)
                .cancelEvent(20, HistoryBuilder.ALL_REGIONS)
                .addRow(sentSeconds, "d", DeviceLogKind.TRANSMITTED, CURTAILMENT);
        assertOutcome(releaseDevice(history, 40), isKept, Promise.P4, "a curtailment after the cancel");
    }

    @ParameterizedTest
    @CsvSource({"20.5,true", "25,false"})
    void requiresAChargersReleaseBeforeItsExemptionIsAcknowledged(double releaseSeconds, boolean isKept) {
        HistoryBuilder history = createHistory("ocpp").exemptDevice(20, "d", OperatorRecord.Outcome.ACKNOWLEDGED);
        assertOutcome(
                releaseDevice(history, releaseSeconds), isKept, Promise.P6, "after its exemption was acknowledged");
    }

    @ParameterizedTest
    @CsvSource({"ocpp,70,true", "ocpp,150,false", "mqtt,70,true", "mqtt,150,false"})
    void requiresAReleaseWhileOneOfTwoProcessesIsPaused(String transport, double releaseSeconds, boolean isKept) {
        HistoryBuilder history = createHistory(transport).cancelEvent(20, HistoryBuilder.ALL_REGIONS);
        addFault(history, 1, ServerFaultRecord.SERVER_READY, transport, "second");
        addFault(history, 19, ServerStep.PAUSE, transport, "first");
        addFault(history, 100, ServerStep.RESUME, transport, "first");
        assertOutcome(releaseDevice(history, releaseSeconds), isKept, Promise.P4, "was sent nothing");
    }

    @ParameterizedTest
    @CsvSource({"ocpp,2,false", "ocpp,3,true", "mqtt,2,false", "mqtt,3,true"})
    void requiresAReleaseWhileTheProcessReachesANode(String transport, int blockedNodeCount, boolean isKept) {
        HistoryBuilder history = createHistory(transport).cancelEvent(20, HistoryBuilder.ALL_REGIONS);
        String[] peerIds =
                HistoryBuilder.NORTH_NODES.subList(0, blockedNodeCount).toArray(String[]::new);
        addFault(history, 19, ServerStep.PARTITION_LINK, transport, "first", peerIds);
        addFault(history, 100, ServerStep.HEAL_LINK, transport, "first", peerIds);
        assertOutcome(releaseDevice(history, 150), isKept, Promise.P4, "was sent nothing");
    }

    private static HistoryBuilder createHistory(String transport) {
        return new HistoryBuilder(200, HistoryBuilder.NORTH_NODES, HistoryBuilder.CENTER_NODES)
                .addConnectorDevice("d", transport)
                .submitEvent(10)
                .addRound(10.5, "north", 1, "d")
                .deliverCommand(12, "d", CURTAILMENT)
                .addRow(12, "d", DeviceLogKind.CURTAILMENT_STARTED);
    }

    private static HistoryBuilder releaseDevice(HistoryBuilder history, double seconds) {
        return history.deliverCommand(seconds, "d", HistoryBuilder.createRelease(11))
                .addRow(seconds, "d", DeviceLogKind.CURTAILMENT_ENDED);
    }

    private static void addFault(
            HistoryBuilder history, double seconds, String action, String kind, String processId, String... peerIds) {
        long timeMicros = HistoryBuilder.toMicros(seconds);
        var process =
                new ServerFaultRecord.Server(processId, ServerFaultRecord.Server.formatConnectorSite(kind, "north"));
        List<ServerFaultRecord.Server> peers = Stream.of(peerIds)
                .map(id -> new ServerFaultRecord.Server(id, "north"))
                .toList();
        history.addRecord(
                HistoryFile.SERVER_FAULTS,
                new ServerFaultRecord(timeMicros, timeMicros, action, List.of(process), peers, null));
    }

    private static void assertOutcome(HistoryBuilder history, boolean isKept, Promise promise, String violationText) {
        if (isKept) {
            history.assertKeeps(promise);
        } else {
            history.assertViolates(violationText, promise);
        }
    }
}
