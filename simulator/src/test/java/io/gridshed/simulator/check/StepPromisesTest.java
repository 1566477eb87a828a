package io.gridshed.simulator.check;

import io.gridshed.simulator.fault.ServerStep;
import io.gridshed.simulator.history.DeviceLogKind;
import io.gridshed.simulator.history.OperatorRecord.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;

class StepPromisesTest {
    @Test
    void acceptsACurtailmentThatEndsWithTheOccurrence() {
        createCurtailment(100).assertKeeps(Promise.P5);
    }

    @Test
    void detectsACurtailmentThatLastsIntoAGap() {
        createCurtailment(590).assertViolates("although a gap began", Promise.P5);
    }

    @Test
    void acceptsACurtailmentInAGapThatWasAddedWhileTheDeviceWasOffline() {
        HistoryBuilder history = HistoryBuilder.createCurtailedHistory(700)
                .addRow(40, "n1", DeviceLogKind.LINK_DOWN)
                .setRequestedGap(100, 650)
                .amendEvent(50, "amend", Outcome.ACKNOWLEDGED, 2);
        reconnectAfterGap(history).assertKeeps(Promise.P5);
    }

    @Test
    void detectsACurtailmentOfAnOfflineDeviceInAGapThatPredatesItsCommand() {
        HistoryBuilder history = new HistoryBuilder(700)
                .setRequestedGap(100, 650)
                .curtailDevice()
                .addRow(40, "n1", DeviceLogKind.LINK_DOWN);
        reconnectAfterGap(history).assertViolates("although a gap began", Promise.P5);
    }

    @Test
    void acceptsAResumeAfterALongPartition() {
        addRounds(createCutOffHistory(1100), 1100, 1200).assertKeeps(Promise.P9);
    }

    @Test
    void detectsARegionThatStaysPausedAfterALongPartition() {
        createCutOffHistory(1100).assertViolates("had no round", Promise.P9);
    }

    @Test
    void detectsARegionThatStaysPausedAfterAnOutageAtTheEndOfAGap() {
        createCutOffHistory(800)
                .addFault(790, ServerStep.PAUSE, HistoryBuilder.NORTH_NODES, List.of())
                .addFault(810, ServerStep.RESUME, HistoryBuilder.NORTH_NODES, List.of())
                .assertViolates("had no round", Promise.P9);
    }

    @Test
    void acceptsAResumeAfterAShortPartition() {
        addRounds(createCutOffHistory(800), 800, 1200).assertKeeps(Promise.P9);
    }

    @Test
    void detectsARegionThatStaysPausedAfterAShortPartition() {
        createCutOffHistory(800).assertViolates("had no round", Promise.P9);
    }

    private static HistoryBuilder createCurtailment(int endSeconds) {
        return new HistoryBuilder(700)
                .setRequestedGap(100, 650)
                .submitEvent(10)
                .curtailDevice()
                .addRow(endSeconds, "n1", DeviceLogKind.CURTAILMENT_ENDED);
    }

    private static HistoryBuilder reconnectAfterGap(HistoryBuilder history) {
        return history.addRow(655, "n1", DeviceLogKind.LINK_UP)
                .deliverCommand(660, "n1", HistoryBuilder.createCurtailment(20, 900))
                .addRow(690, "n1", DeviceLogKind.CURTAILMENT_ENDED);
    }

    private static HistoryBuilder createCutOffHistory(int gapEndSeconds) {
        return addRounds(
                        new HistoryBuilder(1200)
                                .setRequestedGap(100, gapEndSeconds)
                                .submitEvent(10),
                        20,
                        100)
                .addFault(50, ServerStep.PARTITION_LINK, HistoryBuilder.NORTH_NODES, HistoryBuilder.CENTER_NODES);
    }

    private static HistoryBuilder addRounds(HistoryBuilder history, int fromSeconds, int toSeconds) {
        for (int seconds = fromSeconds; seconds < toSeconds; seconds += 10) {
            history.addRound(seconds, "north", 1, "n1");
        }
        return history;
    }
}
